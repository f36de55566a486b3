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

  private static final class Tally {
    final Event.Injection injection;
    final Map<Integer, Long> recoveryMicrosByReader = new TreeMap<>();
    long lastAnswerMicros;
    long queryCount;
    long failureCount;

    Tally(Event.Injection injection) {
      this.injection = injection;
    }
  }

  private final Map<String, Event.CacheChange> cacheChangeByOutage = new HashMap<>();
  private final Set<Integer> readerIndexes = new HashSet<>();
  private final List<Tally> outages = new ArrayList<>();
  private final List<Tally> degradations = new ArrayList<>();

  AvailabilityChecker(Trace trace) throws IOException {
    trace
        .readEvents(Event.CacheChange.class)
        .forEach(change -> cacheChangeByOutage.put(change.outageName(), change));
    for (Event.Injection injection : trace.readEvents(Event.Injection.class)) {
      if (cacheChangeByOutage.containsKey(injection.name())) {
        outages.add(new Tally(injection));
      } else if (injection.effect() == Event.Effect.DEGRADATION) {
        degradations.add(new Tally(injection));
      }
    }
  }

  void addQuery(QueryEvent event) {
    boolean isAnswered = event.response().outcome() == Outcome.SUCCESS;
    readerIndexes.add(event.readerIndex());
    for (Tally tally : outages) {
      long sinceEndMicros = event.endMicros() - tally.injection.endMicros();
      if (isAnswered && sinceEndMicros >= 0) {
        tally.recoveryMicrosByReader.merge(event.readerIndex(), sinceEndMicros, Math::min);
      } else if (isAnswered) {
        tally.lastAnswerMicros =
            Math.max(tally.lastAnswerMicros, event.endMicros() - tally.injection.startMicros());
      }
    }
    for (Tally tally : degradations) {
      if (event.endMicros() >= tally.injection.startMicros()
          && event.startMicros() <= tally.injection.endMicros()) {
        tally.queryCount++;
        tally.failureCount += isAnswered ? 0 : 1;
      }
    }
  }

  void reportResults(Report report) {
    for (Tally tally : outages) {
      long recoveryMicros =
          readerIndexes.stream()
              .mapToLong(
                  index -> tally.recoveryMicrosByReader.getOrDefault(index, SegmentHistory.NEVER))
              .max()
              .orElse(SegmentHistory.NEVER);
      Event.CacheChange cache =
          Objects.requireNonNull(cacheChangeByOutage.get(tally.injection.name()));
      report.addMeasurement(
          tally.injection.name(),
          "last answer received after %d ms, every reader answered %d ms after the end, %d cached bytes lost, %d misses"
              .formatted(
                  tally.lastAnswerMicros / 1000,
                  recoveryMicros / 1000,
                  cache.lostBytes(),
                  cache.missCount()));
      if (recoveryMicros > QueryChecker.FRESHNESS_MICROS) {
        report.addViolation(
            Promise.AVAILABILITY, "reads resumed over 2 s after an outage", tally.injection);
      }
      if (cache.lostBytes() > 0) {
        report.addViolation(
            Promise.AVAILABILITY, "a cache lost data in an outage", tally.injection);
      }
    }
    for (Tally tally : degradations) {
      report.addMeasurement(
          tally.injection.name(),
          tally.failureCount + " of " + tally.queryCount + " checks failed");
      if (tally.failureCount >= tally.queryCount * MAX_FAILED_SHARE) {
        report.addViolation(
            Promise.AVAILABILITY, "0.01% of checks or more failed", tally.injection);
      }
    }
  }
}
