package io.roost.reader.net;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that one event loop spends on one round over its readable sockets, which is the
 * wait of a connection with few requests. Only the event loop uses an instance.
 *
 * <p>Once a round is long, connections with a deep backlog take turns, one in each round, and their
 * requests queue in TCP. Refusing a cache hit costs about as much as answering it, so too many such
 * connections are refused whole, with a probability that rises as the round goes on. Refusing all
 * at once would leave too few to keep the event loop busy (journal/decisions/reader-memory.md).
 */
final class BacklogShedder {
  private static final int DEEP_BACKLOG_BYTES = 8 << 10;

  private static final long LONG_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A few reads take this long only if other threads leave the event loop too little CPU time. */
  private static final long SATURATED_ROUND_NANOS = 10 * LONG_ROUND_NANOS;

  /** Between these durations of a round, the probability of a refusal rises from 0 to 1. */
  private static final long TARGET_ROUND_MILLIS = 100;

  private static final long MAX_ROUND_MILLIS = 800;

  /** A round with fewer deep backlogs is slow because the process was paused, not overloaded. */
  private static final int MIN_DEEP_BACKLOG_COUNT = 128;

  /**
   * A hint is the larger of two draws. Most are long, so that accepting the connections again takes
   * little CPU, and a few are short, so that the event loop does not run out of requests.
   */
  private static final int MIN_RETRY_AFTER_MILLIS = 500;

  private static final int MAX_RETRY_AFTER_MILLIS = 5000;

  interface Pausable {
    void endPause();
  }

  private record PausedConnection(long pauseNanos, Pausable connection) {}

  private final Queue<PausedConnection> pausedConnections = new ArrayDeque<>();
  private final Executor eventLoop;
  private final LongSupplier nanoClock;
  private final Runnable onSaturation;
  private boolean isRoundStarted;
  private int deepBacklogCount;
  private long roundStartNanos;

  /** {@code eventLoop} must run each task after the next round, also one that a task submits. */
  BacklogShedder(Executor eventLoop, LongSupplier nanoClock, Runnable onSaturation) {
    this.eventLoop = eventLoop;
    this.nanoClock = nanoClock;
    this.onSaturation = onSaturation;
  }

  /** Returns whether a connection that has handled {@code byteCount} must await its next turn. */
  boolean tryPause(int byteCount, Pausable connection) {
    if (byteCount < DEEP_BACKLOG_BYTES
        || !isRoundStarted
        || pausedConnections.size() == MIN_DEEP_BACKLOG_COUNT
        || (pausedConnections.isEmpty()
            && nanoClock.getAsLong() - roundStartNanos < LONG_ROUND_NANOS)) {
      return false;
    }
    if (pausedConnections.isEmpty()) {
      eventLoop.execute(this::resumeNextConnection);
    }
    return pausedConnections.add(new PausedConnection(nanoClock.getAsLong(), connection));
  }

  private void resumeNextConnection() {
    PausedConnection next = pausedConnections.remove();
    if (!pausedConnections.isEmpty()) {
      eventLoop.execute(this::resumeNextConnection);
    }
    if (TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - next.pauseNanos)
        > TARGET_ROUND_MILLIS) {
      onSaturation.run();
    }
    next.connection.endPause();
  }

  private void endRound() {
    isRoundStarted = false;
    deepBacklogCount = 0;
    if (nanoClock.getAsLong() - roundStartNanos > SATURATED_ROUND_NANOS) {
      onSaturation.run();
    }
  }

  /** Returns the refusal for a connection that has {@code byteCount} bytes to decode, or null. */
  @Nullable RoostException checkRead(int byteCount, boolean mayRefuse) {
    if (byteCount < DEEP_BACKLOG_BYTES) {
      return null;
    }
    if (!isRoundStarted) {
      isRoundStarted = true;
      roundStartNanos = nanoClock.getAsLong();
      eventLoop.execute(this::endRound);
    }
    if (!mayRefuse || ++deepBacklogCount <= MIN_DEEP_BACKLOG_COUNT) {
      return null;
    }
    long roundMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - roundStartNanos);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (roundMillis <= random.nextLong(TARGET_ROUND_MILLIS, MAX_ROUND_MILLIS)) {
      return null;
    }
    onSaturation.run();
    return Overload.createRefusal(
        "Requests have waited over " + TARGET_ROUND_MILLIS + " ms for a saturated reader",
        random.ints(2, MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS).max().orElseThrow());
  }
}
