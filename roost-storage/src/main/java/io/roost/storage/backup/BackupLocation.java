package io.roost.storage.backup;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.PendingUpload;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Reads and writes the head and the blobs at a backup location. Blocking and thread-safe.
 *
 * <p>Invariant: run N deletes only after it has completed, and only blobs with a number up to N
 * that no kept manifest names. A later run names only blobs of the latest manifest and blobs with a
 * higher number than that manifest's. So no stalled or concurrent run deletes a blob that a
 * complete backup needs.
 */
final class BackupLocation {
  private static final int PARALLELISM = 128;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;

  BackupLocation(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
  }

  /** Returns the manifests of the complete backups, oldest first. Fails if there is none. */
  List<Blob> listManifests() {
    return metadata
        .readObject(BackupHead.KEY, object -> BackupHead.decode(object.content()).manifests())
        .filter(manifests -> !manifests.isEmpty())
        .orElseThrow(() -> Arguments.createError(store.getUrl() + " holds no complete backup"));
  }

  /** Takes the next backup number, after which no earlier run can complete. */
  BackupHead startRun(String storeUrl) {
    long runId = environment.random().nextLong();
    return updateHead(
        storeUrl,
        head -> {
          if (!head.storeUrl().equals(storeUrl)) {
            throw Arguments.createError(
                "%s holds backups of %s; give %s its own location"
                    .formatted(store.getUrl(), head.storeUrl(), storeUrl));
          }
          return head.runId() == runId
              ? head
              : new BackupHead(storeUrl, head.lastNumber() + 1, runId, head.manifests());
        });
  }

  /** Makes {@code manifest} a complete backup, and keeps the latest {@code keptCount}. */
  BackupHead completeRun(BackupHead started, Blob manifest, int keptCount) {
    List<Blob> manifests = new ArrayList<>(started.manifests());
    manifests.add(manifest);
    var completed =
        new BackupHead(
            started.storeUrl(),
            started.lastNumber(),
            started.runId(),
            manifests.subList(Math.max(0, manifests.size() - keptCount), manifests.size()));
    var _ =
        updateHead(
            started.storeUrl(),
            head -> {
              if (head.manifests().contains(manifest)) {
                return head;
              }
              checkSameRun(started, head);
              return completed;
            });
    return completed;
  }

  /** Fails with {@code conflict} if a run has started since {@code started}. */
  void checkLatestRun(BackupHead started) {
    metadata
        .readObject(BackupHead.KEY, object -> BackupHead.decode(object.content()))
        .ifPresent(head -> checkSameRun(started, head));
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

  Pack readPack(Blob blob) {
    return readBlob(blob, Pack::read);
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

  private <T> T readBlob(Blob blob, BackupCodec.FieldReader<T> reader) {
    String key = blob.getKey();
    return retrier
        .readVerified(() ->
            readContent(key)
                .map(content -> {
                  if (!BackupCodec.computeHash(content).equals(blob.hash())) {
                    throw BackupCodec.createCorruptionError(key, content);
                  }
                  return BackupCodec.decode(key, content, reader);
                }))
        .orElseThrow(() -> new RoostException(ErrorCode.CORRUPT_DATA, "the backup lacks " + key));
  }

  /** A stream has no timeout for its whole length, which a large manifest could exceed. */
  private Optional<byte[]> readContent(String key) {
    try (InputStream input = store.openStream(key)) {
      return Optional.of(input.readAllBytes());
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "reading " + key + " failed: " + failure, failure);
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  private BackupHead updateHead(String storeUrl, UnaryOperator<BackupHead> update) {
    ObjectStore checking = ConditionCheckingStore.wrapStore(store, environment);
    return Backoff.retryConditionalWrite(
        environment,
        () -> {
          Map.Entry<BackupHead, WriteCondition> current =
              metadata
                  .readObject(
                      BackupHead.KEY,
                      object ->
                          Map.entry(
                              BackupHead.decode(object.content()),
                              WriteCondition.ifMatch(object.etag())))
                  .orElse(
                      Map.entry(
                          new BackupHead(storeUrl, 0, 0, List.of()), WriteCondition.IF_ABSENT));
          BackupHead next = update.apply(current.getKey());
          if (!next.equals(current.getKey())) {
            checking.put(BackupHead.KEY, next.encode(), current.getValue());
          }
          return next;
        });
  }
}
