package io.roost.storage.gc;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.CircuitBreakerStore;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.PointerVerifier.Scope;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.gc.CollectorAction.Kind;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.DueMark;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.PendingUpload;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes what no reader can need, and repairs the catalog. Run it about once a minute, and keep
 * the instance, which remembers the pointers that it has checked.
 *
 * <p>Invariant: no key of an object is reused, and a key that was once deletable is never current
 * again. A delete may therefore be applied at any later time, and any number of collectors may run
 * at once. The reasons to delete are: another object won the version; the epoch that the object
 * needs has ended; or the catalog has shown a newer version for the retention time, by every {@link
 * RetentionClock clock}. A policy or a {@link RetentionLease} can revoke the last reason, so they
 * are read again before each such request. Objects are listed before the catalog and the pointers
 * are read, so none is newer than the state that it is judged by. Deleting a mark too early only
 * restarts the retention time. No object is deleted for a pointer that is missing or damaged, whose
 * state has no evidence yet, or whose current object fails verification.
 */
public final class GarbageCollector {
  /** How long an instance must have seen a mark from another machine before the mark can expire. */
  public static final Duration OBSERVATION_TIME =
      CollectorOptions.MIN_RETENTION.plus(SegmentPlanner.RETENTION_MARGIN);

  /**
   * How long a job waits after {@link Kind#AWAIT_RETENTION} before it collects again. A retention
   * time above the default is confirmed by several jobs together.
   */
  public static final Duration CONFIRMATION_DELAY =
      CollectorOptions.DEFAULT.retention().plus(SegmentPlanner.RETENTION_MARGIN.multipliedBy(2));

  private static final Duration MAX_LEASE_LISTING_AGE = Duration.ofSeconds(1);
  private static final int PARALLELISM = YieldingStore.MAX_LIMIT;

  /**
   * An audit reads the pointer and the evidence of a segment whose listing needs neither, once for
   * each collector. These limits keep that to about 300 requests a second, for 15 s.
   */
  static final int MAX_AUDIT_COUNT = 1024;

  private static final int AUDIT_PARALLELISM = 8;
  private static final Duration HINT_LIFETIME = Duration.ofMinutes(1);

  private final CircuitBreakerStore circuitBreaker;
  private final ObjectStore store;
  private final CollectorOptions configuredOptions;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;
  private final CatalogWriter catalogWriter;
  private final CatalogTable catalog;
  private final PointerVerifier verifier;
  private final ObjectVerifier objectVerifier;
  private final EvidenceWriter evidence;
  private final LoadKeyWriter loadKeyWriter;
  private final IdIndexWriter idIndexWriter;
  private final UpdateExpirer updateExpirer;
  private final SegmentExpirer segmentExpirer;
  private final MonotonicClock monotonicClock;

  private record LeaseListing(long startNanos, Duration retention) {}

  private record EvidenceState(long pointerEtagHash, long settingsEtagHash) {}

  /** By segment, the last pointer and settings whose evidence was complete. */
  private final Map<String, EvidenceState> recordedStates = new ConcurrentHashMap<>();

  public GarbageCollector(ObjectStore store, CollectorOptions options) {
    this(store, options, StorageEnvironment.SYSTEM);
  }

  public GarbageCollector(
      ObjectStore store, CollectorOptions options, StorageEnvironment environment) {
    this(store, options, environment, MonotonicClock.SYSTEM_ID);
  }

  GarbageCollector(
      ObjectStore target,
      CollectorOptions options,
      StorageEnvironment environment,
      String clockId) {
    this.circuitBreaker = new CircuitBreakerStore(target, environment);
    this.store = ConditionCheckingStore.wrapStore(new YieldingStore(circuitBreaker), environment);
    this.monotonicClock = new MonotonicClock(store, environment, clockId);
    this.configuredOptions = options;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
    this.catalogWriter = new CatalogWriter(this.store, environment);
    this.catalog = new CatalogTable(metadata);
    this.verifier = new PointerVerifier(metadata, environment.executor());
    this.objectVerifier = new ObjectVerifier(store, environment.withExtendedCorruptionCheck());
    this.evidence = new EvidenceWriter(this.store, environment);
    this.loadKeyWriter = new LoadKeyWriter(store, environment);
    this.idIndexWriter = new IdIndexWriter(store, environment);
    this.updateExpirer = new UpdateExpirer(store, environment);
    this.segmentExpirer = new SegmentExpirer(store, environment);
  }

