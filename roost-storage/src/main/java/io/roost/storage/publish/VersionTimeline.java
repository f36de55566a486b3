package io.roost.storage.publish;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ConditionalRead;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves by when a version's loads had been sent, on this process's monotonic clock. Thread-safe.
 *
 * <p>A version had committed when this process first observed it or a later one, and its {@link
 * SendTime} says how long before the commit its loads were sent. A send time from the same clock
 * needs no observation. See journal/decisions/load-start.md.
 */
public final class VersionTimeline {
  /** A load that takes longer, such as a slow upload, counts as sent this long before its swap. */
  private static final long MAX_SEND_AGE_NANOS = SegmentPublisher.HEDGE_DELAY.toNanos();

  /** Of the observations that are older, only a segment's latest is kept. */
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final int MAX_OBSERVATION_COUNT = 128;

  final StoreClock storeClock;

  private final ObjectStore store;
  private final TimeSource time;
  private final CatalogFollower follower;

  /** By segment and version, the time of the first observation. Guarded by {@code this}. */
  private final Map<String, NavigableMap<Long, Long>> observations = new HashMap<>();

  /** By segment, the latest arrival of a load in this process. Guarded by {@code this}. */
  private final Map<String, Long> arrivals = new HashMap<>();

  private volatile boolean followsCatalog;

  /** Only the thread that polls the catalog uses it. */
  private @Nullable String headEtag;

  VersionTimeline(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.time = environment.time();
    this.storeClock = new StoreClock(store, environment);
    this.follower = new CatalogFollower(new MetadataReader(store));
  }

  /**
   * Returns the {@link SendTime} notes for a version that has no load of its own, and whose
   * predecessors have all been read. It measures the store's clock, which takes up to 1.5 s.
   */
  public static Map<String, String> createCurrentNotes(
      ObjectStore store, StorageEnvironment environment) {
    var timeline = new VersionTimeline(store, environment);
    long sentNanos = timeline.time.nanoTime();
    timeline.awaitProvableOrder(sentNanos);
    return timeline.formatNotes(sentNanos);
  }

  /** Returns whether this process observes versions before its loads arrive. */
  boolean followsCatalog() {
    return followsCatalog;
  }

  /** Observes the catalog's versions. An old copy of the head only proves less. */
  void pollCatalog() {
    followsCatalog = true;
    long readStartNanos = time.nanoTime();
    ConditionalRead read =
        headEtag == null
            ? store.get(CatalogHead.KEY).orElse(null)
            : store.getIfChanged(CatalogHead.KEY, headEtag);
    if (read instanceof StoredObject head) {
      follower.advance(
          CatalogHead.decode(head.content()),
          entry -> {
            if (!entry.isUnknown()) {
              recordVersion(entry.segment(), entry.version(), readStartNanos);
            }
          });
      headEtag = head.etag();
    }
    storeClock.refreshBounds();
  }

  /** Observes the result of a request that began at {@code readStartNanos}. */
  synchronized void recordVersion(String segment, long version, long readStartNanos) {
    NavigableMap<Long, Long> versions = observations.computeIfAbsent(segment, _ -> new TreeMap<>());
    // After a restore of the store, other loads may get the higher numbers.
    versions.tailMap(version, false).values().removeIf(nanos -> nanos < readStartNanos);
    if (versions.ceilingKey(version) != null) {
      return;
    }
    long nowNanos = time.nanoTime();
    versions.put(version, nowNanos);
    versions.headMap(findObservedVersion(segment, nowNanos - RETENTION_NANOS)).clear();
    if (versions.size() > MAX_OBSERVATION_COUNT) {
      List<Long> numbers = List.copyOf(versions.keySet());
      for (int index = 1; index < numbers.size() / 2; index += 2) {
        versions.remove(numbers.get(index));
      }
    }
  }

  synchronized void recordArrival(String segment, long arrivalNanos) {
    arrivals.merge(segment, arrivalNanos, Math::max);
  }

  /** Returns the latest version that had been observed by {@code nanos}, or 0. */
  synchronized long findObservedVersion(String segment, long nanos) {
    return getObservations(segment).descendingMap().entrySet().stream()
        .filter(observation -> observation.getValue() <= nanos)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }

  /** Returns a time by which the loads up to {@code record}'s had provably been sent. */
  synchronized long getSentNanos(VersionRecord record) {
    var observation = getObservations(record.segment()).ceilingEntry(record.version());
    long observedNanos = observation == null ? time.nanoTime() : observation.getValue();
    return SendTime.parseNote(record)
        .map(sent ->
            Math.min(
                observedNanos - sent.ageNanos(), hasSameClock(sent) ? sent.nanos() : observedNanos))
        .orElse(observedNanos);
  }

  /**
   * As {@link #getSentNanos}, but another machine's wall clock may move the result back as far as
   * {@code earliestNanos}. That is no proof.
   */
  long estimateSentNanos(VersionRecord record, long earliestNanos) {
    Optional<SendTime> sent = SendTime.parseNote(record);
    long provenNanos = getSentNanos(record);
    if (sent.filter(this::hasSameClock).isPresent()) {
      return provenNanos;
    }
    long nowNanos = time.nanoTime();
    long wallAgeMillis = estimateAge(record).toMillis();
    // A time in the future shows that one of the clocks is wrong.
    long ageNanos =
        wallAgeMillis < 0 ? Long.MAX_VALUE : TimeUnit.MILLISECONDS.toNanos(wallAgeMillis + 1);
    long swapNanos = nowNanos - Math.min(ageNanos, nowNanos - earliestNanos);
    return Math.min(provenNanos, swapNanos - sent.map(SendTime::ageNanos).orElse(0L));
  }

  /** Returns the time since the commit of {@code record} by two wall clocks. That is no proof. */
  Duration estimateAge(VersionRecord record) {
    return Duration.between(record.publishedAt(), Instant.ofEpochMilli(time.currentTimeMillis()));
  }

  /** Returns a time by which the loads of {@code base} and all that have begun here were sent. */
  synchronized long getPendingSentNanos(Pointer base) {
    long arrivalNanos = arrivals.getOrDefault(base.segment(), time.nanoTime());
    return base.history().isEmpty()
        ? arrivalNanos
        : Math.max(arrivalNanos, getSentNanos(base.history().getLast()));
  }

  /** Waits until another machine can order a version, by the store's clock or by its age alone. */
  void awaitProvableOrder(long sentNanos) {
    storeClock.awaitBounds(sentNanos + MAX_SEND_AGE_NANOS);
  }

  /** Returns the {@link SendTime} notes for a compare-and-swap that has not been sent yet. */
  Map<String, String> formatNotes(long sentNanos) {
    long nowNanos = time.nanoTime();
    long ageNanos = Math.clamp(nowNanos - sentNanos, 0, MAX_SEND_AGE_NANOS);
    var sent = new SendTime(time.getClockId(), nowNanos - ageNanos, ageNanos);
    return Map.of(
        SendTime.NOTE,
        sent.formatNote(),
        SendTime.STORE_TIME_NOTE,
        Long.toHexString(storeClock.getMaxMillis(sent.nanos())));
  }

  private boolean hasSameClock(SendTime sent) {
    return !sent.clockId().isEmpty() && sent.clockId().equals(time.getClockId());
  }

  private NavigableMap<Long, Long> getObservations(String segment) {
    return observations.getOrDefault(segment, Collections.emptyNavigableMap());
  }
}
