package io.roost.faults.load;

import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/** Generates one client's seeded stream of queries. Not thread-safe. */
public final class QueryGenerator {
  static final List<Formula> FORMULAS = List.of(Formula.values());
  private static final int EXPRESSION_COUNT = 2000;
  private static final long CHUNK_IDS = 65_536;
  private static final int RUN_LENGTH = 32;

  /**
   * The shares of queries that are expensive for a reader.
   *
   * @param coldShare queries whose first operand does not fit in the cache
   * @param constrainedShare operands with {@code @>=N} or {@code @N}
   */
  public record Mix(double coldShare, double constrainedShare, Variant variant) {
    public Mix(double coldShare, double constrainedShare) {
      this(coldShare, constrainedShare, Variant.DEFAULT);
    }
  }

  /** A property of every query of a stream. */
  public enum Variant {
    DEFAULT,
    /** Two operands name one segment, each with its own constraint. */
    REPEATED_SEGMENT,
    /** A batch has 10,000 ids. */
    LARGEST_BATCH,
    /**
     * A batch spans 2^31, where every partitioned segment has a boundary, so a client splits it.
     */
    SPANNING_BATCH,
    /** Runs of queries have the same segments, so a client merges those that it sends together. */
    REPEATED_EXPRESSION
  }

  private final SplittableRandom random;
  private final List<Query.Kind> kinds;
  private final Mix mix;
  private final AtomicLongArray publishedVersions;
  private long queryCount;
  private long runSeed;

  QueryGenerator(
      SplittableRandom random, List<Query.Kind> kinds, Mix mix, AtomicLongArray publishedVersions) {
    this.random = random;
    this.kinds = kinds;
    this.mix = mix;
    this.publishedVersions = publishedVersions;
  }

  /** Returns a query whose unconstrained operands come from {@code defaultOperand}. */
  Query generateQuery(Function<Segment, Operand> defaultOperand) {
    SplittableRandom segmentRandom = random;
    if (mix.variant() == Variant.REPEATED_EXPRESSION) {
      runSeed = queryCount++ % RUN_LENGTH == 0 ? random.nextLong() : runSeed;
      segmentRandom = new SplittableRandom(runSeed);
    }
    var expressionRandom = new SplittableRandom(segmentRandom.nextInt(EXPRESSION_COUNT));
    Formula formula =
        expressionRandom.nextBoolean()
            ? Formula.SINGLE
            : FORMULAS.get(expressionRandom.nextInt(FORMULAS.size()));
    boolean repeatsSegment = mix.variant() == Variant.REPEATED_SEGMENT;
    if (repeatsSegment) {
      formula = FORMULAS.get(random.nextInt(1, FORMULAS.size()));
    }
    List<Segment> segments = new ArrayList<>();
    if (segmentRandom.nextDouble() < mix.coldShare()) {
      segments.add(Segment.ALL.get(segmentRandom.nextInt(Segment.HOT_COUNT, Segment.ALL.size())));
    }
    while (segments.size() < formula.getOperandCount()) {
      // Cubing skews the popularity, and the multiplier spreads the ranks over both sizes.
      int rank = (int) (Math.pow(expressionRandom.nextDouble(), 3) * Segment.HOT_COUNT);
      Segment segment = Segment.ALL.get(rank * 25 % Segment.HOT_COUNT);
      if (!segments.contains(segment)) {
        segments.add(segment);
      }
    }
    if (repeatsSegment) {
      segments.set(random.nextInt(segments.size() - 1), segments.getLast());
    }
    List<Operand> operands = new ArrayList<>();
    for (Segment segment : segments) {
      operands.add(
          random.nextDouble() < mix.constrainedShare()
              ? constrainVersion(segment)
              : defaultOperand.apply(segment));
    }
    return chooseIds(kinds.get(random.nextInt(kinds.size())), formula, operands);
  }

  private Operand constrainVersion(Segment segment) {
    long latest = publishedVersions.get(segment.index());
    return switch (random.nextInt(20)) {
      case 0 ->
          new Operand(
              segment, Operand.Constraint.MINIMUM, random.nextBoolean() ? latest + 1 : 999_999);
      case 1 -> new Operand(segment, Operand.Constraint.PINNED, random.nextLong(1, latest + 2));
      case 2, 3, 4, 5 ->
          new Operand(segment, Operand.Constraint.PINNED, Math.max(1, latest - random.nextInt(2)));
      default -> new Operand(segment, Operand.Constraint.MINIMUM, latest);
    };
  }

  private Query chooseIds(Query.Kind kind, Formula formula, List<Operand> operands) {
    // One more chunk than the segment has, so that some ids lie outside it.
    long radius = (operands.getFirst().segment().chunkRadius() + 1) * CHUNK_IDS;
    if (mix.variant() == Variant.SPANNING_BATCH) {
      // The narrowest operand has ids on both sides, so its version shows in every part.
      long minRadius =
          operands.stream()
              .mapToLong(operand -> operand.segment().chunkRadius())
              .min()
              .orElseThrow();
      long distance = random.nextLong(CHUNK_IDS, Math.min(minRadius, 8) * CHUNK_IDS);
      return new Query(
          kind,
          formula,
          operands,
          (1L << 31) - distance,
          (1L << 31) + distance,
          random.nextInt(2, 40));
    }
    long center = random.nextBoolean() ? 0 : 1L << 31;
    long offset =
        random.nextInt(100) == 0 ? random.nextInt(-1, 1) : random.nextLong(-radius, radius);
    long from = (center + offset) & Query.MAX_ID;
    if (kind == Query.Kind.COUNT && random.nextInt(8) == 0) {
      return new Query(kind, formula, operands, 0, Query.MAX_ID, 0);
    }
    long maxSpan =
        switch (kind) {
          case CHECK, EXPLAIN -> 1;
          case PAGES, SLOW_PAGES, TEXT_EXPORT -> 3 * CHUNK_IDS;
          case BATCH, ROARING_EXPORT -> Math.min(radius, 48 * CHUNK_IDS);
          case COUNT, SPLIT -> radius;
        };
    int idCount =
        switch (kind) {
          case CHECK, EXPLAIN -> 1;
          case SPLIT -> random.nextInt(1, 20);
          case BATCH ->
              mix.variant() == Variant.LARGEST_BATCH || random.nextInt(500) == 0
                  ? 10_000
                  : random.nextInt(2, 40);
          case PAGES, SLOW_PAGES -> random.nextInt(5000, 40_000);
          case COUNT, TEXT_EXPORT, ROARING_EXPORT -> 0;
        };
    return new Query(
        kind,
        formula,
        operands,
        from,
        Math.min(Query.MAX_ID, from + random.nextLong(maxSpan)),
        idCount);
  }
}
