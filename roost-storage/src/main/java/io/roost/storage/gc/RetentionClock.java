package io.roost.storage.gc;

import io.roost.storage.TimeSource;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.store.ObjectSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Measures the age of retention marks in one collection. A mark's age is the smaller of its ages on
 * the store's clock and on the collectors' clocks, so a jump of one clock shortens no retention.
 */
final class RetentionClock {
  enum MarkState {
    RUNNING,
    EXPIRED,
    /** Empty, corrupt, or dated more than the retention time ahead. It must be written again. */
    INVALID
  }

  private final MetadataReader metadata;
  private final TimeSource time;
  private final Instant storeTime;

  RetentionClock(MetadataReader metadata, TimeSource time, Instant storeTime) {
    this.metadata = metadata;
    this.time = time;
    this.storeTime = storeTime;
  }

  /** Returns the content of a mark whose retention time starts now. */
  byte[] encodeMark(String key) {
    return RetentionMark.encodeTime(key, getCollectorTime());
  }

  /** Reads {@code mark} only once it has expired on the store's clock. */
  MarkState readState(ObjectSummary mark, Duration retention) {
    if (mark.length() == 0) {
      return MarkState.INVALID;
    }
    MarkState listedState =
        classifyAge(Duration.between(mark.lastModified(), storeTime), retention);
    if (listedState != MarkState.EXPIRED) {
      return listedState;
    }
    return MetadataReader.ignoreCorruption(() ->
            readAge(mark.key()).map(age -> classifyAge(age, retention)).orElse(MarkState.RUNNING))
        .orElse(MarkState.INVALID);
  }

  private Optional<Duration> readAge(String key) {
    return metadata.readObject(
        key,
        object ->
            Collections.min(
                List.of(
                    Duration.between(object.lastModified(), storeTime),
                    Duration.between(
                        RetentionMark.decodeTime(key, object.content()), getCollectorTime()))));
  }

  private static MarkState classifyAge(Duration age, Duration retention) {
    if (age.abs().compareTo(retention) < 0) {
      return MarkState.RUNNING;
    }
    return age.isNegative() ? MarkState.INVALID : MarkState.EXPIRED;
  }

  private Instant getCollectorTime() {
    return Instant.ofEpochMilli(time.currentTimeMillis());
  }
}
