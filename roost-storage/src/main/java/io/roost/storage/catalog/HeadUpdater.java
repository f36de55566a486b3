package io.roost.storage.catalog;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every write of the catalog head. Thread-safe. */
final class HeadUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadUpdater.class);

  private final ObjectStore store;
  private final MetadataReader metadata;
  private final StorageEnvironment environment;

  /** Fair, so that a process's stream of announcements cannot starve its own compaction. */
  private final ReentrantLock lock = new ReentrantLock(true);

  HeadUpdater(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.metadata = new MetadataReader(store);
    this.environment = environment;
  }

  /**
   * Applies the idempotent {@code change} by compare-and-swap, and returns the head that was
   * written, or the one that was read if it needed no change. A missing or corrupt head is replaced
   * by a new, rebuilding incarnation.
   */
  CatalogHead updateHead(UnaryOperator<CatalogHead> change) {
    return updateHead(change, () -> {});
  }

  /** As above, and runs {@code beforeRetry} before every attempt but the first. */
  CatalogHead updateHead(UnaryOperator<CatalogHead> change, Runnable beforeRetry) {
    AtomicBoolean isRetry = new AtomicBoolean();
    lock.lock();
    try {
      return Backoff.retryConditionalWrite(
          environment,
          () -> {
            if (isRetry.getAndSet(true)) {
              beforeRetry.run();
            }
            return attemptUpdate(change);
          });
    } finally {
      lock.unlock();
    }
  }

  private CatalogHead attemptUpdate(UnaryOperator<CatalogHead> change) {
    WriteCondition[] condition = {WriteCondition.IF_ABSENT};
    Optional<CatalogHead> current;
    try {
      current =
          metadata.readVerified(() -> {
            Optional<StoredObject> object = store.get(CatalogHead.KEY);
            condition[0] =
                object
                    .map(StoredObject::etag)
                    .map(WriteCondition::ifMatch)
                    .orElse(WriteCondition.IF_ABSENT);
            return object.map(StoredObject::content).map(CatalogHead::decode);
          });
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      LOGGER.warn("Starting a catalog rebuild: {}", failure.getMessage());
      current = Optional.empty();
    }
    CatalogHead next =
        change.apply(
            current.orElseGet(() -> CatalogHead.createRebuilding(environment.random().nextLong())));
    if (!current.equals(Optional.of(next))) {
      store.put(CatalogHead.KEY, next.encode(), condition[0]);
    }
    return next;
  }
}
