package io.roost.faults.update;

import io.roost.client.RoostClient;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.ClusterAccess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.TimedLoad;
import io.roost.faults.trace.TimedLoad.Change;
import io.roost.faults.trace.TimedLoad.Kind;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Sends late and repeated events, updates, exports and freezes to one segment with event time.
 * After each acknowledgement it checks every id with {@code @latest}. No other query may name that
 * version first, since that would make the readers switch.
 */
public final class EventTimeLoad implements AutoCloseable {
  /** Few enough that most events meet a later one, and on both sides of 2^31. */
  private static final long[] IDS = LongStream.range(0, 16).map(rank -> rank << 28).toArray();

  /** Far in the past of every writer's clock, which may be 30 days behind. */
  private static final long FIRST_SECOND = Instant.parse("2020-01-01T00:00:00Z").getEpochSecond();

  private static final List<Kind> KINDS =
      List.of(Kind.EVENTS, Kind.EVENTS, Kind.EVENTS, Kind.ADD, Kind.REMOVE, Kind.EXPORT);

  private static final Duration LOAD_INTERVAL = Duration.ofMillis(200);

  /** Outlasts most faults of the store, so that loads are also acknowledged during them. */
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(30);

  /** One of this many new loads of the adopted segment is a freeze. */
  private static final int FREEZE_PERIOD = 4;

  private final String segment;
  private final boolean isAdopted;

  private final UpdateClients clients;
  private final SegmentRecorder recorder;
  private final Random random;
  private final List<ManagedProcess> readers;
  private final RoostClient javaClient;
  private final List<TimedLoad> sentLoads = new CopyOnWriteArrayList<>();
  private final AtomicInteger loadCount = new AtomicInteger();

  public EventTimeLoad(UpdateClients clients, String segment, long seed) {
    this.segment = segment;
    isAdopted = segment.equals(TimedLoad.ADOPTED_SEGMENT);
    this.clients = clients;
    recorder = new SegmentRecorder(segment, clients);
    random = new Random(seed);
    readers = clients.commands().cluster().getReaders();
    javaClient = ClusterAccess.configureClient(readers).setLastSeenVersions(false).connect();
  }

  /** Creates the segment first. Call it before any fault. */
  public void startLoads(TaskGroup tasks, int callerCount)
      throws IOException, InterruptedException {
    String undatedIds =
        isAdopted
            ? TimedLoad.UNDATED_IDS.stream().map(id -> id + "\n").collect(Collectors.joining())
            : "";
    for (WriteRequest request :
        List.of(
            createRequest("PUT", "?format=text&allow_empty=true&base=0&load_id=first", undatedIds),
            createRequest("PATCH", "/policy?revision=0&event_time=true", ""))) {
      Exchange exchange = callWriter(request, HttpCalls.TIMEOUT);
      if (exchange.getOutcome() != Outcome.SUCCESS) {
        throw new IOException(request + " failed: " + exchange);
      }
    }
    for (int index = 0; index < callerCount; index++) {
      tasks.startLoop("event-time", LOAD_INTERVAL, () -> sendLoad(chooseLoad()));
    }
    tasks.startLoop("event-time-reads", LOAD_INTERVAL, recorder::readAcknowledgedVersions);
    tasks.startLoop(
        "event-time-copies",
        Duration.ofSeconds(10),
        () -> clients.balancer().releaseCopies(segment));
  }

  /** Sends loads in reverse order of their times, so that a short run reaches every case. */
  public void sendDirectedLoads() throws IOException, InterruptedException {
    long second = FIRST_SECOND + loadCount.get() + 1;
    TimedLoad late = createLoad(Kind.ADD, second + 1);
    for (TimedLoad load :
        List.of(
            createLoad(Kind.REMOVE, second + 2, _ -> true),
            late,
            createLoad(Kind.EXPORT, second),
            late)) {
      callAndCheck(load, () -> callWriter(createRequest(load, false), HttpCalls.TIMEOUT));
    }
    if (isAdopted) {
      TimedLoad freeze = createLoad(Kind.FREEZE, second);
      for (int copy = 0; copy < 2; copy++) {
        callAndCheck(freeze, () -> callWriter(createRequest(freeze, false), HttpCalls.TIMEOUT));
      }
    }
  }

