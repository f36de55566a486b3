package io.roost.bench.driver;

import io.roost.bench.report.RunSettings;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Measures the latency floor with open-loop round trips to random echo servers: at the calls' rate
 * before second 0, and at a low rate from then on.
 */
final class EchoDriver {
  private static final double RATE_SHARE_UNDER_LOAD = 0.02;

  private final RunContext run;
  private final EchoClient client;

  EchoDriver(RunContext run, EchoClient client) {
    this.run = run;
    this.client = client;
  }

  /**
   * Returns how long before second 0 the echo starts. The first third is an unrecorded warm-up, in
   * which the rate rises gradually: code that is not yet compiled would leave a backlog.
   */
  static int getLeadSeconds(RunSettings settings) {
    return Math.ceilDiv(3 * settings.echoSeconds(), 2);
  }

  /** Returns when every echo has been recorded. */
  void sendEchoes() {
    RunClock.reduceTimerSlack();
    var random = ThreadLocalRandom.current();
    var completions = new Semaphore(0);
    long pendingCount = 0;
    double idleGapNanos =
        1e9 * run.settings.countDrivers() / run.settings.traffic().getCallsPerSecond();
    long timeNanos = -TimeUnit.SECONDS.toNanos(getLeadSeconds(run.settings));
    while (timeNanos < run.endNanos) {
      long scheduledNanos = timeNanos;
      run.clock.sleepUntil(scheduledNanos);
      var _ =
          client
              .sendEcho(random.nextInt(client.getServerCount()))
              .whenComplete((_, failure) -> {
                run.recorder.recordEcho(scheduledNanos, run.clock.getNanos(), failure);
                completions.release();
              });
      pendingCount += 1 - completions.drainPermits();
      timeNanos += Math.round(random.nextExponential() * idleGapNanos / getRateShare(timeNanos));
    }
    completions.acquireUninterruptibly(Math.toIntExact(pendingCount));
  }

  private double getRateShare(long timeNanos) {
    if (timeNanos >= 0) {
      return RATE_SHARE_UNDER_LOAD;
    }
    int leadSeconds = getLeadSeconds(run.settings);
    double progress = (timeNanos / 1e9 + leadSeconds) / (leadSeconds - run.settings.echoSeconds());
    return Math.clamp(progress * progress, RATE_SHARE_UNDER_LOAD, 1);
  }
}
