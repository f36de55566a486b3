package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One read of the head, and optionally one compare-and-swap on it. Not thread-safe. */
public final class HeadTransaction {
  private final ObjectStore store;
  private final MetadataReader metadata;
  private WriteCondition headCondition = WriteCondition.IF_ABSENT;
  private WriteCondition guardCondition = WriteCondition.IF_ABSENT;
  private @Nullable HeadGuard guard;

  HeadTransaction(ObjectStore store, MetadataReader metadata) {
    this.store = store;
    this.metadata = metadata;
  }

  /** Reads the head. One that its guard does not accept is {@code corrupt_data}. */
  public Optional<CatalogHead> readHead() {
    // The guard may overtake the first read. It is read once, so it cannot overtake a repetition.
    return metadata.readVerified(() -> {
      Optional<StoredObject> object = store.get(CatalogHead.KEY);
      headCondition = getWriteCondition(object);
      Optional<CatalogHead> head = object.map(StoredObject::content).map(CatalogHead::decode);
      head.filter(CatalogHead::isGuarded).ifPresent(guarded -> readGuard().checkHead(guarded));
      return head;
    });
  }

  /** Reads the guard once. A missing or corrupt one accepts only a rebuilding head. */
  public HeadGuard readGuard() {
    if (guard == null) {
      try {
        guard =
            metadata.readVerified(() -> {
              Optional<StoredObject> object = store.get(HeadGuard.KEY);
              guardCondition = getWriteCondition(object);
              return object
                  .map(StoredObject::content)
                  .map(HeadGuard::decode)
                  .orElse(HeadGuard.ABSENT);
            });
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
          throw failure;
        }
        guard = HeadGuard.ABSENT;
      }
    }
    return guard;
  }

  /** Replaces the object that {@link #readHead} saw, even if that was corrupt. */
  public void writeHead(CatalogHead next) {
    store.put(CatalogHead.KEY, next.encode(), headCondition);
  }

  /** Moves the guard, if there is one, to the {@code head} that this transaction read or wrote. */
  public void advanceGuard(CatalogHead head) {
    if (head.isGuarded() && !readGuard().equals(HeadGuard.of(head))) {
      store.put(HeadGuard.KEY, HeadGuard.of(head).encode(), guardCondition);
    }
  }

  private static WriteCondition getWriteCondition(Optional<StoredObject> object) {
    return object
        .map(StoredObject::etag)
        .map(WriteCondition::ifMatch)
        .orElse(WriteCondition.IF_ABSENT);
  }
}
