package io.roost.faults.load;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Runs {@code roost} commands against a cluster and classifies their results. Thread-safe. */
public record Commands(LocalCluster cluster, Path scratchDirectory) {
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Pattern ERROR = Pattern.compile("^roost: (\\w+): (.*)", Pattern.MULTILINE);
  private static final Pattern VERSION = Pattern.compile("\"version\": ?(\\d+)");
  private static final int SIGKILL_EXIT_CODE = 137;
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** Repeats a command while it is refused or its outcome is unknown. */
  public Response retryCommand(List<String> arguments) throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      Response response = runCommand(arguments, TIMEOUT);
      if (!(response.outcome().isUnknown() || response.outcome().isRefusal())
          || attemptCount == MAX_ATTEMPT_COUNT) {
        return response;
      }
    }
  }

  /** Kills the command after {@code killDelay}. A success has the printed JSON version, or 0. */
  public Response runCommand(List<String> arguments, Duration killDelay)
      throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile(scratchDirectory, "command-", ".txt");
    Process process =
        cluster
            .createCommand("command", arguments)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    if (!process.waitFor(killDelay)) {
      process.destroyForcibly();
    }
    int exitCode = process.waitFor();
    String output = Files.readString(outputFile);
    Files.delete(outputFile);
    if (exitCode == 0) {
      Matcher version = VERSION.matcher(output);
      return Response.ofSuccess(List.of(), version.find() ? Long.parseLong(version.group(1)) : 0);
    }
    Matcher error = ERROR.matcher(output);
    if (error.find()) {
      return Response.ofError(Outcome.parseCode(error.group(1)), 0, error.group(2));
    }
    return Response.ofError(
        exitCode == SIGKILL_EXIT_CODE ? Outcome.DISCONNECTED : Outcome.MALFORMED,
        0,
        "exit code " + exitCode + ": " + output);
  }
}
