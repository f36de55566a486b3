package io.roost.bench.local;

import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.TrafficModel;
import io.roost.client.RoostClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Sends a cycle of checks on version 1 of a dataset, and verifies each answer. The expected answers
 * are computed first, so that one thread can saturate the readers.
 */
final class VerifiedLoad implements AutoCloseable {
  /** Sends as many calls as the readers answer. */
  static final long UNLIMITED_RATE = 0;

  private static final int CALL_COUNT = 200_000;
  private static final int MAX_CLOSED_LOOP_CALLS = 2_000;
  private static final int MAX_OPEN_LOOP_CALLS = 500_000;
  private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long IDLE_NANOS = 200_000;

  /**
   * The calls that ended in one period, per second.
   *
   * @param failureRate includes answers that came over 1 s after their scheduled time
   */
  record Sample(long answerRate, long failureRate) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Call(String expression, long[] ids, boolean[] expected) {}

  private final RoostClient client;
  private final List<Call> calls;
  private final Thread sender;
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final LongAdder answerCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final AtomicReference<String> wrongAnswer = new AtomicReference<>();
  private volatile long callsPerSecond = UNLIMITED_RATE;

  VerifiedLoad(RoostClient client, TrafficModel traffic) {
    this.client = client;
    calls =
        Stream.generate(traffic.createRequestStream(0, 1))
            .limit(CALL_COUNT)
            .map(VerifiedLoad::createCall)
            .toList();
    sender = Thread.ofPlatform().start(this::sendCalls);
  }

  private static Call createCall(CheckRequest request) {
    long[] versions = request.query().operands().stream().mapToLong(_ -> 1).toArray();
    boolean[] expected = new boolean[request.ids().length];
    for (int index = 0; index < expected.length; index++) {
      expected[index] = request.query().contains(versions, request.ids()[index]);
    }
    return new Call(request.query().expression(), request.ids(), expected);
  }

  /** Any rate but {@link #UNLIMITED_RATE} is open-loop: no call waits for an earlier one. */
  void setRate(long callsPerSecond) {
    this.callsPerSecond = callsPerSecond;
  }

  /** Observes the next second. Fails if any answer so far was wrong. */
  Sample measureSecond() throws InterruptedException {
    long startNanos = System.nanoTime();
    long answers = answerCount.sum();
    long failures = failureCount.sum();
    Thread.sleep(Duration.ofSeconds(1));
    if (wrongAnswer.get() != null) {
      throw new AssertionError("wrong answer: " + wrongAnswer.get());
    }
    answers = answerCount.sum() - answers;
    failures = failureCount.sum() - failures;
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return new Sample(Math.round(answers / seconds), (long) Math.ceil(failures / seconds));
  }

  private void sendCalls() {
    long scheduledNanos = System.nanoTime();
    for (int index = 0; !Thread.currentThread().isInterrupted(); ) {
      long rate = callsPerSecond;
      if (rate == UNLIMITED_RATE
          ? pendingCount.get() >= MAX_CLOSED_LOOP_CALLS
          : System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(IDLE_NANOS);
        continue;
      }
      scheduledNanos =
          rate == UNLIMITED_RATE ? System.nanoTime() : scheduledNanos + 1_000_000_000 / rate;
      sendCall(calls.get(index), scheduledNanos);
      index = (index + 1) % calls.size();
    }
  }

  private void sendCall(Call call, long scheduledNanos) {
    if (pendingCount.get() >= MAX_OPEN_LOOP_CALLS) {
      failureCount.increment();
      return;
    }
    pendingCount.incrementAndGet();
    if (call.ids.length == 1) {
      var _ =
          client
              .containsAsync(call.expression, call.ids[0])
              .handle((result, _) ->
                  recordResult(
                      call,
                      scheduledNanos,
                      result == null ? null : new boolean[] {result.getValue()}));
    } else {
      var _ =
          client
              .containsEachAsync(call.expression, call.ids)
              .handle((result, _) ->
                  recordResult(call, scheduledNanos, result == null ? null : result.getValue()));
    }
  }

  /** Returns the number of pending calls. {@code members} is null if {@code call} has failed. */
  private int recordResult(Call call, long scheduledNanos, boolean[] members) {
    if (members != null && !Arrays.equals(members, call.expected)) {
      wrongAnswer.set(call.expression + " for " + Arrays.toString(call.ids));
    }
    boolean isAnswered = members != null && System.nanoTime() - scheduledNanos <= MAX_LATENCY_NANOS;
    (isAnswered ? answerCount : failureCount).increment();
    return pendingCount.decrementAndGet();
  }

  @Override
  public void close() {
    sender.interrupt();
  }
}
