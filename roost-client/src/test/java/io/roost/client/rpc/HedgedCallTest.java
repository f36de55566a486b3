package io.roost.client.rpc;

import static io.roost.client.AttemptListener.Kind.FIRST;
import static io.roost.client.AttemptListener.Kind.HEDGE;
import static io.roost.client.AttemptListener.Kind.RETRY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.AttemptListener.Kind;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Requests;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HedgedCallTest {
  private static final Deadline DEADLINE = new Deadline(5_000_000_000L);

  private record TimerTask(long dueNanos, Runnable task) {}

  private final FleetLatency latency = new FleetLatency();
  private final FakeEndpoint replica = new FakeEndpoint(0, latency);
  private final FakeEndpoint standby = new FakeEndpoint(1, latency);
  private final FakeEndpoint lastChoice = new FakeEndpoint(2, latency);
  private final List<Kind> attempts = new ArrayList<>();
  private final Queue<TimerTask> timerTasks =
      new PriorityQueue<>(Comparator.comparingLong(TimerTask::dueNanos));
  private final CompletableFuture<String> localResult = new CompletableFuture<>();
  private Deadline deadline = DEADLINE;
  private Deadline replyDeadline = DEADLINE;
  private long nowNanos;
  private long lastDelayNanos;
  private int fallbackCount;
  private final CallContext context =
      new CallContext(
          (reader, kind) -> attempts.add(kind),
          DEADLINE.nanos(),
          () -> nowNanos,
          (task, delayNanos) -> {
            lastDelayNanos = delayNanos;
            timerTasks.add(new TimerTask(nowNanos + delayNanos, task));
          },
          new Random());
  private final RetryBudget budget = context.getBudget(RequestClass.CHECK);

  @Test
  void takesTheFirstReplyAndCancelsTheOtherAttempt() {
    var call = startCall(null);
    replica.lastCall.onOverdue();
    standby.sendReply();

    assertThat(call).isCompletedWithValue(standby.toString());
    assertThat(attempts).containsExactly(FIRST, HEDGE);
    assertThat(List.of(replica.cancellationCount, standby.cancellationCount)).containsExactly(1, 0);
  }

  @Test
  void usesAReaderWithoutACopyOnlyWhenAllOthersAreUnresponsive() {
    var call = startCall(null);
    replica.lastCall.onOverdue();
    standby.lastCall.onOverdue();
    replica.expireReadIdleTimeout();
    assertThat(lastChoice.callCount).isZero();

    standby.expireReadIdleTimeout();
    lastChoice.sendReply();
    assertThat(call).isCompletedWithValue(lastChoice.toString());
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "STORE_UNAVAILABLE", "INTERNAL", "CORRUPT_DATA"})
  void keepsTheFirstAttemptWhenItsHedgesFail(ErrorCode code) {
    var call = startCall(null);
    replica.lastCall.onOverdue();
    standby.sendError(code);
    assertThat(attempts).containsExactly(FIRST, HEDGE);
    replica.expireReadIdleTimeout();
    standby.sendError(code);

    replica.sendReply();
    assertThat(call).isCompletedWithValue(replica.toString());
  }

  @Test
  void failsOverButDoesNotHedgeWithoutBudget() {
    exhaustBudget();
    var call = startCall(null);
    replica.lastCall.onOverdue();
    replica.closeConnection();
    standby.sendReply();

    assertThat(attempts).containsExactly(FIRST, RETRY);
    assertThat(call).isCompletedWithValue(standby.toString());
  }

  @Test
  void backsOffFromAnOverloadedReplicaUntilTheDeadline() {
    var call = startCall(null);
    for (long minDelayMillis : new long[] {100, 200, 400, 800, 800}) {
      replica.sendError(ErrorCode.OVERLOADED);
      assertThat(lastDelayNanos / 1_000_000).isBetween(minDelayMillis, minDelayMillis * 3 / 2);
      runRound(() -> {});
    }
    nowNanos = DEADLINE.nanos() - 1;
    replica.sendError(ErrorCode.OVERLOADED);

    assertFailure(call, ErrorCode.OVERLOADED);
    assertThat(standby.callCount).isZero();
  }

  @Test
  void reportsTheRefusalWhenItsRetryTimesOutOnAResponsiveReader() {
    var call = startCall(null);
    for (int round = 0; round < 2; round++) {
      nowNanos += 2_000_000_000L;
      replica.sendError(ErrorCode.OVERLOADED);
      nowNanos += lastDelayNanos;
      runRound(() -> {});
    }
    expireDeadline(replica);

    assertFailure(call, ErrorCode.OVERLOADED);
    assertThatThrownBy(() -> call.getNow(""))
        .cause()
        .hasFieldOrPropertyWithValue("retryAfterMillis", 100)
        .hasMessageContainingAll("injected failure", "timed out");
  }

  @Test
  void reportsTheTimeoutWhenAReaderStopsAfterItsRefusal() {
    var call = startCall(null);
    replica.sendError(ErrorCode.OVERLOADED);
    runRound(() -> replica.detector.setResponsive(false));
    expireDeadline(replica);

    assertFailure(call, ErrorCode.READER_UNAVAILABLE);
    assertThatThrownBy(() -> call.getNow(""))
        .cause()
        .hasMessageContainingAll("injected failure", "timed out");
  }

  @Test
  void failsOverUntilTheReplyDeadline() {
    replyDeadline = new Deadline(12 * DEADLINE.nanos());
    var call = startCall(null);
    nowNanos = 2 * DEADLINE.nanos();
    replica.expireReadIdleTimeout();
    assertThat(standby.callCount).isOne();
    standby.closeConnection();
    lastChoice.sendReply();

    assertThat(call).isCompletedWithValue(lastChoice.toString());
  }

  @Test
  void attemptsOutlastTheDeadlineUntilTheReplyDeadlineButAreNotRetried() {
    replyDeadline = new Deadline(12 * DEADLINE.nanos());
    var call = startCall(null);
    assertThat(replica.lastDeadline).isEqualTo(replyDeadline);

    nowNanos = DEADLINE.nanos();
    replica.sendError(ErrorCode.OVERLOADED);
    assertFailure(call, ErrorCode.OVERLOADED);
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "STORE_UNAVAILABLE"})
  void waitingCallsFollowOneProbeAndAreAllAnsweredOnceItIs(ErrorCode code) {
    standby.detector.setResponsive(false);
    lastChoice.detector.setResponsive(false);
    int callCount = 20_000;
    List<CompletableFuture<String>> calls = new ArrayList<>();
    for (int i = 0; i < callCount; i++) {
      calls.add(startCall(null));
    }
    advanceClock(3000, () -> replica.failPendingCalls(code));
    // At most one probe per hint of 100 ms.
    assertThat(replica.callCount - callCount - RetryBudget.INITIAL_RETRY_TOKEN_COUNT)
        .isBetween(4, 30);
    assertThat(calls).noneMatch(CompletableFuture::isDone);

    // The next probe is due within 1,200 ms, and 20,000 calls then take 25 round trips.
    advanceClock(1250, replica::answerPendingCalls);
    assertThat(calls).allMatch(call -> replica.toString().equals(call.getNow("")));
  }

  @Test
  void failsAWaitingCallWithItsRefusalAtTheDeadline() {
    List<CompletableFuture<String>> calls = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      calls.add(startCall(null));
    }
    advanceClock(5000, () -> replica.failPendingCalls(ErrorCode.OVERLOADED));

    calls.forEach(call -> assertFailure(call, ErrorCode.OVERLOADED));
  }

  @Test
  void probesWithinTheTimeoutAfterManyRefusalsWithALongHint() {
    var refusal = new RoostException(ErrorCode.OVERLOADED, "full", 1000, Map.of(), null);
    Runnable refuseAll = () -> replica.takePendingCalls().forEach(call -> call.onFailure(refusal));
    while (budget.tryAcquireRetry()) {}
    for (int round = 0; round < 10; round++) {
      deadline = new Deadline(nowNanos + DEADLINE.nanos());
      replyDeadline = deadline;
      int previousCallCount = replica.callCount;
      var unused = startCall(null);
      advanceClock(5000, refuseAll);
      assertThat(replica.callCount - previousCallCount).isGreaterThan(1);
    }
  }

  @Test
  void failsWaitingCallsOnClose() {
    List<CompletableFuture<String>> calls = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      calls.add(startCall(null));
    }
    advanceClock(200, () -> replica.failPendingCalls(ErrorCode.OVERLOADED));
    context.close();
    advanceClock(500, () -> replica.failPendingCalls(ErrorCode.READER_UNAVAILABLE));

    calls.forEach(call -> assertFailure(call, ErrorCode.READER_UNAVAILABLE));
  }

  /** The reader answers {@code capacity} of each millisecond's attempts, chosen at random. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 16})
  void keepsAnOverloadedReaderBusyWithFewAttempts(int overloadFactor) {
    int capacity = 4;
    int durationMillis = 3000;
    var random = new Random(1);
    var refusal = new RoostException(ErrorCode.OVERLOADED, "full");
    List<CompletableFuture<String>> calls = new ArrayList<>();
    advanceClock(
        durationMillis,
        () -> {
          for (int i = 0; i < overloadFactor * capacity; i++) {
            calls.add(startCall(null));
          }
          List<CallListener<?>> arrivals = replica.takePendingCalls();
          Collections.shuffle(arrivals, random);
          arrivals.subList(0, capacity).forEach(call -> call.onReply(null, 0));
          arrivals.subList(capacity, arrivals.size()).forEach(call -> call.onFailure(refusal));
        });

    assertThat(calls).filteredOn(CompletableFuture::isDone).hasSize(capacity * durationMillis);
    assertThat((double) replica.callCount / calls.size()).isLessThan(1.2);
  }

  @Test
  void hedgesAfterRefusalsHaveUsedEveryRetryToken() {
    while (budget.tryAcquireRetry()) {}
    var call = startCall(null);
    replica.lastCall.onOverdue();
    standby.sendReply();

    assertThat(call).isCompletedWithValue(standby.toString());
  }

  @Test
  void doesNotSuspectAReaderThatAnswersChecksWhileOneMissFails() {
    var unusedMiss = startCall(null);
    CallListener<?> miss = replica.lastCall;
    var unusedHit = startCall(null);
    replica.sendReply();
    miss.onFailure(new RoostException(ErrorCode.STORE_UNAVAILABLE, "injected failure"));

    assertThat(replica.detector.isSuspected(0)).isFalse();
  }

  /** Runs the timers that are due and then {@code response}, once for each millisecond. */
  private void advanceClock(int millis, Runnable response) {
    for (int i = 0; i < millis; i++) {
      nowNanos += 1_000_000;
      while (!timerTasks.isEmpty() && timerTasks.peek().dueNanos <= nowNanos) {
        timerTasks.remove().task.run();
      }
      response.run();
    }
  }

  /** Runs the next timer at once, and {@code response} if it sends the replica an attempt. */
  private void runRound(Runnable response) {
    int previousCallCount = replica.callCount;
    if (!timerTasks.isEmpty()) {
      timerTasks.remove().task.run();
    }
    if (replica.callCount > previousCallCount) {
      response.run();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"STORE_UNAVAILABLE", "READER_UNAVAILABLE"})
  void reportsTheRetriedFailureWhenTheRetryTimesOut(ErrorCode code) {
    var call = startCall(null);
    replica.sendError(code);
    expireDeadline(standby);

    assertFailure(call, ErrorCode.READER_UNAVAILABLE);
    assertThatThrownBy(() -> call.getNow(""))
        .cause()
        .hasMessageContainingAll("injected failure", "timed out");
  }

  @Test
  void readerReportsTheRetriedFailureWhenTheRetryTimesOut() {
    var call = startPeerCall();
    replica.sendError(ErrorCode.STORE_UNAVAILABLE);
    expireDeadline(standby);

    assertFailure(call, ErrorCode.OVERLOADED);
    assertThatThrownBy(() -> call.getNow("")).cause().hasMessageContaining("injected failure");
  }

  @Test
  void reportsTheTimeoutOfTheFirstAttemptAfterAFailedHedge() {
    var call = startCall(null);
    replica.lastCall.onOverdue();
    standby.sendError(ErrorCode.INTERNAL);
    expireDeadline(replica);

    assertThatThrownBy(() -> call.getNow("")).cause().hasMessage("timed out");
  }

  @Test
  void suspectsAReaderThatCannotReachTheStore() {
    var call = startCall(null);
    replica.sendError(ErrorCode.STORE_UNAVAILABLE);
    standby.sendReply();

    assertThat(call).isCompletedWithValue(standby.toString());
    assertThat(replica.detector.isSuspected(0)).isTrue();
    assertThat(replica.detector.isSuspected(FailureDetector.STORE_FAILURE_NANOS)).isFalse();
  }

  @Test
  void readerFallsBackOnceAndKeepsThePeersAttempts() {
    var call = startPeerCall();
    replica.expireReadIdleTimeout();
    standby.closeConnection();
    lastChoice.sendError(ErrorCode.VERSION_NOT_FOUND);
    assertThat(call.startHedge(Scope.ALL)).isFalse();
    assertThat(fallbackCount).isOne();

    replica.sendReply();
    assertThat(call).isCompletedWithValue(replica.toString());
    assertThat(localResult).isCancelled();
  }

  @Test
  void readerReportsTheErrorOfItsFallback() {
    var call = startPeerCall();
    List.of(replica, standby, lastChoice).forEach(FakeEndpoint::expireReadIdleTimeout);
    localResult.completeExceptionally(new RoostException(ErrorCode.VERSION_EXPIRED, "collected"));

    assertFailure(call, ErrorCode.VERSION_EXPIRED);
    assertThat(replica.cancellationCount).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERLOADED", "STORE_UNAVAILABLE", "INTERNAL"})
  void readerKeepsAResponsivePeersAttemptWhenItsFallbackFails(ErrorCode code) {
    var call = startPeerCallWithFallbackAsHedge();
    localResult.completeExceptionally(new RoostException(code, "injected failure"));
    assertThat(replica.cancellationCount).isZero();

    replica.sendReply();
    assertThat(call).isCompletedWithValue(replica.toString());
    assertThat(fallbackCount).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readerFailsWhenItLosesThePeerAfterItsFallbackFailed(boolean isClosed) {
    var call = startPeerCallWithFallbackAsHedge();
    localResult.completeExceptionally(
        new RoostException(ErrorCode.STORE_UNAVAILABLE, "injected failure"));
    if (isClosed) {
      replica.closeConnection();
    } else {
      replica.expireReadIdleTimeout();
    }

    assertFailure(call, ErrorCode.STORE_UNAVAILABLE);
    assertThat(fallbackCount).isEqualTo(2);
  }

  @Test
  void readerDoesNotWaitForAPeerAfterAFinalErrorOfItsFallback() {
    var call = startPeerCallWithFallbackAsHedge();
    localResult.completeExceptionally(new RoostException(ErrorCode.VERSION_EXPIRED, "collected"));

    assertFailure(call, ErrorCode.VERSION_EXPIRED);
    assertThat(replica.cancellationCount).isOne();
  }

  @Test
  void reachesAHealthyReaderPastTwoWithStalledReads() {
    var call = startCall(null);
    replica.lastCall.onStoreStalled();
    standby.lastCall.onStoreStalled();
    lastChoice.sendReply();

    assertThat(call).isCompletedWithValue(lastChoice.toString());
    assertThat(attempts).containsExactly(FIRST, HEDGE, HEDGE);
  }

  @Test
  void waitsForAStalledReaderWithoutBudget() {
    exhaustBudget();
    var call = startCall(null);
    replica.lastCall.onStoreStalled();
    replica.sendReply();

    assertThat(call).isCompletedWithValue(replica.toString());
    assertThat(attempts).containsExactly(FIRST);
  }

  @Test
  void readerPassesOnTheRefusalOfAnOverloadedReplica() {
    var call = startPeerCall();
    replica.sendError(ErrorCode.OVERLOADED);

    assertFailure(call, ErrorCode.OVERLOADED);
    assertThat(standby.callCount + fallbackCount).isZero();
  }

  @Test
  void readerDoesNotBypassAResponsiveReplicaWithoutBudget() {
    exhaustBudget();
    var call = startPeerCall();
    replica.sendError(ErrorCode.STORE_UNAVAILABLE);

    assertFailure(call, ErrorCode.STORE_UNAVAILABLE);
    assertThat(standby.callCount + fallbackCount).isZero();
  }

  private void expireDeadline(FakeEndpoint endpoint) {
    nowNanos = DEADLINE.nanos();
    endpoint.lastCall.onFailure(new RoostException(ErrorCode.READER_UNAVAILABLE, "timed out"));
  }

  private void exhaustBudget() {
    while (budget.tryAcquireHedge()) {}
  }

  private static void assertFailure(CompletableFuture<String> call, ErrorCode expectedCode) {
    assertThatThrownBy(() -> call.getNow(""))
        .cause()
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  private HedgedCall<Boolean, String> startPeerCallWithFallbackAsHedge() {
    standby.detector.setResponsive(false);
    lastChoice.detector.setResponsive(false);
    var call = startPeerCall();
    assertThat(call.startHedge(Scope.ALL)).isTrue();
    return call;
  }

  private HedgedCall<Boolean, String> startPeerCall() {
    return startCall(failedEndpoints -> {
      fallbackCount++;
      return localResult;
    });
  }

  private HedgedCall<Boolean, String> startCall(HedgedCall.Fallback<String> fallback) {
    var call =
        new HedgedCall<>(
            context, Requests.PING, RequestContext.of(deadline, RequestClass.CHECK), fallback) {
          @Override
          protected Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            List<Endpoint> choices =
                switch (scope) {
                  case REPLICAS -> List.of(replica);
                  case COPIES -> List.of(replica, standby);
                  case ALL -> List.of(replica, standby, lastChoice);
                };
            return choices.stream()
                .filter(endpoint -> ReplicaSelector.isEligible(endpoint, excluded))
                .findFirst()
                .orElse(null);
          }

          @Override
          protected Deadline getReplyDeadline() {
            return replyDeadline;
          }

          @Override
          protected String convertReply(Boolean reply, Endpoint source, int epoch) {
            return source.toString();
          }
        };
    call.start(replica);
    return call;
  }
}
