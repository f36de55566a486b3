package io.roost.faults.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.faults.load.StressChecker.Call;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The requests of a stress run that are no queries: listings, announcements and loads. */
public final class StressRequests {
  /** A writer takes 4,096 at a time. */
  private static final int BURST_ADDITION_COUNT = 4000;

  private static final int TLS_ADDITION_COUNT = 1000;
  private static final Duration BURST_INTERVAL = Duration.ofMinutes(2);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(500);
  private static final String ADDED_SEGMENT = "opted-out";

  private final StressData data;
  private final StressChecker checker;
  private final List<URI> readers;
  private final URI writer;
  private final AtomicInteger additionCount = new AtomicInteger();
  private final long[] hotVersions = new long[StressData.HOT.size()];
  private final List<BiFunction<URI, SplittableRandom, Call>> readerRequests =
      List.of(this::listSegments, this::listMemberships, this::warmSegments, this::listTop);

  public StressRequests(StressData data, StressChecker checker, List<URI> readers, URI writer) {
    this.data = data;
    this.checker = checker;
    this.readers = readers;
    this.writer = writer;
  }

  /** Publishes the first version of each segment that is not tiny. */
  public void createSegments() throws InterruptedException {
    addId(additionCount.getAndIncrement());
    try (var tasks = new TaskGroup()) {
      StressData.HOT.forEach(segment -> tasks.startTask("load", () -> replaceHotSegment(segment)));
      StressData.HUGE.forEach(segment -> tasks.startTask("load", () -> publishVersion(segment, 1)));
    }
  }

  /** Starts the callers, which run until {@code tasks} stops. */
  public void startCallers(TaskGroup tasks, SplittableRandom random) {
    for (URI reader : readers) {
      for (var request : readerRequests) {
        SplittableRandom callerRandom = random.split();
        tasks.startLoop(
            "request",
            REQUEST_INTERVAL,
            () -> checker.checkCall(request.apply(reader, callerRandom)));
      }
    }
    SplittableRandom loadRandom = random.split();
    tasks.startLoop(
        "replacements",
        REQUEST_INTERVAL,
        () -> replaceHotSegment(StressData.HOT.get(loadRandom.nextInt(hotVersions.length))));
    tasks.startLoop("additions", BURST_INTERVAL, this::sendAdditionBurst);
  }

  /** Requires an answer to each request, and that the segment has exactly the added ids. */
  public void requireAnswers(SplittableRandom random) throws InterruptedException {
    URI reader = readers.getFirst();
    for (var request : readerRequests) {
      checker.requireSuccess(() -> request.apply(reader, random));
    }
    int idCount = additionCount.get();
    for (String range : List.of("", "&to=" + (idCount - 1))) {
      URI uri = reader.resolve("/v1/count?q=" + ADDED_SEGMENT + "@latest" + range);
      checker.requireSuccess(() ->
          sendRequest("GET", uri, new byte[0], body -> body.required("count").asInt() == idCount));
    }
  }

  private Call listSegments(URI reader, SplittableRandom random) {
    int firstIndex = 1000 * random.nextInt(StressData.TINY_COUNT / 1000);
    List<String> expected = listTinySegments(firstIndex, 1000).stream().map(Segment::name).toList();
    return sendRequest(
        "GET",
        reader.resolve("/v1/segments?limit=1000&prefix=" + getThousandPrefix(firstIndex)),
        new byte[0],
        body -> body.required("segments").findValuesAsString("segment").equals(expected));
  }

  private Call listMemberships(URI reader, SplittableRandom random) {
    int firstIndex = 1000 * random.nextInt(StressData.STORED_TINY_COUNT / 1000);
    List<Segment> segments = listTinySegments(firstIndex, 256);
    // Nearly all of the id space has no member.
    long id =
        IntStream.range(0, 65_536)
            .filter(candidate -> holdsId(segments.getFirst(), candidate))
            .findFirst()
            .orElse(0);
    List<String> expected =
        segments.stream().filter(segment -> holdsId(segment, id)).map(Segment::name).toList();
    return sendRequest(
        "GET",
        reader.resolve("/v1/memberships?id=" + id + "&prefix=" + getThousandPrefix(firstIndex)),
        new byte[0],
        body ->
            body.required("segments")
                .valueStream()
                .map(JsonNode::asString)
                .toList()
                .equals(expected));
  }

