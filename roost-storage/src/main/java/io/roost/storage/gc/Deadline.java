package io.roost.storage.gc;

import io.roost.storage.metadata.SendTime;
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

  /** The store rounds its times, and a load uploads its ids shortly after it was sent. */
  private static final Duration UPLOAD_TIME_ERROR = Duration.ofSeconds(5);

  /**
   * Counts from the publication of {@code record}. A reconstructed one has no time of its own.
   *
   * <p>A restore dates every object anew, and its clock log starts then. So the age that the object
   * had reached by {@code storeTime}, on both clocks of the record, is deducted.
   *
   * @param storeTime the last-modified time of an object that was uploaded for the version
   */
  static Deadline of(VersionRecord record, Instant storeTime, Duration duration) {
    if (record.isReconstructed()) {
      return new Deadline(storeTime, storeTime, duration);
    }
    long publishedMillis =
        Math.max(
            record.publishedAt().toEpochMilli(),
            SendTime.parseStoreMillis(record).orElse(Long.MAX_VALUE));
    long ageMillis = storeTime.minus(UPLOAD_TIME_ERROR).toEpochMilli() - publishedMillis;
    Duration age = Duration.ofMillis(Math.clamp(ageMillis, 0, duration.toMillis()));
    return new Deadline(record.publishedAt().plus(age), storeTime, duration.minus(age));
  }

  Instant getStoreEndTime() {
    return storeTime.plus(duration);
  }

  Deadline addDelay(Duration delay) {
    return new Deadline(wallTime, storeTime, duration.plus(delay));
  }
}
