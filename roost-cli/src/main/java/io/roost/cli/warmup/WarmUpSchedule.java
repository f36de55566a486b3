package io.roost.cli.warmup;

import io.roost.reader.ReaderServer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Decides when a starting reader runs its {@link ReaderWarmUp}: while it joins, within its memory
 * budgets, and for at most {@link ReaderServer#WARM_TIMEOUT}. The rest of a longer timeout comes
 * before the reader's creation.
 */
public final class WarmUpSchedule {
  /** The sample fleet's live objects. journal/bugs/warm-up-exhausts-heap.md has the measurement. */
  private static final long HEAP_BYTES = 26 << 20;

  /** See {@link ReaderWarmUp#warmUp}. */
  interface Rounds {
    boolean runRounds(Duration timeout, CompletableFuture<Void> end) throws InterruptedException;
  }

  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private final Rounds rounds;
  private Duration remainingTimeout;

  public WarmUpSchedule(Duration timeout) {
    this(timeout, new ReaderWarmUp(null)::warmUp);
  }

  WarmUpSchedule(Duration timeout, Rounds rounds) {
    this.rounds = rounds;
    remainingTimeout = timeout;
    if (timeout.isZero()) {
      end.complete(null);
    }
  }

  /** Returns the {@code warmUp} argument of the reader's constructor. */
  public CompletableFuture<Void> getEnd() {
    return end;
  }

  public void runBeforeReader() throws InterruptedException {
    Duration excess = remainingTimeout.minus(ReaderServer.WARM_TIMEOUT);
    if (excess.isPositive()) {
      remainingTimeout = ReaderServer.WARM_TIMEOUT;
      if (rounds.runRounds(excess, end)) {
        end.complete(null);
      }
    }
  }

  public void runBesideReader(ReaderServer reader) throws InterruptedException {
    if (end.isDone()) {
      return;
    }
    reader.setWarmUpHeapBytes(HEAP_BYTES);
    // By then a fleet under load has sent a query, and sample requests would only delay it.
    reader.awaitFirstPlan();
    if (!end.isDone()) {
      rounds.runRounds(remainingTimeout, end);
    }
    reader.setWarmUpHeapBytes(0);
    end.complete(null);
  }
}
