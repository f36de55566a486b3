package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.LoadIndex;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** What the loads of one segment share within a process. Blocking and thread-safe. */
final class SegmentPublisher {
  static final int HISTORY_READ_PARALLELISM = 32;

  /** Further reads of a start pointer share one request. */
  private static final int MAX_UNSHARED_READ_COUNT = 4;

  static final Duration HEDGE_DELAY = Duration.ofMillis(1500);

  final String segment;
  final ConditionCheckingStore store;
  final StorageEnvironment environment;
  final MetadataReader metadata;
  final EvidenceWriter evidence;
  final Announcer announcer;
  final CatalogView catalog;
  final ObjectVerifier verifier;
  final HistoryLinks links;
  final LoadIndex loadIndex;
  final TicketLock lock;
  final RebaseRules rules;
  final AbortLog aborts;
  final UpdateMatcher matcher;
  final EventHistory events;
  final VersionTimeline timeline;
  private final StartSelector starts;
  private final Semaphore unsharedReads = new Semaphore(MAX_UNSHARED_READ_COUNT);

  private final SingleFlight startRead = new SingleFlight();

  private final Queue<CompletableFuture<Boolean>> activeDeletions = new ConcurrentLinkedQueue<>();

  /** The result of the last {@code startRead}. It is not verified. */
  private volatile Pointer startPointer;

  /** The pointer that this process last read for a start, or wrote. It may be outdated. */
  private volatile SoftReference<@Nullable Pointer> latestPointer = new SoftReference<>(null);

  SegmentPublisher(
      String segment,
      ConditionCheckingStore store,
      StorageEnvironment environment,
      Announcer announcer,
      CatalogView catalog,
      ObjectVerifier verifier,
      VersionTimeline timeline,
      Semaphore scanPermits,
      Semaphore eventPermits) {
    this.segment = segment;
    this.store = store;
    this.environment = environment;
    this.timeline = timeline;
    this.starts = new StartSelector(this);
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.evidence = new EvidenceWriter(store, environment);
    this.announcer = announcer;
    this.catalog = catalog;
    this.verifier = verifier;
    this.links = new HistoryLinks(metadata, environment, scanPermits);
    this.loadIndex = new LoadIndex(store, environment, links, segment);
    this.lock = new TicketLock(store, environment, segment);
    this.matcher = new UpdateMatcher(metadata);
    this.startPointer = Pointer.createInitial(segment);
    this.rules = new RebaseRules(this);
    this.aborts = new AbortLog(this);
    this.events = new EventHistory(this, eventPermits);
  }

  long getNanoTime() {
    return environment.time().nanoTime();
  }

  VerifiedPointer readPointer() {
    long readStartNanos = getNanoTime();
    VerifiedPointer verified =
        new PointerVerifier(metadata, environment.executor())
            .readPointer(segment, () -> catalog.readEntry(segment), PointerVerifier.Scope.SETTINGS);
    timeline.recordVersion(segment, verified.getPointer().getVersion(), readStartNanos);
    return verified;
  }

  /** Sends one compare-and-swap that replaces {@code observed}. */
  StoredPointer writePointer(VerifiedPointer observed, Pointer next) {
    String etag =
        store.put(Pointer.getKey(segment), next.encode(), observed.stored().getWriteCondition());
    latestPointer = new SoftReference<>(next);
    return new StoredPointer(next, etag);
  }

  LoadOptions startLoad(LoadOptions options) {
    return startLoad(options, false);
  }

  LoadOptions startLoad(LoadOptions options, boolean isRemoval) {
    long readStartNanos = getNanoTime();
    timeline.recordArrival(segment, options.resolveOrigin(readStartNanos).arrivalNanos());
    return options.needsStart()
        ? starts.fixStart(options, isRemoval, readPointerToFixStart(), readStartNanos)
        : options;
  }

  /** Without earlier observations, a wait for a lost response would cause a conflict. */
  private Pointer readPointerToFixStart() {
    return timeline.followsCatalog()
        ? readStartPointer()
        : environment.callHedged(HEDGE_DELAY, this::readStartPointer);
  }

  Load beginLoad(LoadOptions requested) {
    LoadOptions started = startLoad(requested);
    VerifiedPointer observed = readPointer();
    LoadOptions options = starts.restoreGuard(started, observed.getPointer());
    return new Load(this, observed, options, lookUpStartedLoad(observed.getPointer(), options));
  }

