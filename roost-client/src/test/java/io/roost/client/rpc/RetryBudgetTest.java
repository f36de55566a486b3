package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget =
      new RetryBudget(() -> 0, (task, delayNanos) -> {}, new Random());
  private final List<String> startedNames = new ArrayList<>();

  @Test
  void refillsByRepliesUpToTheBurst() {
    budget.recordReplies(1_000_000);
    assertThat(drainTokens(budget::tryAcquireHedge)).isEqualTo(RetryBudget.MAX_HEDGE_TOKEN_COUNT);
    assertThat(drainTokens(budget::tryAcquireRetry)).isEqualTo(RetryBudget.MAX_RETRY_TOKEN_COUNT);

    budget.recordReplies(2 * RetryBudget.REPLIES_PER_TOKEN);
    assertThat(drainTokens(budget::tryAcquireHedge)).isEqualTo(2);
    assertThat(drainTokens(budget::tryAcquireRetry)).isEqualTo(2);
  }

  @Test
  void allowsABoundedNumberOfFailoversAfterHedgesHaveUsedEveryToken() {
    drainTokens(budget::tryAcquireHedge);
    assertThat(drainTokens(budget::tryAcquireFailover)).isEqualTo(RetryBudget.MAX_FAILOVER_COUNT);

    budget.recordReplies(7);
    assertThat(drainTokens(budget::tryAcquireFailover)).isEqualTo(7);
  }

  @Test
  void startsNewCallsFirstAndRepeatedFailuresLast() {
    drainTokens(budget::tryAcquireRetry);
    submitRetry("probe", 0);
    submitRetry("old", 0);
    submitRetry("new", 0);
    submitRetry("repeated", 1);
    submitRetry("cancelled", 0);
    assertThat(startedNames).containsExactly("probe");

    budget.recordReplies(3 * RetryBudget.REPLIES_PER_TOKEN);
    assertThat(startedNames).containsExactly("probe", "new", "old", "repeated");
  }

  private void submitRetry(String name, int roundCount) {
    budget.submitRetry(
        new RetryBudget.Retry() {
          @Override
          public boolean start() {
            return !name.equals("cancelled") && startedNames.add(name);
          }

          @Override
          public void expire() {}
        },
        new RetryBudget.Schedule(roundCount, 1000, 100, true));
  }

  private static int drainTokens(BooleanSupplier tryAcquire) {
    int count = 0;
    while (tryAcquire.getAsBoolean()) {
      count++;
    }
    return count;
  }
}
