package io.roost.faults.run;

import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Gives each service its own wall clock through libfaketime. Monotonic clocks stay real. */
final class WallClocks {
  private static final String LIBRARY_VARIABLE = "ROOST_FAKETIME_LIBRARY";
  private static final String OFFSET_FILE_VARIABLE = "FAKETIME_TIMESTAMP_FILE";

  private final Path library = findLibrary();
  private final Path directory;
  private final Map<String, Long> offsetSecondsByName = new HashMap<>();
  private final Map<String, Long> advanceSecondsByName = new HashMap<>();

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
    cluster.setEnvironment(OFFSET_FILE_VARIABLE, getOffsetFile(name).toString());
    cluster.setEnvironment("FAKETIME_CACHE_DURATION", "1");
    cluster.setEnvironment("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    cluster.setEnvironment("FAKETIME_DISABLE_SHM", "1");
    cluster.setEnvironment("NO_FAKE_STAT", "1");
    // With the default, the JVM's timed waits return at once.
    cluster.setEnvironment("FAKETIME_FORCE_MONOTONIC_FIX", "0");
  }

  /** Makes {@code command} use the clock {@code name} instead of the selected one. */
  ProcessBuilder overrideClock(ProcessBuilder command, String name) {
    command.environment().put(OFFSET_FILE_VARIABLE, getOffsetFile(name).toString());
    return command;
  }

  /** Sets the clock's error, which replaces its previous error. */
  synchronized void setOffset(String name, long offsetSeconds) throws IOException {
    offsetSecondsByName.put(name, offsetSeconds);
    writeOffsetFile(name);
  }

  /** Moves the clock permanently, in addition to its error. */
  synchronized void advanceClock(String name, long seconds) throws IOException {
    advanceSecondsByName.merge(name, seconds, Long::sum);
    writeOffsetFile(name);
  }

  /** The process sees the new difference from the real time within two seconds. */
  private void writeOffsetFile(String name) throws IOException {
    long offsetSeconds =
        offsetSecondsByName.getOrDefault(name, 0L) + advanceSecondsByName.getOrDefault(name, 0L);
    Path temporaryFile =
        Files.writeString(directory.resolve(name + ".tmp"), "%+d\n".formatted(offsetSeconds));
    Files.move(temporaryFile, getOffsetFile(name), StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getOffsetFile(String name) {
    return directory.resolve(name + ".clock").toAbsolutePath();
  }
}
