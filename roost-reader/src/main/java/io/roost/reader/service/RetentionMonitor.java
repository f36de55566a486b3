package io.roost.reader.service;

import io.roost.cache.SegmentCache;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the cached versions that were collected, so that the resolver refuses their pins. Unlike a
 * scan with its {@link RetentionProbe}, no check waits for these reads or fails with them. Not
 * thread-safe.
 */
public final class RetentionMonitor {
  public static final Duration INTERVAL = Duration.ofSeconds(2);

  /** Outlasts the 3 s for which the cache keeps a replaced version that no query pins. */
  private static final int MIN_AGE_ROUNDS = 2;

  private static final int MAX_READS_PER_ROUND = 16;

  private final VersionResolver resolver;
  private final SegmentCache cache;
  private final ObjectStore store;

  /** The replaced versions in the cache, least recently read first. */
  private final SequencedMap<SegmentVersion, Long> firstRoundByVersion = new LinkedHashMap<>();

  private final Set<SegmentVersion> collectedVersions = new HashSet<>();
  private long round;

  public RetentionMonitor(VersionResolver resolver, SegmentCache cache, ObjectStore store) {
    this.resolver = resolver;
    this.cache = cache;
    this.store = store;
  }

  /** Call it every {@link #INTERVAL}. Blocks on the store. */
  public void probeVersions() {
    round++;
    Set<SegmentVersion> cachedVersions =
        resolver.listEarlierVersions().stream()
            .filter(cache::hasVersion)
            .collect(Collectors.toSet());
    firstRoundByVersion.keySet().retainAll(cachedVersions);
    collectedVersions.retainAll(cachedVersions);
    cachedVersions.forEach(version -> firstRoundByVersion.putIfAbsent(version, round));
    List<SegmentVersion> dueVersions =
        firstRoundByVersion.entrySet().stream()
            .filter(entry -> round - entry.getValue() >= MIN_AGE_ROUNDS)
            .limit(MAX_READS_PER_ROUND)
            .map(entry -> entry.getKey())
            .toList();
    for (SegmentVersion version : dueVersions) {
      firstRoundByVersion.putLast(version, round - MIN_AGE_ROUNDS);
      probeVersion(version);
    }
    resolver.setCollectedVersions(collectedVersions);
  }

  /** A collected version is read again too, because an operator may restore its object. */
  private void probeVersion(SegmentVersion version) {
    try {
      store.getRange(version.getObjectKey(), 0, MemorySegment.ofArray(new byte[1]));
      collectedVersions.remove(version);
    } catch (StoreException failure) {
      if (failure.getKind() == StoreException.Kind.NOT_FOUND) {
        collectedVersions.add(version);
      }
    }
  }
}
