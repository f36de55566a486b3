package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Records one segment's calls, the readers' answer for each version, and the final history. */
final class SegmentRecorder {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final int MAX_ATTEMPT_COUNT = 900;

  final String segment;
  private final UpdateClients clients;
  private final TraceWriter trace;
  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final Queue<Update> sentUpdates = new ConcurrentLinkedQueue<>();
  private volatile Set<Long> lastReadIds = Set.of();

  // One thread at a time reads versions or the history.
  private long lastReadVersion;
  private int requestCount;

  SegmentRecorder(String segment, UpdateClients clients) {
    this.segment = segment;
    this.clients = clients;
    trace = clients.trace();
  }

  /** Thread-safe. */
  void recordCall(Event.UpdateCall call) {
    trace.writeEvent(call);
    sentUpdates.add(call.update());
    if (call.response().outcome() == Outcome.SUCCESS) {
      acknowledgedVersion.accumulateAndGet(call.response().value(), Math::max);
    }
  }

  /** Returns the update of each recorded call, oldest first. */
  Stream<Update> getSentUpdates() {
    return sentUpdates.stream();
  }

  long getAcknowledgedVersion() {
    return acknowledgedVersion.get();
  }

  Set<Long> getLastReadIds() {
    return lastReadIds;
  }

  void readAcknowledgedVersions() throws IOException, InterruptedException {
    readVersions(acknowledgedVersion.get());
  }

  private void readVersions(long lastVersion) throws IOException, InterruptedException {
    while (lastReadVersion < lastVersion) {
      long version = ++lastReadVersion;
      String path = "/v1/members?limit=100000&q=" + segment + "@" + version;
      JsonNode body =
          fetchJson(clients.commands().cluster().getReaders(), ClusterAccess.READ_TOKEN, path);
      Set<Long> ids =
          body.path("ids").valueStream().map(JsonNode::longValue).collect(Collectors.toSet());
      Outcome outcome = Outcome.parseCode(body.path("code").asString("success"));
      trace.writeEvent(new Event.UpdateRead(segment, version, outcome, ids));
      lastReadIds = ids;
    }
  }

  /** Records the history, and reads its remaining versions. */
  void recordHistory() throws IOException, InterruptedException {
    String cursor = "";
    do {
      String path =
          "/v1/segments/" + segment + "/history" + (cursor.isEmpty() ? "" : "?cursor=" + cursor);
      JsonNode body = fetchJson(clients.writers(), ClusterAccess.PUBLISH_TOKEN, path);
      for (JsonNode entry : body.required("history")) {
        long version = entry.required("version").longValue();
        trace.writeEvent(
            new Event.UpdateVersion(
                segment,
                version,
                entry.required("load_id").asString(),
                entry
                    .required("combined_load_ids")
                    .valueStream()
                    .map(JsonNode::asString)
                    .toList()));
        readVersions(version);
      }
      cursor = body.hasNonNull("next_cursor") ? body.required("next_cursor").asString() : "";
    } while (!cursor.isEmpty());
  }

  /** Tries each of {@code services} in turn while they fail or are overloaded. */
  private JsonNode fetchJson(List<ManagedProcess> services, String token, String path)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      ManagedProcess service = services.get(requestCount++ % services.size());
      try {
        HttpResponse<byte[]> response =
            HttpCalls.sendWithToken(token, "GET", service.getUri().resolve(path));
        JsonNode body = HttpCalls.parseBody(response);
        if (response.statusCode() == 429 || response.statusCode() >= 500) {
          throw new IOException(path + " returned " + body);
        }
        return body;
      } catch (IOException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }
}
