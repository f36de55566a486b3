package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks recovery from outages, and the failure rate while the store is degraded. Only the
 * scenarios that inject one fault at a time write the events that enable these checks. Unlike the
 * promises, they can fail on a machine that is too slow.
 */
final class AvailabilityChecker {
  private static final double MAX_FAILED_SHARE = 0.0001;

  private static final class FaultStatistics {
    final Event.Injection injection;
    final Map<Integer, Long> recoveryMicrosByReader = new TreeMap<>();
    long lastAnswerMicros;
    long queryCount;
    long failureCount;

    FaultStatistics(Event.Injection injection) {
      this.injection = injection;
    }
  }

  private final Map<String, Event.CacheChange> cacheChangeByOutage = new HashMap<>();
  private final Set<Integer> readerIndexes = new HashSet<>();
  private final List<FaultStatistics> outages = new ArrayList<>();
  private final List<FaultStatistics> degradations = new ArrayList<>();

  AvailabilityChecker(Trace trace) throws IOException {
    trace
        .readEvents(Event.CacheChange.class)
        .forEach(change -> cacheChangeByOutage.put(change.outageName(), change));
    for (Event.Injection injection : trace.readEvents(Event.Injection.class)) {
      if (cacheChangeByOutage.containsKey(injection.name())) {
        outages.add(new FaultStatistics(injection));
      } else if (injection.effect() == Event.Effect.DEGRADATION) {
        degradations.add(new FaultStatistics(injection));
      }
    }
  }

  void addQuery(QueryEvent event) {
    boolean isAnswered = event.response().outcome() == Outcome.SUCCESS;
    readerIndexes.add(event.readerIndex());
    for (FaultStatistics statistics : outages) {
      long sinceEndMicros = event.endMicros() - statistics.injection.endMicros();
      if (isAnswered && sinceEndMicros >= 0) {
        statistics.recoveryMicrosByReader.merge(event.readerIndex(), sinceEndMicros, Math::min);
      } else if (isAnswered) {
        statistics.lastAnswerMicros =
            Math.max(
                statistics.lastAnswerMicros,
                event.endMicros() - statistics.injection.startMicros());
      }
    }
    for (FaultStatistics statistics : degradations) {
      if (event.endMicros() >= statistics.injection.startMicros()
          && event.startMicros() <= statistics.injection.endMicros()) {
        statistics.queryCount++;
        statistics.failureCount += isAnswered ? 0 : 1;
      }
    }
  }

  void reportResults(Report report) {
    for (FaultStatistics statistics : outages) {
      long recoveryMicros =
          readerIndexes.stream()
              .mapToLong(index ->
                  statistics.recoveryMicrosByReader.getOrDefault(index, SegmentHistory.NEVER))
              .max()
              .orElse(SegmentHistory.NEVER);
      Event.CacheChange cache =
          Objects.requireNonNull(cacheChangeByOutage.get(statistics.injection.name()));
      report.addMeasurement(
          statistics.injection.name(),
          "last answer received after %d ms, every reader answered %d ms after the end, %d cached bytes lost, %d misses, %d fetches"
              .formatted(
                  statistics.lastAnswerMicros / 1000,
                  recoveryMicros / 1000,
                  cache.lostBytes(),
                  cache.missCount(),
                  cache.fetchCount()));
      if (recoveryMicros > QueryChecker.FRESHNESS_MICROS) {
        report.addViolation(
            Promise.AVAILABILITY, "reads resumed over 2 s after an outage", statistics.injection);
      }
      if (cache.lostBytes() > 0) {
        report.addViolation(
            Promise.AVAILABILITY, "a cache lost data in an outage", statistics.injection);
      }
      if (cache.missCount() > 0) {
        report.addViolation(
            Promise.AVAILABILITY, "warm caches missed after an outage", statistics.injection);
      }
      if (cache.fetchCount() > 0) {
        report.addViolation(
            Promise.AVAILABILITY, "warm caches fetched data after an outage", statistics.injection);
      }
    }
    for (FaultStatistics statistics : degradations) {
      report.addMeasurement(
          statistics.injection.name(),
          statistics.failureCount + " of " + statistics.queryCount + " checks failed");
      if (statistics.failureCount >= statistics.queryCount * MAX_FAILED_SHARE) {
        report.addViolation(
            Promise.AVAILABILITY, "0.01% of checks or more failed", statistics.injection);
      }
    }
  }
}