  /**
   * Runs one collection. If a listing or the catalog cannot be read, it throws and deletes nothing.
   * A segment whose pointer or current object is unreadable or damaged is left untouched and
   * reported as a problem. An outage of the store ends the collection with its failure.
   */
  public synchronized CollectionReport collectGarbage() {
    return circuitBreaker.runOperation(() -> new Pass(false).run());
  }

  /** Reports what {@link #collectGarbage} would do, and writes nothing. */
  public synchronized CollectionReport planCollection() {
    return circuitBreaker.runOperation(() -> new Pass(true).run());
  }

  private final class Pass {
    private final boolean isDryRun;
    private final Inventory inventory = new Inventory(store, environment);
    private final RetentionClock clock =
        new RetentionClock(metadata, monotonicClock, inventory.getStoreTime());
    private final Queue<CollectorAction> actions = new ConcurrentLinkedQueue<>();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    private final Queue<CatalogEntry> unannounced = new ConcurrentLinkedQueue<>();

    private volatile LeaseListing leases = retrier.call(this::listLeases);

    private final CollectorOptions options =
        new CollectorOptions(
            Collections.max(List.of(configuredOptions.retention(), leases.retention())),
            configuredOptions.gracePeriod());

    private volatile boolean hasRestoredPointer;

    Pass(boolean isDryRun) {
      this.isDryRun = isDryRun;
      monotonicClock.observeMarks(inventory.getMarks());
    }

    CollectionReport run() {
      // An unfinished restore may lack the pointers that keep its objects.
      new RestoreGuard(store, retrier).checkNoUnconfirmedRestore();
      runStep("clock log", () -> monotonicClock.updateLog(isDryRun));
      Optional<CatalogHead> head = catalog.refreshEntries();
      if (head.isEmpty()) {
        applyAction(
            new CollectorAction(Kind.REBUILD_CATALOG, CatalogHead.KEY),
            catalogWriter::repairCatalog);
        head = isDryRun ? head : catalog.refreshEntries();
      }
      if (!isDryRun) {
        // A stalled write can undo a compaction, so the confirmed head may name an older snapshot.
        head = head.flatMap(catalogWriter::confirmHead);
      }
      if (head.isPresent()) {
        collectAll(head.get());
      } else if (!isDryRun) {
        problems.add("catalog: the head was replaced meanwhile, so nothing was collected");
      }
      return new CollectionReport(
          actions.stream()
              .sorted(
                  Comparator.comparing(CollectorAction::kind).thenComparing(CollectorAction::key))
              .toList(),
          problems.stream().sorted().toList());
    }

    private void collectAll(CatalogHead head) {
      inventory.listPointers();
      List<CatalogEntry> due = new ArrayList<>();
      List<CatalogEntry> unaudited = new ArrayList<>();
      Map<String, List<CollectorAction>> markPlans = new TreeMap<>();
      for (String segment : listSegmentNames()) {
        CatalogEntry entry = catalog.getEntry(segment);
        List<CollectorAction> plan = planWithoutPointer(entry).orElse(null);
        if (plan == null) {
          due.add(entry);
          continue;
        }
        if (!plan.isEmpty()) {
          markPlans.put(segment, plan);
          recordedStates.remove(segment);
        }
        if (!recordedStates.containsKey(segment)) {
          unaudited.add(entry);
        }
      }
      collectSegments(due, PARALLELISM);
      List<CatalogEntry> audits = selectAudits(unaudited);
      audits.forEach(entry -> markPlans.remove(entry.segment()));
      environment.runInParallel(
          () -> collectSegments(audits, AUDIT_PARALLELISM),
          () ->
              environment.forEachInParallel(
                  markPlans.entrySet(),
                  PARALLELISM,
                  plan ->
                      runStep(
                          "segment " + plan.getKey(),
                          () -> plan.getValue().forEach(this::applyMarkAction))));
      runStep("announcements", this::announcePointers);
      runStep("change sets", this::deleteChangeSets);
      runStep("multipart uploads", this::abortUploads);
      runStep("snapshots", () -> collectSnapshots(head));
      runStep("announcement hints", this::deleteHints);
      if (!isDryRun) {
        environment.forEachInParallel(
            catalog.getEntries().values(),
            PARALLELISM,
            entry -> {
              runStep("load ids of " + entry.segment(), () -> loadKeyWriter.writeLoadKeys(entry));
              runStep("id index of " + entry.segment(), () -> idIndexWriter.writeBlocks(entry));
            });
      }
      if (hasRestoredPointer) {
        runStep(
            "catalog",
            () ->
                applyAction(
                    new CollectorAction(Kind.REBUILD_CATALOG, CatalogHead.KEY),
                    catalogWriter::rebuildCatalog));
      }
    }

