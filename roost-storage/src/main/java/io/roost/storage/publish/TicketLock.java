package io.roost.storage.publish;

import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.Ticket;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An advisory ticket lock that orders the processes which update one segment, so that none starves
 * and no upload is wasted. Blocking and thread-safe.
 *
 * <p>A ticket is a version number, and the pointer's version is the lock's "now serving" counter,
 * so the commit releases the lock. No promise depends on it: after a timeout or a store failure the
 * caller proceeds, and the pointer's compare-and-swap decides.
 *
 * <p>A ticket's timeout is a guess from earlier loads. A process whose last two leases both
 * outlasted it and lost to another commit therefore writes an extension, which a waiter reads
 * before it proceeds. The holder renews it, so that a waiter can tell a long attempt from a dead
 * process.
 */
final class TicketLock {
  private static final Logger LOGGER = LoggerFactory.getLogger(TicketLock.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_ATTEMPT_COUNT = 16;
  private static final int MIN_TIMEOUT_MILLIS = 500;

  /** The timeout before this process has measured a publish, for a small base version. */
  private static final int INITIAL_TIMEOUT_MILLIS = 1500;

  private static final int INITIAL_BYTES_PER_MILLI = 50_000;

  /** A waiter's timeout grows with its queue position up to this factor, so one expires first. */
  private static final int MAX_TIMEOUT_FACTOR = 4;

  /** A waiter ignores an extension that has not changed for this long. */
  private static final int RENEWAL_TIMEOUT_MILLIS = 50_000;

  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);

  /**
   * A version that this process published under the lock.
   *
   * @param durationMillis the time from the acquisition to the compare-and-swap at {@code nanoTime}
   */
  private record Commit(long version, long nanoTime, long durationMillis) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final String segment;
  private final String key;

  /** Runs a task after {@link #RENEWAL_INTERVAL}. */
  private final Executor renewalTimer;

  private volatile @Nullable Long lastWaitNanos;
  private volatile @Nullable Commit lastCommit;

  /** The duration of the last lease, or 0 unless it lost to another commit. */
  private volatile long lastLossMillis;

  /** The smaller of the last two values of {@code lastLossMillis}, which ignores a single stall. */
  private volatile long repeatedLossMillis;

  TicketLock(ObjectStore store, StorageEnvironment environment, String segment) {
    this(
        store,
        environment,
        segment,
        CompletableFuture.delayedExecutor(
            RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, environment.executor()));
  }

