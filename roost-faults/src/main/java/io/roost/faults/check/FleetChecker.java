package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.List;

/** Checks that the fleet has one planner, all members and normal misses soon after a fault. */
final class FleetChecker {
  private static final long MAX_RECOVERY_MICROS = 30_000_000;

  private final List<Event.FleetRecovery> recoveries;
  private final long[] queryCounts;
  private final long[] failureCounts;

  FleetChecker(Trace trace) throws IOException {
    recoveries = trace.readEvents(Event.FleetRecovery.class);
    queryCounts = new long[recoveries.size()];
    failureCounts = new long[recoveries.size()];
  }

  /** Attributes a query of a routing client to the last fault that started before its end. */
  void addQuery(QueryEvent event) {
    int index = recoveries.size() - 1;
    while (index >= 0 && recoveries.get(index).startMicros() > event.endMicros()) {
      index--;
    }
    if (index >= 0 && event.readerIndex() == Trace.ANY_READER) {
      queryCounts[index]++;
      failureCounts[index] += event.response().allowsRetry() ? 1 : 0;
    }
  }

  void reportResults(Report report) {
    for (int index = 0; index < recoveries.size(); index++) {
      Event.FleetRecovery recovery = recoveries.get(index);
      report.addMeasurement(
          "Recovery from " + recovery.faultName(),
          "one planner after %d ms, all members after %d ms, misses at most %.2f%% after %d ms; up to %d planners; %d of %d routed queries failed"
              .formatted(
                  recovery.plannerMicros() / 1000,
                  recovery.membersMicros() / 1000,
                  100 * recovery.maxMissShare(),
                  recovery.missesMicros() / 1000,
                  recovery.maxPlannerCount(),
                  failureCounts[index],
                  queryCounts[index]));
      checkDelay(report, "the fleet lacked a single planner", recovery.plannerMicros(), recovery);
      checkDelay(report, "a member list was incomplete", recovery.membersMicros(), recovery);
      checkDelay(report, "misses were above normal", recovery.missesMicros(), recovery);
    }
  }

  private static void checkDelay(
      Report report, String symptom, long delayMicros, Event.FleetRecovery recovery) {
    if (delayMicros > MAX_RECOVERY_MICROS) {
      report.addViolation(Promise.AVAILABILITY, symptom + " over 30 s after a fault", recovery);
    }
  }
}
