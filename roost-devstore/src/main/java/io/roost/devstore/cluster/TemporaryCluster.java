package io.roost.devstore.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link LocalCluster} with a temporary directory. Closing or a JVM shutdown removes both. */
public final class TemporaryCluster implements AutoCloseable {
  public final Path directory;
  public final LocalCluster services;

  public TemporaryCluster(String directoryPrefix) throws IOException {
    this(directoryPrefix, null, null);
  }

  /**
   * Creates the directory and an empty cluster.
   *
   * @param parent where to create the directory, or null for the system's default
   * @param logDirectory keeps the logs, or null to remove them with the directory
   */
  public TemporaryCluster(
      String directoryPrefix, @Nullable Path parent, @Nullable Path logDirectory)
      throws IOException {
    directory =
        parent == null
            ? Files.createTempDirectory(directoryPrefix)
            : Files.createTempDirectory(parent, directoryPrefix);
    services = new LocalCluster(logDirectory == null ? directory : logDirectory);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "temporary-cluster-shutdown"));
  }

  @Override
  public synchronized void close() {
    services.close();
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      // A benchmark's store has up to millions of files.
      for (Path path :
          paths.toList().reversed().parallelStream()
              .filter(path -> !path.toFile().delete())
              .toList()) {
        Files.delete(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot delete " + directory, failure);
    }
  }
}
