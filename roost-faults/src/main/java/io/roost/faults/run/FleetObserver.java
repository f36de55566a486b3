package io.roost.faults.run;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.HttpCalls;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;

/** Finds the planner and measures the fleet's recovery, through the readers' metrics. */
record FleetObserver(Testbed testbed) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration METRICS_TIMEOUT = Duration.ofSeconds(3);

  /** Exceeds the lease, so that a fault whose effect comes late is not taken for harmless. */
  private static final long STABLE_MICROS = 6_000_000;

  private static final long RECOVERY_TIMEOUT_MICROS = 60_000_000;

  private record Sample(
      List<Integer> plannerIndexes, int completeCount, long hitCount, long missCount) {
    /** Returns 1 if there was no probe. */
    double getMissShare(Sample previous) {
      long newMissCount = missCount - previous.missCount;
      long probeCount = newMissCount + hitCount - previous.hitCount;
      return probeCount > 0 ? (double) newMissCount / probeCount : 1;
    }
  }

  /** Returns the index of a reader that is the planner, or {@code defaultIndex} if none is. */
  int findPlanner(int defaultIndex) throws InterruptedException {
    return readSample().plannerIndexes().stream().findFirst().orElse(defaultIndex);
  }

  double measureMissShare(Duration duration) throws InterruptedException {
    Sample first = readSample();
    Thread.sleep(duration);
    return readSample().getMissShare(first);
  }

  /**
   * Runs {@code fault}, and records the time from its end until the fleet is stable.
   *
   * @param maxMissShare the largest normal share of misses in a second; 1 for a fleet without load
   */
  void recordRecovery(String faultName, double maxMissShare, TaskGroup.Task fault)
      throws IOException, InterruptedException {
    long startMicros = testbed.trace.getTimeMicros();
    var maxPlannerCount = new AtomicInteger();
    long endMicros;
    try (var sampling = new TaskGroup()) {
      sampling.startLoop(
          "planner-observer",
          SAMPLE_INTERVAL,
          () -> maxPlannerCount.accumulateAndGet(readSample().plannerIndexes().size(), Math::max));
      fault.run();
      endMicros = testbed.trace.getTimeMicros();
    }
    long plannerMicros = 0;
    long membersMicros = 0;
    long missesMicros = 0;
    long elapsedMicros;
    List<Float> missShares = new ArrayList<>();
    Sample previous = readSample();
    do {
      Thread.sleep(SAMPLE_INTERVAL);
      Sample sample = readSample();
      elapsedMicros = testbed.trace.getTimeMicros() - endMicros;
      if (previous.plannerIndexes().size() != 1
          || !sample.plannerIndexes().equals(previous.plannerIndexes())) {
        plannerMicros = elapsedMicros;
      }
      if (Math.min(previous.completeCount(), sample.completeCount()) < testbed.readers.size()) {
        membersMicros = elapsedMicros;
      }
      missShares.add((float) sample.getMissShare(previous));
      if (missShares.getLast() > maxMissShare) {
        missesMicros = elapsedMicros;
      }
      previous = sample;
    } while (elapsedMicros < RECOVERY_TIMEOUT_MICROS
        && elapsedMicros - Math.max(plannerMicros, Math.max(membersMicros, missesMicros))
            < STABLE_MICROS);
    testbed.trace.writeEvent(
        new Event.FleetRecovery(
            faultName,
            startMicros,
            endMicros,
            maxPlannerCount.get(),
            plannerMicros,
            membersMicros,
            missesMicros,
            maxMissShare,
            missShares));
  }

  private Sample readSample() throws InterruptedException {
    List<Integer> plannerIndexes = new ArrayList<>();
    int completeCount = 0;
    long hitCount = 0;
    long missCount = 0;
    for (ManagedProcess reader : testbed.readers) {
      ToLongFunction<String> metrics;
      try {
        metrics = HttpCalls.readMetrics(reader.getUri(), METRICS_TIMEOUT);
      } catch (IOException _) {
        // A reader that is down or paused has no complete member list.
        continue;
      }
      if (metrics.applyAsLong("roost_planner") == 1) {
        plannerIndexes.add(testbed.readers.indexOf(reader));
      }
      completeCount += metrics.applyAsLong("roost_members") == testbed.readers.size() ? 1 : 0;
      hitCount += metrics.applyAsLong("roost_cache_hits_total");
      missCount += metrics.applyAsLong(Observer.CACHE_MISSES);
    }
    return new Sample(plannerIndexes, completeCount, hitCount, missCount);
  }
}
