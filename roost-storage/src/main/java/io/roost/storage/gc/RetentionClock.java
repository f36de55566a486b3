package io.roost.storage.gc;

import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;

/**
 * Measures the age of retention marks in one collection. A mark's age is the smallest of its ages
 * on the store's clock, the collectors' wall clocks and a monotonic clock, so that no jump shortens
 * the retention. A mark from another monotonic clock must instead have been listed by this
 * collector for {@link GarbageCollector#OBSERVATION_TIME}, and have reached the retention time in
 * the log of all collectors' monotonic clocks.
 */
final class RetentionClock {
  enum MarkState {
    RUNNING,
    /** Expired on both wall clocks, but no monotonic clock shows that yet. */
    UNCONFIRMED,
    EXPIRED,
    /** Empty, corrupt, or dated more than the retention time ahead. It must be written again. */
    INVALID
  }

  private final MetadataReader metadata;
  private final MonotonicClock monotonicClock;
  private final Instant storeTime;

  RetentionClock(MetadataReader metadata, MonotonicClock monotonicClock, Instant storeTime) {
    this.metadata = metadata;
    this.monotonicClock = monotonicClock;
    this.storeTime = storeTime;
  }

  /** Returns the content of a mark whose retention time starts now. */
  byte[] encodeMark(String key) {
    return RetentionMark.encodeTime(key, getCurrentTime());
  }

  RetentionMark.StartTime getCurrentTime() {
    return monotonicClock.getCurrentTime();
  }

  /** Returns the state on the store's clock alone, which proves no expiry. */
  MarkState getListedState(ObjectSummary mark, Duration retention) {
    return mark.length() == 0
        ? MarkState.INVALID
        : classifyAge(Duration.between(mark.lastModified(), storeTime), retention);
  }

  /** Reads {@code mark} only once it has expired on the store's clock. */
  MarkState readState(ObjectSummary mark, Duration retention) {
    MarkState listedState = getListedState(mark, retention);
    if (listedState != MarkState.EXPIRED) {
      return listedState;
    }
    return MetadataReader.ignoreCorruption(() ->
            metadata
                .readObject(mark.key(), object -> classifyContent(mark, object, retention))
                .orElse(MarkState.RUNNING))
        .orElse(MarkState.INVALID);
  }

  private MarkState classifyContent(ObjectSummary mark, StoredObject object, Duration retention) {
    RetentionMark.StartTime start = RetentionMark.decodeTime(mark.key(), object.content());
    Duration wallAge =
        Collections.min(
            List.of(
                Duration.between(object.lastModified(), storeTime),
                Duration.between(start.wallTime(), monotonicClock.getCurrentTime().wallTime())));
    MarkState wallState = classifyAge(wallAge, retention);
    Duration observedAge = monotonicClock.getObservedAge(mark);
    if (wallState != MarkState.EXPIRED || observedAge.compareTo(retention) >= 0) {
      return wallState;
    }
    return monotonicClock
        .findAge(start)
        .map(age -> classifyAge(age, retention))
        .orElse(
            observedAge.compareTo(GarbageCollector.OBSERVATION_TIME) >= 0
                    && monotonicClock.computeLoggedAge(object.lastModified()).compareTo(retention)
                        >= 0
                ? MarkState.EXPIRED
                : MarkState.UNCONFIRMED);
  }

  Deadline createDeadline(Duration duration) {
    return new Deadline(monotonicClock.getCurrentTime().wallTime(), storeTime, duration);
  }

  /** Requires both wall clocks, and the log of all collectors' monotonic clocks. */
  boolean hasPassed(Deadline deadline) {
    Duration duration = deadline.duration();
    return !storeTime.isBefore(deadline.storeTime().plus(duration))
        && !monotonicClock.getCurrentTime().wallTime().isBefore(deadline.wallTime().plus(duration))
        && monotonicClock.computeLoggedAge(deadline.storeTime()).compareTo(duration) >= 0;
  }

  /** As above, and also requires the monotonic clock of {@code start} if this process has it. */
  boolean hasPassed(Deadline deadline, RetentionMark.StartTime start) {
    return hasPassed(deadline)
        && monotonicClock
            .findAge(start)
            .map(age -> age.compareTo(deadline.duration()) >= 0)
            .orElse(true);
  }

  private static MarkState classifyAge(Duration age, Duration retention) {
    if (age.abs().compareTo(retention) < 0) {
      return MarkState.RUNNING;
    }
    return age.isNegative() ? MarkState.INVALID : MarkState.EXPIRED;
  }
}
