package io.roost.storage.metadata;

import static java.util.Objects.requireNonNullElse;

import io.roost.protocol.Arguments;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The safeguards stored with a segment.
 *
 * @param maxRemovedShare the largest share of the base version's ids that one version may remove: 0
 *     makes the segment grow-only and 1 allows anything
 * @param retention how long a replaced version is kept, if longer than the collector's setting
 * @param usesEventTime whether every load but a deletion needs a time, by which it is ordered
 * @param updateRetention how long the ids of updates are kept, or 0 for ever
 * @param expireAfter how long after its last version the segment is deleted, or 0 for never
 */
public record SegmentPolicy(
    double maxRemovedShare,
    Duration retention,
    boolean usesEventTime,
    Duration updateRetention,
    Duration expireAfter) {
  private static final Duration MAX_RETENTION = Duration.ofDays(3650);
  private static final String EVENT_TIME_SETTING = "event_time";
  private static final String UPDATE_RETENTION_SETTING = "update_retention_seconds";
  private static final String EXPIRE_AFTER_SETTING = "expire_after_seconds";

  /** The policy of a new segment. Those of earlier releases keep their updates for ever. */
  public static final SegmentPolicy DEFAULT =
      new SegmentPolicy(1, Duration.ZERO, false, Duration.ofDays(90), Duration.ZERO);

  /** Replaces a policy that was lost, and so allows nothing that any policy forbids. */
  public static final SegmentPolicy STRICTEST = new SegmentPolicy(0, MAX_RETENTION);

  public SegmentPolicy {
    if (!(maxRemovedShare >= 0 && maxRemovedShare <= 1)) {
      throw new IllegalArgumentException("maxRemovedShare must be from 0 to 1: " + maxRemovedShare);
    }
    retention = checkDuration("retention", retention).truncatedTo(ChronoUnit.MILLIS);
    updateRetention = checkSeconds("updateRetention", updateRetention);
    expireAfter = checkSeconds("expireAfter", expireAfter);
  }

  /** Creates a policy without event time, in which no update and no segment expires. */
  public SegmentPolicy(double maxRemovedShare, Duration retention) {
    this(maxRemovedShare, retention, false, Duration.ZERO, Duration.ZERO);
  }

  private static Duration checkDuration(String name, Duration value) {
    if (value.isNegative() || value.compareTo(MAX_RETENTION) > 0) {
      throw new IllegalArgumentException(
          name + " must be from 0 to " + MAX_RETENTION.toDays() + " days: " + value);
    }
    return value;
  }

  private static Duration checkSeconds(String name, Duration value) {
    if (value.toNanosPart() != 0) {
      throw new IllegalArgumentException(name + " must be a whole number of seconds: " + value);
    }
    return checkDuration(name, value);
  }

  /** Replaces the values that are not null. An invalid one fails with {@code invalid_argument}. */
  public SegmentPolicy withChanges(
      @Nullable Double newShare,
      @Nullable Duration newRetention,
      @Nullable Boolean newUsesEventTime,
      @Nullable Duration newUpdateRetention,
      @Nullable Duration newExpireAfter) {
    try {
      return new SegmentPolicy(
          requireNonNullElse(newShare, maxRemovedShare),
          requireNonNullElse(newRetention, retention),
          requireNonNullElse(newUsesEventTime, usesEventTime),
          requireNonNullElse(newUpdateRetention, updateRetention),
          requireNonNullElse(newExpireAfter, expireAfter));
    } catch (IllegalArgumentException invalid) {
      throw Arguments.createError(String.valueOf(invalid.getMessage()));
    }
  }

  /** Returns whether a collection deletes the segment after {@code expireAfter}. */
  public boolean expiresSegment() {
    return !expireAfter.isZero() && maxRemovedShare == 1;
  }

  /**
   * Returns whether changing {@code previous} to this policy lifts a guard, deletes data sooner, or
   * changes which loads are valid.
   */
  public boolean isDestructiveChangeOf(SegmentPolicy previous) {
    return maxRemovedShare > previous.maxRemovedShare
        || retention.compareTo(previous.retention) < 0
        || usesEventTime != previous.usesEventTime
        || endsSooner(updateRetention, previous.updateRetention)
        || endsSooner(expireAfter, previous.expireAfter);
  }

  /** A lifetime of 0 never ends. */
  private static boolean endsSooner(Duration lifetime, Duration other) {
    return !lifetime.isZero() && (other.isZero() || lifetime.compareTo(other) < 0);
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

  /** Returns the values that a pointer stores by name, which earlier releases refuse to write. */
  Map<String, Long> getNamedSettings() {
    Map<String, Long> settings = new TreeMap<>();
    settings.put(EVENT_TIME_SETTING, usesEventTime ? 1L : 0L);
    settings.put(UPDATE_RETENTION_SETTING, updateRetention.toSeconds());
    settings.put(EXPIRE_AFTER_SETTING, expireAfter.toSeconds());
    settings.values().removeIf(value -> value == 0);
    return settings;
  }

  /** Moves the {@link #getNamedSettings} out of {@code settings}, into a copy of this policy. */
  SegmentPolicy takeNamedSettings(Map<String, Long> settings) {
    return new SegmentPolicy(
        maxRemovedShare,
        retention,
        settings.remove(EVENT_TIME_SETTING, 1L),
        Duration.ofSeconds(requireNonNullElse(settings.remove(UPDATE_RETENTION_SETTING), 0L)),
        Duration.ofSeconds(requireNonNullElse(settings.remove(EXPIRE_AFTER_SETTING), 0L)));
  }

  static SegmentPolicy read(RecordDecoder decoder) {
    return new SegmentPolicy(
        Double.longBitsToDouble(decoder.readLong()), Duration.ofMillis(decoder.readVarint()));
  }
}
