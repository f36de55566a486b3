package io.roost.cli;

import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code roost} command. */
@Command(
    name = "roost",
    description = "Exact set queries over segments of 32-bit ids in an S3-compatible store.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "roost 0.1.0")
public final class Main {
  /**
   * The subcommand {@code a-b} is the class {@code ABCommand}. Only the one that runs is loaded.
   */
  private static final List<String> COMMAND_NAMES =
      List.of(
          "demo",
          "dev",
          "reader",
          "writer",
          "store",
          "publish",
          "publish-all",
          "contains",
          "count",
          "export",
          "explain",
          "split",
          "status",
          "list",
          "history",
          "rollback",
          "delete",
          "policy",
          "verify",
          "gc",
          "rebuild-catalog",
          "check-store",
          "bench",
          "bench-cache",
          "bench-catalog",
          "bench-scan",
          "bench-overload",
          "simulate-cache",
          "fault-test");

  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  /** Returns a command line that can execute {@code arguments} and maps errors to exit codes. */
  static CommandLine createCommandLine(String... arguments) {
    var commandLine = new CommandLine(new Main());
    boolean isKnown = arguments.length > 0 && COMMAND_NAMES.contains(arguments[0]);
    for (String name : isKnown ? List.of(arguments[0]) : COMMAND_NAMES) {
      addSubcommand(commandLine, name);
    }
    return commandLine
        .registerConverter(HostPort.class, Main::parseAddress)
        .setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  private static void addSubcommand(CommandLine parent, String name) {
    String className =
        Arrays.stream(name.split("-"))
            .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
            .collect(Collectors.joining("", "io.roost.cli.", "Command"));
    Class<?> commandClass = Class.forName(Main.class.getModule(), className);
    if (commandClass != null) {
      parent.addSubcommand(name, commandClass);
    }
  }

  private static HostPort parseAddress(String text) {
    try {
      return HostPort.parse(text);
    } catch (RoostException error) {
      throw new TypeConversionException(error.getMessage());
    }
  }

  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("roost: " + failure.getMessage());
    if (command.getParent() == null) {
      command.usage(command.getErr());
    }
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return 2;
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    RoostException error = RoostException.from(failure);
    command.getErr().println("roost: " + error.getCode().getWireName() + ": " + error.getMessage());
    if (System.getenv("ROOST_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return switch (error.getCode()) {
      case INVALID_ARGUMENT -> 2;
      case CONFLICT -> 3;
      case GUARD_REFUSED -> 4;
      case OUTCOME_UNKNOWN -> 5;
      default -> 1;
    };
  }
}