    private List<String> listSegmentNames() {
      return Stream.concat(
              catalog.getEntries().keySet().stream(),
              inventory
                  .streamSegmentNames()
                  .filter(name -> !catalog.getEntries().containsKey(name)))
          .sorted()
          .toList();
    }

    /**
     * Returns empty if the pointer must be read. A replaced version's pointer need not be, until
     * that version is deleted.
     */
    private Optional<List<CollectorAction>> planWithoutPointer(CatalogEntry entry) {
      String segment = entry.segment();
      EvidenceState listed = getEvidenceState(entry);
      EvidenceState recorded = recordedStates.getOrDefault(segment, listed);
      if (!inventory.matchesPointer(entry)
          || listed.settingsEtagHash() == 0
          || listed.settingsEtagHash() != recorded.settingsEtagHash()
          || hasUnknownDeadline(segment)
          || updateExpirer.isDue(segment, clock)
          || segmentExpirer.isDue(segment, clock)) {
        return Optional.empty();
      }
      return SegmentPlanner.planMarks(inventory.getSegment(segment), entry, clock, options)
          .filter(plan ->
              recorded.equals(listed)
                  || plan.stream().anyMatch(action -> action.kind() == Kind.START_RETENTION));
    }

    /**
     * A collector may stop after deleting the object, and an upload may end after its change set's.
     * A change set names the removed ids, so it also ends with the last earlier version.
     */
    private void deleteChangeSets() {
      Set<String> deletedKeys =
          actions.stream()
              .filter(action -> action.freedBytes() > 0)
              .map(CollectorAction::key)
              .collect(Collectors.toSet());
      List<CollectorAction> plan = new ArrayList<>();
      Map<String, Long> oldestVersions = new HashMap<>();
      inventory
          .getChangeSets()
          .forEach((changeSet, key) -> {
            if (deletedKeys.contains(key.format())
                || key.version()
                    <= oldestVersions.computeIfAbsent(
                        key.segment(), segment -> findOldestVersion(segment, deletedKeys))
                || (!inventory.hasObject(key)
                    && inventory.hasReachedAge(changeSet.lastModified(), options.gracePeriod()))) {
              plan.add(new CollectorAction(Kind.DELETE_CHANGE_SET, changeSet));
            }
          });
      environment.forEachInParallel(plan, PARALLELISM, this::deleteObject);
    }

    /** Returns 0 if {@code segment} has no object left. */
    private long findOldestVersion(String segment, Set<String> deletedKeys) {
      return inventory.getSegment(segment).objects().keySet().stream()
          .filter(key -> !deletedKeys.contains(key.format()))
          .mapToLong(ObjectKey::version)
          .min()
          .orElse(0);
    }

    private void deleteHints() {
      environment.forEachInParallel(
          inventory.getHints().stream()
              .filter(hint -> inventory.hasReachedAge(hint.lastModified(), HINT_LIFETIME))
              .toList(),
          PARALLELISM,
          hint -> deleteObject(new CollectorAction(Kind.DELETE_HINT, hint)));
    }

