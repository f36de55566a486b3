package io.roost.faults.load;

import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.Query.Kind;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.QueryEvent.Protocol;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The queries of a stress run. Most have a size at its documented limit. */
enum StressShape {
  HOT_CHECK(Kind.CHECK, Source.HOT, 4, 4, 1, 2),
  COLD_CHECK(Kind.CHECK, Source.HUGE, 2, 8192, 1, 4),
  WIDE_CHECK(Kind.CHECK, Source.TINY, 20, 2, 1, 24),
  WIDEST_CHECK(Kind.CHECK, Source.TINY, 256, 2, 1, 4),
  WIDEST_EXPLAIN(Kind.EXPLAIN, Source.TINY, 256, 2, 1, 4),
  HOT_BATCH(Kind.BATCH, Source.HOT, 4, 4, 10_000, 2),
  COLD_BATCH(Kind.BATCH, Source.HUGE, 2, 8192, 10_000, 4),
  WIDEST_BATCH(Kind.BATCH, Source.TINY, 256, 2, 10_000, 4),
  WIDEST_COUNT(Kind.COUNT, Source.TINY, 256, 2, 0, 8),
  HUGE_COUNT(Kind.COUNT, Source.HUGE, 2, 8192, 0, 4),
  SPLIT(Kind.SPLIT, Source.HUGE, 1, 8192, 10_000, 2),
  PAGES(Kind.PAGES, Source.HUGE, 2, 40, 1_000_000, 2),
  TEXT_EXPORT(Kind.TEXT_EXPORT, Source.HUGE, 2, 40, 0, 2),
  ROARING_EXPORT(Kind.ROARING_EXPORT, Source.HUGE, 2, 256, 0, 2);

  private enum Source {
    HOT,
    HUGE,
    /** Tiny segments and a hot one, without which nearly every check would be false. */
    TINY
  }

  final Kind kind;
  final int callerCount;
  private final Source source;
  private final int operandCount;
  private final int chunkCount;
  private final int idCount;

  /**
   * The ids lie in {@code chunkCount} chunks around 2^31. Each protocol has {@code callerCount}.
   */
  StressShape(
      Kind kind, Source source, int operandCount, int chunkCount, int idCount, int callerCount) {
    this.kind = kind;
    this.source = source;
    this.operandCount = operandCount;
    this.chunkCount = chunkCount;
    this.idCount = idCount;
    this.callerCount = callerCount;
  }

  boolean isCarriedBy(Protocol protocol) {
    return switch (kind) {
      case CHECK, BATCH, COUNT -> true;
      case PAGES -> protocol != Protocol.RESP;
      default -> protocol == Protocol.HTTP;
    };
  }

  boolean isCheck() {
    return kind == Kind.CHECK || kind == Kind.BATCH || kind == Kind.EXPLAIN;
  }

  boolean isStreamed() {
    return kind == Kind.PAGES || kind == Kind.TEXT_EXPORT || kind == Kind.ROARING_EXPORT;
  }

  /** Returns whether the shape has only a few queries, whose answers are worth keeping. */
  boolean isRepeated() {
    return source == Source.HUGE && !isCheck();
  }

  Query generateQuery(SplittableRandom random, Protocol protocol) {
    Stream<Segment> segments =
        switch (source) {
          case HOT -> selectSegments(random, StressData.HOT);
          case HUGE -> selectSegments(random, StressData.HUGE);
          case TINY ->
              Stream.concat(
                  selectSegments(random, StressData.HOT.subList(0, Segment.SMALL_COUNT)).limit(1),
                  random
                      .ints(0, StressData.STORED_TINY_COUNT)
                      .distinct()
                      .mapToObj(StressData::getTinySegment));
        };
    List<Operand> operands =
        segments
            .limit(operandCount)
            .map(segment -> new Operand(segment, Operand.Constraint.NONE, 0))
            .toList();
    long from = (1L << 31) - chunkCount * 32_768L;
    long to = (1L << 31) + chunkCount * 32_768L - 1;
    if (isCheck()) {
      from = random.nextLong(from, idCount == 1 ? to : from + 65_536);
      to = idCount == 1 ? from : to;
    } else if (protocol == Protocol.RESP) {
      from = 0;
      to = Query.MAX_ID;
    }
    return new Query(kind, Formula.PARITY, operands, from, to, idCount);
  }

  private static Stream<Segment> selectSegments(SplittableRandom random, List<Segment> segments) {
    int firstIndex = random.nextInt(segments.size());
    return Stream.concat(segments.stream().skip(firstIndex), segments.stream().limit(firstIndex));
  }
}
