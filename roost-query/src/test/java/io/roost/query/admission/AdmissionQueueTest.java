package io.roost.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.query.admission.Budget.Reservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionQueueTest {
  private long nowNanos;
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final Budget budget = new Budget("batches", 1600, 100);
  private final AdmissionQueue queue = new AdmissionQueue(budget, 3, () -> nowNanos, ticks::add);
  private final Reservation running = requestLarge("first", false).resultNow();

  @Test
  void smallRequestPassesLargeOnes() {
    assertThat(requestLarge("heavy", false)).isNotDone();
    assertThat(requestBytes(100)).isCompleted();
  }

  @Test
  void alternatesBetweenClients() {
    var firstOfHeavy = requestLarge("heavy", false);
    var secondOfHeavy = requestLarge("heavy", false);
    var light = requestLarge("light", false);
    running.close();
    firstOfHeavy.resultNow().close();
    assertThat(light).isCompleted();
    assertThat(secondOfHeavy).isNotDone();
  }

  @Test
  void fullQueueRefusesTheClientWithTheMostWork() {
    var light = requestLarge("light", false);
    var firstOfHeavy = requestLarge("heavy", false);
    assertThat(requestLarge("heavy", false)).isNotDone();
    assertThat(requestLarge("other", false)).isNotDone();
    assertThat(firstOfHeavy.exceptionNow()).hasMessageContaining("queue is full");
    assertThat(light).isNotDone();
  }

  @Test
  void continuationWaitsLongerAndGoesFirst() {
    var expired = requestLarge("a", false);
    var continuation = requestLarge("peer", true);
    advanceClock(AdmissionQueue.MAX_DELAY);
    assertThat(expired.exceptionNow()).hasMessageContaining("queued for 2000 ms");
    var recent = requestLarge("b", false);
    running.close();
    assertThat(continuation).isCompleted();
    assertThat(recent).isNotDone();
  }

  @ParameterizedTest
  @CsvSource({"3000, 10", "111, 2"})
  void refusesAForwardedPartOfABatchAtTheDelayLimitOfItsSize(int readCount, int maxDelaySeconds) {
    var clockNanos = new AtomicLong();
    var admission =
        new AdmissionController(new AdmissionController.Limits(4 << 20, 0, 0), clockNanos::get);
    Reservation first = admission.admitBatchReads("peer", 3000, 0, true).resultNow();
    assertThat(admission.admitBatchReads("peer", 3000, 0, true)).isCompleted();
    var expired = admission.admitBatchReads("other peer", readCount, 0, true);
    clockNanos.incrementAndGet();
    var part = admission.admitBatchReads("other peer", readCount, 0, true);
    clockNanos.set(Duration.ofSeconds(maxDelaySeconds).toNanos());
    assertThat(expired)
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withMessageContaining("queued for " + maxDelaySeconds + "000 ms");

    first.close();
    assertThat(part).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void prefersRecentRequestsOnlyAfterOneLeftUnserved() {
    var oldest = requestLarge("a", false);
    var cancelled = requestLarge("b", false);
    var old = requestLarge("c", false);
    advanceClock(AdmissionQueue.TARGET_DELAY.multipliedBy(2));
    running.close();
    var recent = requestLarge("d", false);
    cancelled.cancel(false);
    oldest.resultNow().close();
    assertThat(old).isNotDone();
    recent.resultNow().close();
    old.resultNow().close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureSmallerRequestsDoNotStarveAnAdmittedScan() {
    running.close();
    Reservation previous = requestBytes(700).resultNow();
    var resumed =
        queue.requestAdmission(
            "export", new Price(1000, 1, 1000, true).withMaxDelay(AdmissionQueue.UNLIMITED_DELAY));
    for (int round = 0; round < 30; round++) {
      advanceClock(AdmissionQueue.MAX_DELAY);
      var next = queue.requestAdmission("count " + round, new Price(700, 1, 700, false));
      previous.close();
      if (!next.isDone()) {
        break;
      }
      previous = next.resultNow();
    }

    assertThatThrownBy(() -> assertThat(resumed).isCompleted()).isInstanceOf(AssertionError.class);
  }

  @Test
  void requestForTheWholeBudgetIsNotStarved() {
    var whole = requestBytes(5000);
    advanceClock(Duration.ZERO);
    var small = requestBytes(100);
    running.close();
    assertThat(small).isNotDone();
    whole.resultNow().close();
    assertThat(small).isCompleted();
  }

  private CompletableFuture<Reservation> requestLarge(String client, boolean isContinuation) {
    return queue.requestAdmission(client, new Price(1000, 1, 1000, isContinuation));
  }

  private CompletableFuture<Reservation> requestBytes(long byteCount) {
    return queue.requestAdmission(new Object(), new Price(byteCount, 1, 1000, false));
  }

  private void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
    ticks.remove().run();
  }
}
