package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogTail;
import io.roost.storage.metadata.CatalogWitness;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ConditionalRead;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RateLimitedLogger;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Polls the catalog head, or the tail of a long one, and applies its changes to a {@link
 * CatalogState}.
 *
 * <p>Polls overlap: a slow one is hedged by starting the next one early. A poll confirms the
 * catalog, as of its send time, only if the head that it saw has been applied completely. One poll
 * applies a head at a time; others that found a change are dropped, which costs only freshness.
 */
final class CatalogPoller {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogPoller.class);

  /** The delay before a hedge. After a timely answer, the next poll starts after twice this. */
  private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

  private static final int MAX_THROTTLED_ATTEMPT_COUNT = 3;

  /** After this many consecutive failures, loads are one freshness period apart. */
  private static final int MAX_IMMEDIATE_LOAD_COUNT = 3;

  /** Whether a snapshot load is expected to make the catalog fresh. */
  enum Phase {
    /** The first load has neither made the catalog fresh nor proved impossible. */
    STARTING,
    /** A later load runs, or awaits the poll that confirms it. */
    LOADING,
    /** The catalog is fresh, or this reader can do nothing to make it so. */
    POLLING
  }

  /** The head or the tail, and the guard that was read before it. */
  private record AppliedRead(
      String key, String etag, @Nullable HeadGuard guard, Timestamp receivedAt) {
    /** Returns the ETag under which {@code readKey} would prove that nothing has changed. */
    @Nullable String findEtag(String readKey, @Nullable HeadGuard readGuard) {
      return key.equals(readKey) && Objects.equals(guard, readGuard) ? etag : null;
    }
  }

  /** Brings the store id up to date, because a new snapshot may be another store's. */
  volatile Runnable storeConfirmation = () -> {};

  private final ObjectStore store;
  private final MetadataReader metadata;
  private final TimeSource time;
  private final CatalogState state;
  private final AtomicLong failureCount = new AtomicLong();
  private final Map<Thread, Timestamp> requestsInFlight = new ConcurrentHashMap<>();
  private final ReentrantLock followerLock = new ReentrantLock();
  private final CatalogFollower follower;
  private final RateLimitedLogger warningLogger =
      new RateLimitedLogger(CatalogPoller.class, Level.WARN);
  private final AtomicBoolean wasEmpty = new AtomicBoolean();
  private volatile @Nullable AppliedRead appliedRead;
  private volatile boolean hasSeenSegment;
  private volatile Phase phase = Phase.STARTING;

  // Guarded by followerLock.
  private int failedLoadCount;
  private Timestamp loadFailedAt = Timestamp.NEVER;

  CatalogPoller(ObjectStore store, TimeSource time, CatalogState state) {
    this.store = store;
    this.time = time;
    this.state = state;
    this.metadata = new MetadataReader(store);
    this.follower = new CatalogFollower(metadata);
  }

  /** Starts polls on schedule until the thread is interrupted. */
  void runSchedule() {
    try {
      while (true) {
        long failureCountBefore = failureCount.get();
        // A virtual thread would wait seconds for a carrier behind the TLS work of data reads.
        Thread poll = Thread.ofPlatform().daemon().name("roost-catalog-poll").start(this::pollHead);
        Thread.sleep(HEDGE_DELAY);
        if (!requestsInFlight.containsKey(poll) && failureCount.get() == failureCountBefore) {
          Thread.sleep(HEDGE_DELAY);
        }
        interruptRequestsOlderThan(CatalogState.FRESHNESS_MILLIS);
      }
    } catch (InterruptedException _) {
      interruptRequestsOlderThan(0);
    }
  }

  /** Performs one poll on the calling thread. A failure is counted and logged. */
  void pollHead() {
    AppliedRead known = appliedRead;
    try {
      // A reader that polls without a gap sees for itself when the catalog goes backward.
      Optional<HeadGuard> witnessed =
          state.isCatalogFresh(Timestamp.read(time))
              ? Optional.empty()
              : sendRequest(() -> CatalogWitness.readPosition(store));
      // The witness proves no version, so it takes no part of the freshness period.
      Timestamp sentAt = Timestamp.read(time);
      HeadGuard guard = sendRequest(() -> metadata.beginHeadTransaction().readGuard());
      if ((follower.expectsTail()
              && known != null
              && guard != null
              && followTail(known, guard, sentAt))
          || followHead(known, guard, sentAt)) {
        witnessed.ifPresent(this::checkWitness);
        warnIfEmpty();
        state.confirmCatalog(sentAt);
        if (state.isCatalogFresh(Timestamp.read(time))) {
          endLoadPhase();
        }
      }
    } catch (RuntimeException failure) {
      recordFailure(
          Thread.currentThread().isInterrupted()
              ? new RoostException(
                  ErrorCode.STORE_UNAVAILABLE,
                  "GET "
                      + HeadGuard.KEY
                      + " or "
                      + CatalogHead.KEY
                      + " got no answer in "
                      + CatalogState.FRESHNESS_MILLIS
                      + " ms",
                  failure)
              : RoostException.from(failure));
    }
  }

  private void checkWitness(HeadGuard witnessed) {
    if (follower.isBehind(witnessed)) {
      endLoadPhase();
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "%s and %s were put back before the position in %s; run a writer or `roost rebuild-catalog`"
              .formatted(CatalogHead.KEY, HeadGuard.KEY, CatalogWitness.KEY));
    }
  }

  private void warnIfEmpty() {
    boolean isEmpty = state.getSegmentCount() == 0;
    if (!wasEmpty.getAndSet(isEmpty) && isEmpty) {
      LOGGER.warn(VersionStatistics.EMPTY_STORE_WARNING);
    }
  }

  long getFailureCount() {
    return failureCount.get();
  }

  Phase getPhase() {
    return phase;
  }

  /** Has no effect while another poll applies a head. */
  private void endLoadPhase() {
    if (phase != Phase.POLLING && followerLock.tryLock()) {
      phase = Phase.POLLING;
      followerLock.unlock();
    }
  }

  /** Returns false if the tail does not lead to {@code guard}, which was read before it. */
  private boolean followTail(AppliedRead known, HeadGuard guard, Timestamp sentAt) {
    if (known.findEtag(CatalogHead.KEY, guard) != null) {
      return false;
    }
    try {
      return switch (readIfChanged(CatalogTail.KEY, known, guard, sentAt)) {
        case ConditionalRead.Unchanged _ -> true;
        case ConditionalRead.Missing _ -> false;
        case StoredObject object -> applyTail(object, guard);
      };
    } catch (RoostException failure) {
      if (Thread.currentThread().isInterrupted()) {
        throw failure;
      }
      LOGGER.debug("Reading the head instead of {}", CatalogTail.KEY, failure);
      return false;
    }
  }

  private boolean followHead(
      @Nullable AppliedRead known, @Nullable HeadGuard guard, Timestamp sentAt) {
    return switch (readIfChanged(CatalogHead.KEY, known, guard, sentAt)) {
      case ConditionalRead.Unchanged _ -> true;
      case ConditionalRead.Missing _ -> {
        endLoadPhase();
        yield known == null && isBucketEmpty();
      }
      case StoredObject object -> applyHead(object, guard, sentAt);
    };
  }

  private ConditionalRead readIfChanged(
      String key, @Nullable AppliedRead known, @Nullable HeadGuard guard, Timestamp sentAt) {
    String etag = known == null ? null : known.findEtag(key, guard);
    ConditionalRead read =
        sendRequest(() ->
            etag != null
                ? store.getIfChanged(key, etag)
                : store
                    .get(key)
                    .map(ConditionalRead.class::cast)
                    .orElseGet(ConditionalRead.Missing::new));
    state.confirmStoreReached(sentAt);
    return read;
  }

  private <T extends @Nullable Object> T sendRequest(Supplier<T> request) {
    requestsInFlight.put(Thread.currentThread(), Timestamp.read(time));
    try {
      return retryIfThrottled(request);
    } finally {
      requestsInFlight.remove(Thread.currentThread());
    }
  }

  /** Data reads keep a saturated store throttling a tenth of all requests, and a poll needs two. */
  private static <T extends @Nullable Object> T retryIfThrottled(Supplier<T> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return request.get();
      } catch (StoreException failure) {
        if (failure.getKind() != StoreException.Kind.THROTTLED
            || attemptCount == MAX_THROTTLED_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** A missing head or pointer proves nothing, but the absence of every segment key does. */
  private boolean isBucketEmpty() {
    if (!hasSeenSegment && metadata.mayHaveSegments()) {
      hasSeenSegment = true;
    }
    return !hasSeenSegment;
  }

  private boolean applyTail(StoredObject object, HeadGuard guard) {
    Timestamp receivedAt = Timestamp.read(time);
    if (!followerLock.tryLock()) {
      return false;
    }
    try {
      if (!follower.advance(guard, CatalogTail.decode(object.content()), state::applyEntry)) {
        return false;
      }
      appliedRead = new AppliedRead(CatalogTail.KEY, object.etag(), guard, receivedAt);
      return true;
    } finally {
      followerLock.unlock();
    }
  }

  private boolean applyHead(StoredObject object, @Nullable HeadGuard guard, Timestamp sentAt) {
    Timestamp receivedAt = Timestamp.read(time);
    if (!followerLock.tryLock()) {
      return false;
    }
    try {
      CatalogHead head = decodeUsableHead(object, guard);
      if (head == null) {
        return false;
      }
      AppliedRead previous = appliedRead;
      // An overlapping poll can return an older head, which must not cause a snapshot download.
      boolean mayBeOlder = previous != null && sentAt.isBefore(previous.receivedAt);
      boolean needsSnapshot = follower.needsSnapshot(head);
      if (mayBeOlder && needsSnapshot) {
        return false;
      }
      if (!needsSnapshot) {
        var _ = applyEntries(head);
      } else if (!tryLoadSnapshot(head)) {
        return false;
      }
      appliedRead = new AppliedRead(CatalogHead.KEY, object.etag(), guard, receivedAt);
      return true;
    } finally {
      followerLock.unlock();
    }
  }

  /** Returns null for a rebuilding head, and throws for a damaged one. */
  private @Nullable CatalogHead decodeUsableHead(StoredObject object, @Nullable HeadGuard guard) {
    boolean isUsable = false;
    try {
      CatalogHead head = CatalogHead.decode(object.content());
      HeadGuard.checkHead(guard, head);
      isUsable = !head.isRebuilding();
      return isUsable ? head : null;
    } finally {
      if (!isUsable) {
        endLoadPhase();
      }
    }
  }

  /** Returns false if earlier failures postpone the load. */
  private boolean tryLoadSnapshot(CatalogHead head) {
    if (failedLoadCount >= MAX_IMMEDIATE_LOAD_COUNT
        && loadFailedAt.isYoungerThan(CatalogState.FRESHNESS_MILLIS, Timestamp.read(time))) {
      return false;
    }
    if (phase == Phase.POLLING) {
      phase = Phase.LOADING;
    }
    try {
      storeConfirmation.run();
      state.beginReload();
      state.finishReload(applyEntries(head));
      failedLoadCount = 0;
      return true;
    } catch (RuntimeException failure) {
      loadFailedAt = Timestamp.read(time);
      if (++failedLoadCount >= MAX_IMMEDIATE_LOAD_COUNT) {
        endLoadPhase();
      }
      throw failure;
    }
  }

  /** Returns the segments whose entries are unknown. */
  private Set<String> applyEntries(CatalogHead head) {
    Set<String> unknownSegments = new HashSet<>();
    follower.advance(
        head,
        entry -> {
          if (entry.isUnknown()) {
            unknownSegments.add(entry.segment());
          } else {
            state.applyEntry(entry);
          }
        });
    return unknownSegments;
  }

  /**
   * Abandons requests that are too old to count. An interrupt closes the connection, so limiting a
   * whole poll would make each later one wait for the check of a new connection, and miss it too.
   */
  private void interruptRequestsOlderThan(long ageMillis) {
    Timestamp now = Timestamp.read(time);
    requestsInFlight.forEach((thread, sentAt) -> {
      if (!sentAt.isYoungerThan(ageMillis, now)) {
        thread.interrupt();
      }
    });
  }

  private void recordFailure(RoostException failure) {
    failureCount.incrementAndGet();
    Timestamp now = Timestamp.read(time);
    if (state.getConfirmedAt().isYoungerThan(CatalogState.FRESHNESS_MILLIS, now)) {
      LOGGER.debug("Catalog poll failed", failure);
    } else {
      warningLogger.logMessage("The catalog is stale because polls fail: " + failure.getMessage());
    }
  }
}
