package io.roost.cli;

import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;

/** The addresses of the user's running {@code roost dev}, which other commands use by default. */
record DevCluster(String endpoint, List<HostPort> readers) {
  /** A state file counts only while its writer holds the lock, so a crash leaves nothing stale. */
  static Optional<DevCluster> findRunning() {
    try (FileChannel channel = FileChannel.open(getStateFile())) {
      var properties = new Properties();
      if (channel.tryLock(0, 1, true) == null) {
        properties.load(Channels.newInputStream(channel));
      }
      String readers = properties.getProperty("readers");
      if (readers == null) {
        return Optional.empty();
      }
      return Optional.of(
          new DevCluster(
              properties.getProperty("endpoint", ""),
              Arrays.stream(readers.split(",")).map(HostPort::parse).toList()));
    } catch (IOException missing) {
      return Optional.empty();
    }
  }

  /** Returns the emptied state file, locked until it is closed or this process exits. */
  static FileChannel lockStateFile() throws IOException {
    Path stateFile = getStateFile();
    Files.createDirectories(stateFile.getParent());
    FileChannel channel =
        FileChannel.open(stateFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock(0, 1, false) == null) {
      channel.close();
      throw Arguments.createError(
          "another `roost dev` holds " + stateFile + "; stop it or set a different XDG_STATE_HOME");
    }
    return channel.truncate(0);
  }

  void writeTo(FileChannel stateFile) throws IOException {
    var properties = new Properties();
    properties.setProperty("endpoint", endpoint);
    properties.setProperty(
        "readers", readers.stream().map(HostPort::toString).collect(Collectors.joining(",")));
    properties.store(Channels.newOutputStream(stateFile), "The addresses of `roost dev`");
  }

  private static Path getStateFile() {
    String stateHome = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home", "."));
    Path directory = stateHome.isEmpty() ? Path.of(home, ".local/state") : Path.of(stateHome);
    return directory.resolve("roost/dev.properties");
  }
}