    /** The choice is random, so that successive processes reach every segment. */
    private List<CatalogEntry> selectAudits(List<CatalogEntry> unaudited) {
      if (unaudited.size() <= MAX_AUDIT_COUNT) {
        return unaudited;
      }
      Collections.shuffle(unaudited, environment.random());
      return unaudited.subList(0, MAX_AUDIT_COUNT);
    }

    private void collectSegments(List<CatalogEntry> entries, int parallelism) {
      environment.forEachInParallel(
          entries,
          parallelism,
          entry -> runStep("segment " + entry.segment(), () -> collectSegment(entry)));
    }

    private EvidenceState getEvidenceState(CatalogEntry entry) {
      return new EvidenceState(
          entry.pointerEtagHash(), inventory.getSettingsEtagHash(entry.segment()));
    }

    private void collectSegment(CatalogEntry entry) {
      VerifiedPointer verified = verifyPointer(entry);
      StoredPointer stored = verified.stored();
      if (entry.isUnknown()) {
        hasRestoredPointer = true;
        return;
      }
      if (!verified.isRecorded()) {
        applyAction(
            new CollectorAction(Kind.RECORD_EVIDENCE, Pointer.getKey(entry.segment())),
            () -> evidence.recordPointer(verified));
      }
      if (stored.isMissing()) {
        return; // Release f3adcc0 abandoned an upload of version 1.
      }
      if (stored.pointer().getVersion() > entry.version()) {
        unannounced.add(stored.toCatalogEntry());
      } else if (!isDryRun) {
        catalog.updateEtagHash(stored.toCatalogEntry());
        if (verified.isRecorded()) {
          recordedStates.put(entry.segment(), getEvidenceState(stored.toCatalogEntry()));
        }
      }
      Set<CollectorAction> plan =
          new SegmentPlanner(inventory, entry.version(), stored.pointer(), options)
              .planActions(clock);
      if (!verifyCurrentObject(stored.pointer(), plan)) {
        return;
      }
      if (plan.stream().anyMatch(action -> action.kind() == Kind.DELETE_FENCED_UPLOAD)
          && !verifyPointer(entry).stored().equals(stored)) {
        // The fence may be on a restored copy of a pointer that had committed the upload. Its
        // publisher has either recorded the version by now, or will find the copy of the fence.
        plan.removeIf(action -> action.kind() == Kind.DELETE_FENCED_UPLOAD);
      }
      for (CollectorAction action : plan) {
        if (action.kind() != Kind.DELETE_EXPIRED_VERSION) {
          applySegmentAction(action, stored);
        } else if (!deleteExpiredVersion(action, stored.pointer())) {
          break;
        }
      }
      applyLifetimes(entry, stored);
    }

    /** An unknown setting of a later release may restrict these deletions. */
    private void applyLifetimes(CatalogEntry entry, StoredPointer stored) {
      Pointer pointer = stored.pointer();
      if (!pointer.settings().extensions().isEmpty()) {
        return;
      }
      String key = Pointer.getKey(pointer.segment());
      // As for a fenced upload, the fence may be on a restored copy of the pointer.
      BooleanSupplier fence =
          () ->
              pointer.history().reversed().stream()
                      .limit(1)
                      .noneMatch(VersionRecord::mayHaveUnrecordedSuccessor)
                  && fenceUploads(new CollectorAction(Kind.FENCE_UPLOADS, key), stored)
                  && verifyPointer(entry).getPointer().equals(pointer.withNextEpoch());
      long freedBytes = updateExpirer.deleteUpdates(pointer, clock, isDryRun, fence);
      if (freedBytes > 0) {
        actions.add(new CollectorAction(Kind.DELETE_UPDATE_IDS, key, freedBytes));
      }
      if (segmentExpirer.expireSegment(pointer, clock, isDryRun)) {
        actions.add(new CollectorAction(Kind.EXPIRE_SEGMENT, key));
      }
      if (!isDryRun) {
        updateDueMarks(pointer.segment());
      }
    }

