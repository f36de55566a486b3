package io.roost.bench.overload;

import static java.util.stream.Collectors.joining;

import io.roost.bench.overload.HttpCaller.Request;
import io.roost.bench.workload.CountOracle;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The segments of {@link AdmissionBenchmark}, and its requests with their answers. */
final class RequestKinds {
  private static final long HOT_ID_COUNT = 1L << 24;
  private static final long COLD_ID_COUNT = 1L << 32;

  /** Requests of equal cost. A slow client reads their responses at 10 KiB/s. */
  record Kind(String name, boolean isSlow, List<Request> requests) {}

  final List<SyntheticSegment> segments = new ArrayList<>();
  final Kind cachedCheck;
  final Kind coldCheck;
  final Kind cachedBatch;
  final Kind coldBatch;
  final Kind wideBatch;
  final Kind smallCount;
  final Kind wideUnion;
  final Kind largeCount;
  final Kind smallPage;
  final Kind slowPage;
  final Kind slowExport;

  private final SplittableRandom random;

  RequestKinds(long seed) {
    random = new SplittableRandom(seed);
    SyntheticSegment hot = addSegment("hot", HOT_ID_COUNT / 2, HOT_ID_COUNT);
    SyntheticSegment cold = addSegment("cold", COLD_ID_COUNT / 2, COLD_ID_COUNT);
    List<SyntheticSegment> tiny = addSegments("tiny", 256, 10, COLD_ID_COUNT);
    cachedCheck = createKind("cached check", 4096, () -> createCheck(hot, HOT_ID_COUNT));
    coldCheck = createKind("cold check", 50_000, () -> createCheck(cold, COLD_ID_COUNT));
    cachedBatch =
        createKind("cached batch", 16, () -> createBatch(List.of(hot), 5000, HOT_ID_COUNT));
    coldBatch =
        createKind("cold batch", 500, () -> createBatch(List.of(cold), 1000, COLD_ID_COUNT));
    wideBatch = createKind("wide batch", 1, () -> createBatch(tiny, 10_000, COLD_ID_COUNT));
    smallCount = createIntersections("small count", addSegments("small", 2, 1000, COLD_ID_COUNT));
    largeCount = createIntersections("large count", addSegments("large", 2, 1L << 27, 1L << 28));
    long unionCount =
        tiny.stream().flatMapToLong(segment -> listMembers(segment, 10)).distinct().count();
    wideUnion = createKind("256-way union", 1, () -> createCount(formatUnion(tiny), unionCount));
    String page = "{\"ids\":" + formatArray(listMembers(hot, 100).boxed());
    smallPage =
        createKind("small page", 1, () -> Request.createGet("/v1/members?q=hot&limit=100", page));
    slowPage =
        new Kind(
            "slow page",
            true,
            List.of(Request.createGet("/v1/members?q=cold&limit=1000000&from=2000000000", "")));
    slowExport = new Kind("slow export", true, List.of(Request.createGet("/v1/export?q=cold", "")));
  }

  private SyntheticSegment addSegment(String name, long cardinality, long idCount) {
    segments.add(
        new SyntheticSegment(
            segments.size(),
            name,
            Shape.EVEN,
            cardinality,
            new IdSpace(0, idCount),
            random.nextLong()));
    return segments.getLast();
  }

  private List<SyntheticSegment> addSegments(
      String prefix, int count, long cardinality, long idCount) {
    return IntStream.range(0, count)
        .mapToObj(i -> addSegment(prefix + i, cardinality, idCount))
        .toList();
  }

  private Request createCheck(SyntheticSegment segment, long idCount) {
    long id = random.nextLong(idCount);
    return Request.createGet(
        "/v1/contains?q=" + segment.getName() + "&id=" + id,
        "{\"member\":" + segment.contains(1, id));
  }

  private Request createBatch(List<SyntheticSegment> operands, int batchSize, long idCount) {
    long[] ids = random.longs(batchSize, 0, idCount).toArray();
    String body =
        "{\"q\":\"%s\",\"ids\":%s}"
            .formatted(formatUnion(operands), formatArray(Arrays.stream(ids).boxed()));
    Stream<Boolean> members =
        Arrays.stream(ids)
            .mapToObj(id -> operands.stream().anyMatch(segment -> segment.contains(1, id)));
    return Request.createPost("/v1/contains", body, "{\"members\":" + formatArray(members));
  }

  /** The requests differ in their first id, so that the reader cannot share their evaluation. */
  private static Kind createIntersections(String name, List<SyntheticSegment> operands) {
    Query query = Query.createIntersection(operands.toArray(SyntheticSegment[]::new));
    long[] versions = {1, 1};
    long count = new CountOracle().computeCount(query, versions);
    var requests = new ArrayList<Request>();
    for (int from = 0; from < 4096; from++) {
      requests.add(createCount(query.expression() + "&from=" + from, count));
      count -= query.contains(versions, from) ? 1 : 0;
    }
    return new Kind(name, false, requests);
  }

  private static Kind createKind(String name, int requestCount, Supplier<Request> generator) {
    return new Kind(name, false, Stream.generate(generator).limit(requestCount).toList());
  }

  private static Request createCount(String parameters, long count) {
    return Request.createGet("/v1/count?q=" + parameters, "{\"count\":" + count + ",");
  }

  private static LongStream listMembers(SyntheticSegment segment, int count) {
    return LongStream.range(0, count).map(segment::getMember);
  }

  private static String formatUnion(List<SyntheticSegment> operands) {
    return operands.stream().map(SyntheticSegment::getName).collect(joining(" OR "));
  }

  private static String formatArray(Stream<?> values) {
    return values.map(Object::toString).collect(joining(",", "[", "]"));
  }
}
