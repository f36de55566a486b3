package io.roost.query.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionQueueTest {
  private static final long SECOND = 1_000_000_000;

  private long nowNanos;
  private final Queue<Runnable> ticks = new ArrayDeque<>();
  private final Budget budget = new Budget("batches", 1600);
  private final AdmissionQueue queue =
      new AdmissionQueue(budget, 1e5, (limit, _) -> limit, _ -> {}, () -> nowNanos, ticks::add);
  private final Reservation running = requestLarge("first").resultNow();

  @Test
  void smallRequestPassesLargeOnesInEveryRound() {
    Queue<CompletableFuture<Reservation>> large = new ArrayDeque<>();
    Reservation current = running;
    for (int round = 0; round < 50; round++) {
      while (large.size() <= round % 7) {
        large.add(requestLarge(new Object()));
      }
      request(new Object(), 100, 10).resultNow().close();
      current.close();
      current = large.remove().resultNow();
    }
  }

  @Test
  void alternatesBetweenClients() {
    var firstOfHeavy = requestLarge("heavy");
    var secondOfHeavy = requestLarge("heavy");
    var light = requestLarge("light");
    running.close();
    firstOfHeavy.resultNow().close();
    assertThat(light).isCompleted();
    assertThat(secondOfHeavy).isNotDone();
  }

  @Test
  void givesRepeatedScansASmallShareBesideNewOnes() {
    var repeated = requestLarge(RequestContext.RETRY_CLIENT);
    Reservation current = running;
    int passedCount = -1;
    for (; !repeated.isDone(); passedCount++) {
      var fresh = requestLarge(1);
      current.close();
      current = fresh.getNow(current);
    }
    assertThat(passedCount).isBetween(4, 32);
    assertThat(repeated).isCompleted();
  }

  @Test
  void refusesAWaiterAtItsDelayLimit() {
    var expired = requestLarge("a");
    var begun = queue.requestAdmission("b", new QueueRequest(1000, 1000, Long.MAX_VALUE));
    nowNanos += 2 * SECOND;
    ticks.remove().run();
    assertThat(expired.exceptionNow()).hasMessageContaining("queued for 2000 ms");
    running.close();
    assertThat(begun).isCompleted();
  }

  @Test
  void cancelledWaiterLeavesTheQueue() {
    requestLarge("a").cancel(false);
    running.close();
    assertThat(queue.getWaiterCount()).isZero();
    assertThat(budget.getUsedBytes()).isZero();
  }

  /** One request ends every 100 ms, a tenth of the initial estimate, and 16 arrive. */
  @Test
  void refusesAtOnceWhatCannotStartInTimeAndOnlyForTheClientThatCausesIt() {
    Queue<Reservation> admitted = new ArrayDeque<>(List.of(running));
    List<CompletableFuture<Reservation>> queued = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      for (int i = 0; i < 16; i++) {
        var request = requestLarge(i == 0 && round % 5 == 0 ? "light" : "heavy");
        var _ = request.thenAccept(admitted::add);
        if (request.isCompletedExceptionally()) {
          assertThat(i > 0 || round % 5 > 0).as("is the heavy client's").isTrue();
          assertThat(((RoostException) request.exceptionNow()).getRetryAfterMillis())
              .isEqualTo(2000);
        } else if (round >= 100) {
          queued.add(request);
        }
      }
      nowNanos += SECOND / 10;
      admitted.remove().close();
      ticks.remove().run();
    }

    assertThat(queue.getWaiterCount()).isBetween(10, 22);
    assertThat(queued).hasSizeBetween(90, 130);
    assertThat(queued).filteredOn(CompletableFuture::isCompletedExceptionally).hasSizeLessThan(30);
  }

  @Test
  void smallestRequestsOfSeveralBusyClientsNeitherHideTheDelayNorDelayALightClient() {
    Queue<Reservation> admitted = new ArrayDeque<>(List.of(running));
    for (int round = 0; round < 1000; round++) {
      for (int client = 0; client < 4; client++) {
        var _ = request(client, 1000, 1).thenAccept(admitted::add);
      }
      admitted.remove().close();
    }
    var light = request("light", 1000, 1);
    for (int i = 0; i < 5 && !light.isDone(); i++) {
      admitted.remove().close();
    }

    assertThat(light).isCompleted();
    // 3,000 requests wait, and about 100,000 end in a second.
    assertThat(queue.findRefusal(0, 1, SECOND / 50)).isNotNull();
  }

  @Test
  void shortensItsDelayLimitFromAnOverflowUntilItIsEmpty() {
    var shortened =
        new AdmissionQueue(
            new Budget("reads", 1), 1, (_, _) -> SECOND, _ -> {}, () -> 0, ticks::add);
    var request = new QueueRequest(1, 1, 10 * SECOND);
    Supplier<List<CompletableFuture<Reservation>>> requestFour =
        () -> Stream.generate(() -> shortened.requestAdmission("a", request)).limit(4).toList();
    var requests = requestFour.get();
    assertThat(shortened.findRefusal("a", 1, 10 * SECOND)).isNull();
    shortened.reportOverflow();
    assertThat(shortened.findRefusal("a", 1, 10 * SECOND)).isNotNull();

    requests.forEach(each -> each.resultNow().close());
    assertThat(requestFour.get()).noneMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void reportsTheServedShareOfAnOverload() {
    double[] servedShare = {0};
    AdmissionQueue.OverloadLimit limit =
        (_, share) -> {
          servedShare[0] = share;
          return SECOND;
        };
    var overloaded =
        new AdmissionQueue(new Budget("reads", 1), 1, limit, _ -> {}, () -> nowNanos, ticks::add);
    Queue<Reservation> admitted = new ArrayDeque<>();
    for (int round = 0; round < 1000; round++) {
      for (int i = 0; i < 5; i++) {
        var request = new QueueRequest(1, 1, 2 * SECOND);
        var _ = overloaded.requestAdmission("a", request).thenAccept(admitted::add);
      }
      nowNanos += SECOND / 100;
      admitted.remove().close();
    }
    assertThat(servedShare[0]).isBetween(0.19, 0.21);
  }

  /** Each smaller request arrives before its predecessor ends. */
  @ParameterizedTest
  @ValueSource(ints = {700, 10})
  void smallerRequestsDoNotStarveALargeOne(int work) {
    running.close();
    Reservation previous = request(new Object(), 700, work).resultNow();
    var large = requestLarge("large");
    for (int round = 0; round < 300 && !large.isDone(); round++) {
      var next = request(new Object(), 700, work);
      previous.close();
      previous = next.getNow(previous);
    }
    assertThat(large).isCompleted();
  }

  @Test
  void requestForTheWholeBudgetIsNotStarved() {
    var whole = request("whole", 5000, 1000);
    var small = request("small", 100, 1000);
    running.close();
    assertThat(small).isNotDone();
    whole.resultNow().close();
    assertThat(small).isCompleted();
  }

  @Test
  void twoRequestsThatEachNeedMostOfTheBudgetDoNotBlockEachOther() {
    var wide = queue.requestAdmission("wide", new QueueRequest(1600, 2000, 60 * SECOND));
    var narrower = queue.requestAdmission("narrower", new QueueRequest(1500, 1000, 60 * SECOND));
    nowNanos += 10 * SECOND;
    ticks.remove().run();

    running.close();
    narrower.resultNow().close();
    assertThat(wide).isCompleted();
  }

  private CompletableFuture<Reservation> requestLarge(Object client) {
    return request(client, 1000, 1000);
  }

  private CompletableFuture<Reservation> request(Object client, long byteCount, long work) {
    return queue.requestAdmission(client, new QueueRequest(byteCount, work, 2 * SECOND));
  }
}
