package io.roost.storage.gc;

import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.ClockLog;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.RetentionMark.StartTime;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * Bounds the age of retention marks by a clock that cannot jump. One thread calls {@link
 * #observeMarks}; between those calls any thread may use it.
 */
final class MonotonicClock {
  static final String SYSTEM_ID = readSystemId(Path.of("/proc"));

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final TimeSource time;
  private final String clockId;

  /** The time at which each listed mark was first listed. */
  private Map<ObjectSummary, Long> firstSeenNanos = Map.of();

  private ClockLog log = ClockLog.EMPTY;

  MonotonicClock(ObjectStore store, StorageEnvironment environment, String clockId) {
    this.store = store;
    this.environment = environment;
    this.time = environment.time();
    this.clockId = clockId;
  }

  /**
   * On Linux, processes share {@link System#nanoTime} until the next boot, unless their time
   * namespaces have different offsets. Unlike {@link TimeSource#getClockId}, this id survives a
   * step of the wall clock and a suspension, after which a collection would otherwise have to wait.
   */
  static String readSystemId(Path procDirectory) {
    try {
      String bootId = Files.readString(procDirectory.resolve("sys/kernel/random/boot_id")).strip();
      Path offsetsFile = procDirectory.resolve("self/timens_offsets");
      String offsets = Files.exists(offsetsFile) ? Files.readString(offsetsFile) : "";
      return offsets.matches("[^1-9]*") ? bootId : bootId + " " + offsets.replaceAll("\\s+", " ");
    } catch (IOException _) {
      return UUID.randomUUID().toString(); // Readings are then compared only within this process.
    }
  }

  /** Adds a reading to the store's {@link ClockLog}. A corrupt log is replaced. */
  void updateLog(boolean isDryRun) {
    log = ClockLog.EMPTY;
    MetadataReader metadata = new MetadataReader(store, environment.createRetrier());
    log =
        Backoff.retryConditionalWrite(
            environment,
            () -> {
              AtomicReference<WriteCondition> condition =
                  new AtomicReference<>(WriteCondition.IF_ABSENT);
              ClockLog stored =
                  MetadataReader.ignoreCorruption(() ->
                          metadata.readObject(
                              ClockLog.KEY,
                              object -> {
                                condition.set(WriteCondition.ifMatch(object.etag()));
                                return ClockLog.decode(object.content());
                              }))
                      .flatMap(Function.identity())
                      .orElse(ClockLog.EMPTY);
              Instant storeTime = store.getStoreTime();
              ClockLog next = stored.withReading(clockId, time.nanoTime(), storeTime);
              if (!isDryRun) {
                store.put(ClockLog.KEY, next.encode(), Objects.requireNonNull(condition.get()));
              }
              return next;
            });
  }

  /** Returns the time that all collectors together have measured since {@code storeTime}. */
  Duration computeLoggedAge(Instant storeTime) {
    return log.computeElapsedTime(storeTime);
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
}
