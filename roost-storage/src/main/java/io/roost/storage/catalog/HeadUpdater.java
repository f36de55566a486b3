package io.roost.storage.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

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
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes every write of the catalog head. Thread-safe. */
final class HeadUpdater {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadUpdater.class);

  private static final int LOSSES_BEFORE_PAUSE = 4;

  /** For this long after a lost race, a process lets the others write between two of its writes. */
  private static final Duration CONTENTION_DURATION = Duration.ofSeconds(5);

  /** After a longer pause, another process has probably written the head. */
  private static final Duration MAX_REUSED_AGE = Duration.ofSeconds(1);

  private static final Duration MAX_YIELD = Duration.ofMillis(100);

  /**
   * Returns the next head, given this process's {@code entries} and others' {@code hinted} ones.
   */
  interface Change {
    CatalogHead apply(
        CatalogHead head, Collection<CatalogEntry> entries, List<CatalogEntry> hinted);
  }

  /** The next announcement may replace {@code head} without reading it. */
  private record Write(HeadTransaction transaction, CatalogHead head, long nanos) {}

  private final ObjectStore store;
  private final MetadataReader metadata;
  private final HintExchange hints;
  private final StorageEnvironment environment;

  /** Fair, so that a process's stream of announcements cannot starve its own compaction. */
  private final ReentrantLock lock = new ReentrantLock(true);

  // Guarded by lock.
  private long nextWriteNanos;
  private long lastLossNanos;
  private @Nullable Write lastWrite;

  HeadUpdater(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.metadata = new MetadataReader(store);
    this.hints = new HintExchange(store, environment);
    this.environment = environment;
    nextWriteNanos = environment.time().nanoTime();
    lastLossNanos = nextWriteNanos - CONTENTION_DURATION.toNanos();
  }

  /**
   * Applies the idempotent {@code change} by compare-and-swap, and returns the head that was
   * written, or the one that was read if it needed no change. A missing or corrupt head is replaced
   * by a new, rebuilding incarnation.
   */
  CatalogHead updateHead(UnaryOperator<CatalogHead> change) {
    return new Update(_ -> true, (head, _, _) -> change.apply(head), List::of).run();
  }

  /** As above. {@code entrySource} is called at the start and after each lost race. */
  CatalogHead announceEntries(Supplier<Collection<CatalogEntry>> entrySource, Change change) {
    return new Update(_ -> true, change, entrySource).run();
  }

  /**
   * Returns a head of another incarnation than {@code oldIncarnation}, and starts one if needed.
   */
  CatalogHead replaceIncarnation(long oldIncarnation) {
    return new Update(head -> head.incarnation() != oldIncarnation, (head, _, _) -> head, List::of)
        .run();
  }

  /** The attempts of one change. */
  private final class Update {
    private final Predicate<CatalogHead> isKept;
    private final Change change;
    private final Supplier<Collection<CatalogEntry>> entrySource;
    private Collection<CatalogEntry> entries = List.of();
    private boolean takesEntries = true;
    private int attemptCount;
    private int lossCount;
    private boolean hasRequestedPause;

    /** The last winner's clock, by which it will select the hints. */
    private long winnerEpochSecond;

    private long postedEpochSecond;

    Update(
        Predicate<CatalogHead> isKept,
        Change change,
        Supplier<Collection<CatalogEntry>> entrySource) {
      this.isKept = isKept;
      this.change = change;
      this.entrySource = entrySource;
    }

    CatalogHead run() {
      lock.lock();
      try {
        long delayNanos = nextWriteNanos - environment.time().nanoTime();
        if (delayNanos > 0) {
          environment.time().sleep(Duration.ofNanos(delayNanos));
        }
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
      entries = takesEntries ? entrySource.get() : entries;
      takesEntries = false;
      // Before the head's read, these requests would let the winner start its next write first.
      CompletableFuture<List<CatalogEntry>> hinted = exchangeHints();
      long startNanos = environment.time().nanoTime();
      try {
        UnaryOperator<CatalogHead> operator =
            head -> {
              var changes = head.log().changes();
              winnerEpochSecond = changes.isEmpty() ? 0 : changes.getLast().epochSecond();
              StorageEnvironment.joinFuture(hinted);
              return change.apply(head, entries, hinted.join());
            };
        Write previous = lastWrite;
        lastWrite = null;
        CatalogHead result =
            Optional.ofNullable(previous)
                .filter(_ -> !entries.isEmpty())
                .flatMap(write -> continueWrite(write, operator))
                .orElseGet(() -> attemptUpdate(isKept, operator));
        long nowNanos = environment.time().nanoTime();
        if (!entries.isEmpty() && nowNanos - lastLossNanos < CONTENTION_DURATION.toNanos()) {
          nextWriteNanos = nowNanos + Math.min(nowNanos - startNanos, MAX_YIELD.toNanos());
        }
        return result;
      } catch (StoreException failure) {
        if (failure.getKind() == Kind.PRECONDITION_FAILED || failure.getKind() == Kind.CONFLICT) {
          lossCount++;
          takesEntries = true;
          lastLossNanos = environment.time().nanoTime();
        }
        throw failure;
      } finally {
        var _ = hinted.exceptionally(_ -> List.of()).join();
      }
    }

    private CompletableFuture<List<CatalogEntry>> exchangeHints() {
      boolean canPost = !entries.isEmpty() && entries.size() <= HintExchange.MAX_POSTED_COUNT;
      if (!canPost && lossCount >= LOSSES_BEFORE_PAUSE) {
        hasRequestedPause = true;
        hints.requestPause();
        return completedFuture(List.of());
      }
      long epochSecond = Math.max(winnerEpochSecond, hints.getEpochSecond());
      boolean isPostDue =
          attemptCount == 2 || (lossCount > 0 && epochSecond > postedEpochSecond + 1);
      if (canPost && isPostDue) {
        Collection<CatalogEntry> posted = entries;
        environment.executor().execute(() -> hints.postHints(posted, epochSecond));
        postedEpochSecond = epochSecond;
      }
      return !entries.isEmpty() && (attemptCount > 1 || hints.beginAnnouncement())
          ? supplyAsync(hints::listHints, environment.executor())
          : completedFuture(List.of());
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
    if (current.equals(Optional.of(next))) {
      var _ = transaction.ensureGuardCovers(next);
    } else {
      writeHead(transaction, next);
    }
    return next;
  }

  /**
   * Acts as a transaction that read the head of {@code previous} and then stalled. Returns empty if
   * the head must be read, which it must if {@code change} leaves it as it is.
   */
  private Optional<CatalogHead> continueWrite(Write previous, UnaryOperator<CatalogHead> change) {
    long nowNanos = environment.time().nanoTime();
    if (nowNanos - previous.nanos() > MAX_REUSED_AGE.toNanos()
        || nowNanos - lastLossNanos < CONTENTION_DURATION.toNanos()) {
      return Optional.empty();
    }
    CatalogHead next = change.apply(previous.head());
    if (next.equals(previous.head())) {
      return Optional.empty();
    }
    try {
      writeHead(previous.transaction(), next);
      return Optional.of(next);
    } catch (StoreException failure) {
      if (failure.getKind() != Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      lastLossNanos = nowNanos;
      return Optional.empty();
    }
  }

  private void writeHead(HeadTransaction transaction, CatalogHead next) {
    transaction.writeHead(next);
    if (CatalogTail.isWrittenFor(next)) {
      environment.executor().execute(() -> writeTail(next));
    }
    if (transaction.ensureGuardCovers(next)) {
      lastWrite = new Write(transaction, next, environment.time().nanoTime());
    }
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