  public void recordHistory() throws IOException, InterruptedException {
    recorder.recordHistory(entry ->
        new Event.TimedVersion(
            segment,
            entry.required("version").longValue(),
            List.of(entry.required("source").asString().split(" ", -1)),
            Long.parseLong(
                entry
                    .required("notes")
                    .path("source_versions")
                    .asString("0")
                    .replaceFirst(".*@", ""))));
    for (JsonNode entry : recorder.fetchHistory("&id=" + TimedLoad.AUDITED_ID)) {
      clients
          .trace()
          .writeEvent(
              new Event.IdEntry(
                  segment,
                  entry.required("version").longValue(),
                  entry.required("source").asString(),
                  entry.required("action").asString(),
                  entry.required("as_of").asString("")));
    }
  }

  private TimedLoad chooseLoad() {
    if (!sentLoads.isEmpty() && random.nextInt(4) == 0) {
      return sentLoads.get(random.nextInt(sentLoads.size()));
    }
    Kind kind =
        isAdopted && random.nextInt(FREEZE_PERIOD) == 0
            ? Kind.FREEZE
            : KINDS.get(random.nextInt(KINDS.size()));
    TimedLoad load = createLoad(kind, chooseSecond());
    sentLoads.add(load);
    return load;
  }

  /** Two loads share a second, so times often tie. Some precede the pointer's short history. */
  private long chooseSecond() {
    return FIRST_SECOND + loadCount.get() / 2 - random.nextInt(random.nextInt(4) == 0 ? 20 : 2);
  }

  private TimedLoad createLoad(Kind kind, long second) {
    int firstIndex = random.nextInt(IDS.length);
    return createLoad(
        kind,
        second,
        index -> kind.isReplacement() || index == firstIndex || random.nextInt(4) == 0);
  }

  private TimedLoad createLoad(Kind kind, long second, IntPredicate idFilter) {
    List<Change> changes =
        IntStream.range(0, IDS.length)
            .filter(idFilter)
            .mapToObj(index ->
                switch (kind) {
                  case ADD, REMOVE -> new Change(IDS[index], kind == Kind.ADD, second);
                  case EXPORT, FREEZE -> new Change(IDS[index], random.nextBoolean(), second);
                  // One request may name an id several times.
                  case EVENTS ->
                      new Change(
                          IDS[random.nextInt(IDS.length)], random.nextBoolean(), chooseSecond());
                })
            .toList();
    int index = loadCount.getAndIncrement();
    // Freezes of one query and time are one load.
    return new TimedLoad(
        segment, kind == Kind.FREEZE ? "freeze-" + second : "timed-" + index, kind, changes);
  }

  private void sendLoad(TimedLoad load) throws IOException, InterruptedException {
    WriteRequest request = createRequest(load, random.nextBoolean());
    RetryingBalancer.Fault[] faults = RetryingBalancer.Fault.values();
    callAndCheck(
        load,
        () ->
            random.nextBoolean()
                ? callWriter(
                    request, random.nextInt(4) == 0 ? UpdateCaller.HTTP_TIMEOUT : LONG_TIMEOUT)
                : clients.callBalancer(request.withFault(faults[random.nextInt(faults.length)])));
  }

  private interface Call {
    Exchange sendRequest() throws IOException, InterruptedException;
  }

  private Exchange callWriter(WriteRequest request, Duration timeout)
      throws IOException, InterruptedException {
    return clients
        .openConnection(random.nextInt(clients.writers().size()))
        .sendRequest(request)
        .readResponse(timeout);
  }

  private void callAndCheck(TimedLoad load, Call call) throws IOException, InterruptedException {
    Exchange exchange = call.sendRequest();
    clients.trace().writeEvent(new Event.TimedCall(load, exchange));
    if (exchange.getOutcome() == Outcome.SUCCESS) {
      try (var checks = new TaskGroup()) {
        checks.startTask("latest-java", this::checkWithJava);
        checks.startTask("latest-http", this::checkOverHttp);
      }
      recorder.addAcknowledgement(exchange);
    }
  }

