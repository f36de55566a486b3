package io.roost.bench.driver;

import io.roost.bench.report.Outcome;
import io.roost.bench.report.Timing;
import io.roost.bench.workload.Count;
import io.roost.bench.workload.Query;
import io.roost.client.RoostClient;
import io.roost.protocol.RoostException;
import java.util.List;

/** Sends counts through the Java client. */
final class CountDriver {
  private final RunContext run;
  private final RoostClient client;

  CountDriver(RunContext run, RoostClient client) {
    this.run = run;
    this.client = client;
  }

  void startCounts(List<Count> counts) {
    for (Count count : counts) {
      run.clock.sleepUntil(count.timeNanos());
      run.startTask("count", () -> runCount(count.query(), Timing.COUNT));
    }
  }

  /** Runs one count to its end and returns whether it was answered. */
  boolean runCount(Query query, Timing timing) {
    long sentNanos = run.clock.getNanos();
    try {
      var answer = client.count(query.expression());
      run.recorder.recordTiming(timing, sentNanos, run.clock.getNanos());
      run.verifier.verifyCount(query, sentNanos, answer.getValue(), answer.getVersions());
      return true;
    } catch (RoostException failure) {
      Outcome outcome =
          run.isFleetWarm(sentNanos) ? Outcome.FAILED_COUNT : Outcome.FAILED_WARM_UP_COUNT;
      run.recorder.recordFailure(outcome, sentNanos, failure);
      return false;
    }
  }
}
