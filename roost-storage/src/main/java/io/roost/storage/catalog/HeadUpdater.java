package io.roost.storage.catalog;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogTail;
import io.roost.storage.metadata.HeadTransaction;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.WriteCondition;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every write of the catalog head. Thread-safe. */
final class HeadUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadUpdater.class);

  private static final int LOSSES_BEFORE_PAUSE = 4;

  private final ObjectStore store;
  private final MetadataReader metadata;
  private final HintExchange hints;
  private final StorageEnvironment environment;

  /** Fair, so that a process's stream of announcements cannot starve its own compaction. */
  private final ReentrantLock lock = new ReentrantLock(true);

  HeadUpdater(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.metadata = new MetadataReader(store);
    this.hints = new HintExchange(store, environment);
    this.environment = environment;
  }

  /**
   * Applies the idempotent {@code change} by compare-and-swap, and returns the head that was
   * written, or the one that was read if it needed no change. A missing or corrupt head is replaced
   * by a new, rebuilding incarnation.
   */
  CatalogHead updateHead(UnaryOperator<CatalogHead> change) {
    return new Update(_ -> true, (head, _) -> change.apply(head), List.of()).run();
  }

  /** As above, for a {@code change} that appends {@code entries} and is given others' hints. */
  CatalogHead announceEntries(
      Collection<CatalogEntry> entries,
      BiFunction<CatalogHead, List<CatalogEntry>, CatalogHead> change) {
    return new Update(_ -> true, change, entries).run();
  }

  /**
   * Returns a head of another incarnation than {@code oldIncarnation}, and starts one if needed.
   */
  CatalogHead replaceIncarnation(long oldIncarnation) {
    return new Update(head -> head.incarnation() != oldIncarnation, (head, _) -> head, List.of())
        .run();
  }

  /** The attempts of one change. */
  private final class Update {
    private final Predicate<CatalogHead> isKept;
    private final BiFunction<CatalogHead, List<CatalogEntry>, CatalogHead> change;
    private final Collection<CatalogEntry> entries;
    private int attemptCount;
    private int lossCount;
    private boolean hasRequestedPause;

    /** The last winner's clock, by which it will select the hints. */
    private long winnerEpochSecond;

    private long postedEpochSecond;

    Update(
        Predicate<CatalogHead> isKept,
        BiFunction<CatalogHead, List<CatalogEntry>, CatalogHead> change,
        Collection<CatalogEntry> entries) {
      this.isKept = isKept;
      this.change = change;
      this.entries = entries;
    }

    CatalogHead run() {
      lock.lock();
      try {
        return Backoff.retryConditionalWrite(environment, this::runAttempt);
      } finally {
        lock.unlock();
        if (hasRequestedPause) {
          hints.endPause();
        }
      }
    }

    private CatalogHead runAttempt() {
      attemptCount++;
      List<CatalogEntry> hinted = exchangeHints();
      try {
        return attemptUpdate(
            isKept,
            head -> {
              var changes = head.log().changes();
              winnerEpochSecond = changes.isEmpty() ? 0 : changes.getLast().epochSecond();
              return change.apply(head, hinted);
            });
      } catch (StoreException failure) {
        if (failure.getKind() == Kind.PRECONDITION_FAILED || failure.getKind() == Kind.CONFLICT) {
          lossCount++;
        }
        throw failure;
      }
    }

    private List<CatalogEntry> exchangeHints() {
      boolean canPost = !entries.isEmpty() && entries.size() <= HintExchange.MAX_POSTED_COUNT;
      if (!canPost && lossCount >= LOSSES_BEFORE_PAUSE) {
        hasRequestedPause = true;
        hints.requestPause();
        return List.of();
      }
      long epochSecond = Math.max(winnerEpochSecond, hints.getEpochSecond());
      boolean isPostDue =
          attemptCount == 2 || (lossCount > 0 && epochSecond > postedEpochSecond + 1);
      if (canPost && isPostDue) {
        hints.postHints(entries, epochSecond);
        postedEpochSecond = epochSecond;
      }
      return !entries.isEmpty() && (attemptCount > 1 || hints.beginAnnouncement())
          ? hints.listHints()
          : List.of();
    }
  }

  private CatalogHead attemptUpdate(
      Predicate<CatalogHead> isKept, UnaryOperator<CatalogHead> change) {
    HeadTransaction transaction = metadata.beginHeadTransaction();
    Optional<CatalogHead> current;
    try {
      current = transaction.readHeadAndGuard(environment.executor()).filter(isKept);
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
      if (CatalogTail.isWrittenFor(next)) {
        environment.executor().execute(() -> writeTail(next));
      }
    }
    transaction.ensureGuardCovers(next);
    return next;
  }

  /** Runs beside the write of the guard. After a failure, followers read the head. */
  private void writeTail(CatalogHead head) {
    CatalogTail tail = CompactionPolicy.createTail(head, hints.getEpochSecond());
    try {
      store.put(CatalogTail.KEY, tail.encode(), WriteCondition.NONE);
    } catch (StoreException failure) {
      LOGGER.debug("Did not write {}", CatalogTail.KEY, failure);
    }
  }
}
