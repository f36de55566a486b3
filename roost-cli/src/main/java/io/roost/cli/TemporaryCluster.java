package io.roost.cli;

import io.roost.devstore.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A {@link LocalCluster} with a temporary directory. Closing or a JVM shutdown removes both. */
final class TemporaryCluster implements AutoCloseable {
  final Path directory;
  final LocalCluster services;

  TemporaryCluster(String directoryPrefix) throws IOException {
    directory = Files.createTempDirectory(directoryPrefix);
    services = new LocalCluster(directory);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "temporary-cluster-shutdown"));
  }

  @Override
  public synchronized void close() {
    services.close();
    if (!Files.exists(directory)) {
      return;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot delete " + directory, failure);
    }
  }
}
