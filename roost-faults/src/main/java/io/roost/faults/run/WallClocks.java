package io.roost.faults.run;

import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;

/** Gives each service its own wall clock through libfaketime. Monotonic clocks stay real. */
final class WallClocks {
  private static final String LIBRARY_VARIABLE = "ROOST_FAKETIME_LIBRARY";

  private final Path library = findLibrary();
  private final Path directory;

  WallClocks(Path directory) throws IOException {
    this.directory = directory;
  }

  private static Path findLibrary() throws IOException {
    String configured = System.getenv(LIBRARY_VARIABLE);
    try (Stream<Path> directories = Files.list(Path.of("/usr/lib"))) {
      Stream<Path> candidates =
          configured != null
              ? Stream.of(Path.of(configured))
              : directories.map(path -> path.resolve("faketime/libfaketimeMT.so.1"));
      return candidates
          .filter(Files::isRegularFile)
          .findFirst()
          .orElseThrow(() ->
              new IOException(
                  "Clock jumps need libfaketimeMT.so.1: install the libfaketime package, or set "
                      + LIBRARY_VARIABLE
                      + " to the file"));
    }
  }

  /** Makes the processes that {@code cluster} creates from now on use the clock {@code name}. */
  void selectClock(LocalCluster cluster, String name) throws IOException {
    setOffset(name, 0);
    cluster.setEnvironment("LD_PRELOAD", library.toString());
    cluster.setEnvironment("FAKETIME_TIMESTAMP_FILE", getOffsetFile(name).toString());
    cluster.setEnvironment("FAKETIME_CACHE_DURATION", "1");
    cluster.setEnvironment("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    cluster.setEnvironment("FAKETIME_DISABLE_SHM", "1");
    cluster.setEnvironment("NO_FAKE_STAT", "1");
    // With the default, the JVM's timed waits return at once.
    cluster.setEnvironment("FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  /** Sets the difference from the real time. The process sees it within two seconds. */
  void setOffset(String name, long offsetSeconds) throws IOException {
    Path temporaryFile =
        Files.writeString(directory.resolve(name + ".tmp"), "%+d\n".formatted(offsetSeconds));
    Files.move(temporaryFile, getOffsetFile(name), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getOffsetFile(String name) {
    return directory.resolve(name + ".clock").toAbsolutePath();
  }
}