  TicketLock(
      ObjectStore store, StorageEnvironment environment, String segment, Executor renewalTimer) {
    this.renewalTimer = renewalTimer;
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store);
    this.segment = segment;
    this.key = Ticket.getKey(segment);
  }

  /** Waits for the earlier tickets. The caller then publishes at most one version. */
  Lease acquireLease() {
    return acquireLease(null, _ -> {});
  }

  /**
   * As above.
   *
   * @param previous if it has the last ticket, the lock takes one write and no read
   * @param onIdleLock receives the unverified pointer if the lock has no holder at the first read
   */
  Lease acquireLease(@Nullable CommittedBase previous, Consumer<Pointer> onIdleLock) {
    Lease lease = new Lease();
    try {
      if (previous == null || !lease.takeNextTicket(previous, onIdleLock)) {
        lease.awaitPredecessors(lease.takeTicket(onIdleLock));
      }
      lease.extendTimeout();
    } catch (RoostException failure) {
      LOGGER.debug("Publishing {} without its ticket lock: {}", segment, failure.getMessage());
    }
    lease.startMillis = environment.time().currentTimeMillis();
    return lease;
  }

  /** Returns whether a lease has waited for another holder within the last {@code duration}. */
  boolean hasWaitedWithin(Duration duration) {
    Long nanos = lastWaitNanos;
    return nanos != null && getMillisSince(nanos) < duration.toMillis();
  }

  private long getMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(environment.time().nanoTime() - startNanos);
  }

  private static Ticket decodeTicket(String key, Optional<StoredObject> stored) {
    return stored
        .flatMap(
            object -> MetadataReader.ignoreCorruption(() -> Ticket.decode(key, object.content())))
        .orElse(Ticket.NONE);
  }

  /** One acquisition. Not thread-safe. */
  final class Lease implements AutoCloseable {
    private Pointer pointer = Pointer.createInitial(segment);
    private Optional<StoredObject> storedTicket = Optional.empty();
    private Ticket ticket = Ticket.NONE;
    private long startMillis;
    private boolean hasResult;
    private long lossMillis;

    /** Also read by the renewals. */
    private volatile boolean isExtended;

    /** The last extension that this lease has read while waiting, and when it first read that. */
    private Ticket seenExtension = Ticket.NONE;

    private long seenExtensionNanos;

    /** The ETag of {@code ticket}, or null if there is nothing to release. */
    private @Nullable String etag;

    /** Returns the unverified pointer at the end of the wait. */
    Pointer getPointer() {
      return pointer;
    }

    /** Returns the ETag of this lease's ticket if that is for {@code version}, and else null. */
    @Nullable String getEtag(long version) {
      return ticket.version() == version ? etag : null;
    }

    /** Reports the load's result, which is an old version if its load id was repeated. */
    void recordResult(VersionRecord record) {
      if (hasResult) {
        return;
      }
      hasResult = true;
      if (record.version() >= ticket.version()) {
        etag = null;
        isExtended = false;
        long swapMillis = record.publishedAt().toEpochMilli();
        long ageMillis = Math.max(0, environment.time().currentTimeMillis() - swapMillis);
        lastCommit =
            new Commit(
                record.version(),
                environment.time().nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis),
                swapMillis - startMillis);
      }
    }

    /**
     * Reports that another commit preceded this attempt. A store failure or a refusal is no loss,
     * because an extension would not prevent it.
     */
    void recordLoss() {
      lossMillis = environment.time().currentTimeMillis() - startMillis;
    }

    /** Returns an unused ticket, unless a later one was taken. */
    @Override
    public void close() {
      repeatedLossMillis = Math.min(lastLossMillis, lossMillis);
      lastLossMillis = lossMillis;
      try {
        if (isExtended) {
          isExtended = false;
          store.put(Ticket.getExtensionKey(segment), Ticket.NONE.encode(), WriteCondition.NONE);
        }
        if (etag != null) {
          writeTicket(ticket.version() - 1, WriteCondition.ifMatch(etag));
        }
      } catch (StoreException failure) {
        LOGGER.debug("Left a ticket of {} to its timeout: {}", segment, failure.getMessage());
      }
    }

    private void extendTimeout() {
      long expectedMillis = repeatedLossMillis;
      if (expectedMillis > ticket.timeoutMillis()) {
        isExtended = true;
        writeExtension(pointer.getVersion() + 1, environment.time().nanoTime(), 2 * expectedMillis);
      }
    }

    /** Renews itself until the lease ends, or until it covers {@code maxMillis}. */
    private void writeExtension(long version, long startNanos, long maxMillis) {
      if (!isExtended) {
        return;
      }
      long timeoutMillis = Math.min(getMillisSince(startNanos) + RENEWAL_TIMEOUT_MILLIS, maxMillis);
      if (timeoutMillis < maxMillis) {
        renewalTimer.execute(() -> writeExtension(version, startNanos, maxMillis));
      }
      var extension = new Ticket(version, Math.clamp(timeoutMillis, 0, Integer.MAX_VALUE));
      try {
        store.put(Ticket.getExtensionKey(segment), extension.encode(), WriteCondition.NONE);
      } catch (StoreException failure) {
        LOGGER.debug("Did not extend a ticket of {}: {}", segment, failure.getMessage());
      }
    }

    /** Returns whether the holder that builds on {@code pointer} may take {@code idleMillis}. */
    private boolean hasExtension(long idleMillis) {
      String extensionKey = Ticket.getExtensionKey(segment);
      Ticket extension = decodeTicket(extensionKey, store.get(extensionKey));
      if (!extension.equals(seenExtension)) {
        seenExtension = extension;
        seenExtensionNanos = environment.time().nanoTime();
      }
      return extension.version() == pointer.getVersion() + 1
          && idleMillis <= extension.timeoutMillis()
          && getMillisSince(seenExtensionNanos) <= RENEWAL_TIMEOUT_MILLIS;
    }

    /** Returns false if another process has taken a ticket since the one of {@code previous}. */
    private boolean takeNextTicket(CommittedBase previous, Consumer<Pointer> onIdleLock) {
      if (previous.ticketEtag == null) {
        return false;
      }
      pointer = previous.pointer.getPointer();
      onIdleLock.accept(pointer);
      try {
        writeTicket(pointer.getVersion() + 1, WriteCondition.ifMatch(previous.ticketEtag));
        return true;
      } catch (StoreException failure) {
        if (!isLostRace(failure)) {
          throw failure;
        }
        return false;
      }
    }

    private static boolean isLostRace(StoreException failure) {
      return failure.getKind() == StoreException.Kind.PRECONDITION_FAILED
          || failure.getKind() == StoreException.Kind.CONFLICT;
    }

    /** Returns the previous ticket. */
    private Ticket takeTicket(Consumer<Pointer> onIdleLock) {
      for (int attemptCount = 1; ; attemptCount++) {
        environment.runInParallel(
            () -> storedTicket = store.get(key),
            () -> pointer = metadata.readPointer(segment).getPublishedPointer());
        Ticket previous = decodeTicket(key, storedTicket);
        if (attemptCount == 1 && previous.version() <= pointer.getVersion()) {
          onIdleLock.accept(pointer);
        }
        try {
          writeTicket(
              Math.max(previous.version(), pointer.getVersion()) + 1,
              storedTicket
                  .map(object -> WriteCondition.ifMatch(object.etag()))
                  .orElse(WriteCondition.IF_ABSENT));
          return previous;
        } catch (StoreException failure) {
          if (!isLostRace(failure) || attemptCount == MAX_ATTEMPT_COUNT) {
            throw failure;
          }
        }
      }
    }

    private void awaitPredecessors(Ticket previous) {
      Commit last = lastCommit;
      // The predecessor started at this process's commit, unless the segment has been idle since.
      boolean isHandover =
          last != null
              && last.version() == pointer.getVersion()
              && getMillisSince(last.nanoTime()) < previous.timeoutMillis() * 2L / 3;
      long progressNanos =
          last != null && isHandover ? last.nanoTime() : environment.time().nanoTime();
      while (pointer.getVersion() < ticket.version() - 1) {
        lastWaitNanos = environment.time().nanoTime();
        long version = pointer.getVersion();
        long factor = Math.min(ticket.version() - 1 - version, MAX_TIMEOUT_FACTOR);
        long idleMillis = getMillisSince(progressNanos);
        if (idleMillis > factor * previous.timeoutMillis() && !hasExtension(idleMillis)) {
          // Otherwise the counter would stay ahead of the pointer, and every later holder would
          // wait.
          writeTicket(version + 1, WriteCondition.NONE);
          return;
        }
        environment.time().sleep(POLL_INTERVAL.multipliedBy(factor));
        pointer = metadata.readPointer(segment).pointer();
        if (pointer.getVersion() > version) {
          progressNanos = environment.time().nanoTime();
        }
      }
    }

    private void writeTicket(long version, WriteCondition condition) {
      SegmentVersion base = pointer.getData();
      Commit last = lastCommit;
      long timeoutMillis =
          last != null
              ? 2 * last.durationMillis()
              : INITIAL_TIMEOUT_MILLIS
                  + (base == null ? 0L : base.object().length() / INITIAL_BYTES_PER_MILLI);
      ticket =
          new Ticket(
              version, Math.clamp(timeoutMillis, MIN_TIMEOUT_MILLIS, Ticket.MAX_TIMEOUT_MILLIS));
      etag = store.put(key, ticket.encode(), condition);
    }
  }
}
