package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.Commands;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The ways to send an update: Python, {@code publish-all}, and HTTP to a writer or the balancer.
 */
public record UpdateClients(
    PythonClient python,
    List<ManagedProcess> writers,
    RetryingBalancer balancer,
    Commands commands,
    TraceWriter trace) {
  /** Longer than most publishes that follow the balancer's timeout. */
  private static final Duration BALANCER_TIMEOUT = Duration.ofSeconds(12);

  private static final Pattern SOURCE_WITHOUT_ID = Pattern.compile("/without-id\\.([^.]+)\\.");

  private static final int MAX_CONNECT_COUNT = 200;
  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(100);

  /** Connects to the writer {@code firstIndex}, or else to the next one that accepts. */
  HttpUpdateConnection openConnection(int firstIndex) throws IOException, InterruptedException {
    for (int failureCount = 0; ; failureCount++) {
      try {
        return connectToWriter(writers.get((firstIndex + failureCount) % writers.size()));
      } catch (IOException failure) {
        if (failureCount == MAX_CONNECT_COUNT) {
          throw failure;
        }
        Thread.sleep(CONNECT_INTERVAL);
      }
    }
  }

  HttpUpdateConnection connectToWriter(ManagedProcess writer) throws IOException {
    return new HttpUpdateConnection(writer.getName(), writer.getUri(), trace);
  }

  Exchange callBalancer(WriteRequest request) throws IOException {
    return new HttpUpdateConnection(Exchange.BALANCER, balancer.getUri(), trace)
        .sendRequest(request)
        .readResponse(BALANCER_TIMEOUT);
  }

  /** Publishes a replacement or an addition. Only one that allows removals may name a start. */
  Event.UpdateCall runPublishAll(Update update) throws IOException, InterruptedException {
    Path directory =
        Files.createTempDirectory(
            commands.scratchDirectory(),
            update.sendsLoadId() ? "export-" : "without-id." + update.loadId() + ".");
    Files.writeString(directory.resolve(update.segment() + ".txt"), formatIds(update));
    List<String> arguments =
        new ArrayList<>(List.of("publish-all", directory.toString(), "--json"));
    if (update.sendsLoadId()) {
      arguments.add("--load-id=" + update.loadId());
    }
    if (update.kind() == Event.LoadKind.ADD) {
      arguments.add("--add");
    }
    if (update.allowsRemovals()) {
      arguments.add(
          "--allow-removals="
              + update.segment()
              + update.findStartVersion().map(version -> "@" + version).orElse(""));
    }
    long startMicros = trace.getTimeMicros();
    Response response = commands.runCommand(arguments, Commands.TIMEOUT);
    long endMicros = trace.getTimeMicros();
    return new Event.UpdateCall(
        update,
        List.of(),
        endMicros,
        new Exchange(Exchange.PUBLISH_ALL, startMicros, endMicros, response));
  }

  /** Returns the trace's id of a history entry's load, which may have sent none to publish-all. */
  static String parseLoadId(JsonNode entry) {
    Matcher source = SOURCE_WITHOUT_ID.matcher(entry.required("source").asString(""));
    return source.find() ? source.group(1) : entry.required("load_id").asString();
  }

  static String formatIds(Update update) {
    return update.ids().stream().map(id -> id + "\n").collect(Collectors.joining());
  }

  /** A success has the version of a load or the revision of a policy. */
  static Response parseResponse(String json) {
    JsonNode body = JsonMapper.shared().readTree(json);
    if (body.has("code")) {
      return Response.ofError(
          Outcome.parseCode(body.required("code").asString()),
          0,
          body.required("message").asString());
    }
    if (body.path("cancelled").asBoolean(false)) {
      return Response.ofError(Outcome.CANCELLED, 0, "");
    }
    return Response.ofSuccess(
        List.of(), body.required(body.has("revision") ? "revision" : "version").longValue());
  }
}
