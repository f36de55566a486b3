package io.roost.cli.options;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The addresses of the user's running {@code roost dev}, which other commands use by default. */
public record DevCluster(String endpoint, List<HostPort> readers) {
  /**
   * Returns the running cluster as the default of {@code omittedOption}. Throws {@code
   * invalid_argument} if another option or variable selects a store or reader outside it.
   */
  static Optional<DevCluster> findDefault(CommandSpec command, String omittedOption) {
    Optional<DevCluster> running = findRunning();
    running.ifPresent(cluster -> cluster.checkSelection(command, omittedOption));
    return running;
  }

  private void checkSelection(CommandSpec command, String omittedOption) {
    List<String> store = new ArrayList<>(listValues(command, "--store", "ROOST_STORE"));
    store.addAll(listValues(command, "--endpoint", "ROOST_ENDPOINT"));
    if (!store.isEmpty() && !store.equals(List.of(LocalCluster.STORE_URL, endpoint))) {
      throw createMixError(
          "--store, --endpoint, ROOST_STORE or ROOST_ENDPOINT", store, omittedOption);
    }
    List<String> selectedReaders = listValues(command, "--reader", "ROOST_READER");
    if (!readers.stream().map(HostPort::toString).toList().containsAll(selectedReaders)) {
      throw createMixError("--reader or ROOST_READER", selectedReaders, omittedOption);
    }
  }

  private static RoostException createMixError(
      String source, List<String> values, String omittedOption) {
    return Arguments.createError(
        "%s selects %s, which is not part of the running `roost dev`: remove it, or pass %s too"
            .formatted(source, Arguments.quoteValue(String.join(" ", values)), omittedOption));
  }

  /** Returns the comma-separated values of an option, or else of its environment variable. */
  private static List<String> listValues(CommandSpec command, String optionName, String variable) {
    OptionSpec option = command.findOption(optionName);
    String text =
        option == null || option.originalStringValues().isEmpty()
            ? System.getenv().getOrDefault(variable, "")
            : String.join(",", option.originalStringValues());
    return text.isEmpty()
        ? List.of()
        : List.of(text.replace("localhost:", "127.0.0.1:").split(",", -1));
  }

  /** A state file counts only while its writer holds the lock, so a crash leaves nothing stale. */
  private static Optional<DevCluster> findRunning() {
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
  public static FileChannel lockStateFile() throws IOException {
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

  public void writeTo(FileChannel stateFile) throws IOException {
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
