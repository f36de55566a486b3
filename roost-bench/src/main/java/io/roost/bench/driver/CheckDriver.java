package io.roost.bench.driver;

import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.Timing;
import io.roost.bench.workload.CheckRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Sends checks open-loop: no answer is awaited before the next check is due, and latency runs from
 * the scheduled time. So a stall anywhere, this driver included, counts against every check that it
 * delays.
 */
final class CheckDriver {
  private static final int MAX_PENDING_CALLS = 500_000;
  private static final long LATE_NANOS = 1_000_000;

  private final RunContext run;
  private final CheckClient client;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_CALLS);

  CheckDriver(RunContext run, CheckClient client) {
    this.run = run;
    this.client = client;
  }

  /** Returns when every check that is scheduled inside the run has been recorded. */
  void sendChecks(Supplier<CheckRequest> requests) {
    RunClock.reduceTimerSlack();
    for (CheckRequest request = requests.get();
        request.timeNanos() < run.endNanos;
        request = requests.get()) {
      sendCheck(request);
    }
    pendingPermits.acquireUninterruptibly(MAX_PENDING_CALLS);
  }

  private void sendCheck(CheckRequest request) {
    long scheduledNanos = request.timeNanos();
    long sentNanos = run.clock.sleepUntil(scheduledNanos);
    run.recorder.recordTiming(Timing.SCHEDULING_LAG, scheduledNanos, sentNanos);
    if (sentNanos - scheduledNanos > LATE_NANOS) {
      run.recorder.recordMetric(RunClock.toSecond(scheduledNanos), Metric.LATE_CHECKS, 1);
    }
    if (!pendingPermits.tryAcquire()) {
      String message = "the driver has " + MAX_PENDING_CALLS + " unanswered calls";
      run.recorder.recordFailedCheck(request, new RoostException(ErrorCode.OVERLOADED, message));
      return;
    }
    var _ =
        client
            .sendCheck(request.query(), request.ids())
            .handle((answer, failure) -> {
              if (failure == null) {
                recordAnswer(request, sentNanos, answer);
              } else {
                run.recorder.recordFailedCheck(request, failure);
                pendingPermits.release();
              }
              return true;
            });
  }

  private void recordAnswer(CheckRequest request, long sentNanos, CheckAnswer answer) {
    run.recorder.recordCheck(request, run.clock.getNanos());
    if (request.ids().length == 1) {
      verifyAnswer(request, sentNanos, answer);
    } else {
      // The oracle's time for a batch would delay the other replies of the client's I/O thread.
      ForkJoinPool.commonPool().execute(() -> verifyAnswer(request, sentNanos, answer));
    }
  }

  private void verifyAnswer(CheckRequest request, long sentNanos, CheckAnswer answer) {
    try {
      run.verifier.verifyCheck(request.query(), request.ids(), sentNanos, answer);
    } catch (RuntimeException unverified) {
      run.recorder.recordFailure(Outcome.FAILED_TASK, sentNanos, unverified);
    }
    pendingPermits.release();
  }
}
