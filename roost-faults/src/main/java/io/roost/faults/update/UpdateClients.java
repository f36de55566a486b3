package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.Commands;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The three ways to send an update: the Python client, plain HTTP and {@code publish-all}. */
public record UpdateClients(
    PythonClient python, List<ManagedProcess> writers, Commands commands, TraceWriter trace) {
  private static final int MAX_CONNECT_COUNT = 200;
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(100);

  /** Connects to the writer {@code firstIndex}, or else to the next one that accepts. */
  HttpUpdateConnection openConnection(int firstIndex) throws IOException, InterruptedException {
    for (int failureCount = 0; ; failureCount++) {
      try {
        return new HttpUpdateConnection(
            writers.get((firstIndex + failureCount) % writers.size()), trace);
      } catch (IOException failure) {
        if (failureCount == MAX_CONNECT_COUNT) {
          throw failure;
        }
        Thread.sleep(CONNECT_INTERVAL);
      }
    }
  }

  /** Publishes a replacement or an addition that names no version. */
  Event.UpdateCall runPublishAll(Update update) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(commands.scratchDirectory(), "export-");
    Files.writeString(directory.resolve(update.segment() + ".txt"), formatIds(update));
    List<String> arguments =
        new ArrayList<>(
            List.of("publish-all", directory.toString(), "--json", "--load-id=" + update.loadId()));
    if (update.kind() == Event.LoadKind.ADD) {
      arguments.add("--add");
    }
    if (update.allowsRemovals()) {
      arguments.add("--allow-removals=" + update.segment());
    }
    long startMicros = trace.getTimeMicros();
    Response response = commands.runCommand(arguments, Commands.TIMEOUT);
    long endMicros = trace.getTimeMicros();
    return new Event.UpdateCall(
        update,
        Event.UpdateCall.PUBLISH_ALL,
        List.of(Update.NO_VERSION),
        startMicros,
        endMicros,
        endMicros,
        response);
  }

  static String formatIds(Update update) {
    return update.ids().stream().map(id -> id + "\n").collect(Collectors.joining());
  }

  static Response parseResponse(JsonNode body) {
    return body.has("code")
        ? Response.ofError(
            Outcome.parseCode(body.required("code").asString()),
            0,
            body.required("message").asString())
        : Response.ofSuccess(List.of(), body.required("version").longValue());
  }
}
