package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.CatalogEntry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a reader knows about versions, and what that allows it to serve. It performs no I/O.
 *
 * <p>Invariant: a version is served as current only on proof that no newer one was acknowledged
 * {@link #FRESHNESS_MILLIS} ago. A proof is the send time of a store read:
 *
 * <ul>
 *   <li>{@code confirmedAt}: the table holds everything that the catalog held at that poll;
 *   <li>a pointer read, for its own segment, while the catalog is unusable, does not know the
 *       segment's version, or has no room for it in the table;
 *   <li>a {@link Deferral}: the last poll that lacked a hot segment's new version. The old version
 *       is served for a while longer, so that every reader has warmed the new one before the first
 *       reply reveals it and clients demand it everywhere. Further versions do not extend it.
 * </ul>
 *
 * <p>Table versions only rise, and a deferral is removed before a newer version is served, so a
 * segment never moves backward. Every such change raises {@code generation} under the monitor,
 * which invalidates the resolutions that {@link #isReusable} validates without locking.
 */
final class CatalogState {
  /** The promised 2 s, less a margin for clock drift and for sending the reply. */
  static final long FRESHNESS_MILLIS = 1900;

  static final long MAX_DEFERRAL_MILLIS = 1700;

  /** Readers notice the start or the end of an outage well within this time of each other. */
  private static final long OUTAGE_SKEW_MILLIS = 1000;

  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogState.class);
  private static final int MAX_RECENT_ENTRY_COUNT = 4096;
  private static final int RETRY_AFTER_MILLIS = 100;

  private record Deferral(SegmentVersion previous, Timestamp since) {}

  private record PointerProof(CatalogEntry entry, Timestamp sentAt) {}

  private final TimeSource time;
  private final long maxTableBytes;
  private final VersionListener listener;
  private final RequestRateSketch requestRates = new RequestRateSketch();
  private final AtomicLong generation = new AtomicLong();

  /** Orders listener calls without holding the monitor, which event loops need. */
  private final Object listenerLock = new Object();

  // Guarded by the monitor.
  private final SegmentTable table = new SegmentTable();
  private final Map<String, Deferral> deferrals = new HashMap<>();
  private final SequencedMap<VersionConstraint, CatalogEntry> earlierVersions =
      new LinkedHashMap<>();
  private final SequencedMap<String, PointerProof> pointerProofs = new LinkedHashMap<>();
  private boolean isTableIncomplete;
  private Set<String> unknownSegments = Set.of();

  // Written under the monitor.
  private volatile Timestamp confirmedAt = Timestamp.NEVER;
  private volatile Timestamp storeReachedAt = Timestamp.NEVER;
  private volatile Timestamp storeRegainedAt = Timestamp.NEVER;

  CatalogState(TimeSource time, VersionListener listener, long maxTableBytes) {
    this.maxTableBytes = maxTableBytes;
    this.time = time;
    this.listener = listener;
  }

  /** Returns the entry's object, or throws {@code segment_not_found}. */
  static SegmentVersion requireData(CatalogEntry entry) {
    SegmentVersion data = entry.data();
    if (data == null) {
      throw createNotFoundError(entry);
    }
    return data;
  }

  static RoostException createNotFoundError(CatalogEntry entry) {
    if (entry.version() == 0) {
      return new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND, "segment " + entry.segment() + " does not exist");
    }
    return new RoostException(
        ErrorCode.SEGMENT_NOT_FOUND,
        "segment " + entry.segment() + " was deleted in version " + entry.version(),
        0,
        Map.of(entry.segment(), entry.version()),
        null);
  }

  /** Merges an entry from the catalog or a pointer. The highest version wins. */
  void applyEntry(CatalogEntry entry) {
    synchronized (listenerLock) {
      if (replaceEntry(entry)) {
        listener.onSegmentChange(entry);
      }
    }
  }

  /** Sets the segments whose catalog entries are {@linkplain CatalogEntry#isUnknown unknown}. */
  synchronized void setUnknownSegments(Set<String> segments) {
    unknownSegments = segments;
    generation.incrementAndGet();
  }

  /** Records that the store answered a poll, whatever the state of the head. */
  synchronized void confirmStoreReached(Timestamp sentAt) {
    recordStoreAccess(sentAt);
  }

  /** Records that every entry of the catalog, as of a poll, has been applied. */
  synchronized void confirmCatalog(Timestamp sentAt) {
    confirmedAt = confirmedAt.selectLater(sentAt);
    requestRates.halveCounts();
    Timestamp now = Timestamp.read(time);
    if (deferrals.values().removeIf(deferral -> hasExpired(deferral, now))) {
      generation.incrementAndGet();
    }
  }

  /** Records that a pointer, as of a read, has been applied. */
  synchronized void confirmPointer(CatalogEntry entry, Timestamp sentAt) {
    putRecent(pointerProofs, entry.segment(), new PointerProof(entry, sentAt));
  }

  /** Keeps a replaced version for requests that name it. */
  synchronized void addEarlierVersion(CatalogEntry entry) {
    putRecent(
        earlierVersions, new VersionConstraint(entry.segment(), entry.version(), true), entry);
  }

  /** Returns whether an earlier resolution also answers this request. Lock-free. */
  boolean isReusable(
      ResolvedVersions resolved, RequestedVersions requested, long nowNanos, long nowMillis) {
    if (!confirmedAt.isYoungerThan(FRESHNESS_MILLIS, nowNanos, nowMillis)
        || !requested.isSatisfiedBy(resolved)) {
      return false;
    }
    if (requested.isExact()) {
      return true;
    }
    // confirmedAt was read first, so this generation includes the changes of that poll.
    Timestamp deferredSince = resolved.deferredSince;
    if (resolved.generation != generation.get()
        || (deferredSince != null
            && !deferredSince.isYoungerThan(MAX_DEFERRAL_MILLIS, nowNanos, nowMillis))) {
      return false;
    }
    for (int i = 0; i < resolved.getSegmentCount(); i++) {
      requestRates.recordRequest(resolved.getVersion(i).segment());
    }
    return true;
  }

  /** Resolves all segments and remembers the result. Returns null if a store read is needed. */
  synchronized @Nullable ResolvedVersions resolveExpression(
      PreparedExpression prepared, RequestedVersions requested) {
    Timestamp now = Timestamp.read(time);
    Expression expression = prepared.getExpression();
    SegmentVersion[] versions = new SegmentVersion[expression.getSegmentCount()];
    Timestamp deferredSince = null;
    boolean isProvenByPolls = !requested.isExact();
    for (int i = 0; i < versions.length; i++) {
      SegmentVersion version = resolveSegment(requested.getConstraint(expression, i), now);
      if (version == null) {
        return null;
      }
      versions[i] = version;
      isProvenByPolls &= isCoveredByPolls(version.segment());
      Deferral deferral = deferrals.get(version.segment());
      if (deferral != null && (deferredSince == null || deferral.since.isBefore(deferredSince))) {
        deferredSince = deferral.since;
      }
    }
    long validGeneration = isProvenByPolls ? generation.get() : ResolvedVersions.NO_GENERATION;
    ResolvedVersions resolved = prepared.lastResolution;
    if (resolved != null && resolved.hasContent(versions, deferredSince)) {
      // Keeping the object spares the old generation a copy of every resolution at each publish.
      resolved.generation = validGeneration;
    } else {
      resolved = new ResolvedVersions(versions, deferredSince, validGeneration);
      prepared.lastResolution = resolved;
    }
    return resolved;
  }

  /**
   * Resolves one segment, or returns null if its pointer or history must be read first.
   *
   * @param now a clock reading from after the request arrived
   */
  synchronized @Nullable SegmentVersion resolveSegment(
      VersionConstraint constraint, Timestamp now) {
    checkStoreReachable(now);
    String segment = constraint.segment();
    CatalogEntry latest = getLatestEntry(segment);
    if (constraint.isExact()) {
      CatalogEntry entry =
          latest.version() == constraint.version() ? latest : earlierVersions.get(constraint);
      return entry == null ? null : requireData(entry);
    }
    if (latest.version() < constraint.version()
        || getProofAgeMillis(segment, now) >= FRESHNESS_MILLIS) {
      return null;
    }
    requestRates.recordRequest(segment);
    Deferral deferral = deferrals.get(segment);
    if (deferral != null) {
      if (deferral.previous.version() >= constraint.version() && !hasExpired(deferral, now)) {
        return deferral.previous;
      }
      deferrals.remove(segment);
      generation.incrementAndGet();
    }
    return requireData(latest);
  }

  /** Returns the newest known entry, without regard to freshness or deferrals. */
  synchronized CatalogEntry getLatestEntry(String segment) {
    PointerProof proof = isCoveredByPolls(segment) ? null : pointerProofs.get(segment);
    CatalogEntry entry = table.getEntry(segment);
    return proof == null ? entry : CatalogEntry.selectNewer(entry, proof.entry);
  }

  /** Lists the newest versions. That ends their deferrals, since the caller has now seen them. */
  synchronized List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    if (!confirmedAt.isYoungerThan(FRESHNESS_MILLIS, Timestamp.read(time))) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "segments cannot be listed while the catalog is unreachable, missing or being rebuilt");
    }
    if (isTableIncomplete) {
      throw new RoostException(ErrorCode.INTERNAL, describeFullTable());
    }
    List<SegmentVersion> page = table.listSegments(prefix, startAfter, limit);
    for (SegmentVersion version : page) {
      if (deferrals.remove(version.segment()) != null) {
        generation.incrementAndGet();
      }
    }
    return page;
  }

  synchronized int getSegmentCount() {
    return table.getLiveSegmentCount();
  }

  boolean isStoreReachable(Timestamp now) {
    return storeReachedAt.isYoungerThan(FRESHNESS_MILLIS, now);
  }

  boolean isOutageSuspected(Timestamp now) {
    return !storeReachedAt.isYoungerThan(OUTAGE_SKEW_MILLIS, now);
  }

  boolean isRecoveringFromOutage(Timestamp now) {
    return storeRegainedAt.isYoungerThan(OUTAGE_SKEW_MILLIS, now);
  }

  private synchronized void recordStoreAccess(Timestamp sentAt) {
    Timestamp now = Timestamp.read(time);
    if (!storeReachedAt.equals(Timestamp.NEVER) && !isStoreReachable(now)) {
      storeRegainedAt = now;
    }
    storeReachedAt = storeReachedAt.selectLater(sentAt);
  }

  void checkStoreReachable(Timestamp now) {
    if (!isStoreReachable(now)) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "the store has answered no catalog poll in the last " + FRESHNESS_MILLIS + " ms",
          RETRY_AFTER_MILLIS,
          Map.of(),
          null);
    }
  }

  Timestamp getConfirmedAt() {
    return confirmedAt;
  }

  private long getProofAgeMillis(String segment, Timestamp now) {
    Timestamp polledAt = isCoveredByPolls(segment) ? confirmedAt : Timestamp.NEVER;
    PointerProof proof = pointerProofs.get(segment);
    return (proof == null ? polledAt : polledAt.selectLater(proof.sentAt)).getAgeMillis(now);
  }

  private boolean isCoveredByPolls(String segment) {
    return !unknownSegments.contains(segment)
        && (!isTableIncomplete || table.getEntry(segment).version() != 0);
  }

  private String describeFullTable() {
    return "the catalog exceeds its budget of %d bytes after %d segments; raise --memory-limit"
        .formatted(maxTableBytes, table.getLiveSegmentCount());
  }

  /** Stores a newer entry. Returns whether it replaced a version that the cache may hold. */
  private synchronized boolean replaceEntry(CatalogEntry entry) {
    String segment = entry.segment();
    CatalogEntry previous = table.getEntry(segment);
    if (entry.version() <= previous.version()) {
      return false;
    }
    if (previous.version() == 0 && (isTableIncomplete || table.getHeapBytes() >= maxTableBytes)) {
      if (!isTableIncomplete) {
        LOGGER.error("Further segments need pointer reads: {}", describeFullTable());
      }
      isTableIncomplete = true;
      return false;
    }
    table.putEntry(entry);
    SegmentVersion previousData = previous.data();
    if (previousData == null) {
      return false;
    }
    generation.incrementAndGet();
    addEarlierVersion(previous);
    if (entry.data() == null || unknownSegments.contains(segment)) {
      deferrals.remove(segment);
    } else if (requestRates.isHot(segment) && deferrals.size() < MAX_RECENT_ENTRY_COUNT) {
      deferrals.putIfAbsent(segment, new Deferral(previousData, confirmedAt));
    }
    return true;
  }

  private static boolean hasExpired(Deferral deferral, Timestamp now) {
    return !deferral.since.isYoungerThan(MAX_DEFERRAL_MILLIS, now);
  }

  private static <K, V> void putRecent(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > MAX_RECENT_ENTRY_COUNT) {
      map.pollFirstEntry();
    }
  }
}
