package io.roost.storage.metadata;

import io.roost.protocol.Arguments;
import java.math.BigDecimal;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The safeguards stored with a segment.
 *
 * @param maxRemovedShare the largest share of the base version's ids that one version may remove: 0
 *     makes the segment grow-only and 1 allows anything
 * @param retention how long a replaced version is kept, if longer than the collector's setting
 * @param usesEventTime whether every load but a deletion needs a time, by which it is ordered
 */
public record SegmentPolicy(double maxRemovedShare, Duration retention, boolean usesEventTime) {
  private static final Duration MAX_RETENTION = Duration.ofDays(3650);

  /** The policy of a segment that was never given one. */
  public static final SegmentPolicy DEFAULT = new SegmentPolicy(1, Duration.ZERO);

  /** Replaces a policy that was lost, and so allows nothing that any policy forbids. */
  public static final SegmentPolicy STRICTEST = new SegmentPolicy(0, MAX_RETENTION);

  public SegmentPolicy {
    if (!(maxRemovedShare >= 0 && maxRemovedShare <= 1)) {
      throw new IllegalArgumentException("maxRemovedShare must be from 0 to 1: " + maxRemovedShare);
    }
    if (retention.isNegative() || retention.compareTo(MAX_RETENTION) > 0) {
      throw new IllegalArgumentException(
          "retention must be from 0 to " + MAX_RETENTION.toDays() + " days: " + retention);
    }
    retention = Duration.ofMillis(retention.toMillis());
  }

  /** Creates a policy without event time. */
  public SegmentPolicy(double maxRemovedShare, Duration retention) {
    this(maxRemovedShare, retention, false);
  }

  /** Replaces the values that are not null. An invalid one fails with {@code invalid_argument}. */
  public SegmentPolicy withChanges(
      @Nullable Double newShare,
      @Nullable Duration newRetention,
      @Nullable Boolean newUsesEventTime) {
    try {
      return new SegmentPolicy(
          newShare == null ? maxRemovedShare : newShare,
          newRetention == null ? retention : newRetention,
          newUsesEventTime == null ? usesEventTime : newUsesEventTime);
    } catch (IllegalArgumentException invalid) {
      throw Arguments.createError(String.valueOf(invalid.getMessage()));
    }
  }

  /** Returns how many of a version's {@code cardinality} ids its successor may remove. */
  public long getMaxRemovedCount(long cardinality) {
    // Decimal arithmetic: in binary floating point, 0.29 * 100 is below 29.
    return BigDecimal.valueOf(maxRemovedShare)
        .multiply(BigDecimal.valueOf(cardinality))
        .longValue();
  }

  void write(RecordEncoder encoder) {
    encoder.writeLong(Double.doubleToLongBits(maxRemovedShare));
    encoder.writeVarint(retention.toMillis());
  }

  static SegmentPolicy read(RecordDecoder decoder) {
    return new SegmentPolicy(
        Double.longBitsToDouble(decoder.readLong()), Duration.ofMillis(decoder.readVarint()));
  }
}
