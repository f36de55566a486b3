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
  private static final int MAX_SHORT_WORK = 10;

  private long nowNanos;
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final Budget budget = new Budget("batches", 1600, 100);
  private final AdmissionQueue queue =
      new AdmissionQueue(budget, 3, MAX_SHORT_WORK, () -> nowNanos, ticks::add);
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

  @Test
  void smallerLongRequestsDoNotStarveAnAdmittedScan() {
    assertThat(isAdmittedBesideSmallerRequests(700)).isTrue();
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureShortRequestsDoNotStarveAnAdmittedScan() {
    boolean isAdmitted = isAdmittedBesideSmallerRequests(MAX_SHORT_WORK);

    assertThatThrownBy(() -> assertThat(isAdmitted).isTrue()).isInstanceOf(AssertionError.class);
  }

  /** Each smaller request arrives before its predecessor ends. */
  private boolean isAdmittedBesideSmallerRequests(long work) {
    running.close();
    Reservation previous = requestBytes(700).resultNow();
    var resumed = requestWithoutDelayLimit();
    for (int round = 0; round < 30; round++) {
      advanceClock(AdmissionQueue.MAX_DELAY);
      var next = queue.requestAdmission("count " + round, new QueueRequest(700, 1, work, false));
      previous.close();
      if (!next.isDone()) {
        break;
      }
      previous = next.resultNow();
    }
    return resumed.isDone();
  }

  @Test
  void starvedScanBlocksOnlyLongRequestsUntilItLeaves() {
    var starved = requestWithoutDelayLimit();
    advanceClock(AdmissionQueue.MAX_DELAY.minusNanos(1));
    requestBytes(100).resultNow().close();
    advanceClock(Duration.ofNanos(1));

    var longRequest = requestBytes(100);
    assertThat(longRequest).isNotDone();
    assertThat(queue.requestAdmission("short", new QueueRequest(100, 1, MAX_SHORT_WORK, false)))
        .isCompleted();
    starved.cancel(false);
    advanceClock(Duration.ZERO);
    assertThat(longRequest).isCompleted();
  }

  @Test
  void longRequestsPassBetweenTwoStarvedScans() {
    var first = requestWithoutDelayLimit();
    assertThat(requestWithoutDelayLimit()).isNotDone();
    advanceClock(AdmissionQueue.MAX_DELAY);
    running.close();
    assertThat(first).isCompleted();

    advanceClock(AdmissionQueue.MAX_DELAY.minusNanos(1));
    assertThat(requestBytes(100)).isCompleted();
    advanceClock(Duration.ofNanos(1));
    assertThat(requestBytes(100)).isNotDone();
  }

  @Test
  void heldRequestThatNeedsTheHeadroomDoesNotBlockTheStarvedScan() {
    var starved = queue.requestAdmission("wide", createUnlimitedPrice(1600, 2000));
    var held = queue.requestAdmission("narrower", createUnlimitedPrice(1500, 1000));
    advanceClock(AdmissionQueue.MAX_DELAY);

    running.close();
    assertThat(starved).isCompleted();
    starved.resultNow().close();
    assertThat(held).isCompleted();
  }

  @Test
  void starvedScanHoldsNoRequestWhileItWaitsOnlyForASiblingBudget() {
    var parent = new Budget("scans", 1600, 100);
    var childQueue =
        new AdmissionQueue(
            parent.addChild("running", 1600), 3, MAX_SHORT_WORK, () -> nowNanos, ticks::add);
    assertThat(parent.addChild("exports", 1600).tryReserveBytes("held", 700)).isNotNull();
    var starved = childQueue.requestAdmission("wide", createUnlimitedPrice(1000, 1000));
    advanceClock(AdmissionQueue.MAX_DELAY);

    assertThat(starved).isNotDone();
    assertThat(childQueue.requestAdmission("held", createUnlimitedPrice(100, 1000))).isCompleted();
  }

  private static QueueRequest createUnlimitedPrice(long runningBytes, long work) {
    return new QueueRequest(runningBytes, 1, work, true, AdmissionQueue.UNLIMITED_DELAY);
  }

  private CompletableFuture<Reservation> requestWithoutDelayLimit() {
    return queue.requestAdmission(new Object(), createUnlimitedPrice(1000, 1000));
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
    return queue.requestAdmission(client, new QueueRequest(1000, 1, 1000, isContinuation));
  }

  private CompletableFuture<Reservation> requestBytes(long byteCount) {
    return queue.requestAdmission(new Object(), new QueueRequest(byteCount, 1, 1000, false));
  }

  private void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
    ticks.remove().run();
  }
}
