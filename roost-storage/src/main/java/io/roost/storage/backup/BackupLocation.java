package io.roost.storage.backup;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.BufferLimiter;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.PendingUpload;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Reads and writes the head and the blobs at a backup location. Blocking and thread-safe.
 *
 * <p>Invariant: run N deletes only after the head shows it as complete or discarded, and only blobs
 * with a number up to N that no kept manifest names. A later run names only blobs of kept manifests
 * and {@linkplain BackupHead#isResumable resumable} ones. So no stalled or concurrent run deletes a
 * blob that a complete backup needs.
 *
 * <p>A manifest is written after all blobs that it names, so a lost head is rebuilt from the blobs.
 */
final class BackupLocation {
  private static final int PARALLELISM = 128;

  private static final int PACK_PARALLELISM = 8;

  /** Holds the space that a head needs once the location is full. */
  private static final String RESERVE_KEY = "backup-reserve";

  private static final int MIN_RESERVE_LENGTH = 16 << 10;

  private static final Set<Operation> WRITES =
      Set.of(
          Operation.PUT, Operation.CREATE_UPLOAD, Operation.UPLOAD_PART, Operation.COMPLETE_UPLOAD);

  /** A head, and the condition that replaces it. */
  private record StoredHead(BackupHead head, WriteCondition condition) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final BufferLimiter buffers = new BufferLimiter();
  private final StoreRetrier retrier;
  private final MetadataReader metadata;
  private volatile boolean hasRejectedWrite;
  private volatile boolean hasRebuiltHead;

  BackupLocation(ObjectStore location, StorageEnvironment environment) {
    this.store = new UnreadableKeyStore(createRejectionObserver(location), environment);
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /** Returns the manifests of the complete backups, oldest first. Fails if there is none. */
  List<Blob> listManifests() {
    List<Blob> manifests =
        MetadataReader.ignoreCorruption(this::readHead)
            .flatMap(stored -> stored.map(StoredHead::head))
            .orElseGet(() -> rebuildHead(_ -> {}))
            .manifests();
    if (manifests.isEmpty()) {
      throw Arguments.createError(store.getUrl() + " holds no complete backup");
    }
    return manifests;
  }

  /** Returns the warning about a head that this instance found to be lost, if it did. */
  Optional<String> findHeadWarning() {
    return Optional.of(
            "%s in %s was missing or damaged, so the backups were found by their manifests"
                .formatted(BackupHead.KEY, store.getUrl()))
        .filter(_ -> hasRebuiltHead);
  }

  /**
   * Takes the next backup number, after which no earlier run can complete.
   *
   * @param checker fails if the given manifests are those of another store
   */
  BackupHead startRun(String storeUrl, Consumer<List<Blob>> checker) {
    long runId = environment.random().nextLong();
    UnaryOperator<BackupHead> update =
        head -> {
          if (head.runId() == runId) {
            return head;
          }
          if (!head.storeUrl().isEmpty() && !head.storeUrl().equals(storeUrl)) {
            throw createOtherStoreError(head.storeUrl(), storeUrl);
          }
          checker.accept(head.manifests());
          return new BackupHead(
              storeUrl, head.lastNumber() + 1, runId, head.manifests(), head.discardedNumber());
        };
    try {
      return updateHead(update);
    } catch (StoreException failure) {
      if (!hasRejectedWrite || !runOrSuppress(this::releaseReserve, failure)) {
        throw failure;
      }
      hasRejectedWrite = false;
      return updateHead(update);
    }
  }

  RoostException createOtherStoreError(String owner, String other) {
    return Arguments.createError(
        "%s holds backups of %s; give %s its own location".formatted(store.getUrl(), owner, other));
  }

  /** Call it before the first blob of the run that wrote {@code started}. */
  void writeReserve(BackupHead started) {
    // A file system may compress other content.
    byte[] content = new byte[MIN_RESERVE_LENGTH + started.encode().length];
    environment.random().nextBytes(content);
    retrier.run(() -> store.put(RESERVE_KEY, content, WriteCondition.NONE));
  }

  /** Makes {@code manifest} a complete backup, and keeps the latest {@code keptCount}. */
  BackupHead completeRun(BackupHead started, Blob manifest, int keptCount) {
    List<Blob> manifests = new ArrayList<>(started.manifests());
    manifests.add(manifest);
    BackupHead completed = started.withManifests(manifests, keptCount, started.discardedNumber());
    var _ =
        updateHead(head -> {
          // A rebuilt head can name the manifest of a run that a later one had overtaken.
          if (head.manifests().contains(manifest)
              && head.discardedNumber() < started.lastNumber()) {
            return head;
          }
          checkSameRun(started, head);
          return completed;
        });
    return completed;
  }

  /**
   * Frees the space of all incomplete runs, and of backups beyond {@code keptCount}, if the
   * location has rejected a write, as a full one does. Its own errors are added to the run's {@code
   * failure}.
   */
  void discardRejectedRun(BackupHead started, int keptCount, StoreException failure) {
    if (!hasRejectedWrite) {
      return;
    }
    BackupHead discarded =
        started.withManifests(started.manifests(), keptCount, started.lastNumber());
    var _ =
        runOrSuppress(
            () -> {
              releaseReserve();
              if (updateHead(head -> head.equals(started) ? discarded : head).equals(discarded)) {
                deleteUnusedBlobs(discarded, listBlobs());
              }
            },
            failure);
  }

  private void releaseReserve() {
    retrier.run(() -> store.delete(RESERVE_KEY));
  }

  private static boolean runOrSuppress(Runnable action, RoostException cause) {
    try {
      action.run();
      return true;
    } catch (RoostException failure) {
      cause.addSuppressed(failure);
      return false;
    }
  }

  /** Fails with {@code conflict} if a run has started since {@code started}. */
  void checkLatestRun(BackupHead started) {
    readHead().ifPresent(stored -> checkSameRun(started, stored.head()));
  }

  private void checkSameRun(BackupHead started, BackupHead head) {
    if (!head.equals(started)) {
      throw new RoostException(
          ErrorCode.CONFLICT,
          "backup %d is incomplete, because backup %d started at %s meanwhile"
              .formatted(started.lastNumber(), head.lastNumber(), store.getUrl()));
    }
  }

  Set<Blob> listBlobs() {
    Set<Blob> blobs = ConcurrentHashMap.newKeySet();
    environment.forEachInParallel(
        IntStream.range(0, 16).mapToObj(Integer::toHexString).toList(),
        PARALLELISM,
        digit ->
            store.forEachObject(
                Blob.PREFIX + digit,
                retrier,
                object -> Blob.parse(object.key(), object.length()).ifPresent(blobs::add)));
    return blobs;
  }

  /**
   * Deletes the unused blobs and uploads up to the run that wrote {@code completed}. It deletes
   * nothing if a manifest is unreadable, since a later run may have replaced that one and kept its
   * blobs.
   */
  void deleteUnusedBlobs(BackupHead completed, Set<Blob> candidates) {
    Set<String> usedKeys = new HashSet<>();
    for (Blob manifest : completed.manifests()) {
      usedKeys.add(manifest.getKey());
      readManifest(manifest).streamBlobs().forEach(blob -> usedKeys.add(blob.getKey()));
    }
    environment.forEachInParallel(
        candidates.stream()
            .filter(blob -> blob.backupNumber() <= completed.lastNumber())
            .map(Blob::getKey)
            .filter(key -> !usedKeys.contains(key))
            .toList(),
        PARALLELISM,
        key -> retrier.run(() -> store.delete(key)));
    for (PendingUpload upload : retrier.call(() -> store.listUploads(Blob.PREFIX))) {
      if (Blob.parse(upload.key(), 0)
          .filter(blob -> blob.backupNumber() <= completed.lastNumber())
          .isPresent()) {
        retrier.run(() -> store.abortUpload(upload.key(), upload.uploadId()));
      }
    }
  }

  Blob writeBlob(byte[] content, long backupNumber) {
    var blob = new Blob(BackupCodec.computeHash(content), backupNumber, content.length);
    retrier.run(() -> store.put(blob.getKey(), content, WriteCondition.NONE));
    return blob;
  }

  Manifest readManifest(Blob blob) {
    return readBlob(blob, Manifest::read);
  }

  /** Reads a tail pack, whose length is bounded, so that the caller may keep it. */
  Pack readTail(SegmentCopy copy) {
    return readBlob(copy.tailPack(), Pack::read);
  }

  /**
   * Reads a pack of any length. It counts toward the buffer limit until {@code visitor} returns.
   */
  void visitPack(Blob blob, Consumer<Pack> visitor) {
    buffers.runTask(3 * blob.length(), () -> visitor.accept(readBlob(blob, Pack::read)));
  }

  /** Fails with {@code corrupt_data} unless all {@code packs} are intact. */
  void verifyPacks(List<Blob> packs) {
    visitPacks(packs, _ -> {});
  }

  /** As {@link #verifyPacks}, and passes each pack to the thread-safe {@code visitor}. */
  void visitPacks(List<Blob> packs, Consumer<Pack> visitor) {
    environment.forEachInParallel(packs, PACK_PARALLELISM, blob -> visitPack(blob, visitor));
  }

  /** Returns a view in which a ranged read of any key reads {@code blob}. */
  ObjectStore createObjectView(Blob blob) {
    return new InterceptingObjectStore(store) {
      @Override
      public void getRange(String key, long offset, MemorySegment destination) {
        super.getRange(blob.getKey(), offset, destination);
      }

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }
    };
  }

  ObjectStore getStore() {
    return store;
  }

  BufferLimiter getBuffers() {
    return buffers;
  }

  private ObjectStore createRejectionObserver(ObjectStore location) {
    return new InterceptingObjectStore(location) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        try {
          return request.get();
        } catch (StoreException failure) {
          if ((failure.getKind() == StoreException.Kind.REJECTED || failure.isStorageFull())
              && WRITES.contains(operation)) {
            hasRejectedWrite = true;
          }
          throw failure;
        }
      }
    };
  }

  private <T> T readBlob(Blob blob, BackupCodec.FieldReader<T> reader) {
    String key = blob.getKey();
    return retrier
        .readVerified(() ->
            store
                .downloadContent(key)
                .map(content -> {
                  if (!BackupCodec.computeHash(content).equals(blob.hash())) {
                    throw BackupCodec.createCorruptionError(key, content);
                  }
                  return BackupCodec.decode(key, content, reader);
                }))
        .orElseThrow(() -> new RoostException(ErrorCode.CORRUPT_DATA, "the backup lacks " + key));
  }

  private Optional<StoredHead> readHead() {
    return metadata.readObject(
        BackupHead.KEY,
        object ->
            new StoredHead(
                BackupHead.decode(object.content()), WriteCondition.ifMatch(object.etag())));
  }

  /**
   * Returns the head of a location whose own is lost, or that never had one.
   *
   * @param onUnreadable gets each blob that the head omits although it may be a manifest
   */
  private BackupHead rebuildHead(Consumer<Blob> onUnreadable) {
    List<Blob> blobs =
        listBlobs().stream().sorted(Comparator.comparingLong(Blob::backupNumber)).toList();
    if (blobs.isEmpty()) {
      return new BackupHead("", 0, 0, List.of(), 0);
    }
    hasRebuiltHead = true;
    Set<Blob> unreadable = ConcurrentHashMap.newKeySet();
    Predicate<Blob> isReadableManifest =
        blob -> {
          Optional<Boolean> result = MetadataReader.ignoreCorruption(() -> isManifest(blob));
          if (result.isEmpty()) {
            unreadable.add(blob);
          }
          return result.orElse(false);
        };
    List<Blob> manifests =
        environment
            .mapInParallel(blobs, PARALLELISM, blob -> Optional.of(blob).filter(isReadableManifest))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    // A blob that a manifest names is an object or a pack.
    for (Blob manifest : manifests) {
      if (!unreadable.isEmpty()) {
        MetadataReader.ignoreCorruption(() -> readManifest(manifest)).stream()
            .flatMap(Manifest::streamBlobs)
            .forEach(unreadable::remove);
      }
    }
    unreadable.forEach(onUnreadable);
    long lastNumber = blobs.getLast().backupNumber();
    return new BackupHead("", lastNumber, 0, manifests, lastNumber);
  }

  private boolean isManifest(Blob blob) {
    byte[] prefix = new byte[Manifest.PREFIX_LENGTH];
    try {
      store.getRange(blob.getKey(), 0, MemorySegment.ofArray(prefix));
    } catch (StoreException failure) {
      return switch (failure.getKind()) {
        case NOT_FOUND, INVALID_RANGE -> false;
        default -> throw failure;
      };
    }
    return Manifest.matchesPrefix(prefix);
  }

  /** A stored head without an intact manifest would cause the deletion of that backup. */
  private void refuseUnreadableBlob(Blob blob) {
    throw new RoostException(
        ErrorCode.STORE_UNAVAILABLE,
        "%s in %s cannot be rebuilt, because %s is unreadable and may be a manifest; run the backup again, or delete that key if it stays unreadable"
            .formatted(BackupHead.KEY, store.getUrl(), blob.getKey()));
  }

  private BackupHead updateHead(UnaryOperator<BackupHead> update) {
    ObjectStore checking = ConditionCheckingStore.wrapStore(store, environment);
    return Backoff.retryConditionalWrite(
        environment,
        () -> {
          Optional<Optional<StoredHead>> read = MetadataReader.ignoreCorruption(this::readHead);
          StoredHead current =
              read.flatMap(Function.identity())
                  .orElseGet(() ->
                      new StoredHead(
                          rebuildHead(this::refuseUnreadableBlob), WriteCondition.IF_ABSENT));
          BackupHead next = update.apply(current.head());
          if (!next.equals(current.head())) {
            // An unreadable head has no ETag. If this deletes a later head, that is rebuilt too.
            if (read.isEmpty()) {
              store.delete(BackupHead.KEY);
            }
            checking.put(BackupHead.KEY, next.encode(), current.condition());
          }
          return next;
        });
  }
}
