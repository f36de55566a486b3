package io.roost.query.simulation;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Wraps the real store, observes every applied write, and checks outcomes against that record. */
final class PromiseChecker extends InterceptingObjectStore {
  private static final long FRESHNESS_MILLIS = 2000;
  private static final long RETENTION_MILLIS = 600_000;

  /** A write of either key can make a head visible: readers ignore one that the guard rejects. */
  private static final Set<String> CATALOG_KEYS = Set.of(CatalogHead.KEY, HeadGuard.KEY);

  /** Everything that has happened to one segment. Times are indexed by version. */
  private static final class Timeline {
    final List<VersionRecord> commits = new ArrayList<>();
    final NavigableMap<Long, Long> acknowledgedAt = new TreeMap<>();
    final NavigableMap<Long, Long> announcedAt = new TreeMap<>();
  }

  private final ObjectStore store;
  private final Scheduler scheduler;
  private final MetadataReader metadata;
  private final Map<String, Timeline> timelines = new TreeMap<>();
  private final Map<String, int[]> idsByLoad = new HashMap<>();
  private final Set<String> failedLoads = new HashSet<>();
  private final Set<String> committedLoads = new HashSet<>();
  private final Map<String, Long> lastResolvedAt = new HashMap<>();
  private final Set<String> unreadableKeys = new HashSet<>();

  PromiseChecker(ObjectStore store, Scheduler scheduler) {
    super(store);
    this.store = store;
    this.scheduler = scheduler;
    this.metadata = new MetadataReader(store);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    T response = request.get();
    try {
      if (operation == Operation.DELETE) {
        checkDelete(key);
      } else if (operation == Operation.PUT && CATALOG_KEYS.contains(key)) {
        checkCatalog();
      } else if (operation == Operation.PUT && key.startsWith(Pointer.PREFIX)) {
        checkPointer(metadata.readPointer(key.substring(Pointer.PREFIX.length())).pointer());
      }
    } catch (RuntimeException unreadable) {
      check(false, "P2", operation + " of " + key + " left unreadable data: " + unreadable);
    }
    return response;
  }

  /** Declares a load's content. No ids stands for a tombstone. */
  void registerLoad(String loadId, int[] ids) {
    idsByLoad.put(loadId, ids);
  }

  void recordUnreadableKey(String key) {
    unreadableKeys.add(key);
  }

  /** Checks the catalog after faults have ended and repairs have run: no version may be unknown. */
  void checkRepairedCatalog() {
    unreadableKeys.clear();
    checkCatalog();
  }

  List<VersionRecord> getCommits(String segment) {
    return getTimeline(segment).commits;
  }

  int[] getIds(VersionRecord record) {
    return idsByLoad.get(record.loadId());
  }

  void checkAcknowledgement(String loadId, VersionRecord record) {
    check(
        record.loadId().equals(loadId) && getCommits(record.segment()).contains(record),
        "P1",
        loadId + " was acknowledged but not committed");
    getTimeline(record.segment())
        .acknowledgedAt
        .putIfAbsent(record.version(), scheduler.currentTimeMillis());
    checkCatalog();
  }

  /** Records that a load was told that it did not win. */
  void checkFailure(String loadId) {
    failedLoads.add(loadId);
    check(!committedLoads.contains(loadId), "P3", loadId + " won but was reported as failed");
  }

  /**
   * Checks the resolution of a request that arrived at {@code arrivalMillis}; null is not found.
   */
  void checkResolution(String segment, long arrivalMillis, SegmentVersion resolved) {
    Timeline timeline = getTimeline(segment);
    int floor = (int) getLatestVersionAt(timeline.acknowledgedAt, arrivalMillis - FRESHNESS_MILLIS);
    boolean isAllowed =
        (resolved == null && floor == 0)
            || timeline.commits.stream()
                .skip(Math.max(0, floor - 1))
                .anyMatch(record -> Objects.equals(record.data(), resolved));
    check(isAllowed, "P6", "resolved " + resolved + " after " + segment + "@" + floor + " was due");
    if (resolved != null) {
      lastResolvedAt.merge(resolved.getObjectKey(), arrivalMillis, Math::max);
    }
  }

  void check(boolean condition, String promise, String violation) {
    if (!condition) {
      scheduler.recordFailure(new AssertionError(promise + ": " + violation));
    }
  }

