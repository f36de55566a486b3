package io.roost.query.simulation;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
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
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Wraps the real store, observes every applied write, and checks outcomes against that record.
 *
 * <p>Damage to a pointer can undo a commit, and lets a stalled swap commit on an old copy. For such
 * a segment the rules on commits therefore apply to acknowledged versions only.
 */
final class PromiseChecker extends InterceptingObjectStore {
  private static final long FRESHNESS_MILLIS = 2000;
  private static final long RETENTION_MILLIS = 600_000;

  /** A write of either key can make a head visible: readers ignore one that the guard rejects. */
  private static final Set<String> CATALOG_KEYS = Set.of(CatalogHead.KEY, HeadGuard.KEY);

  /** Everything that has happened to one segment. Times are indexed by version. */
  private static final class Timeline {
    final List<VersionRecord> commits = new ArrayList<>();
    final List<byte[]> pointerCopies = new ArrayList<>();
    final NavigableMap<Long, VersionRecord> acknowledged = new TreeMap<>();
    final NavigableMap<Long, Long> acknowledgedAt = new TreeMap<>();
    final NavigableMap<Long, Long> announcedAt = new TreeMap<>();
    boolean wasDamaged;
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
  private final UpdateModel updates = new UpdateModel(this);
  private boolean isRepaired;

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

  UpdateModel getUpdateModel() {
    return updates;
  }

  void recordUnreadableKey(String key) {
    unreadableKeys.add(key);
  }

  boolean hadUnreadableKey(String segment) {
    return unreadableKeys.stream().anyMatch(key -> (key + "/").contains("/" + segment + "/"));
  }

  /** After faults and repairs, no version may be unknown and no acknowledged one may be lost. */
  void checkRepairedStore() {
    isRepaired = true;
    checkCatalog();
    timelines.forEach((segment, timeline) -> {
      Pointer pointer = metadata.readPointer(segment).pointer();
      timeline.acknowledged.forEach((version, record) ->
          check(
              version <= pointer.getVersion()
                  && metadata.readRecordOrLost(pointer, version).matchesVersion(record),
              "P1",
              record + " is not in the final history"));
    });
  }

  /** Deletes or corrupts the pointer of a published segment, or restores any earlier copy. */
  void damagePointer(String segment, RandomGenerator random) {
    Timeline timeline = getTimeline(segment);
    if (timeline.acknowledged.isEmpty()) {
      return;
    }
    timeline.wasDamaged = true;
    timeline.commits.stream()
        .filter(record -> metadata.findArchivedRecord(segment, record.version()).isEmpty())
        .forEach(record -> committedLoads.remove(record.loadId()));
    String key = Pointer.getKey(segment);
    List<byte[]> copies = timeline.pointerCopies.reversed();
    switch (random.nextInt(4)) {
      case 0 -> store.delete(key);
      case 1 -> store.put(key, new byte[16], WriteCondition.NONE);
      case 2 -> store.put(key, copies.get(1), WriteCondition.NONE);
      default -> store.put(key, copies.get(random.nextInt(copies.size())), WriteCondition.NONE);
    }
  }

  /**
   * Returns the {@code --object} of a repair, or null if it must need none. It needs one if a
   * stalled swap on a copy from before a fence committed an upload that had been deleted.
   */
  String selectRepairObject(String segment) {
    List<VersionRecord> recorded =
        metadata.listArchivedVersions(segment).reversed().stream()
            .flatMap(version -> metadata.findArchivedRecord(segment, version).stream())
            .filter(record -> !record.isLost())
            .toList();
    Predicate<VersionRecord> isStored =
        record -> record.isDeleted() || store.get(record.data().getObjectKey()).isPresent();
    // That load may also have crashed before it wrote its record.
    VersionRecord latest =
        MetadataReader.ignoreCorruption(() -> metadata.readPointer(segment).pointer())
            .filter(
                pointer -> pointer.getVersion() > metadata.listArchivedVersions(segment).getLast())
            .map(pointer -> pointer.history().getLast())
            .orElse(recorded.getFirst());
    if (isStored.test(latest)) {
      return null;
    }
    check(!isAcknowledged(latest), "P1", "the object of " + latest + " was deleted");
    SegmentVersion data = recorded.stream().filter(isStored).findFirst().orElseThrow().data();
    return data == null ? PointerRepairer.TOMBSTONE_KEY : data.getObjectKey();
  }

  boolean wasDamaged(String segment) {
    return getTimeline(segment).wasDamaged;
  }

  boolean isAcknowledged(VersionRecord record) {
    return getTimeline(record.segment()).acknowledged.containsValue(record);
  }

  /** Returns whether {@code message} reports a damaged pointer, which must have been damaged. */
  boolean checkDamageReport(String message) {
    List<String> reported =
        timelines.keySet().stream()
            .filter(segment -> message.contains(Pointer.getKey(segment) + " is damaged"))
            .toList();
    check(reported.stream().allMatch(this::wasDamaged), "healthy pointer", message);
    return !reported.isEmpty();
  }

  /** Returns whether a commit of at least {@code minimumVersion} has {@code data}. */
  boolean hasCommit(String segment, long minimumVersion, SegmentVersion data) {
    return getCommits(segment).stream()
        .anyMatch(
            record -> record.version() >= minimumVersion && Objects.equals(record.data(), data));
  }

