package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Publishes segment versions to a store. Blocking and thread-safe. Share one instance in a process,
 * so that concurrent loads share catalog writes.
 *
 * <p>A method that returns has been acknowledged: within 2 s every reader serves that version or a
 * newer one. Otherwise it throws a {@link RoostException}. After an {@link OutcomeUnknownException}
 * the version may exist; after any other error, such as {@code store_unavailable}, this call has
 * published nothing and never will. After {@code conflict} or {@code guard_refused}, no other
 * attempt of the same request will either.
 */
public final class Publisher implements AutoCloseable {
  private static final int MAX_CACHED_SEGMENT_COUNT = 256;

  private final ConditionCheckingStore store;
  private final StorageEnvironment environment;
  private final Announcer announcer;
  private final CatalogView catalog;
  private final VersionTimeline timeline;
  private final ObjectVerifier verifier;
  private final Semaphore scanPermits = HistoryLinks.createScanPermits();
  final Semaphore eventPermits = EventReader.createPermits();

  /** In order of last use. Guarded by {@code this}. */
  private final LinkedHashMap<String, SegmentPublisher> segments = new LinkedHashMap<>();

  public Publisher(ObjectStore store) {
    this(store, StorageEnvironment.SYSTEM);
  }

  public Publisher(ObjectStore store, StorageEnvironment environment) {
    this.store = ConditionCheckingStore.wrapStore(store, environment);
    this.environment = environment;
    this.announcer = new Announcer(this.store, environment);
    this.verifier = new ObjectVerifier(store, environment);
    this.timeline = new VersionTimeline(store, environment);
    this.catalog =
        new CatalogView(
            new MetadataReader(store, environment.createRetrier()), environment.executor());
  }

  /**
   * Returns {@code options} with the start version of their origin, or of an earlier attempt of
   * their load id. Call this first if a load does anything before it begins.
   */
  public LoadOptions startLoad(String segment, LoadOptions options) {
    return getSegment(segment).startLoad(options);
  }

  /**
   * As {@link #startLoad}, for a removal without an event time, a deletion or a rollback.
   *
   * @throws RoostException {@code precondition_required} if the segment has had an addition, and
   *     {@code options} have a new load id but no start version or base
   */
  public LoadOptions startRemoval(String segment, LoadOptions options) {
    return getSegment(segment).startLoad(options, true);
  }

  /** Returns the first version that {@code name} has won as of {@code pointer}, undone or not. */
  public Optional<VersionRecord> findLoad(Pointer pointer, LoadName name) {
    LoadLookup lookup = getSegment(pointer.segment()).lookUpLoad(pointer, name);
    return Optional.ofNullable(lookup.undone() == null ? lookup.committed() : lookup.undone());
  }

  /**
   * Observes every segment's version, which proves that it precedes later loads. A service calls
   * this about once a second, from one thread at a time.
   */
  public void pollCatalog() {
    timeline.pollCatalog();
  }

  /**
   * Starts a load and fixes its base version. Call this before reading the input, so that a version
   * published meanwhile causes a conflict and is not overwritten.
   */
  public Load beginLoad(String segment, LoadOptions options) {
    return getSegment(segment).beginLoad(options);
  }

  /**
   * Starts a load that adds or removes ids and names no base. Call this before reading the input,
   * so that it fails after a deletion meanwhile, or after an addition of an id that it removes.
   */
  public PendingUpdate beginUpdate(String segment, LoadOptions options) {
    return beginUpdate(segment, options, false);
  }

  /** As above. With {@code isRemoval}, it includes {@link #startRemoval} at no further read. */
  public PendingUpdate beginUpdate(String segment, LoadOptions options, boolean isRemoval) {
    if (options.baseVersion() != null) {
      throw Arguments.createError(
          "baseVersion is "
              + options.baseVersion()
              + ", but beginUpdate takes none; use beginLoad");
    }
    return getSegment(segment).beginUpdate(options, isRemoval);
  }

  /**
   * Sets the change of {@code update}. For late events it reads the later ones, which its batch
   * would otherwise do while the segment's other updates wait.
   */
  public void setChange(PendingUpdate update, IdUpdate change) {
    getSegment(update.getSegment()).setChange(update, change);
  }

  /**
   * As {@link #setChange}, before {@link #publishReplacement}. Returns the current object, or null
   * for a new or deleted segment.
   */
  public @Nullable SegmentVersion searchHistory(
      String segment, TimedReplacement replacement, LoadOptions options) {
    return getSegment(segment).searchHistory(options, replacement);
  }

  /**
   * Publishes {@code replacement} on whichever version is current, and keeps the effect of later
   * events. It takes the updates' advisory lock.
   */
  public VersionRecord publishReplacement(
      String segment, TimedReplacement replacement, LoadOptions options) {
    return getSegment(segment).publishReplacement(options, replacement);
  }

  /**
   * Fails if the current version does not allow {@code update}, whose change is set. Writes
   * nothing.
   */
  public void checkUpdate(PendingUpdate update) {
    SegmentPublisher segment = getSegment(update.getSegment());
    if (update.lookup.committed() == null) {
      segment.rules.checkUpdates(
          segment.readPointer().getPointer(),
          List.of(update),
          Map.of(),
          (_, failure) -> {
            throw failure;
          });
    }
  }

  /** Returns a batch that holds {@code first}, whose change must be set. */
  public UpdateBatch createBatch(PendingUpdate first) {
    return new UpdateBatch(getSegment(first.getSegment()), first);
  }

