package io.roost.bench.workload;

import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The seeded, evenly spaced requests of a {@link SidePattern}. Not thread-safe. */
public final class SideTraffic implements Iterator<SideTraffic.Request> {
  private static final int CAMPAIGN_SECONDS = 120;
  private static final int ATTEMPT_COUNT = 3;
  private static final int OPERAND_COUNT = 15;
  private static final int PASS_COUNT = 12;
  private static final int WORKER_COUNT = 64;

  /** One segment in this many counts as large. */
  private static final int LARGE_SEGMENT_DIVISOR = 40;

  /** A check of one id, or a batch. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Request(long timeNanos, Query query, long[] ids) {}

  private final SidePattern pattern;
  private final long startNanos;
  private final long requestCount;
  private final long seed;
  private final IdSpace idSpace;

  /** Largest first. */
  private final List<SyntheticSegment> segments;

  private final List<SyntheticSegment> audiences;
  private long requestIndex;

  public SideTraffic(Traffic traffic, SidePattern pattern, int startSecond, int durationSeconds) {
    this.pattern = pattern;
    startNanos = TimeUnit.SECONDS.toNanos(startSecond);
    requestCount = (long) durationSeconds * pattern.requestsPerSecond;
    seed = Hashing.computeHash(traffic.getSettings().seed(), startSecond);
    idSpace = traffic.getDataset().getSettings().idSpace();
    segments =
        traffic.getDataset().getOtherSegments().stream()
            .sorted(Comparator.comparingLong(segment -> -segment.getCardinality()))
            .toList();
    long maxCardinality =
        traffic.getSettings().minAudienceCardinality() * Traffic.AUDIENCE_CARDINALITY_RATIO;
    // Patterns that start at different times use different audiences, so each starts cold.
    var largest =
        new ArrayList<>(
            segments.stream()
                .filter(segment -> segment.getCardinality() <= maxCardinality)
                .limit(200)
                .toList());
    if (largest.isEmpty()) {
      throw Arguments.createError(
          "side traffic needs a segment of at most " + maxCardinality + " members");
    }
    Collections.shuffle(largest, new SplittableRandom(seed));
    audiences = largest.subList(0, Math.min(OPERAND_COUNT, largest.size()));
  }

  @Override
  public boolean hasNext() {
    return requestIndex < requestCount;
  }

  @Override
  public Request next() {
    if (!hasNext()) {
      throw new NoSuchElementException("all " + requestCount + " requests have been returned");
    }
    var random =
        new SplittableRandom(
            Hashing.computeHash(
                seed, requestIndex / (pattern == SidePattern.RETRIES ? ATTEMPT_COUNT : 1)));
    Query query = chooseQuery(random);
    long[] ids = new long[pattern.batchSize];
    Arrays.setAll(ids, i -> chooseId(requestIndex * ids.length + i, random));
    return new Request(
        startNanos + TimeUnit.SECONDS.toNanos(requestIndex++) / pattern.requestsPerSecond,
        query,
        ids);
  }

  private Query chooseQuery(SplittableRandom random) {
    return switch (pattern) {
      case RETRIES, RANDOM_BATCHES ->
          Query.createIntersection(
              segments.get(random.nextInt(Math.ceilDiv(segments.size(), LARGE_SEGMENT_DIVISOR))));
      case HOT_IDS -> Query.createIntersection(segments.get(random.nextInt(segments.size())));
      case WIDE_EXPRESSION -> Query.createIntersection(audiences.toArray(SyntheticSegment[]::new));
      default -> Query.createIntersection(audiences.getFirst());
    };
  }

  private long chooseId(long idIndex, SplittableRandom random) {
    SyntheticSegment audience = audiences.getFirst();
    double progress =
        ((double) idIndex / pattern.requestsPerSecond / pattern.batchSize / CAMPAIGN_SECONDS) % 1;
    return switch (pattern) {
      case RETRIES, RANDOM_BATCHES -> idSpace.getIdAt(random.nextDouble());
      case HOT_IDS ->
          idSpace.getIdAt(
              (random.nextInt(CheckStream.HOT_ID_COUNT) + 0.5) / CheckStream.HOT_ID_COUNT);
      case WIDE_EXPRESSION, SHUFFLED_BATCHES -> audience.getMemberAt(random.nextDouble());
      case ASCENDING, ORDERED_BATCHES -> audience.getMemberAt(progress);
      case DESCENDING -> audience.getMemberAt(Math.nextDown(1.0) - progress);
      case STRIDED -> audience.getMemberAt((progress * PASS_COUNT) % 1);
      case SPLIT_RANGES -> audience.getMemberAt((idIndex % WORKER_COUNT + progress) / WORKER_COUNT);
    };
  }
}
