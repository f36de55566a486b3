package io.roost.storage.gc;

import io.roost.storage.metadata.VersionRecord;
import java.time.Duration;
import java.time.Instant;

/**
 * The end of {@code duration} after a moment, which {@link RetentionClock#hasPassed} judges.
 *
 * @param wallTime that moment on the wall clock of a publisher or a collector
 * @param storeTime the same on the store's clock
 */
record Deadline(Instant wallTime, Instant storeTime, Duration duration) {
  static final Deadline PASSED = new Deadline(Instant.EPOCH, Instant.EPOCH, Duration.ZERO);

  /** Counts from the publication of {@code record}. A reconstructed one has no time of its own. */
  static Deadline of(VersionRecord record, Instant storeTime, Duration duration) {
    return new Deadline(
        record.isReconstructed() ? storeTime : record.publishedAt(), storeTime, duration);
  }

  Deadline withDuration(Duration value) {
    return new Deadline(wallTime, storeTime, value);
  }
}
