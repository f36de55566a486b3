package io.roost.storage.catalog;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadTransaction;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every write of the catalog head. Thread-safe. */
final class HeadUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadUpdater.class);

  private final MetadataReader metadata;
  private final StorageEnvironment environment;

  /** Fair, so that a process's stream of announcements cannot starve its own compaction. */
  private final ReentrantLock lock = new ReentrantLock(true);

  HeadUpdater(ObjectStore store, StorageEnvironment environment) {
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
    return retryUpdate(_ -> true, change, beforeRetry);
  }

  /**
   * Returns a head of another incarnation than {@code oldIncarnation}, and starts one if needed.
   */
  CatalogHead replaceIncarnation(long oldIncarnation) {
    return retryUpdate(head -> head.incarnation() != oldIncarnation, head -> head, () -> {});
  }

  private CatalogHead retryUpdate(
      Predicate<CatalogHead> isKept, UnaryOperator<CatalogHead> change, Runnable beforeRetry) {
    AtomicBoolean isRetry = new AtomicBoolean();
    lock.lock();
    try {
      return Backoff.retryConditionalWrite(
          environment,
          () -> {
            if (isRetry.getAndSet(true)) {
              beforeRetry.run();
            }
            return attemptUpdate(isKept, change);
          });
    } finally {
      lock.unlock();
    }
  }

  private CatalogHead attemptUpdate(
      Predicate<CatalogHead> isKept, UnaryOperator<CatalogHead> change) {
    HeadTransaction transaction = metadata.beginHeadTransaction();
    Optional<CatalogHead> current;
    try {
      current = transaction.readHead().filter(isKept);
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      LOGGER.warn("Starting a catalog rebuild: {}", failure.getMessage());
      current = Optional.empty();
    }
    CatalogHead next =
        change.apply(
            current
                .map(transaction::upgradeHead)
                .orElseGet(() -> transaction.createIncarnation(environment.random().nextLong())));
    if (!current.equals(Optional.of(next))) {
      transaction.writeHead(next);
    }
    transaction.advanceGuard(next);
    return next;
  }
}
