package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.ChangeEncoder;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Uploads a version's object, and in parallel its change set and an update's ids. Blocking. */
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
    CompletableFuture<Void> idUpload =
        isUpdate && ids instanceof UpdatedSet updated
            ? CompletableFuture.runAsync(
                () -> uploadIds(key, updated.getUpdate()), environment.executor())
            : CompletableFuture.allOf();
    IdSet content = ids;
    CompletableFuture<Void> changeUpload = CompletableFuture.allOf();
    boolean hasBase = base != null && base.version() == key.version() - 1;
    if (base != null && hasBase && isUpdate && ids instanceof UpdatedSet updated) {
      SetDiff diff = updated.getDiff();
      if (ChangeEncoder.isWrittenFor(base, diff.addedCount() + diff.removedCount())) {
        var change = new ChangeEncoder(base);
        updated.encodeChange(change);
        changeUpload = uploadChange(key, change);
      }
    } else if (base != null && hasBase && BaseComparison.isApplicable(ids, base)) {
      var comparison = new BaseComparison(ids, base, store, environment);
      content = comparison;
      changeUpload = comparison.getChange().thenCompose(change -> uploadChange(key, change));
    }
    SegmentVersion version = ObjectUploader.uploadObject(store, retrier, key, content);
    // A change set is only a hint, so it gets one attempt, whose failure is ignored.
    changeUpload
        .exceptionally(_ -> null)
        .completeOnTimeout(null, CHANGE_SET_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .join();
    StorageEnvironment.joinFuture(idUpload);
    return version;
  }

  private void uploadIds(ObjectKey object, IdUpdate update) {
    String key = UpdateIds.getKey(object.segment(), object.version(), object.nonce());
    byte[] content = update.listIds().encodeIds(key);
    retrier.run(() -> store.put(key, content, WriteCondition.NONE));
  }

  private CompletableFuture<Void> uploadChange(ObjectKey key, ChangeEncoder change) {
    return CompletableFuture.allOf(
        change.finish(key.format(), key.nonce()).entrySet().stream()
            .map(content ->
                CompletableFuture.runAsync(
                    () -> store.put(content.getKey(), content.getValue(), WriteCondition.NONE),
                    environment.executor()))
            .toArray(CompletableFuture<?>[]::new));
  }
}