  private void checkPointer(Pointer pointer) {
    List<VersionRecord> commits = getCommits(pointer.segment());
    if (pointer.getVersion() == commits.size() + 1L) {
      VersionRecord record = pointer.history().getLast();
      checkCommit(record);
      if (pointer.policy().maxRemovedShare() == 0
          && !commits.isEmpty()
          && !record.notes().containsKey("override_policy")) {
        SegmentObject content = SegmentObject.encode(IdSet.of(getIds(record)));
        check(
            IntStream.of(getIds(commits.getLast())).allMatch(content::contains),
            "policy",
            record + " removed ids");
      }
      commits.add(record);
    }
    int archivedCount = commits.size() - pointer.history().size();
    check(
        pointer.getVersion() == commits.size()
            && pointer.history().equals(commits.subList(archivedCount, commits.size())),
        "P2/P3",
        "the pointer of " + pointer.segment() + " moved backward or replaced a winner");
    if (archivedCount > 0) {
      check(
          metadata.readRecord(pointer, archivedCount).equals(commits.get(archivedCount - 1)),
          "history",
          "wrong record " + archivedCount);
    }
  }

  private void checkCommit(VersionRecord record) {
    check(committedLoads.add(record.loadId()), "P3", record.loadId() + " won twice");
    check(!failedLoads.contains(record.loadId()), "P3", record.loadId() + " won after it failed");
    int[] ids = getIds(record);
    SegmentVersion data = record.data();
    boolean isComplete =
        data == null
            ? ids.length == 0
            : store
                .get(data.getObjectKey())
                .map(stored ->
                    SegmentObject.parse(data.object(), MemorySegment.ofArray(stored.content())))
                .filter(object ->
                    object.getCardinality() == ids.length
                        && IntStream.of(ids).allMatch(object::contains))
                .isPresent();
    check(isComplete, "P2", record.loadId() + " was committed without its content");
  }

  private void checkCatalog() {
    Map<String, Long> shown = new HashMap<>();
    CatalogHead head = readIntactHead().orElse(null);
    if (head == null
        || !new CatalogFollower(metadata)
            .advance(head, entry -> shown.merge(entry.segment(), entry.version(), Math::max))) {
      return;
    }
    timelines.forEach((segment, timeline) -> {
      long version = shown.getOrDefault(segment, 0L);
      if (version == CatalogEntry.createUnknown(segment).version()) {
        // Readers then use the pointer, which checkResolution verifies.
        check(
            unreadableKeys.contains(Pointer.getKey(segment)),
            "P1",
            "the version of " + segment + " is unknown although its pointer was readable");
        return;
      }
      timeline.announcedAt.putIfAbsent(version, scheduler.currentTimeMillis());
      check(version <= timeline.commits.size(), "P2", segment + " was announced before its commit");
      check(
          timeline.acknowledgedAt.higherKey(version) == null,
          "P1",
          "the catalog lacks an acknowledged version of " + segment);
    });
  }

  private void checkDelete(String key) {
    readIntactHead()
        .map(CatalogHead::snapshot)
        .ifPresent(snapshot ->
            check(!snapshot.getKey().equals(key), "P2", "deleted the current snapshot"));
    ObjectKey parsed = ObjectKey.parse(key).orElse(null);
    if (parsed == null) {
      return;
    }
    Timeline timeline = getTimeline(parsed.segment());
    if (timeline.commits.stream()
        .anyMatch(record -> !record.isDeleted() && record.data().getObjectKey().equals(key))) {
      long cutoffMillis = scheduler.currentTimeMillis() - RETENTION_MILLIS;
      check(
          getLatestVersionAt(timeline.announcedAt, cutoffMillis) > parsed.version(),
          "P10",
          key + " was deleted too early");
      check(
          lastResolvedAt.getOrDefault(key, 0L) <= cutoffMillis,
          "P10",
          key + " was deleted during a query");
    }
  }

  /** The operator task damages the head through the unchecked store. */
  private Optional<CatalogHead> readIntactHead() {
    try {
      return metadata.readHead();
    } catch (RoostException _) {
      return Optional.empty();
    }
  }

  private Timeline getTimeline(String segment) {
    return timelines.computeIfAbsent(segment, _ -> new Timeline());
  }

  private static long getLatestVersionAt(NavigableMap<Long, Long> times, long timeMillis) {
    return times.descendingKeySet().stream()
        .filter(version -> times.get(version) <= timeMillis)
        .findFirst()
        .orElse(0L);
  }
}