    private Optional<DueMark> findNextDueMark(String segment) {
      return Stream.of(updateExpirer.findDeadline(segment), segmentExpirer.findDeadline(segment))
          .flatMap(Optional::stream)
          .map(Deadline::getStoreEndTime)
          .min(Comparator.naturalOrder())
          .map(time -> new DueMark(segment, time.getEpochSecond()));
    }

    /** Returns whether a deadline has passed that only another collector has seen. */
    private boolean hasUnknownDeadline(String segment) {
      return inventory.getDueMarks(segment).stream()
              .anyMatch(mark -> mark.hasPassed(inventory.getStoreTime()))
          && findNextDueMark(segment).isEmpty();
    }

    private void updateDueMarks(String segment) {
      Instant storeTime = inventory.getStoreTime();
      List<DueMark> listed = inventory.getDueMarks(segment);
      DueMark next = findNextDueMark(segment).orElse(null);
      if (next != null && listed.stream().noneMatch(mark -> mark.coversMark(next, storeTime))) {
        retrier.run(() -> store.put(next.getKey(), new byte[0], WriteCondition.NONE));
      }
      // A mark in the future may be that of a collector that has read a newer pointer.
      listed.stream()
          .filter(mark ->
              mark.hasPassed(storeTime) && (next == null || !mark.coversMark(next, storeTime)))
          .forEach(mark -> retrier.run(() -> store.delete(mark.getKey())));
    }

    /**
     * Fails if the current object is damaged, since any other object may then be the last copy of
     * the ids. Returns false if another collector has already deleted it as a replaced version.
     */
    private boolean verifyCurrentObject(Pointer pointer, Set<CollectorAction> plan) {
      SegmentVersion data = pointer.getData();
      if (data == null) {
        return true;
      }
      try {
        if (plan.stream().anyMatch(action -> action.key().startsWith(ObjectKey.PREFIX))) {
          objectVerifier.verifyObject(data);
        } else if (!inventory.getSegment(pointer.segment()).hasObject(data)) {
          var _ = objectVerifier.verifyDirectory(data); // It may be newer than the listing.
        }
        return true;
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED) {
          throw failure;
        }
        return false;
      }
    }

    /** Returns false, and deletes nothing, if the retention of {@code planned} may have risen. */
    private boolean deleteExpiredVersion(CollectorAction action, Pointer planned) {
      boolean isApplied =
          isDryRun
              || retrier.call(() -> {
                if (environment.time().nanoTime() - leases.startNanos()
                    > MAX_LEASE_LISTING_AGE.toNanos()) {
                  leases = listLeases();
                }
                Pointer latest = new MetadataReader(store).readPointer(planned.segment()).pointer();
                if (latest.revision() < planned.revision()
                    || leases.retention().compareTo(options.retention()) > 0
                    || latest.policy().retention().compareTo(planned.policy().retention()) > 0) {
                  return false;
                }
                store.delete(action.key());
                return true;
              });
      if (isApplied) {
        actions.add(action);
      }
      return isApplied;
    }

    private LeaseListing listLeases() {
      return new LeaseListing(
          environment.time().nanoTime(), RetentionLease.readLongestRetention(store));
    }

    private VerifiedPointer verifyPointer(CatalogEntry entry) {
      boolean hasLaterKey =
          entry.isUnknown()
              || inventory.getSegment(entry.segment()).hasVersionAfter(entry.version());
      try {
        return verifier.readPointer(
            entry.segment(), () -> entry, hasLaterKey ? Scope.ALL : Scope.SETTINGS);
      } catch (RoostException failure) {
        if (failure.getCode() == ErrorCode.CORRUPT_DATA && !isDryRun) {
          evidence.recordCatalogEntry(entry);
        }
        throw failure;
      }
    }

    private void applyMarkAction(CollectorAction action) {
      switch (action.kind()) {
        case START_RETENTION ->
            putObject(action, clock.encodeMark(action.key()), WriteCondition.IF_ABSENT);
        case RESTART_RETENTION ->
            putObject(action, clock.encodeMark(action.key()), WriteCondition.NONE);
        case DELETE_MARK -> deleteObject(action);
        default -> throw new IllegalStateException("not an action on a segment: " + action);
      }
    }

