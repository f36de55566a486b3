package io.roost.reader.net;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that one event loop spends on one round over its readable sockets.
 *
 * <p>Refusing a cache hit costs about as much as answering it, so a backlog of hits cannot be shed
 * request by request. Instead, once a round has taken too long, connections with a deep backlog are
 * refused whole, with a probability that rises as the round goes on. Refusing all of them at once
 * would leave too few to keep the event loop busy (journal/reader-memory.md). Connections with few
 * requests waiting are always served. Only the event loop uses an instance.
 */
final class BacklogShedder {
  private static final int DEEP_BACKLOG_BYTES = 8 << 10;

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

  private final Executor eventLoop;
  private final LongSupplier nanoClock;
  private final Runnable onRefusal;
  private int deepBacklogCount;
  private long roundStartNanos;

  BacklogShedder(Executor eventLoop, LongSupplier nanoClock, Runnable onRefusal) {
    this.eventLoop = eventLoop;
    this.nanoClock = nanoClock;
    this.onRefusal = onRefusal;
  }

  /** Returns the refusal for a connection that has just read {@code byteCount} bytes, or null. */
  @Nullable RoostException checkRead(int byteCount) {
    if (byteCount < DEEP_BACKLOG_BYTES) {
      return null;
    }
    if (deepBacklogCount++ == 0) {
      roundStartNanos = nanoClock.getAsLong();
      // An event loop runs tasks between rounds.
      eventLoop.execute(() -> deepBacklogCount = 0);
    }
    if (deepBacklogCount <= MIN_DEEP_BACKLOG_COUNT) {
      return null;
    }
    long roundMillis = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - roundStartNanos);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (roundMillis <= random.nextLong(TARGET_ROUND_MILLIS, MAX_ROUND_MILLIS)) {
      return null;
    }
    onRefusal.run();
    return Overload.createRefusal(
        "Requests have waited over " + TARGET_ROUND_MILLIS + " ms for a saturated reader",
        random.ints(2, MIN_RETRY_AFTER_MILLIS, MAX_RETRY_AFTER_MILLIS).max().orElseThrow());
  }
}