  /** With {@code isRemoval}, this includes {@link #startLoad}, on the same read of the pointer. */
  PendingUpdate beginUpdate(LoadOptions requested, boolean isRemoval) {
    requested.checkUpdateOptions();
    long readStartNanos = getNanoTime();
    long arrivalNanos = requested.resolveOrigin(readStartNanos).arrivalNanos();
    timeline.recordArrival(segment, arrivalNanos);
    // The pointer has usually changed little since it was last seen, so the look-up starts early.
    Pointer expected =
        Objects.requireNonNullElseGet(latestPointer.get(), () -> Pointer.createInitial(segment));
    CompletableFuture<Optional<LoadLookup>> earlyLookup =
        CompletableFuture.supplyAsync(
                () -> Optional.of(lookUpLoad(expected, requested.getLoadName())),
                environment.executor())
            .exceptionally(_ -> Optional.empty());
    boolean fixesStart = isRemoval && requested.needsStart();
    Pointer shared = fixesStart ? readPointerToFixStart() : readStartPointer();
    LoadOptions options =
        fixesStart ? starts.fixStart(requested, true, shared, readStartNanos) : requested;
    Long startVersion = options.startVersion();
    if (startVersion == null) {
      var query = new StartQuery(arrivalNanos, 0, Long.MAX_VALUE, true);
      startVersion = starts.answerQuery(query, shared, arrivalNanos).version();
    }
    // Only a verified pointer tells a wrong start version from damage.
    Pointer pointer = startVersion > shared.getVersion() ? readPointer().getPointer() : shared;
    RebaseRules.checkVersionExists(pointer, "start_version", startVersion);
    LoadLookup lookup =
        (continuesPointer(pointer, expected) ? earlyLookup.join() : Optional.<LoadLookup>empty())
            .filter(early -> pointer.equals(expected) || isUnused(early, pointer))
            .orElseGet(() -> lookUpLoad(pointer, options.getLoadName()));
    if (pointer.getData() == null && !lookup.hasWon()) {
      throw Load.createMissingBaseError(segment);
    }
    return new PendingUpdate(pointer, startVersion, lookup, options, matcher);
  }

  /** Returns whether the short history of {@code pointer} has every version since {@code old}. */
  private static boolean continuesPointer(Pointer pointer, Pointer old) {
    return pointer.equals(old)
        || (old.getVersion() > 0 && pointer.history().contains(old.history().getLast()));
  }

  private static boolean isUnused(LoadLookup lookup, Pointer pointer) {
    return !lookup.hasWon()
        && pointer.history().stream().noneMatch(record -> record.containsLoad(lookup.storedId()));
  }

  StartQuery.Result answerQuery(StartQuery query) {
    long readStartNanos = getNanoTime();
    return starts.answerQuery(query, readStartPointer(), readStartNanos);
  }

  private LoadLookup lookUpStartedLoad(Pointer pointer, LoadOptions started) {
    LoadLookup lookup = lookUpLoad(pointer, started.getLoadName());
    return started.loadId() == null
        ? LoadLookup.createUnused(GeneratedLoadIds.formatId(lookup.loadId(), started))
        : lookup;
  }

  /** Generates a load id if {@code name} is null. */
  LoadLookup lookUpLoad(Pointer pointer, @Nullable LoadName name) {
    if (name == null) {
      return LoadLookup.createUnused(
          new UUID(environment.random().nextLong(), environment.random().nextLong()).toString());
    }
    LoadLookup lookup = LoadLookup.createUnused(name);
    while (true) {
      VersionRecord record = loadIndex.findLoad(pointer, lookup.storedId()).orElse(null);
      if (record != null && lookup.isTakenIn(record)) {
        lookup = lookup.withAlternativeId();
      } else if (record != null && links.isUndone(pointer, record.version())) {
        lookup = lookup.withUndone(record);
      } else {
        return lookup.withCommitted(record);
      }
    }
  }

  /**
   * Conflicts with any version after the start, so it waits for no update. Instead this process's
   * updates wait for it before their first swaps.
   */
  VersionRecord deleteSegment(LoadOptions options) {
    var isDone = new CompletableFuture<Boolean>();
    activeDeletions.add(isDone);
    try {
      return beginLoad(startLoad(options, true)).publishTombstone();
    } finally {
      isDone.complete(true);
      activeDeletions.removeIf(CompletableFuture::isDone);
    }
  }

  /** Waits for the deletions that have begun, but not for later ones. */
  void awaitDeletions() {
    List.copyOf(activeDeletions).forEach(CompletableFuture::join);
  }

  VersionRecord publishAfterUpdates(LoadOptions requested, Function<Load, VersionRecord> publish) {
    return publishRebased(requested, rules::checkOnlyUpdates, publish);
  }

  /** Unless {@code options} name a base, it is repeated on any newer base but a deletion's. */
  VersionRecord publishReplacement(LoadOptions options, TimedReplacement replacement) {
    return publishRebased(
        options, rules::checkNoDeletion, load -> load.publishReplacement(replacement));
  }

