package io.roost.storage.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The intervals of the store's clock in which a collector's monotonic clock advanced as far. A jump
 * of the store's clock lies in none of them.
 *
 * @param intervals in the order of their last extension
 */
public record ClockLog(List<Interval> intervals) {
  public static final String KEY = "collectors/clock-log";
  public static final ClockLog EMPTY = new ClockLog(List.of());

  /** Covers timestamps that are truncated to seconds, and the latency of their requests. */
  private static final long TOLERANCE_MILLIS = 3000;

  /** The id of an empty interval at a reading that no monotonic clock confirmed. */
  private static final String UNCONFIRMED_ID = "unconfirmed";

  private static final int MAX_EXTENSIBLE_COUNT = 1024;
  private static final int MAX_MERGED_COUNT = 8192;

  /**
   * A range of the store's clock.
   *
   * @param clockId the monotonic clock that can extend it, or empty for none
   * @param startNanos that clock's reading at {@code startMillis}
   */
  public record Interval(String clockId, long startNanos, long startMillis, long endMillis) {
    private Interval withEnd(long millis) {
      return new Interval(clockId, startNanos, startMillis, millis);
    }

    private long computeStoreMillis(long nanos) {
      return startMillis + (nanos - startNanos) / 1_000_000;
    }
  }

  /** Adds a reading of both clocks, which must have been taken after this log was read. */
  public ClockLog withReading(String clockId, long nanos, Instant storeTime) {
    long nowMillis = storeTime.toEpochMilli();
    Interval latest = new Interval(clockId, nanos, nowMillis, nowMillis);
    boolean isConfirmed = false;
    long limitMillis = nowMillis;
    List<Interval> next = new ArrayList<>();
    for (Interval interval : intervals.reversed()) {
      // The store's clock may have been behind at such a reading, and so for the marks that
      // followed
      // it. An interval that was last extended before it must not grow past it.
      if (interval.clockId.equals(UNCONFIRMED_ID)) {
        limitMillis = Math.min(limitMillis, interval.startMillis);
      }
      // A store's clock that has moved back must pass the same range again.
      if (interval.startMillis > nowMillis) {
        continue;
      }
      long endMillis = Math.min(interval.endMillis, nowMillis);
      if (!interval.clockId.equals(clockId)) {
        next.add(interval.withEnd(endMillis));
        continue;
      }
      long expectedMillis = interval.computeStoreMillis(nanos);
      long errorMillis = Math.abs(nowMillis - expectedMillis);
      // Drift of up to 0.1% costs only itself. A jump may have happened at any time since the end.
      isConfirmed = errorMillis <= Math.max(TOLERANCE_MILLIS, (nowMillis - endMillis) / 1000);
      if (errorMillis <= TOLERANCE_MILLIS && limitMillis == nowMillis) {
        latest = interval.withEnd(nowMillis);
      } else {
        next.add(
            new Interval(
                "",
                0,
                interval.startMillis,
                isConfirmed
                    ? Math.max(endMillis, Math.min(limitMillis, expectedMillis))
                    : endMillis));
      }
    }
    Collections.reverse(next);
    if (!isConfirmed) {
      next.add(new Interval(UNCONFIRMED_ID, 0, nowMillis, nowMillis));
    }
    next.add(latest);
    List<Interval> old = next.subList(0, Math.max(0, next.size() - MAX_EXTENSIBLE_COUNT));
    List<Interval> merged = mergeIntervals(old);
    old.clear();
    next.addAll(0, merged.subList(Math.max(0, merged.size() - MAX_MERGED_COUNT), merged.size()));
    return new ClockLog(List.copyOf(next));
  }

  /**
   * Returns the time that monotonic clocks have measured since the store's showed {@code start}.
   */
  public Duration computeElapsedTime(Instant start) {
    long startMillis = start.toEpochMilli();
    return Duration.ofMillis(
        mergeIntervals(
                intervals.stream().filter(interval -> interval.endMillis > startMillis).toList())
            .stream()
            .mapToLong(interval -> interval.endMillis - Math.max(startMillis, interval.startMillis))
            .sum());
  }

  /** Returns the union of {@code intervals} in ascending order. */
  private static List<Interval> mergeIntervals(List<Interval> intervals) {
    List<Interval> merged = new ArrayList<>();
    for (Interval interval :
        intervals.stream().sorted(Comparator.comparingLong(Interval::startMillis)).toList()) {
      if (merged.isEmpty() || merged.getLast().endMillis < interval.startMillis) {
        merged.add(new Interval("", 0, interval.startMillis, interval.endMillis));
      } else if (merged.getLast().endMillis < interval.endMillis) {
        merged.add(merged.removeLast().withEnd(interval.endMillis));
      }
    }
    return merged;
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.CLOCK_LOG);
    encoder.writeVarint(intervals.size());
    for (Interval interval : intervals) {
      encoder.writeString(interval.clockId);
      encoder.writeLong(interval.startNanos);
      encoder.writeLong(interval.startMillis);
      encoder.writeLong(interval.endMillis);
    }
    return encoder.finish();
  }

  public static ClockLog decode(byte[] bytes) {
    return RecordDecoder.decode(
        Format.CLOCK_LOG,
        KEY,
        bytes,
        decoder -> {
          List<Interval> intervals = new ArrayList<>();
          for (int count = decoder.readCount(); count > 0; count--) {
            intervals.add(
                new Interval(
                    decoder.readString(),
                    decoder.readLong(),
                    decoder.readLong(),
                    decoder.readLong()));
          }
          return new ClockLog(intervals);
        });
  }
}