    private void applySegmentAction(CollectorAction action, StoredPointer stored) {
      switch (action.kind()) {
        case AWAIT_RETENTION -> actions.add(action);
        case FENCE_UPLOADS -> fenceUploads(action, stored);
        case DELETE_LOSING_UPLOAD, DELETE_FENCED_UPLOAD -> deleteObject(action);
        default -> applyMarkAction(action);
      }
    }

    /** Returns false if {@code stored} has been replaced. */
    private boolean fenceUploads(CollectorAction action, StoredPointer stored) {
      Pointer fenced = stored.pointer().withNextEpoch();
      boolean isApplied = putObject(action, fenced.encode(), stored.getWriteCondition());
      if (isApplied && !isDryRun) {
        evidence.recordSettings(fenced);
      }
      return isApplied;
    }

    private void announcePointers() {
      if (!isDryRun && !unannounced.isEmpty()) {
        catalogWriter.announceEntries(unannounced);
      }
      unannounced.forEach(entry ->
          actions.add(new CollectorAction(Kind.ANNOUNCE_POINTER, Pointer.getKey(entry.segment()))));
    }

    /** An abort is its own fence: the upload cannot complete, so no pointer can ever name it. */
    private void abortUploads() {
      for (PendingUpload upload : retrier.call(() -> store.listUploads(""))) {
        if ((ObjectKey.parse(upload.key()).isPresent() || SnapshotReference.isKey(upload.key()))
            && inventory.hasReachedAge(upload.initiated(), options.gracePeriod())) {
          applyAction(
              new CollectorAction(Kind.ABORT_UPLOAD, upload.key()),
              () -> retrier.run(() -> store.abortUpload(upload.key(), upload.uploadId())));
        }
      }
    }

    private void collectSnapshots(CatalogHead head) {
      if (catalogWriter.isSnapshotDue(head)) {
        applyAction(
            new CollectorAction(Kind.COMPACT_CATALOG, CatalogHead.KEY),
            () -> catalogWriter.writeSnapshot(head));
      }
      List<ObjectSummary> unused = findUnusedSnapshots(head);
      String installablePrefix = SnapshotReference.getKeyPrefix(head.incarnation(), head.epoch());
      if (unused.stream().anyMatch(snapshot -> snapshot.key().startsWith(installablePrefix))) {
        // A stalled compactor may install one of them just before the fence.
        unused = isDryRun ? unused : findUnusedSnapshots(catalogWriter.fenceSnapshots(head));
        actions.add(new CollectorAction(Kind.FENCE_SNAPSHOTS, CatalogHead.KEY));
      }
      unused.forEach(snapshot -> deleteObject(new CollectorAction(Kind.DELETE_SNAPSHOT, snapshot)));
    }

    private List<ObjectSummary> findUnusedSnapshots(CatalogHead head) {
      SnapshotReference current = head.snapshot();
      return inventory.getSnapshots().stream()
          .filter(snapshot -> current == null || !snapshot.key().equals(current.getKey()))
          .filter(
              snapshot -> inventory.hasReachedAge(snapshot.lastModified(), options.gracePeriod()))
          .toList();
    }

    private void deleteObject(CollectorAction action) {
      applyAction(action, () -> retrier.run(() -> store.delete(action.key())));
    }

    /** Ignores a failed precondition: the next collection sees what the other writer did. */
    private boolean putObject(CollectorAction action, byte[] content, WriteCondition condition) {
      boolean isApplied = isDryRun || store.tryPut(action.key(), content, condition, retrier);
      if (isApplied) {
        actions.add(action);
      }
      return isApplied;
    }

    private void applyAction(CollectorAction action, Runnable write) {
      if (!isDryRun) {
        write.run();
      }
      actions.add(action);
    }

    private void runStep(String name, Runnable step) {
      try {
        step.run();
      } catch (RoostException failure) {
        problems.add(name + ": " + failure.getMessage());
      }
    }
  }
}
