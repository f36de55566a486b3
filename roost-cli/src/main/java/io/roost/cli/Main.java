package io.roost.cli;

import io.roost.cli.query.ExportCommand;
import io.roost.cli.query.QueryCommand;
import io.roost.cli.query.StandardOutput;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Release;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.security.Security;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code roost} command. */
@Command(
    name = "roost",
    description = "Exact set queries over segments of 32-bit ids in an S3-compatible store.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    version = "roost " + Release.NUMBER)
public final class Main {
  /** The subcommand {@code a-b} is the class {@code ABCommand} in its group's package. */
  private record CommandGroup(String packageName, List<String> names) {
    CommandGroup(String packageName, String... names) {
      this(packageName, List.of(names));
    }
  }

  /** Only a checkout and the tools distribution contain these classes. */
  private static final CommandGroup TOOL_COMMANDS =
      new CommandGroup(
          "io.roost.tools",
          "bench",
          "bench-cache",
          "bench-catalog",
          "bench-unsubscribe",
          "fault-test",
          "simulate");

  private static final List<CommandGroup> COMMAND_GROUPS =
      List.of(
          new CommandGroup("io.roost.cli.dev", "demo", "dev"),
          new CommandGroup("io.roost.cli.service", "reader", "writer", "store"),
          new CommandGroup("io.roost.cli.publish", "publish", "publish-all"),
          new CommandGroup(
              "io.roost.cli.query",
              "contains",
              "count",
              "export",
              "explain",
              "memberships",
              "split",
              "warm",
              "status",
              "top"),
          new CommandGroup(
              "io.roost.cli.admin",
              "list",
              "history",
              "rollback",
              "delete",
              "cancel",
              "policy",
              "verify",
              "repair",
              "backup",
              "restore",
              "gc",
              "rebuild-catalog",
              "check-store"),
          TOOL_COMMANDS);

  /** Their exit code tells whether a version was published, even if their output is lost. */
  private static final List<String> PUBLISHING_COMMAND_NAMES =
      List.of("publish", "publish-all", "rollback", "delete");

  /** A short option can have its value attached. */
  private static final Pattern OPTION_NAME = Pattern.compile("--[\\w-]*|-.");

  private Main() {}

  public static void main(String[] arguments) {
    applyDnsTtls();
    System.setOut(new PrintStream(StandardOutput.STREAM, true, System.out.charset()));
    int exitCode = createCommandLine(arguments).execute(arguments);
    IOException outputFailure = StandardOutput.STREAM.getFailure();
    if (exitCode == 0 && outputFailure != null) {
      if (!StandardOutput.STREAM.isPipeClosed()) {
        System.err.println("roost: cannot write to standard output: " + outputFailure.getMessage());
      }
      exitCode = PUBLISHING_COMMAND_NAMES.contains(arguments[0]) ? 0 : 1;
    }
    System.exit(exitCode);
  }

  /**
   * A store or peer can restart at a new address. The JDK's defaults would cache the old one for 30
   * s, and a failed look-up for 10 s.
   */
  static void applyDnsTtls() {
    System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
    // The JDK's security file sets this TTL, which would override the system property.
    Security.setProperty(
        "networkaddress.cache.negative.ttl",
        System.getProperty("sun.net.inetaddr.negative.ttl", "1"));
  }

  /** Returns a command line that can execute {@code arguments} and maps errors to exit codes. */
  public static CommandLine createCommandLine(String... arguments) {
    var commandLine = new CommandLine(new Main());
    String firstArgument = arguments.length > 0 ? arguments[0] : "";
    // Loading only the subcommand that runs shortens start-up.
    addSubcommands(commandLine, firstArgument::equals);
    if (commandLine.getSubcommands().isEmpty()) {
      addSubcommands(commandLine, _ -> true);
      commandLine.addSubcommand(new HelpCommand());
    }
    return commandLine
        .registerConverter(HostPort.class, Main::parseAddress)
        .setExecutionStrategy(Main::executeDecodedCommand)
        .setExpandAtFiles(false)
        .setAllowSubcommandsAsOptionParameters(true)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(Main::reportUsageError)
        .setExecutionExceptionHandler((failure, command, _) -> reportFailure(failure, command));
  }

  /** The JVM decodes invalid bytes as U+FFFD, which would make different load ids equal. */
  private static int executeDecodedCommand(ParseResult result) {
    List<String> arguments = result.originalArgs();
    for (int index = 0; index < arguments.size(); index++) {
      if (arguments.get(index).indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            result.asCommandLineList().getLast(),
            "argument %d is not valid %s; pass UTF-8, with a locale such as LC_ALL=C.UTF-8"
                .formatted(index + 1, System.getProperty("native.encoding")));
      }
    }
    return new RunLast().execute(result);
  }

  private static void addSubcommands(CommandLine commandLine, Predicate<String> nameFilter) {
    for (CommandGroup group : COMMAND_GROUPS) {
      for (String name : group.names()) {
        if (nameFilter.test(name)) {
          findCommandClass(group, name).ifPresent(type -> commandLine.addSubcommand(name, type));
        }
      }
    }
  }

  private static Optional<Class<?>> findCommandClass(CommandGroup group, String name) {
    String className =
        Arrays.stream(name.split("-"))
            .map(word -> Character.toUpperCase(word.charAt(0)) + word.substring(1))
            .collect(Collectors.joining("", group.packageName() + ".", "Command"));
    return Optional.ofNullable(Class.forName(Main.class.getModule(), className));
  }

  private static HostPort parseAddress(String text) {
    try {
      return HostPort.parse(text);
    } catch (RoostException error) {
      throw new TypeConversionException(error.getMessage());
    }
  }

  private static int reportUsageError(ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    command.getErr().println("roost: " + describeUsageError(failure, arguments));
    if (command.getParent() == null) {
      command.usage(command.getErr());
    }
    UnmatchedArgumentException.printSuggestions(failure, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return 2;
  }

  /** Omits every argument that may be the value of a misspelt or misplaced {@code --token}. */
  private static String describeUsageError(ParameterException failure, String[] arguments) {
    if (!(failure instanceof UnmatchedArgumentException unmatched)) {
      return String.valueOf(failure.getMessage())
          .replaceFirst("(?s)^(Expected parameter .*?) but found .*", "$1")
          .replaceAll("(?<=['\"])(-[\\w-]+=)[^\\s]*(?=['\"])", "$1...");
    }
    for (String argument : unmatched.getUnmatched()) {
      if (failure.getCommandLine().getParent() == null
          && TOOL_COMMANDS.names().contains(argument)) {
        return argument + " is part of the tools distribution, roost-tools-VERSION.tar.gz";
      }
      Matcher option = OPTION_NAME.matcher(argument);
      if (option.lookingAt()) {
        return "Unknown option: " + Arguments.quoteValue(option.group());
      }
    }
    String message =
        Arrays.stream(arguments).anyMatch(argument -> argument.matches("--token(=.*)?"))
            ? "Too many arguments"
            : String.valueOf(failure.getMessage());
    Object command = failure.getCommandLine().getCommand();
    return command instanceof QueryCommand || command instanceof ExportCommand
        ? message + ". Quote EXPR if it has spaces."
        : message;
  }

  /** Omits the class name of the exceptions that Roost throws with a complete message. */
  private static String describeFailure(Exception failure, RoostException error) {
    boolean hasCompleteMessage =
        failure.getMessage() != null
            && List.of(IOException.class, UncheckedIOException.class, IllegalStateException.class)
                .contains(failure.getClass());
    return hasCompleteMessage
        ? String.valueOf(failure.getMessage())
        : error.getCode().getWireName() + ": " + error.getMessage();
  }

  private static int reportFailure(Exception failure, CommandLine command) {
    RoostException error = RoostException.from(failure);
    if (!StandardOutput.STREAM.isPipeClosed() || !(failure instanceof IOException)) {
      // After "--token= SECRET", the invalid argument may be the token.
      boolean mayQuoteToken =
          error.getCode() == ErrorCode.INVALID_ARGUMENT
              && command.getParseResult().originalArgs().contains("--token=");
      command
          .getErr()
          .println(
              "roost: "
                  + (mayQuoteToken
                      ? "an argument is invalid, and --token= has no value"
                      : describeFailure(failure, error)));
    }
    if (System.getenv("ROOST_DEBUG") != null) {
      failure.printStackTrace(command.getErr());
    }
    return switch (error.getCode()) {
      case INVALID_ARGUMENT, PRECONDITION_REQUIRED -> 2;
      case CONFLICT -> 3;
      case GUARD_REFUSED -> 4;
      case OUTCOME_UNKNOWN -> 5;
      default -> 1;
    };
  }
}
