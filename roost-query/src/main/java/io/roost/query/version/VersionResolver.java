package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.TaggedVersion;
import io.roost.query.admission.Overload;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.VirtualThreads;
import io.roost.storage.evidence.PointerDamageException;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves segment names to versions. Thread-safe; only {@link #pollCatalog} blocks.
 *
 * <p>A resolved version was the newest acknowledged one less than 2 s ago, meets the request's
 * constraints, and is never older than one that this resolver has served as current. Resolution
 * fails with {@code segment_not_found}, {@code version_not_found}, {@code store_unavailable},
 * {@code overloaded} or {@code corrupt_data}. A pinned version may resolve although its object has
 * been collected.
 */
public final class VersionResolver implements AutoCloseable {
  private static final double MAX_CATALOG_HEAP_SHARE = 0.35;
  private static final long MAX_CATALOG_BYTES =
      (long) (Runtime.getRuntime().maxMemory() * MAX_CATALOG_HEAP_SHARE);
  private static final Duration READ_RETRY_TIMEOUT = Duration.ofMillis(1500);

  /** When a request arrived, on the clocks and in the order of pointer reads. */
  private record Arrival(Timestamp time, long lastReadSequence) {}

  private final TimeSource time;
  private final CatalogState state;
  private final CatalogPoller poller;
  private final FallbackBudget fallbackBudget;
  private final Thread pollScheduler;
  private final MetadataReader metadata;
  private final PointerVerifier verifier;
  private final Executor evidenceExecutor;
  private final SharedReads<String, PointerRead> pointerReads;
  private final SharedReads<VersionConstraint, CatalogEntry> historyReads;

  /** The number of requests for each segment that only a verified pointer read can answer. */
  private final Map<String, Integer> verificationWaiterCounts = new ConcurrentHashMap<>();

  /** By segment, the {@code @latest} requests that wait for a pointer read. */
  private final Map<String, Integer> latestWaiterCounts = new ConcurrentHashMap<>();

  private final AtomicLong pointerReadCount = new AtomicLong();
  private final AtomicLong regressionCount = new AtomicLong();
  private final Timestamp createdAt;
  private volatile BooleanSupplier storeBudget = () -> true;

  /**
   * Creates a resolver on the system clock.
   *
   * @param catalogStore serves polls only, from a pool of at least 12 connections of its own
   * @param pointerStore serves the pointer and history reads that requests cause
   */
  public VersionResolver(
      ObjectStore catalogStore, ObjectStore pointerStore, VersionListener listener) {
    this(
        catalogStore,
        new MetadataReader(
            new CompactMetadataStore(pointerStore), StoreRetrier.withBackoff(READ_RETRY_TIMEOUT)),
        listener,
        TimeSource.SYSTEM,
        VirtualThreads::startThread,
        VirtualThreads::startThread,
        MAX_CATALOG_BYTES);
  }

  /** Creates a resolver that reads pointers and history on {@code readExecutor}. */
  public VersionResolver(
      ObjectStore catalogStore,
      MetadataReader metadata,
      VersionListener listener,
      TimeSource time,
      Executor readExecutor) {
    this(catalogStore, metadata, listener, time, readExecutor, Runnable::run, MAX_CATALOG_BYTES);
  }

  VersionResolver(
      ObjectStore catalogStore,
      MetadataReader metadata,
      VersionListener listener,
      TimeSource time,
      Executor readExecutor,
      Executor evidenceExecutor,
      long maxCatalogBytes) {
    this.time = time;
    this.metadata = metadata;
    this.evidenceExecutor = evidenceExecutor;
    this.verifier = new PointerVerifier(metadata, evidenceExecutor);
    this.state = new CatalogState(time, listener, maxCatalogBytes);
    this.fallbackBudget = new FallbackBudget(time);
    this.poller = new CatalogPoller(catalogStore, time, state);
    this.pollScheduler =
        Thread.ofPlatform().daemon().name("roost-catalog").unstarted(poller::runSchedule);
    this.pointerReads = new SharedReads<>(time, readExecutor);
    this.historyReads = new SharedReads<>(time, readExecutor);
    this.createdAt = Timestamp.read(time);
  }

  /** Keeps serving a replaced version of the {@code isHot} segments while its successor loads. */
  public void deferSwitches(Predicate<String> isHot) {
    state.isHot = isHot;
  }

  /** Runs {@code confirmation} before it serves versions that do not continue the known ones. */
  public void confirmStoreWith(Runnable confirmation) {
    poller.storeConfirmation = confirmation;
  }

  /** Brings a deferred switch forward, because this reader has {@code version} ready. */
  public void reportPreparedVersion(SegmentVersion version) {
    state.shortenDeferrals(version);
  }

  /** Starts polling in the background. */
  public void start() {
    pollScheduler.start();
  }

  /** Polls once on the calling thread, for a caller that controls the schedule. */
  public void pollCatalog() {
    poller.pollHead();
  }

  /** Returns whether the store answers polls and the catalog, if there is one, has been loaded. */
  public boolean isReady() {
    return state.isStoreReachable(Timestamp.read(time))
        && poller.getPhase() != CatalogPoller.Phase.STARTING;
  }

  /** Returns whether a store outage may be starting, or has ended within the last second. */
  public boolean isNearOutage() {
    return state.isNearOutage(Timestamp.read(time));
  }

  /**
   * Throws {@code store_unavailable} if new requests are refused for an outage. An answer that has
   * waited since its resolution must pass this test before it is sent.
   */
  public void checkStoreReachable() {
    state.checkStoreReachable(Timestamp.read(time));
  }

  public TimeSource getTimeSource() {
    return time;
  }

  /**
   * Resolves without I/O, and without locking or allocating while nothing has changed.
   *
   * @return null if {@link #resolve} must read the store
   * @throws RoostException if the request is refused
   */
  public @Nullable ResolvedVersions tryResolve(
      PreparedExpression prepared, RequestedVersions requested) {
    return tryResolve(prepared, requested, time.nanoTime(), time.currentTimeMillis());
  }

  /** As above, with readings of {@link #getTimeSource} taken after the request arrived. */
  public @Nullable ResolvedVersions tryResolve(
      PreparedExpression prepared, RequestedVersions requested, long nowNanos, long nowMillis) {
    ResolvedVersions last = prepared.lastResolution;
    return last != null && state.isReusable(last, requested, nowNanos, nowMillis)
        ? last
        : state.resolveExpression(prepared, requested);
  }

  /** Resolves every segment. The future is already complete unless the store must be read. */
  public CompletableFuture<ResolvedVersions> resolve(
      Expression expression, RequestedVersions requested) {
    List<CompletableFuture<SegmentVersion>> versions = new ArrayList<>();
    try {
      Arrival arrival = recordArrival();
      for (int i = 0; i < expression.getSegmentCount(); i++) {
        versions.add(resolveConstraint(requested.getConstraint(expression, i), arrival));
      }
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return CompletableFuture.allOf(versions.toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> {
          // A final error is an answer too, and may have waited for another operand's read.
          if (failure != null && !RoostException.from(failure).getCode().isRetryable()) {
            checkStoreReachable();
          }
          return versions.stream().map(CompletableFuture::join).toArray(SegmentVersion[]::new);
        })
        .thenApply(resolved -> new ResolvedVersions(resolved, null));
  }

  /** Resolves the current version of one segment. */
  public CompletableFuture<SegmentVersion> resolveSegment(String segment) {
    try {
      return resolveConstraint(
          new VersionConstraint(SegmentNames.checkName(segment), 0, false), recordArrival());
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /** Returns whether the first attempt to load the catalog is still running. */
  public boolean isStarting() {
    return poller.getPhase() == CatalogPoller.Phase.STARTING && poller.getFailureCount() == 0;
  }

  /** Returns whether a recent poll shows {@code objectKey} as its segment's current object. */
  public boolean isCurrentObject(String objectKey) {
    return ObjectKey.parse(objectKey)
        .filter(key -> state.isCoveredByRecentPoll(key.segment()))
        .map(key -> findLatestVersion(key.segment()))
        .filter(latest -> latest.getObjectKey().equals(objectKey))
        .isPresent();
  }

  /** Returns the newest known version, however stale. For warming only, never for answers. */
  public @Nullable SegmentVersion findLatestVersion(String segment) {
    return state.getLatestEntry(segment).data();
  }

  /**
   * Lists up to {@code limit} segments with {@code prefix} in name order, after {@code startAfter}
   * ("" to start). Throws {@code store_unavailable} unless the catalog is fresh, and {@code
   * corrupt_data} if the page would lack a segment of unknown version.
   */
  public List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    return state.listSegments(prefix, startAfter, limit);
  }

  /** As {@link #listSegments}. It reveals no version, so it ends no deferred switch. */
  public List<String> listNames(String prefix, String startAfter, int limit) {
    return state.listCompletePage(prefix, startAfter, limit).stream()
        .map(SegmentVersion::segment)
        .toList();
  }

  /** As {@link #listSegments}, for warming only. A short list keeps the catalog's lock free. */
  public List<SegmentVersion> listLatestVersions(String startAfter) {
    return state.listLatestVersions("", startAfter, /* limit= */ 256);
  }

  /** Returns the replaced versions that this resolver remembers. */
  public List<SegmentVersion> listEarlierVersions() {
    return state.listEarlierVersions();
  }

  /** Refuses pins of {@code versions} with {@code version_expired}, until the next call. */
  public void setCollectedVersions(Set<SegmentVersion> versions) {
    state.setCollectedVersions(Set.copyOf(versions));
  }

  /**
   * Lets a large catalog keep up to {@code maxBytes} outside the heap. Call it before the start.
   */
  public void allowOffHeapBytes(long maxBytes) {
    state.allowOffHeapBytes(maxBytes);
  }

  /** Returns the heap that the catalog occupies. */
  public long getHeapBytes() {
    return state.getHeapBytes();
  }

  public VersionStatistics getStatistics() {
    return new VersionStatistics(
        state.getSegmentCount(),
        createdAt.selectLater(state.getConfirmedAt()).getAgeMillis(Timestamp.read(time)),
        poller.getFailureCount(),
        pointerReadCount.get(),
        regressionCount.get());
  }

  /** Stops polling. The stores stay open. */
  @Override
  public void close() {
    pollScheduler.interrupt();
  }

  private Arrival recordArrival() {
    return new Arrival(Timestamp.read(time), pointerReadCount.get());
  }

  private CompletableFuture<SegmentVersion> resolveConstraint(
      VersionConstraint constraint, Arrival arrival) {
    SegmentVersion known = state.resolveSegment(constraint, arrival.time);
    return known != null
        ? CompletableFuture.completedFuture(known)
        : resolveFromStore(constraint, arrival)
            .exceptionallyCompose(failure -> resolveAfterFailure(constraint, failure));
  }

  /**
   * Two lost responses use up a read's retries. While polls succeed, one of them has usually
   * delivered the version, and otherwise one more read is likely to.
   */
  private CompletableFuture<SegmentVersion> resolveAfterFailure(
      VersionConstraint constraint, Throwable failure) {
    if (RoostException.from(failure).getCode() != ErrorCode.STORE_UNAVAILABLE) {
      return CompletableFuture.failedFuture(failure);
    }
    Arrival arrival = recordArrival();
    SegmentVersion known = state.resolveSegment(constraint, arrival.time);
    return known != null
        ? CompletableFuture.completedFuture(known)
        : resolveFromStore(constraint, arrival);
  }

  private CompletableFuture<SegmentVersion> resolveFromStore(
      VersionConstraint constraint, Arrival arrival) {
    Supplier<CompletableFuture<SegmentVersion>> request =
        () ->
            pointerReads
                .joinRead(
                    constraint.segment(), this::admitPointerRead, () -> readPointer(constraint))
                .thenCompose(read -> resolveAfterRead(constraint, arrival, read));
    return constraint.isLatest()
        ? countWaiter(latestWaiterCounts, constraint.segment(), request)
        : request.get();
  }

  /** Has the segment's reads verified until this request ends, whichever request starts them. */
  private CompletableFuture<SegmentVersion> resolveFromVerifiedRead(
      VersionConstraint constraint, Arrival arrival) {
    return countWaiter(
        verificationWaiterCounts,
        constraint.segment(),
        () -> resolveFromStore(constraint, arrival));
  }

  private static CompletableFuture<SegmentVersion> countWaiter(
      Map<String, Integer> counts,
      String segment,
      Supplier<CompletableFuture<SegmentVersion>> request) {
    counts.merge(segment, 1, Integer::sum);
    return CompletableFuture.completedFuture(request)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) ->
            counts.computeIfPresent(segment, (_, count) -> count == 1 ? null : count - 1));
  }

  private void admitPointerRead() {
    if (!state.isCatalogFresh(Timestamp.read(time))) {
      fallbackBudget.acquireToken(poller.getPhase());
    }
    if (!storeBudget.getAsBoolean()) {
      throw Overload.createRefusal("pointer reads exceed the request rate that the store allows");
    }
  }

  /** Makes each pointer read take a token from {@code storeBudget}, or be refused. */
  public void limitPointerReads(BooleanSupplier storeBudget) {
    this.storeBudget = storeBudget;
  }

  private CompletableFuture<SegmentVersion> resolveAfterRead(
      VersionConstraint constraint, Arrival arrival, PointerRead read) {
    SegmentVersion known = state.resolveSegment(constraint, arrival.time);
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    Pointer pointer = read.stored().pointer();
    if (constraint.isLatest()) {
      return read.sequence() <= arrival.lastReadSequence
          ? resolveFromStore(constraint, arrival)
          : resolveAfterRead(constraint.withLatestVersion(pointer.getVersion()), arrival, read);
    }
    if (constraint.version() <= pointer.getVersion()) {
      TaggedVersion saved = state.findUnprovenVersion(constraint, arrival.time);
      if (saved != null) {
        return joinHistoryRead(read, saved.number(), false)
            .thenCompose(entry -> {
              saved.checkTag(entry.segment(), entry.getTag());
              state.addAncestor(read, saved);
              return resolveAfterRead(constraint.withoutSavedVersion(saved), arrival, read);
            });
      }
      if (constraint.isExact()) {
        return joinHistoryRead(read, constraint.version(), true)
            .thenApply(CatalogState::requireData);
      }
    }
    // Only a verified read that was sent after the request arrived proves a version absent.
    if (read.sequence() <= arrival.lastReadSequence) {
      return resolveFromStore(constraint, arrival);
    }
    if (!read.isVerified()) {
      return resolveFromVerifiedRead(constraint, arrival);
    }
    if (pointer.getVersion() == 0) {
      throw CatalogState.createNotFoundError(read.stored().toCatalogEntry());
    }
    if (pointer.getVersion() >= constraint.version()) {
      throw new RoostException(
          ErrorCode.STORE_UNAVAILABLE,
          "the pointer read of segment " + pointer.segment() + " is already stale");
    }
    throw new RoostException(
        ErrorCode.VERSION_NOT_FOUND,
        "segment %s has no version %d; the latest is %d"
            .formatted(pointer.segment(), constraint.version(), pointer.getVersion()));
  }

  private PointerRead readPointer(VersionConstraint constraint) {
    String segment = constraint.segment();
    long sequence = pointerReadCount.incrementAndGet();
    long reloadCount = state.getReloadCount();
    CatalogEntry knownBefore = state.getLatestEntry(segment);
    Timestamp sentAt = Timestamp.read(time);
    // For @latest, only the successor's record shows that a pointer was put back since the last
    // poll.
    boolean hasLatestWaiter = latestWaiterCounts.containsKey(segment);
    long recordVersion = hasLatestWaiter ? knownBefore.version() + 1 : constraint.version();
    CompletableFuture<Optional<VersionRecord>> archived =
        recordVersion > knownBefore.version()
            ? CompletableFuture.supplyAsync(
                () -> metadata.findArchivedRecord(segment, recordVersion), evidenceExecutor)
            : CompletableFuture.completedFuture(Optional.empty());
    StoredPointer stored = metadata.readPointer(segment);
    var read = new PointerRead(stored, knownBefore, reloadCount, sentAt, sequence, false);
    String regression = read.describeRegression();
    // The usual read, of a version that the next poll will show, takes one round trip.
    long version = stored.pointer().getVersion();
    if (regression == null
        && !(version >= Math.max(1, constraint.version())
            && !verificationWaiterCounts.containsKey(segment)
            && state.isCoveredByRecentPoll(segment)
            && (version == knownBefore.version()
                ? joinRecord(archived).isEmpty()
                : !hasLatestWaiter && isCurrentRecord(stored.pointer(), archived)))) {
      // The versions were compared above, so the verifier needs only the catalog's completeness.
      CatalogEntry announced =
          state.isCoveredByRecentPoll(segment)
              ? CatalogEntry.createAbsent(segment)
              : CatalogEntry.createUnknown(segment);
      try {
        read = read.withVerifiedPointer(verifier.verifyServablePointer(stored, announced));
      } catch (PointerDamageException damage) {
        regression = damage.getMessage();
      }
    }
    // Polls cannot tell which store such a pointer came from.
    if (regression == null && version > 0 && !read.containsVersion(knownBefore)) {
      poller.storeConfirmation.run();
    }
    state.applyPointer(read, regression);
    if (regression != null) {
      regressionCount.incrementAndGet();
      throw new RoostException(ErrorCode.CORRUPT_DATA, regression);
    }
    return read;
  }

  /** A load that swapped a restored pointer has given an acknowledged number another object. */
  private static boolean isCurrentRecord(
      Pointer pointer, CompletableFuture<Optional<VersionRecord>> archived) {
    return joinRecord(archived).filter(pointer.history().getLast()::equals).isPresent();
  }

  private static Optional<VersionRecord> joinRecord(
      CompletableFuture<Optional<VersionRecord>> archived) {
    StorageEnvironment.joinFuture(archived);
    return archived.join();
  }

  private CompletableFuture<CatalogEntry> joinHistoryRead(
      PointerRead read, long version, boolean isExact) {
    var key = new VersionConstraint(read.stored().pointer().segment(), version, isExact);
    return historyReads.joinRead(key, () -> readHistory(read, key));
  }

  private CatalogEntry readHistory(PointerRead read, VersionConstraint constraint) {
    long version = constraint.version();
    VersionRecord record =
        constraint.isExact()
            ? metadata.readRecord(read.stored().pointer(), version)
            : metadata.readMinimumRecord(read.stored().pointer(), version);
    CatalogEntry entry = new CatalogEntry(record.segment(), version, record.data(), 0);
    state.addEarlierVersion(entry, read.reloadCount());
    return entry;
  }
}
