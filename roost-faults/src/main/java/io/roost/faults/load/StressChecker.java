package io.roost.faults.load;

import io.roost.faults.check.Promise;
import io.roost.faults.check.Report;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Requires an exact answer, or a refusal with a retry hint, by the deadline. Thread-safe. */
public final class StressChecker {
  /** A reader's default timeout of 60 s, and time for the reply to arrive. */
  static final Duration CHECK_DEADLINE = Duration.ofSeconds(70);

  /** For requests without a documented deadline, and those that resume after a refusal. */
  static final Duration LONG_DEADLINE = Duration.ofMinutes(4);

  private static final Response TIMEOUT = Response.ofError(Outcome.DISCONNECTED, 0, "no response");

  /**
   * A request that has been sent.
   *
   * @param mayDisconnect whether the caller may leave, or the reply is a stream, which reports a
   *     failure by closing the connection
   * @param isExact tests a successful response
   */
  record Call(
      String workload,
      CompletableFuture<Response> response,
      Duration deadline,
      boolean mayDisconnect,
      Predicate<Response> isExact) {}

  private final Report report;
  private final Map<String, Map<Outcome, Long>> countsByWorkload = new ConcurrentSkipListMap<>();

  public StressChecker(Report report) {
    this.report = report;
  }

  /**
   * Waits for the response to {@code call}, and records any violation. The deadline starts now,
   * since a reader starts that of a pipelined command only when it has room to read it.
   */
  Response checkCall(Call call) {
    Response response =
        call.response()
            .copy()
            .completeOnTimeout(TIMEOUT, call.deadline().toSeconds(), TimeUnit.SECONDS)
            .join();
    Outcome outcome = response.outcome();
    countsByWorkload
        .computeIfAbsent(call.workload(), _ -> new ConcurrentSkipListMap<>())
        .merge(outcome, 1L, Long::sum);
    if (response.equals(TIMEOUT)) {
      addViolation(Promise.AVAILABILITY, "no response by the deadline", call, response);
    } else if (outcome == Outcome.SUCCESS) {
      if (!call.isExact().test(response)) {
        addViolation(Promise.P4, "wrong answer", call, response);
      }
    } else if (outcome.isRefusal() || outcome == Outcome.OUTCOME_UNKNOWN) {
      if (response.value() <= 0) {
        addViolation(Promise.P9, "refusal without a retry hint", call, response);
      }
    } else if (outcome != Outcome.DISCONNECTED || !call.mayDisconnect()) {
      addViolation(Promise.ERROR_CODES, "unexpected " + outcome, call, response);
    }
    return response;
  }

  /** Returns how long a caller waits after {@code response}. */
  static Duration getRetryDelay(Response response) {
    return Duration.ofMillis(
        response.outcome() == Outcome.SUCCESS
            ? 10
            : response.outcome().isRefusal() ? response.value() : 200);
  }

  /** Repeats a request until it succeeds, which it must within {@link #LONG_DEADLINE}. */
  boolean requireSuccess(Supplier<Call> request) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Call call = request.get();
      Response response = checkCall(call);
      if (response.outcome() == Outcome.SUCCESS) {
        return true;
      }
      if (!response.allowsRetry() || System.nanoTime() - startNanos > LONG_DEADLINE.toNanos()) {
        addViolation(Promise.AVAILABILITY, "never succeeded", call, response);
        return false;
      }
      Thread.sleep(getRetryDelay(response));
    }
  }

  private void addViolation(Promise promise, String rule, Call call, Response response) {
    report.addViolation(
        promise,
        rule,
        "%tT %s: %.400s".formatted(System.currentTimeMillis(), call.workload(), response));
  }

  /** Adds the outcomes of each workload to the report. */
  public void reportCounts() {
    countsByWorkload.forEach(report::addMeasurement);
  }
}