  List<VersionRecord> getCommits(String segment) {
    return getTimeline(segment).commits;
  }

  int[] getIds(VersionRecord record) {
    return updates.findDerivedIds(record).orElse(idsByLoad.get(record.loadId()));
  }

  void checkAcknowledgement(String loadId, VersionRecord record) {
    check(
        UpdateModel.listCallerIds(record).contains(loadId)
            && getCommits(record.segment()).contains(record),
        "P1",
        loadId + " was acknowledged but not committed");
    Timeline timeline = getTimeline(record.segment());
    check(
        timeline.acknowledged.computeIfAbsent(record.version(), _ -> record).matchesVersion(record),
        "P3",
        record.segment() + "@" + record.version() + " was acknowledged for two loads");
    check(
        hasContent(record) || timeline.announcedAt.higherKey(record.version()) != null,
        "P1",
        loadId + " was acknowledged without its content");
    timeline.acknowledgedAt.putIfAbsent(record.version(), scheduler.currentTimeMillis());
    checkCatalog();
  }

  /** Records that a load was told that it did not win, or that a rollback has undone it. */
  void checkFailure(String segment, String loadId, ErrorCode code) {
    if (code == ErrorCode.CONFLICT
        && getCommits(segment).stream()
            .anyMatch(commit ->
                commit.containsLoad(loadId) && updates.wasUndone(segment, commit.version()))) {
      return;
    }
    failedLoads.add(loadId);
    check(!committedLoads.contains(loadId), "P3", loadId + " won but was reported as failed");
  }

  /**
   * Checks the resolution of a request that arrived at {@code arrivalMillis}; null is not found.
   */
  void checkResolution(String segment, long arrivalMillis, SegmentVersion resolved) {
    Timeline timeline = getTimeline(segment);
    long floor = getLatestVersionAt(timeline.acknowledgedAt, arrivalMillis - FRESHNESS_MILLIS);
    boolean isAllowed =
        Objects.equals(resolved, floor == 0 ? null : timeline.acknowledged.get(floor).data())
            || hasCommit(segment, floor + 1, resolved);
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
    Timeline timeline = getTimeline(pointer.segment());
    List<VersionRecord> commits = timeline.commits;
    timeline.pointerCopies.add(pointer.encode());
    pointer
        .findRecord(pointer.getVersion())
        .filter(record -> !commits.contains(record))
        .ifPresent(record -> {
          updates.deriveAdditions(pointer, record);
          updates.deriveRollback(record, version -> metadata.readRecordOrLost(pointer, version));
        });
    if (timeline.wasDamaged) {
      pointer
          .findRecord(pointer.getVersion())
          .filter(record -> !record.isReconstructed() && !commits.contains(record))
          .ifPresent(record -> addCommitAfterDamage(timeline, record));
      return;
    }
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
      updates.checkReplacement(record, commits);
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

  private void addCommitAfterDamage(Timeline timeline, VersionRecord record) {
    if (record.source().equals("repair")) {
      Map.Entry<Long, VersionRecord> replaced = timeline.acknowledged.lowerEntry(record.version());
      Optional<VersionRecord> original =
          Stream.concat(
                  Stream.of(replaced.getValue()),
                  timeline.commits.stream().filter(commit -> commit.version() > replaced.getKey()))
              .filter(commit ->
                  Objects.equals(
                      record.notes().get("copy_of"),
                      commit.isDeleted() ? null : commit.data().getObjectKey()))
              .findFirst();
      check(original.isPresent(), "P2", record + " has older content than " + replaced.getValue());
      registerLoad(record.loadId(), original.map(this::getIds).orElse(new int[0]));
    }
    timeline.commits.add(record);
  }

  private void checkCommit(VersionRecord record) {
    for (String loadId : UpdateModel.listLoadIds(record)) {
      updates.checkReapplication(record.segment(), loadId);
      check(committedLoads.add(loadId), "P3", loadId + " won twice");
      check(!failedLoads.contains(loadId), "P3", loadId + " won after it failed");
    }
    check(hasContent(record), "P2", record.loadId() + " was committed without its content");
  }

  private boolean hasContent(VersionRecord record) {
    int[] ids = getIds(record);
    SegmentVersion data = record.data();
    return data == null
        ? ids.length == 0
        : store
            .get(data.getObjectKey())
            .map(stored ->
                SegmentObject.parse(data.object(), MemorySegment.ofArray(stored.content())))
            .filter(object ->
                object.getCardinality() == ids.length
                    && IntStream.of(ids).allMatch(object::contains))
            .isPresent();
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
            !isRepaired && (timeline.wasDamaged || hadUnreadableKey(segment)),
            "P1",
            "the version of " + segment + " is unknown although its pointer was readable");
        return;
      }
      timeline.announcedAt.putIfAbsent(version, scheduler.currentTimeMillis());
      check(
          version == 0 || timeline.commits.stream().anyMatch(record -> record.version() == version),
          "P2",
          segment + " was announced before its commit");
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
        .anyMatch(record ->
            (!timeline.wasDamaged || isAcknowledged(record))
                && !record.isDeleted()
                && record.data().getObjectKey().equals(key))) {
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
