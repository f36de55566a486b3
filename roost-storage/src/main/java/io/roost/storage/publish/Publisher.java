package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.Backoff;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.Announcer;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/**
 * Publishes segment versions to a store. Blocking and thread-safe. Share one instance in a process,
 * so that concurrent loads share catalog writes.
 *
 * <p>A method that returns has been acknowledged: within 2 s every reader serves that version or a
 * newer one. Otherwise it throws a {@link RoostException}. After an {@link OutcomeUnknownException}
 * the version may exist; after any other error, such as {@code conflict}, {@code guard_refused} or
 * {@code store_unavailable}, this call has published nothing and never will.
 */
public final class Publisher implements AutoCloseable {
  private final ConditionCheckingStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final ObjectLoader loader;
  private final Announcer announcer;
  private final PointerVerifier verifier;
  private final CatalogView catalog;

  public Publisher(ObjectStore store) {
    this(store, StorageEnvironment.SYSTEM);
  }

  public Publisher(ObjectStore store, StorageEnvironment environment) {
    this.store = ConditionCheckingStore.wrapStore(store, environment);
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.loader = new ObjectLoader(store, environment);
    this.announcer = new Announcer(this.store, environment);
    this.verifier = new PointerVerifier(metadata, environment.executor());
    this.catalog = new CatalogView(metadata);
  }

  /**
   * Starts a load and fixes its base version. Call this before reading the input, so that a version
   * published meanwhile causes a conflict and is not overwritten.
   */
  public Load beginLoad(String segment, LoadOptions options) {
    SegmentNames.checkName(segment);
    return new Load(
        new PointerTransaction(
            store, environment, announcer, catalog, () -> readPointer(segment), options),
        loader,
        options);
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
    return beginLoad(segment, options).publishTombstone();
  }

  /** Publishes a copy of the retained {@code version} as a new version. */
  public VersionRecord rollBackSegment(String segment, long version, LoadOptions options) {
    Load load =
        beginLoad(
            segment, options.withAllowEmpty(true).withNote("rollback_of", Long.toString(version)));
    SegmentVersion data =
        metadata.readRecord(metadata.readPointer(segment).getPublishedPointer(), version).data();
    if (data == null) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "version " + version + " of " + segment + " is a tombstone and has no content");
    }
    if (load.isRepeated()) {
      return load.repeatVersion(
          record -> record.data() != null && record.data().object().equals(data.object()));
    }
    return load.publishIds(loader.loadObject(data));
  }

  /**
   * Changes a segment's policy and returns the result. It also binds loads that are in progress.
   *
   * @param change an idempotent function of the current policy
   */
  public SegmentPolicy updatePolicy(String segment, UnaryOperator<SegmentPolicy> change) {
    SegmentNames.checkName(segment);
    AtomicBoolean hasSentWrite = new AtomicBoolean();
    Pointer updated =
        Backoff.retryConditionalWrite(
            environment,
            () -> {
              StoredPointer stored = readPointer(segment).stored();
              Pointer current = stored.getPublishedPointer();
              Pointer next = current.withPolicy(change.apply(current.policy()));
              if (next.policy().equals(current.policy())) {
                return current;
              }
              hasSentWrite.set(true);
              store.put(Pointer.getKey(segment), next.encode(), stored.getWriteCondition());
              return next;
            });
    if (hasSentWrite.get()) {
      new EvidenceWriter(store, environment).recordSettings(updated);
    }
    return updated.policy();
  }

  private VerifiedPointer readPointer(String segment) {
    return verifier.readPointer(
        segment, () -> catalog.readEntry(segment), PointerVerifier.Scope.SETTINGS);
  }

  /** Waits for background catalog maintenance. The store stays open. */
  @Override
  public void close() {
    announcer.close();
  }
}
