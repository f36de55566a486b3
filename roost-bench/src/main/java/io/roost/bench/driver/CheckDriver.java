package io.roost.bench.driver;

import io.roost.bench.report.Metric;
import io.roost.bench.report.Outcome;
import io.roost.bench.report.Timing;
import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.CheckStream;
import io.roost.bench.workload.Query;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.concurrent.Semaphore;

/**
 * Sends checks open-loop: no answer is awaited before the next check is due, and latency runs from
 * the scheduled time. So a stall anywhere, this driver included, counts against every check that it
 * delays.
 */
final class CheckDriver {
  private static final int MAX_PENDING_CHECKS = 500_000;
  private static final long LATE_NANOS = 1_000_000;

  private final RunContext run;
  private final CheckClient client;
  private final Semaphore pendingPermits = new Semaphore(MAX_PENDING_CHECKS);

  CheckDriver(RunContext run, CheckClient client) {
    this.run = run;
    this.client = client;
  }

  /** Returns when every check that is scheduled inside the run has been recorded. */
  void sendChecks(CheckStream checks) {
    RunClock.reduceTimerSlack();
    for (checks.advance(); checks.getTimeNanos() < run.endNanos; checks.advance()) {
      sendCheck(checks.getKind(), checks.getQuery(), checks.getId(), checks.getTimeNanos());
    }
    pendingPermits.acquireUninterruptibly(MAX_PENDING_CHECKS);
  }

  private void sendCheck(CheckKind kind, Query query, long id, long scheduledNanos) {
    long sentNanos = run.clock.sleepUntil(scheduledNanos);
    run.recorder.recordTiming(Timing.SCHEDULING_LAG, scheduledNanos, sentNanos);
    if (sentNanos - scheduledNanos > LATE_NANOS) {
      run.recorder.recordMetric(RunClock.toSecond(scheduledNanos), Metric.LATE_CHECKS, 1);
    }
    if (!pendingPermits.tryAcquire()) {
      String message = "the driver has " + MAX_PENDING_CHECKS + " unanswered checks";
      run.recorder.recordFailedCheck(
          kind, scheduledNanos, new RoostException(ErrorCode.OVERLOADED, message));
      return;
    }
    var _ =
        client
            .sendCheck(query, id)
            .handle((answer, failure) -> {
              try {
                if (answer != null) {
                  run.recorder.recordCheck(kind, scheduledNanos, run.clock.getNanos());
                  run.verifier.verifyCheck(query, id, sentNanos, answer);
                } else if (failure != null) {
                  run.recorder.recordFailedCheck(kind, scheduledNanos, failure);
                }
              } catch (RuntimeException unverified) {
                run.recorder.recordFailure(Outcome.FAILED_TASK, sentNanos, unverified);
              }
              pendingPermits.release();
              return kind;
            });
  }
}