  private boolean holdsId(Segment segment, long id) {
    return (data.getContent(segment, 1).getWord((int) (id >>> 6)) >>> id & 1) != 0;
  }

  private static List<Segment> listTinySegments(int firstIndex, int count) {
    return IntStream.range(firstIndex, firstIndex + count)
        .mapToObj(StressData::getTinySegment)
        .toList();
  }

  private static String getThousandPrefix(int firstIndex) {
    return StressData.getTinySegment(firstIndex).name().replaceAll("000$", "");
  }

  private Call warmSegments(URI reader, SplittableRandom random) {
    String name = StressData.HUGE.get(random.nextInt(StressData.HUGE.size())).name();
    byte[] request = ("{\"q\": \"" + name + "\", \"seconds\": 1}").getBytes(UTF_8);
    return sendRequest(
        "POST", reader.resolve("/v1/warm"), request, body -> body.required("versions").has(name));
  }

  private Call listTop(URI reader, SplittableRandom random) {
    URI uri = reader.resolve("/v1/top?limit=256&by=" + (random.nextBoolean() ? "checks" : "bytes"));
    return sendRequest("GET", uri, new byte[0], body -> body.required("readers").asInt() > 0);
  }

  private void replaceHotSegment(Segment segment) throws InterruptedException {
    publishVersion(segment, ++hotVersions[segment.index()]);
  }

  private void publishVersion(Segment segment, long version) throws InterruptedException {
    URI uri =
        writer.resolve(
            "/v1/segments/%s?format=roaring&allow_empty=true&base=%d&load_id=v%d"
                .formatted(segment.name(), version - 1, version));
    byte[] ids = data.getContent(segment, version).encodeRoaring();
    checker.requireSuccess(
        () -> sendRequest("PUT", uri, ids, body -> body.required("version").asLong() == version));
  }

  /** A health check paces the connections, whose handshakes would time out on a slow machine. */
  private void sendAdditionBurst() throws IOException, InterruptedException {
    int count = writer.getScheme().equals("https") ? TLS_ADDITION_COUNT : BURST_ADDITION_COUNT;
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 1; index <= count; index++) {
        var _ = threads.submit(() -> addId(additionCount.getAndIncrement()));
        if (index % (count / 20) == 0) {
          HttpCalls.sendRequest("GET", writer.resolve("/healthz"));
        }
      }
    }
  }

  private boolean addId(int id) throws InterruptedException {
    String base = id == 0 ? "&base=0" : "";
    URI uri = writer.resolve("/v1/segments/" + ADDED_SEGMENT + "?mode=add&load_id=id-" + id + base);
    byte[] ids = (id + "\n").getBytes(UTF_8);
    return checker.requireSuccess(() -> sendRequest("PUT", uri, ids, body -> body.has("version")));
  }

  private static Call sendRequest(
      String method, URI uri, byte[] body, Predicate<JsonNode> isExact) {
    boolean isLoad = method.equals("PUT");
    String token = isLoad ? ClusterAccess.PUBLISH_TOKEN : ClusterAccess.READ_TOKEN;
    return new Call(
        method + " " + uri.getPath().replaceAll("(?<=segments/)(\\w+)-\\d+", "$1"),
        Transport.callAsync(() -> {
          HttpResponse<byte[]> response = HttpCalls.sendWithToken(token, method, uri, body);
          return response.statusCode() == 200
              ? Response.ofSuccess(List.of(), isExact.test(HttpCalls.parseBody(response)) ? 1 : 0)
              : HttpCalls.parseError(response);
        }),
        isLoad ? StressChecker.LONG_DEADLINE : StressChecker.CHECK_DEADLINE,
        false,
        response -> response.value() == 1);
  }
}
