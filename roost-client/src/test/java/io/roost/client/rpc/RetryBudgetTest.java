package io.roost.client.rpc;

import static io.roost.client.rpc.RetryBudget.RETRY_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private static final long MAX_DELAY_NANOS = 2 * RETRY_INTERVAL_NANOS;

  private final RetryBudget budget = new RetryBudget(0);

  @Test
  void refillsByRepliesAndTimeUpToTheBurst() {
    recordReplies(1000);
    assertThat(drainTokens(0)).isEqualTo(RetryBudget.MAX_TOKEN_COUNT);

    recordReplies(2 * RetryBudget.REPLIES_PER_TOKEN);
    assertThat(drainTokens(0)).isEqualTo(2);
    assertThat(drainTokens(3 * RetryBudget.NANOS_PER_TOKEN)).isEqualTo(3);
  }

  @Test
  void postponesRetriesAndRefusesThoseThatWouldMissTheirDeadline() {
    recordReplies(100);
    assertThat(budget.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(0);
    assertThat(budget.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(RETRY_INTERVAL_NANOS);
    assertThat(budget.reserveDelay(0, MAX_DELAY_NANOS)).isEmpty();

    recordReplies(1);
    assertThat(budget.reserveDelay(0, MAX_DELAY_NANOS)).hasValue(RETRY_INTERVAL_NANOS);
    assertThat(budget.reserveDelay(MAX_DELAY_NANOS, MAX_DELAY_NANOS)).hasValue(0);
    assertThat(drainTokens(MAX_DELAY_NANOS)).isEqualTo(RetryBudget.MAX_TOKEN_COUNT - 4);
  }

  @Test
  void allowsABoundedNumberOfFailoversAfterHedgesHaveUsedEveryToken() {
    drainTokens(0);

    assertThat(IntStream.range(0, 100_000).filter(i -> budget.tryAcquireForFailover(0)))
        .hasSize(RetryBudget.FAILOVERS_PER_TOKEN * RetryBudget.MAX_OVERDRAFT_TOKEN_COUNT);
  }

  private void recordReplies(int count) {
    IntStream.range(0, count).forEach(i -> budget.recordReply());
  }

  private int drainTokens(long nowNanos) {
    int count = 0;
    while (budget.tryAcquire(nowNanos)) {
      count++;
    }
    return count;
  }
}
