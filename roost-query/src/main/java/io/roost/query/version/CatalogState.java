package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a reader may serve of the versions that it knows. It performs no I/O.
 *
 * <p>Invariant: a version is served as current only on proof that no newer one was acknowledged
 * {@link #FRESHNESS_MILLIS} ago. A proof is the send time of a store read:
 *
 * <ul>
 *   <li>{@code confirmedAt}: the table holds everything that the catalog held at that poll;
 *   <li>a pointer read, for its own segment, while the catalog is unusable, does not know the
 *       segment's version, or has no room for it in the table (see {@link KnownVersions});
 *   <li>a {@link Deferral}: the last poll that lacked a hot segment's new version. The old version
 *       is served for a while longer, so that every reader has warmed the new one before the first
 *       reply reveals it and clients demand it everywhere. Further versions do not extend it, but
 *       queue their own deferrals, so that each has time to be warmed.
 * </ul>
 *
 * <p>Table versions only rise, and a deferral is removed before a newer version is served, so a
 * segment never moves backward. Every such change is recorded in {@code changes} under the monitor,
 * which invalidates the segment's resolutions that {@link #isReusable} validates without locking.
 * Resolutions of exact versions outlast publishes: they depend on {@code identityChanges}, which
 * records only that a known number may name another object.
 */
final class CatalogState {
  /** The promised 2 s, less a margin for clock drift and for sending the reply. */
  static final long FRESHNESS_MILLIS = 1900;

  static final long MAX_DEFERRAL_MILLIS = 1700;

  /**
   * How much later than this reader another may finish preparing a version: the poll interval, and
   * the spread of the store's latency. See journal/decisions/replacing-a-hot-segment.md.
   */
  private static final long PREPARED_MILLIS = 500;

  /** Readers notice the start or the end of an outage well within this time of each other. */
  private static final long OUTAGE_SKEW_MILLIS = 1000;

  private static final int MAX_DEFERRAL_COUNT = 4096;
  private static final int RETRY_AFTER_MILLIS = 100;

  private record Deferral(SegmentVersion previous, Timestamp since) {}

  private final TimeSource time;
  private final VersionListener listener;
  volatile Predicate<String> isHot = _ -> false;
  private final SegmentGenerations changes = new SegmentGenerations();
  private final SegmentGenerations identityChanges = new SegmentGenerations();

  /** Orders listener calls without holding the monitor, which event loops need. */
  private final Object listenerLock = new Object();

  // Guarded by the monitor.
  private final KnownVersions known;
  private final Map<String, Queue<Deferral>> deferrals = new HashMap<>();
  private long reloadCount;
  private Set<SegmentVersion> collectedVersions = Set.of();

  // Written under the monitor.
  private volatile Timestamp confirmedAt = Timestamp.NEVER;
  private volatile Timestamp storeReachedAt = Timestamp.NEVER;

  private volatile Timestamp storeRegainedAt = Timestamp.NEVER;

  CatalogState(TimeSource time, VersionListener listener, long maxTableBytes) {
    this.known = new KnownVersions(maxTableBytes);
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

  /** Merges an entry from the catalog. The highest version wins. */
  void applyEntry(CatalogEntry entry) {
    synchronized (listenerLock) {
      if (mergeEntry(entry)) {
        listener.onSegmentChange(entry);
      }
    }
  }

  /** Merges a pointer. With a {@code regression}, its segment is refused until the next read. */
  void applyPointer(PointerRead read, @Nullable String regression) {
    synchronized (listenerLock) {
      if (mergePointer(read, regression)) {
        listener.onSegmentChange(read.stored().toCatalogEntry());
      }
    }
  }

  /** Precedes the entries of a whole catalog that may not continue the previous one. */
  synchronized void beginReload() {
    known.beginReload();
  }

  /** Follows those entries, and names the {@linkplain CatalogEntry#isUnknown unknown} ones. */
  synchronized void finishReload(Set<String> unknownSegments) {
    known.finishReload(unknownSegments);
    reloadCount++;
    deferrals.clear();
    invalidateResolutions();
  }

  /** Records that the store answered a poll, whatever the state of the head. */
  synchronized void confirmStoreReached(Timestamp sentAt) {
    recordStoreAccess(sentAt);
  }

  /** Records that every entry of the catalog, as of a poll, has been applied. */
  synchronized void confirmCatalog(Timestamp sentAt) {
    confirmedAt = confirmedAt.selectLater(sentAt);
    Timestamp now = Timestamp.read(time);
    for (String segment : List.copyOf(deferrals.keySet())) {
      var _ = advanceDeferrals(segment, 0, now);
    }
  }

  synchronized long getReloadCount() {
    return reloadCount;
  }

  /** Keeps a replaced version, unless the store may have been restored since it was read. */
  synchronized void addEarlierVersion(CatalogEntry entry, long reloadCountBeforeRead) {
    if (reloadCountBeforeRead == reloadCount) {
      known.addEarlierVersion(entry);
    }
  }

  synchronized List<SegmentVersion> listEarlierVersions() {
    return known.listEarlierVersions();
  }

  synchronized void setCollectedVersions(Set<SegmentVersion> versions) {
    if (!collectedVersions.containsAll(versions)) {
      invalidateResolutions();
    }
    collectedVersions = versions;
  }

  /** Returns whether an earlier resolution also answers this request. Lock-free. */
  boolean isReusable(
      ResolvedVersions resolved, RequestedVersions requested, long nowNanos, long nowMillis) {
    if (!confirmedAt.isYoungerThan(FRESHNESS_MILLIS, nowNanos, nowMillis)
        || !requested.isSatisfiedBy(resolved, known.ancestors)) {
      return false;
    }
    // confirmedAt was read first, so the generations include the changes of that poll.
    if (requested.isExact()) {
      return !identityChanges.hasAnyChangedSince(resolved.identityGeneration, resolved.stripes);
    }
    Timestamp deferredSince = resolved.deferredSince;
    return !changes.hasAnyChangedSince(resolved.generation, resolved.stripes)
        && (deferredSince == null
            || deferredSince.isYoungerThan(MAX_DEFERRAL_MILLIS, nowNanos, nowMillis));
  }

  /**
   * Resolves the segments that have changed since the last resolution, and remembers the result.
   * Returns null if a store read is needed.
   */
  synchronized @Nullable ResolvedVersions resolveExpression(
      PreparedExpression prepared, RequestedVersions requested) {
    Timestamp now = Timestamp.read(time);
    Expression expression = prepared.getExpression();
    ResolvedVersions resolved = prepared.lastResolution;
    SegmentVersion[] versions = new SegmentVersion[expression.getSegmentCount()];
    Timestamp deferredSince = null;
    boolean isProvenByPolls = true;
    for (int i = 0; i < versions.length; i++) {
      String segment = expression.getSegment(i);
      SegmentVersion version = findUnchangedVersion(resolved, i, requested, now);
      if (version == null) {
        version = resolveSegment(requested.getConstraint(expression, i), now);
        if (version == null) {
          return null;
        }
        isProvenByPolls &= known.isProvenByPolls(segment);
      }
      versions[i] = version;
      Deferral deferral = advanceDeferrals(segment, 0, now);
      if (deferral != null && (deferredSince == null || deferral.since.isBefore(deferredSince))) {
        deferredSince = deferral.since;
      }
    }
    if (resolved == null || !resolved.hasContent(versions, deferredSince)) {
      resolved = new ResolvedVersions(versions, deferredSince);
      prepared.lastResolution = resolved;
    }
    resolved.generation =
        isProvenByPolls && !requested.isExact() ? changes.getGeneration() : SegmentGenerations.NONE;
    resolved.identityGeneration =
        isProvenByPolls ? identityChanges.getGeneration() : SegmentGenerations.NONE;
    return resolved;
  }

  /** As {@link #isReusable}, for one segment of a resolution. */
  private @Nullable SegmentVersion findUnchangedVersion(
      @Nullable ResolvedVersions resolved,
      int segmentIndex,
      RequestedVersions requested,
      Timestamp now) {
    if (resolved == null || !isCatalogFresh(now)) {
      return null;
    }
    SegmentVersion version = resolved.getVersion(segmentIndex);
    char stripe = resolved.stripes[segmentIndex];
    var _ = advanceDeferrals(version.segment(), 0, now);
    boolean hasChanged =
        requested.isExact()
            ? identityChanges.hasChangedSince(resolved.identityGeneration, stripe)
            : changes.hasChangedSince(resolved.generation, stripe);
    return !hasChanged && requested.isSatisfiedBy(segmentIndex, version, known.ancestors)
        ? version
        : null;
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
    if (constraint.isLatest()
        || known.getProvenAt(segment, confirmedAt).getAgeMillis(now) >= FRESHNESS_MILLIS) {
      return null;
    }
    String regression = known.findRegression(segment);
    if (regression != null) {
      throw new RoostException(ErrorCode.CORRUPT_DATA, regression);
    }
    CatalogEntry latest = known.getLatestEntry(segment);
    if (latest.version() < constraint.version() || findUnprovenVersion(constraint, now) != null) {
      return null;
    }
    if (constraint.isExact()) {
      CatalogEntry entry =
          latest.version() == constraint.version()
              ? latest
              : known.findEarlierVersion(
                  new VersionConstraint(segment, constraint.version(), true));
      return entry == null ? null : requireRetained(requireData(entry));
    }
    Deferral deferral = advanceDeferrals(segment, constraint.version(), now);
    return deferral != null ? deferral.previous : requireData(latest);
  }

  /** Returns a saved version from which the latest one is not known to descend, if there is one. */
  synchronized @Nullable TaggedVersion findUnprovenVersion(
      VersionConstraint constraint, Timestamp now) {
    for (TaggedVersion saved : constraint.savedVersions()) {
      if (!known.isAncestor(
          saved, known.getLatestEntry(constraint.segment()), isCatalogFresh(now))) {
        return saved;
      }
    }
    return null;
  }

  /**
   * Keeps the proof that the history of {@code read} has {@code saved}, unless that is outdated.
   */
  synchronized void addAncestor(PointerRead read, TaggedVersion saved) {
    if (read.reloadCount() == reloadCount) {
      Pointer pointer = read.stored().pointer();
      known.ancestors.add(pointer.segment(), saved, pointer.getVersion(), false);
    }
  }

  /** Returns the newest known entry, without regard to freshness or deferrals. */
  synchronized CatalogEntry getLatestEntry(String segment) {
    return known.getLatestEntry(segment);
  }

  /** Returns whether a recent poll would have delivered a newer version of {@code segment}. */
  synchronized boolean isCoveredByRecentPoll(String segment) {
    return known.isCoveredByCatalog(segment)
        && confirmedAt.isYoungerThan(FRESHNESS_MILLIS, Timestamp.read(time));
  }

  /** Lists the newest versions, and leaves their deferrals in effect. */
  synchronized List<SegmentVersion> listLatestVersions(
      String prefix, String startAfter, int limit) {
    if (!confirmedAt.isYoungerThan(FRESHNESS_MILLIS, Timestamp.read(time))) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "segments cannot be listed while the catalog is unreachable, missing or being rebuilt");
    }
    return known.listSegments(prefix, startAfter, limit);
  }

  /** As {@link #listLatestVersions}, but fails instead of omitting a segment of unknown version. */
  synchronized List<SegmentVersion> listCompletePage(String prefix, String startAfter, int limit) {
    List<SegmentVersion> page = listLatestVersions(prefix, startAfter, limit);
    String lastName = page.size() < limit ? null : page.getLast().segment();
    if (known.hasUnknownSegment(prefix, startAfter, lastName)) {
      // The caller may lack the right to learn the name.
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "the listing would omit a segment whose pointer was damaged when the catalog was rebuilt; `roost verify` names it, and `roost repair` mends it");
    }
    return page;
  }

  /** As {@link #listCompletePage} for a client, after which no older version may be served. */
  synchronized List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    List<SegmentVersion> page = listCompletePage(prefix, startAfter, limit);
    for (SegmentVersion version : page) {
      if (deferrals.remove(version.segment()) != null) {
        changes.recordChange(version.segment());
      }
    }
    return page;
  }

  synchronized void allowOffHeapBytes(long maxBytes) {
    known.allowOffHeapBytes(maxBytes);
  }

  synchronized long getHeapBytes() {
    return known.getHeapBytes();
  }

  synchronized int getSegmentCount() {
    return known.getSegmentCount();
  }

  boolean isCatalogFresh(Timestamp now) {
    return confirmedAt.isYoungerThan(FRESHNESS_MILLIS, now);
  }

  boolean isStoreReachable(Timestamp now) {
    return storeReachedAt.isYoungerThan(FRESHNESS_MILLIS, now);
  }

  boolean isNearOutage(Timestamp now) {
    return !storeReachedAt.isYoungerThan(OUTAGE_SKEW_MILLIS, now)
        || storeRegainedAt.isYoungerThan(OUTAGE_SKEW_MILLIS, now);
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

  private synchronized boolean mergeEntry(CatalogEntry entry) {
    boolean wasProven = known.isProvenByPolls(entry.segment());
    CatalogEntry previous = known.mergeCatalogEntry(entry);
    if (wasProven && !known.isProvenByPolls(entry.segment())) {
      invalidateSegment(entry.segment());
    }
    return recordReplacement(previous, entry, wasProven);
  }

  private synchronized boolean mergePointer(PointerRead read, @Nullable String regression) {
    CatalogEntry entry = read.stored().toCatalogEntry();
    CatalogEntry previous = known.getLatestEntry(entry.segment());
    known.mergePointerRead(read, regression);
    if (regression != null) {
      invalidateSegment(entry.segment());
      return false;
    }
    boolean isReplaced = recordReplacement(previous, entry, read.containsVersion(previous));
    if (read.reloadCount() == reloadCount
        && read.containsVersion(known.getLatestEntry(entry.segment()))) {
      known.addAncestors(read.stored().pointer());
    }
    return isReplaced;
  }

  /**
   * Returns whether {@code entry} replaced a version that the cache may hold.
   *
   * @param isSuccessor whether {@code previous} is known to be in {@code entry}'s history
   */
  private boolean recordReplacement(
      CatalogEntry previous, CatalogEntry entry, boolean isSuccessor) {
    if (previous.version() == 0 || entry.version() <= previous.version()) {
      return false;
    }
    String segment = entry.segment();
    SegmentVersion previousData = previous.data();
    if (!isSuccessor) {
      invalidateSegment(segment);
    } else if (previousData != null) {
      changes.recordChange(segment);
      known.addEarlierVersion(previous);
      if (entry.data() == null || !known.isCoveredByCatalog(segment)) {
        deferrals.remove(segment);
      } else if (isHot.test(segment) && deferrals.size() < MAX_DEFERRAL_COUNT) {
        deferrals
            .computeIfAbsent(segment, _ -> new ArrayDeque<>())
            .add(new Deferral(previousData, confirmedAt));
      }
    }
    return previousData != null;
  }

  private SegmentVersion requireRetained(SegmentVersion version) {
    if (collectedVersions.contains(version)) {
      throw new RoostException(
          ErrorCode.VERSION_EXPIRED,
          "%s@%d has expired: the store no longer has its object %s"
              .formatted(version.segment(), version.version(), version.getObjectKey()));
    }
    return version;
  }

  private void invalidateSegment(String segment) {
    known.removeEarlierVersions(segment);
    deferrals.remove(segment);
    changes.recordChange(segment);
    identityChanges.recordChange(segment);
  }

  private void invalidateResolutions() {
    changes.recordChangeOfAll();
    identityChanges.recordChangeOfAll();
  }

  /** Makes the deferrals of {@code version} and older ones end within {@link #PREPARED_MILLIS}. */
  synchronized void shortenDeferrals(SegmentVersion version) {
    Timestamp since = Timestamp.read(time).minusMillis(MAX_DEFERRAL_MILLIS - PREPARED_MILLIS);
    deferrals.computeIfPresent(
        version.segment(),
        (_, queue) -> {
          changes.recordChange(version.segment());
          return queue.stream()
              .map(deferral ->
                  deferral.previous.version() < version.version() && since.isBefore(deferral.since)
                      ? new Deferral(deferral.previous, since)
                      : deferral)
              .collect(Collectors.toCollection(ArrayDeque::new));
        });
  }

  /** Ends the deferrals that have expired or are below {@code minVersion}, and returns the next. */
  private @Nullable Deferral advanceDeferrals(String segment, long minVersion, Timestamp now) {
    Queue<Deferral> queue = deferrals.get(segment);
    while (queue != null && !queue.isEmpty()) {
      Deferral oldest = queue.element();
      if (oldest.previous.version() >= minVersion && !hasExpired(oldest, now)) {
        return oldest;
      }
      queue.remove();
      changes.recordChange(segment);
    }
    deferrals.remove(segment);
    return null;
  }

  private static boolean hasExpired(Deferral deferral, Timestamp now) {
    return !deferral.since.isYoungerThan(MAX_DEFERRAL_MILLIS, now);
  }
}