  /** Returns whether updates of {@code segment} have waited for another process's recently. */
  public boolean wasContendedWithin(String segment, Duration duration) {
    return getSegment(segment).lock.hasWaitedWithin(duration);
  }

  /** Adds {@code ids} to whichever version is current at the commit. It never conflicts. */
  public VersionRecord addIds(String segment, IdSet ids, LoadOptions options) {
    PendingUpdate addition = beginUpdate(segment, options);
    addition.setChange(IdUpdate.of(ids, null));
    createBatch(addition).publishUpdates(() -> {});
    return addition.awaitResult();
  }

  /** Returns the current version. It may be a tombstone, and is 0 for a new segment. */
  public long readVersion(String segment) {
    return getSegment(segment).readVersion();
  }

  /** Returns the {@link LoadOptions#startVersion} for a load that a client is about to send. */
  public StartQuery.Result readStartVersion(String segment, StartQuery query) {
    return getSegment(segment).answerQuery(query);
  }

  /** Reads and verifies the pointer that a load of {@code segment} would begin on. */
  public Pointer readPointer(String segment) {
    return getSegment(segment).readPointer().getPointer();
  }

  /**
   * Runs the rollback {@code publish} so that a stream of updates cannot starve it. It takes the
   * updates' advisory lock, and unless {@code options} name a base, it is repeated on newer bases
   * while only updates follow its start version. It applies those updates again.
   */
  public VersionRecord publishAfterUpdates(
      String segment, LoadOptions options, Function<Load, VersionRecord> publish) {
    return getSegment(segment).publishAfterUpdates(startRemoval(segment, options), publish);
  }

  /** Replaces the current version of {@code segment}, if any, with {@code ids}. */
  public VersionRecord publishSegment(String segment, IdSet ids) {
    return publishSegment(segment, ids, LoadOptions.DEFAULT);
  }

  public VersionRecord publishSegment(String segment, IdSet ids, LoadOptions options) {
    return beginLoad(segment, options).publishIds(ids);
  }

  /** Publishes a tombstone version. The segment's policy treats that as removing every id. */
  public VersionRecord deleteSegment(String segment, LoadOptions options) {
    return getSegment(segment).deleteSegment(options);
  }

  /** Publishes a copy of the retained {@code version}, with the updates after the load's start. */
  public VersionRecord rollBackSegment(String segment, long version, LoadOptions options) {
    return publishAfterUpdates(segment, options, load -> load.publishRollback(version, _ -> {}));
  }

  /**
   * Settles a load. Returns its version, which is then acknowledged, if {@code loadId} has won one.
   * Otherwise no attempt of it will ever commit, in any process.
   *
   * @throws RoostException {@code conflict} if it had won a version that a rollback has undone. It
   *     will not be applied again. Also if only a token that may only add has won with {@code
   *     loadId}, because the caller may mean that token's load or its own.
   */
  public Optional<VersionRecord> cancelLoad(String segment, String loadId) {
    return cancelLoad(segment, new LoadName(loadId));
  }

  /** As above, for the load of one token. */
  public Optional<VersionRecord> cancelLoad(String segment, LoadName name) {
    LoadOptions.checkLoadId(name.loadId());
    return getSegment(segment).abortLoad(name, AbortLog.createCancellation(name.loadId()));
  }

  /**
   * Makes a refusal final that the caller has found itself, and that another attempt may not find.
   * It binds the attempts whose options have the same load id and {@code requestKey}. Refusals of
   * the publish methods are final already.
   *
   * @return the version that the load id has won, whose content the caller must compare
   * @throws RoostException {@code refusal} if it has not won
   */
  public VersionRecord refuseLoad(String segment, LoadOptions options, RoostException refusal) {
    LoadName name = options.getLoadName();
    if (name == null) {
      throw refusal;
    }
    if (options.requestKey().isEmpty()) {
      throw new IllegalArgumentException("options.requestKey must not be empty");
    }
    return getSegment(segment)
        .abortLoad(name, AbortLog.createRefusal(name.loadId(), options.requestKey(), refusal))
        .orElseThrow(() -> refusal);
  }

  /** Returns a segment's policy. Writes nothing. */
  public RevisedPolicy readPolicy(String segment) {
    return getSegment(segment)
        .readPointer()
        .stored()
        .getPublishedPointer()
        .settings()
        .revisedPolicy();
  }

  /**
   * Replaces a revision of a segment's policy, and returns the next one. It also binds loads that
   * are in progress.
   *
   * @throws RoostException {@code conflict} if the policy is not at {@code revision}, and {@code
   *     outcome_unknown} if the change may have been applied or may still be
   */
  public RevisedPolicy updatePolicy(
      String segment, long revision, UnaryOperator<SegmentPolicy> change) {
    return new PolicyChange(getSegment(segment), revision, change).applyChange();
  }

  /** As above, for the revision that this call reads first. */
  public RevisedPolicy updatePolicy(String segment, UnaryOperator<SegmentPolicy> change) {
    return updatePolicy(segment, readPolicy(segment).revision(), change);
  }

  synchronized SegmentPublisher getSegment(String name) {
    SegmentPublisher segment = segments.get(SegmentNames.checkName(name));
    if (segment == null) {
      segment =
          new SegmentPublisher(
              name,
              store,
              environment,
              announcer,
              catalog,
              verifier,
              timeline,
              scanPermits,
              eventPermits);
    }
    segments.putLast(name, segment);
    if (segments.size() > MAX_CACHED_SEGMENT_COUNT) {
      segments.pollFirstEntry();
    }
    return segment;
  }

  /** Waits for background catalog maintenance. The store stays open. */
  @Override
  public void close() {
    announcer.close();
  }
}
