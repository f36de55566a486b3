package io.roost.faults.check;

import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that an object disappears only after its version has been replaced for 10 minutes. */
final class RetentionChecker {
  private static final long RETENTION_MICROS = 600_000_000;

  /** libfaketime rereads its offset once a second, so an older offset may still be in effect. */
  private static final long CLOCK_UPDATE_MICROS = 2_000_000;

  private final Report report;
  private final List<Event.StoreClock> storeClockChanges;
  private final Set<String> collectedVersions = new HashSet<>();
  private long minAgeMicros = SegmentHistory.NEVER;

  RetentionChecker(Trace trace, Report report) throws IOException {
    this.report = report;
    storeClockChanges = trace.readEvents(Event.StoreClock.class);
  }

  /** Finds early deletions that the readers' caches hide from queries. */
  void checkListing(Event.Listing listing, List<SegmentHistory> histories) {
    for (Segment segment : Segment.ALL) {
      SegmentHistory history = histories.get(segment.index());
      Set<Long> listedVersions = listing.versionsBySegment().getOrDefault(segment.name(), Set.of());
      for (long version = history.findAcknowledgedVersion(listing.startMicros());
          version > 0;
          version--) {
        String reference = segment.name() + "@" + version;
        if (history.getContent(version) != null
            && !listedVersions.contains(version)
            && collectedVersions.add(reference)) {
          checkAge(
              "object is missing",
              history.getStartMicros(version + 1),
              listing.endMicros(),
              segment.hasRealTimeRetention(),
              reference + " at endMicros=" + listing.endMicros());
        }
      }
    }
  }

  void checkMissingObject(
      String symptom, long replacementMicros, long observationMicros, Object evidence) {
    checkAge(symptom, replacementMicros, observationMicros, false, evidence);
  }

  /** Clock advances count unless {@code isRealTime}, since they then simulate elapsed time. */
  private void checkAge(
      String symptom,
      long replacementMicros,
      long observationMicros,
      boolean isRealTime,
      Object evidence) {
    if (replacementMicros > observationMicros) {
      report.addViolation(Promise.P2, symptom + " for a current version", evidence);
      return;
    }
    long ageMicros =
        isRealTime
            ? observationMicros - replacementMicros
            : measureStoreMicros(replacementMicros, observationMicros);
    minAgeMicros = Math.min(minAgeMicros, ageMicros);
    if (ageMicros < RETENTION_MICROS) {
      report.addViolation(Promise.P10, symptom + " within 10 minutes of the replacement", evidence);
    }
  }

  void reportMeasurements() {
    report.addMeasurement("Collected versions", collectedVersions.size());
    if (minAgeMicros != SegmentHistory.NEVER) {
      report.addMeasurement(
          "Shortest time from replacement to deletion (s, store clock)", minAgeMicros / 1_000_000);
    }
  }

  /** Returns the most that the store's clock can have advanced within an interval. */
  private long measureStoreMicros(long startMicros, long endMicros) {
    long minOffsetSeconds = 0;
    long maxGainSeconds = 0;
    for (Event.StoreClock change : storeClockChanges) {
      if (change.timeMicros() < startMicros - CLOCK_UPDATE_MICROS) {
        minOffsetSeconds = change.offsetSeconds();
      } else if (change.timeMicros() <= endMicros) {
        minOffsetSeconds = Math.min(minOffsetSeconds, change.offsetSeconds());
        maxGainSeconds = Math.max(maxGainSeconds, change.offsetSeconds() - minOffsetSeconds);
      }
    }
    return Math.max(0, endMicros - startMicros) + maxGainSeconds * 1_000_000;
  }
}
