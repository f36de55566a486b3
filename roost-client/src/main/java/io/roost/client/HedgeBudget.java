package io.roost.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A token bucket that limits hedged requests to a tenth of the replies, so that a fleet that is
 * merely overloaded does not receive every request twice. The burst covers the calls that are in
 * flight when readers pause. Thread-safe.
 */
final class HedgeBudget {
  static final int REPLIES_PER_HEDGE = 10;
  static final int MAX_BURST = 10_000;

  private final AtomicInteger tokenCount = new AtomicInteger(MAX_BURST * REPLIES_PER_HEDGE);

  void recordReply() {
    if (tokenCount.get() < MAX_BURST * REPLIES_PER_HEDGE) {
      tokenCount.incrementAndGet();
    }
  }

  boolean tryAcquire() {
    int previousCount =
        tokenCount.getAndUpdate(
            count -> count >= REPLIES_PER_HEDGE ? count - REPLIES_PER_HEDGE : count);
    return previousCount >= REPLIES_PER_HEDGE;
  }
}