  private void checkWithJava() {
    long startMicros = clients.trace().getTimeMicros();
    try {
      var result = javaClient.containsEach(segment + "@latest", IDS);
      recordCheck(
          startMicros,
          Outcome.SUCCESS,
          result.getVersion(segment),
          index -> result.getValue()[index]);
    } catch (RoostException failure) {
      recordCheck(startMicros, Outcome.parseCode(failure.getCode().name()), 0, _ -> false);
    }
  }

  private void checkOverHttp() throws InterruptedException {
    long startMicros = clients.trace().getTimeMicros();
    String request =
        "{\"q\": \"%s\", \"ids\": %s}".formatted(segment + "@latest", Arrays.toString(IDS));
    try {
      JsonNode body =
          HttpCalls.parseBody(
              HttpCalls.sendRequest(
                  "POST",
                  readers.get(random.nextInt(readers.size())).getUri().resolve("/v1/contains"),
                  request.getBytes(StandardCharsets.UTF_8)));
      recordCheck(
          startMicros,
          Outcome.parseCode(body.path("code").asString("success")),
          body.path("versions").path(segment).asLong(0),
          index -> body.path("members").path(index).asBoolean(false));
    } catch (IOException _) {
      // The reader is down. The other queries check that this has a cause.
    }
  }

  private void recordCheck(long startMicros, Outcome outcome, long version, IntPredicate isMember) {
    Set<Long> ids =
        IntStream.range(0, IDS.length)
            .filter(isMember)
            .mapToObj(index -> IDS[index])
            .collect(Collectors.toSet());
    var read = new Event.UpdateRead(segment, version, outcome, ids);
    clients.trace().writeEvent(new Event.LatestCheck(startMicros, read));
  }

  /** A repeat without a load id commits again, except a freeze's. */
  private WriteRequest createRequest(TimedLoad load, boolean sendsLoadId) {
    long second = load.changes().getFirst().epochSecond();
    if (load.kind() == Kind.FREEZE) {
      // All copies of a freeze either have its load id or lack it.
      return createRequest(
          "POST",
          "/freeze?allow_empty=true&allow_removals=true&source=%s&as_of=%s%s"
              .formatted(
                  load.name(),
                  Instant.ofEpochSecond(second),
                  second % 2 == 0 ? "&load_id=" + load.name() : ""),
          "{\"q\": \"%s\"}".formatted(TimedLoad.SEGMENT));
    }
    if (load.kind() == Kind.EVENTS) {
      String events =
          load.changes().stream()
              .map(change ->
                  "{\"id\": %d, \"action\": \"%s\", \"as_of\": \"%s\"}"
                      .formatted(
                          change.id(),
                          change.isAddition() ? "add" : "remove",
                          Instant.ofEpochSecond(change.epochSecond())))
              .collect(Collectors.joining(", ", "{\"events\": [", "]}"));
      return createRequest("POST", "/events?source=" + load.name(), events);
    }
    return createRequest(
        "PUT",
        "?format=text&allow_empty=true&source=%s&as_of=%s&%s%s"
            .formatted(
                load.name(),
                Instant.ofEpochSecond(second),
                load.kind() == Kind.EXPORT
                    ? "allow_removals=true"
                    : "mode=" + load.kind().name().toLowerCase(Locale.ROOT),
                sendsLoadId ? "&load_id=" + load.name() : ""),
        load.changes().stream()
            .filter(change -> change.isAddition() || load.kind() == Kind.REMOVE)
            .map(change -> change.id() + "\n")
            .collect(Collectors.joining()));
  }

  private WriteRequest createRequest(String method, String suffix, String body) {
    return new WriteRequest(
        "", method, WriteRequest.PATH_PREFIX + segment + suffix, body, RetryingBalancer.Fault.NONE);
  }

  @Override
  public void close() {
    javaClient.close();
  }
}
