package io.roost.storage.gc;

import io.roost.storage.TimeSource;
import io.roost.storage.metadata.RetentionMark.StartTime;
import io.roost.storage.store.ObjectSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Bounds the age of retention marks by a clock that cannot jump. One thread calls {@link
 * #observeMarks}; between those calls any thread may use it.
 */
final class MonotonicClock {
  /** On Linux all processes share {@link System#nanoTime} until the next boot. */
  static final String SYSTEM_ID = readSystemId();

  private final TimeSource time;
  private final String clockId;

  /** The time at which each listed mark was first listed. */
  private Map<ObjectSummary, Long> firstSeenNanos = Map.of();

  MonotonicClock(TimeSource time, String clockId) {
    this.time = time;
    this.clockId = clockId;
  }

  StartTime getCurrentTime() {
    return new StartTime(Instant.ofEpochMilli(time.currentTimeMillis()), clockId, time.nanoTime());
  }

  /** Records that {@code marks} exist by now, and forgets all others. */
  void observeMarks(Collection<ObjectSummary> marks) {
    long nowNanos = time.nanoTime();
    Map<ObjectSummary, Long> observed = new HashMap<>();
    marks.forEach(mark -> observed.put(mark, firstSeenNanos.getOrDefault(mark, nowNanos)));
    firstSeenNanos = observed;
  }

  /** Returns the time since this instance first saw {@code mark}. */
  Duration getObservedAge(ObjectSummary mark) {
    long nowNanos = time.nanoTime();
    return Duration.ofNanos(nowNanos - firstSeenNanos.getOrDefault(mark, nowNanos));
  }

  /** Returns the time since {@code start}, or empty if that was read from another clock. */
  Optional<Duration> findAge(StartTime start) {
    // Clones of one virtual machine share an id, but not their readings.
    return Optional.of(Duration.ofNanos(time.nanoTime() - start.monotonicNanos()))
        .filter(age -> start.clockId().equals(clockId) && !age.isNegative());
  }

  private static String readSystemId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException _) {
      return UUID.randomUUID().toString(); // Readings are then compared only within this process.
    }
  }
}
