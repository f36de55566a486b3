package io.roost.query.fetch;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Decides when a slow GET gets a duplicate, and bounds the duplicates' share. Not thread-safe. */
final class HedgePolicy {
  /** Enough to cover 10% of lost responses. */
  private static final double HEDGES_PER_SUCCESS = 0.15;

  private static final double MAX_SAVED_HEDGES = 32;
  private static final double QUANTILE = 0.9;
  private static final double LEARNING_RATE = 0.04;
  private static final double LATENCY_MARGIN = 1.3;
  private static final double MIN_LATENCY_NANOS = 15e6;
  private static final double MAX_LATENCY_NANOS = 1e9;

  /** One S3 connection carries about 90 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 11;

  private static final int MAX_TIMED_OUT_RANGES = 256;

  private record RangeStart(String objectKey, long offset) {
    RangeStart(Fetch fetch) {
      this(fetch.objectKey, fetch.offset);
    }
  }

  /**
   * Ranges whose last fetch timed out despite its hedges. They are not hedged until one succeeds:
   * the budget that other reads earn would keep their part of the store congested. See
   * journal/decisions/fleet-scale.md.
   */
  private final SequencedSet<RangeStart> timedOutRanges = new LinkedHashSet<>();

  /** A stochastic approximation of the quantile of the time to the first byte. */
  private double latencyNanos = 100e6;

  private double savedHedges = MAX_SAVED_HEDGES;

  void recordSuccess(Fetch fetch, long elapsedNanos) {
    timedOutRanges.remove(new RangeStart(fetch));
    savedHedges = Math.min(MAX_SAVED_HEDGES, savedHedges + HEDGES_PER_SUCCESS);
    boolean isSlower = elapsedNanos - fetch.length * TRANSFER_NANOS_PER_BYTE > (long) latencyNanos;
    double step = LEARNING_RATE * (isSlower ? QUANTILE : QUANTILE - 1);
    latencyNanos = Math.clamp(latencyNanos * (1 + step), MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
  }

  long getDelayNanos(int length) {
    return (long) (latencyNanos * LATENCY_MARGIN) + 2 * TRANSFER_NANOS_PER_BYTE * length;
  }

  void recordTimeout(Fetch fetch) {
    if (fetch.attempts.isEmpty()) {
      return;
    }
    timedOutRanges.addLast(new RangeStart(fetch));
    if (timedOutRanges.size() > MAX_TIMED_OUT_RANGES) {
      timedOutRanges.removeFirst();
    }
  }

  boolean tryHedge(Fetch fetch) {
    boolean isAllowed = savedHedges >= 1 && !timedOutRanges.contains(new RangeStart(fetch));
    savedHedges -= isAllowed ? 1 : 0;
    return isAllowed;
  }
}
