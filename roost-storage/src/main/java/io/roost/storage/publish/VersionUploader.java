package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Uploads a version's object, and in parallel an update's ids and change set. Blocking. */
final class VersionUploader {
  /** How long the upload of a change set may outlast that of its object. */
  private static final int CHANGE_SET_TIMEOUT_MILLIS = 200;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;

  VersionUploader(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
  }

  SegmentVersion uploadVersion(
      ObjectKey key, IdSet ids, @Nullable SegmentVersion base, boolean isUpdate) {
    if (!isUpdate || !(ids instanceof UpdatedSet updated)) {
      return ObjectUploader.uploadObject(store, retrier, key, ids);
    }
    CompletableFuture<Void> idUpload =
        CompletableFuture.runAsync(
            () -> uploadIds(key, updated.getUpdate()), environment.executor());
    CompletableFuture<Void> changeSetUpload = startChangeSetUpload(key, updated, base);
    SegmentVersion version = ObjectUploader.uploadObject(store, retrier, key, ids);
    changeSetUpload
        .completeOnTimeout(null, CHANGE_SET_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    StorageEnvironment.joinFuture(idUpload);
    return version;
  }

  private void uploadIds(ObjectKey object, IdUpdate update) {
    String key = UpdateIds.getKey(object.segment(), object.version(), object.nonce());
    byte[] content = UpdateIds.encodeIds(key, update.added(), update.removed());
    retrier.run(() -> store.put(key, content, WriteCondition.NONE));
  }

  /** A change set is only a hint, so it gets one attempt, whose failure is ignored. */
  private CompletableFuture<Void> startChangeSetUpload(
      ObjectKey key, UpdatedSet updated, @Nullable SegmentVersion base) {
    SetDiff diff = updated.getDiff();
    if (base == null
        || base.version() != key.version() - 1
        || !ChangeSet.isWrittenFor(base, diff.addedCount() + diff.removedCount())) {
      return CompletableFuture.allOf();
    }
    byte[] content = new ChangeSet(base, updated.listInvertedIds()).encode(key.nonce());
    return CompletableFuture.runAsync(
            () -> store.put(ChangeSet.getKey(key.format()), content, WriteCondition.NONE),
            environment.executor())
        .exceptionally(_ -> null);
  }
}
