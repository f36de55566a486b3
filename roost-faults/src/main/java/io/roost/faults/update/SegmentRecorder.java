package io.roost.faults.update;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.TraceWriter;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Records the readers' answer for each version of one segment, its policies and its history. */
final class SegmentRecorder {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final String MEMBERS_PATH = "/v1/members?limit=100000&q=";
  private static final int MAX_ATTEMPT_COUNT = 900;

  final String segment;
  private final UpdateClients clients;
  private final TraceWriter trace;
  private final AtomicLong acknowledgedVersion = new AtomicLong();
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile Set<Long> lastReadIds = Set.of();

  // One thread at a time reads versions or the history.
  private long lastReadVersion;

  SegmentRecorder(String segment, UpdateClients clients) {
    this.segment = segment;
    this.clients = clients;
    trace = clients.trace();
  }

  /** Thread-safe. */
  void addAcknowledgement(Exchange exchange) {
    if (exchange.getOutcome() == Outcome.SUCCESS) {
      acknowledgedVersion.accumulateAndGet(exchange.response().value(), Math::max);
    }
  }

  long readCurrentVersion() throws IOException, InterruptedException {
    return fetchFromWriters("/version").required("version").longValue();
  }

  /** Returns nothing if the segment has no policy, because it does not exist. */
  Optional<Event.PolicyRead> readPolicy() throws IOException, InterruptedException {
    long startMicros = trace.getTimeMicros();
    JsonNode body = fetchFromWriters("/policy");
    if (body.path("code").asString("").equals("segment_not_found")) {
      return Optional.empty();
    }
    var read =
        new Event.PolicyRead(
            segment,
            startMicros,
            trace.getTimeMicros(),
            body.required("revision").longValue(),
            new PolicyChange.Policy(
                body.required("max_removed_share").doubleValue() == 0,
                body.required("retention_seconds").longValue()));
    trace.writeEvent(read);
    return Optional.of(read);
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
      List<ManagedProcess> readers = clients.commands().cluster().getReaders();
      String path = MEMBERS_PATH + segment + "@" + version;
      Event.UpdateRead read =
          parseRead(segment, version, fetchJson(readers, ClusterAccess.READ_TOKEN, path));
      trace.writeEvent(read);
      lastReadIds = read.ids();
    }
  }

  /** Reads from another cluster. The version of an absent segment may be 0. */
  static Event.UpdateRead readCurrentIds(ManagedProcess reader, String segment)
      throws IOException, InterruptedException {
    JsonNode body =
        HttpCalls.parseBody(
            HttpCalls.sendRequest("GET", reader.getUri().resolve(MEMBERS_PATH + segment)));
    return parseRead(segment, body.path("versions").path(segment).asLong(0), body);
  }

  private static Event.UpdateRead parseRead(String segment, long version, JsonNode body) {
    return new Event.UpdateRead(
        segment,
        version,
        Outcome.parseCode(body.path("code").asString("success")),
        body.path("ids").valueStream().map(JsonNode::longValue).collect(Collectors.toSet()));
  }

  /** Records the history, and reads its remaining versions. */
  void recordHistory() throws IOException, InterruptedException {
    recordHistory(entry ->
        new Event.UpdateVersion(
            segment,
            entry.required("version").longValue(),
            UpdateClients.parseLoadId(entry),
            entry.required("combined_load_ids").valueStream().map(JsonNode::asString).toList()));
  }

  void recordHistory(Function<JsonNode, Event> entryParser)
      throws IOException, InterruptedException {
    for (JsonNode entry : fetchHistory("")) {
      trace.writeEvent(entryParser.apply(entry));
      readVersions(entry.required("version").longValue());
    }
  }

  /** Returns the entries of all pages. Each of {@code parameters} starts with an ampersand. */
  List<JsonNode> fetchHistory(String parameters) throws IOException, InterruptedException {
    List<JsonNode> entries = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode body = fetchFromWriters("/history?limit=100" + parameters + cursor);
      body.required("history").forEach(entries::add);
      cursor =
          body.hasNonNull("next_cursor")
              ? "&cursor=" + body.required("next_cursor").asString()
              : "";
    } while (!cursor.isEmpty());
    return entries;
  }

  private JsonNode fetchFromWriters(String pathSuffix) throws IOException, InterruptedException {
    return fetchJson(
        clients.writers(),
        ClusterAccess.PUBLISH_TOKEN,
        WriteRequest.PATH_PREFIX + segment + pathSuffix);
  }

  /** Tries each of {@code services} in turn while they fail or are overloaded. */
  private JsonNode fetchJson(List<ManagedProcess> services, String token, String path)
      throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      ManagedProcess service = services.get(requestCount.getAndIncrement() % services.size());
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