  /** {@code rebaseRule} fails unless a load with the given start may be built on the pointer. */
  private VersionRecord publishRebased(
      LoadOptions requested,
      ObjLongConsumer<Pointer> rebaseRule,
      Function<Load, VersionRecord> publish) {
    LoadOptions options = startLoad(requested);
    for (int lossCount = 0; ; lossCount++) {
      rules.checkLossCount(lossCount);
      try (TicketLock.Lease lease = lock.acquireLease()) {
        VerifiedPointer observed = readPointer();
        Pointer pointer = observed.getPointer();
        LoadLookup lookup = lookUpStartedLoad(pointer, options);
        boolean isRebased = options.baseVersion() == null && !lookup.hasWon();
        if (isRebased) {
          long startVersion = Objects.requireNonNull(options.startVersion());
          RebaseRules.checkVersionExists(pointer, "start_version", startVersion);
          rebaseRule.accept(pointer, startVersion);
          options.checkCaller();
        }
        try {
          Load load =
              new Load(
                  this, observed, isRebased ? options.withStartVersion(null) : options, lookup);
          if (isRebased) {
            load.setStartVersion(Objects.requireNonNull(options.startVersion()));
          }
          VersionRecord record = publish.apply(load);
          lease.recordResult(record);
          return record;
        } catch (AttemptLostException loss) {
          lease.recordLoss();
          if (!isRebased && settleConflict(options)) {
            throw loss;
          }
        }
      }
    }
  }

  void setChange(PendingUpdate update, IdUpdate change) {
    update.setChange(change);
    if (update.hasEvents() && !update.lookup.hasWon()) {
      events.searchIfLate(
          Objects.requireNonNullElseGet(latestPointer.get(), this::readStartPointer),
          update.getEvents());
    }
  }

  /** Reads the later events without the lock, so that updates continue meanwhile. */
  @Nullable SegmentVersion searchHistory(LoadOptions options, TimedReplacement replacement) {
    Pointer pointer = readStartPointer();
    if (!lookUpLoad(pointer, options.getLoadName()).hasWon()) {
      replacement.searchHistory(events, pointer);
    }
    return pointer.getData();
  }

  /**
   * Makes the conflict of an attempt with a base hold for those without, which can pass later
   * versions. Returns false if one of them has won.
   */
  private boolean settleConflict(LoadOptions options) {
    LoadName name = options.getLoadName();
    return name == null
        || !options.hasStartRecord()
        || aborts.abortLoad(name, AbortLog.createCancellation(name.loadId())).committed() == null;
  }

  /** Returns empty once no attempt of the load can commit, or else the version that it has won. */
  Optional<VersionRecord> abortLoad(LoadName name, AbortRecord abort) {
    LoadLookup lookup = lookUpLoad(readPointer().getPointer(), name);
    if (lookup.committed() == null) {
      lookup = aborts.abortLoad(name, abort);
    }
    if (lookup.committed() == null) {
      if (abort.request().isEmpty()) {
        lookup.checkNotUndone(); // A cancellation must not report that an undone load never won.
        checkNoOtherWinner(lookup);
      }
      return Optional.empty();
    }
    return Optional.of(
        new Load(this, readPointer(), LoadOptions.DEFAULT, lookup).repeatVersion(_ -> true));
  }

  /**
   * A caller without a name cancels every token's load with the id. If it does not share the one
   * that has won, then neither "cancelled" nor that version is true of both loads.
   */
  private void checkNoOtherWinner(LoadLookup cancelled) {
    String loadId = cancelled.loadId();
    if (!cancelled.name().tokenName().isEmpty() || cancelled.storedId().equals(loadId)) {
      return;
    }
    VersionRecord winner = loadIndex.findLoad(readPointer().getPointer(), loadId).orElseThrow();
    throw new RoostException(
        ErrorCode.CONFLICT,
        "token %s has published %s@%d with load id %s. No load of the command line or a bare token has published with that id, or ever will"
            .formatted(
                TokenNames.findName(winner, loadId).orElse(""), segment, winner.version(), loadId));
  }

  /**
   * Never returns a number below an acknowledged one, which would make a new request without a load
   * id the repeat of an earlier one. The catalog shows an old pointer without a second round trip.
   */
  long readVersion() {
    CompletableFuture<CatalogEntry> announced =
        CompletableFuture.supplyAsync(() -> catalog.readEntry(segment), environment.executor())
            .exceptionally(_ -> CatalogEntry.createUnknown(segment));
    long version = readStartPointer().getVersion();
    CatalogEntry entry = announced.join();
    return entry.isUnknown() || entry.version() > version
        ? readPointer().getPointer().getVersion()
        : version;
  }

  /** Returns the result of a read that is sent after this call began. Many calls share one. */
  Pointer readStartPointer() {
    Pointer pointer;
    if (unsharedReads.tryAcquire()) {
      try {
        pointer = readUnverifiedPointer();
      } finally {
        unsharedReads.release();
      }
    } else {
      startRead.awaitActiveRun();
      startRead.runOrJoin(() -> startPointer = readUnverifiedPointer());
      pointer = startPointer;
    }
    // Only a verified pointer tells a new or deleted segment from a damaged one.
    return pointer.getData() == null ? readPointer().getPointer() : pointer;
  }

  private Pointer readUnverifiedPointer() {
    long readStartNanos = getNanoTime();
    Pointer pointer = metadata.readPointer(segment).pointer();
    timeline.recordVersion(segment, pointer.getVersion(), readStartNanos);
    latestPointer = new SoftReference<>(pointer);
    return pointer;
  }
}
