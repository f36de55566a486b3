package io.roost.faults.check;

import io.roost.faults.model.Query;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Checks a whole trace against every promise. */
public final class TraceChecker {
  private final Report report = new Report();
  private final Map<Outcome, Long> countByOutcome = new EnumMap<>(Outcome.class);
  private final Map<Query.Kind, Long> answerCountByKind = new EnumMap<>(Query.Kind.class);
  private final Map<QueryEvent.Protocol, Long> answerCountByProtocol =
      new EnumMap<>(QueryEvent.Protocol.class);
  private long maxAnswerMicros;

  private TraceChecker() {}

  public static Report checkTrace(Trace trace) throws IOException {
    var checker = new TraceChecker();
    checker.checkRequests(trace);
    checker.checkForbiddenRequests(trace.readEvents(Event.ForbiddenRequest.class));
    checker.checkProcesses(trace);
    checker.checkDiskUse(trace.readEvents(Event.DiskUse.class));
    return checker.report;
  }

  private void checkRequests(Trace trace) throws IOException {
    report.addMeasurement(
        "Faults", countByKey(trace.readEvents(Event.Injection.class), Event.Injection::name));
    var faults = new FaultTimeline(trace);
    List<Event.Attempt> attempts = trace.readEvents(Event.Attempt.class);
    var stored =
        new StoredHistories(trace.readEvents(Event.StoredVersion.class), attempts, faults, report);
    List<SegmentHistory> histories = stored.getHistories();
    var publishChecker = new PublishChecker(stored, faults, report);
    publishChecker.checkAttempts(attempts);
    publishChecker.checkPointerReads(trace.readEvents(Event.PointerRead.class));
    var retentionChecker = new RetentionChecker(trace, report);
    checkWrites(trace, histories, faults, retentionChecker);
    trace
        .readEvents(Event.Listing.class)
        .forEach(listing -> retentionChecker.checkListing(listing, histories));
    var queryChecker = new QueryChecker(faults, histories, retentionChecker, report);
    var availabilityChecker = new AvailabilityChecker(trace);
    var fleetChecker = new FleetChecker(trace);
    trace.forEachQuery(event -> {
      countQuery(event);
      queryChecker.checkQuery(event);
      availabilityChecker.addQuery(event);
      fleetChecker.addQuery(event);
    });
    if (answerCountByKind.isEmpty()) {
      report.addViolation(Promise.AVAILABILITY, "no query was answered", countByOutcome);
    }
    report.addMeasurement("Checked queries", countByOutcome);
    report.addMeasurement("Answers by kind", answerCountByKind);
    report.addMeasurement("Answers by protocol", answerCountByProtocol);
    report.addMeasurement("Longest answered query (s)", maxAnswerMicros / 1_000_000);
    retentionChecker.reportMeasurements();
    queryChecker.reportMeasurements();
    availabilityChecker.reportResults(report);
    fleetChecker.reportResults(report);
  }

  private void checkWrites(
      Trace trace, List<SegmentHistory> histories, FaultTimeline faults, RetentionChecker retention)
      throws IOException {
    var coverage = new Coverage();
    Map<String, UpdateHistory> updateHistories =
        UpdateChecker.checkUpdates(trace, faults, coverage, report);
    new BackupChecker(histories, updateHistories, faults, coverage, report).checkBackups(trace);
    EventTimeChecker.checkSegments(trace, faults, retention, coverage, report);
    // Not every scenario has this workload.
    if (!updateHistories.isEmpty()) {
      UpdateChecker.reportMeasurements(trace, report);
      coverage.reportResults(report);
    }
  }

  private void countQuery(QueryEvent event) {
    countByOutcome.merge(event.response().outcome(), 1L, Long::sum);
    if (event.response().outcome() == Outcome.SUCCESS) {
      answerCountByKind.merge(event.query().kind(), 1L, Long::sum);
      answerCountByProtocol.merge(event.protocol(), 1L, Long::sum);
      maxAnswerMicros = Math.max(maxAnswerMicros, event.endMicros() - event.startMicros());
    }
  }

  private void checkForbiddenRequests(List<Event.ForbiddenRequest> requests) {
    for (Event.ForbiddenRequest request : requests) {
      Outcome outcome = request.response().outcome();
      if (!request.lacksToken()) {
        if (outcome == Outcome.SUCCESS || outcome == Outcome.OUTCOME_UNKNOWN) {
          report.addViolation(Promise.P4, "result of another store was published", request);
        }
      } else if (outcome != Outcome.UNAUTHENTICATED
          && outcome != Outcome.OVERLOADED
          && outcome != Outcome.DISCONNECTED) {
        report.addViolation(
            Promise.AUTHENTICATION, "request without its token was accepted", request);
      }
    }
    report.addMeasurement(
        "Forbidden requests",
        countByKey(requests, request -> request.name() + " " + request.response().outcome()));
  }

  private void checkProcesses(Trace trace) throws IOException {
    Map<String, Long> peakMibByProcess = new TreeMap<>();
    for (Event.Memory memory : trace.readEvents(Event.Memory.class)) {
      peakMibByProcess.merge(
          memory.process(), Math.ceilDiv(memory.peakBytes(), 1 << 20), Math::max);
      if (memory.peakBytes() > memory.limitBytes()) {
        report.addViolation(Promise.P9, "resident memory exceeds the limit", memory);
      }
    }
    report.addMeasurement("Peak resident memory (MiB)", peakMibByProcess);
    trace
        .readEvents(Event.Crash.class)
        .forEach(
            crash -> report.addViolation(Promise.P9, "service crashed or did not recover", crash));
  }

  private void checkDiskUse(List<Event.DiskUse> samples) {
    Map<String, Long> peakMibByProcess = new TreeMap<>();
    for (Event.DiskUse sample : samples) {
      peakMibByProcess.put(sample.process(), Math.ceilDiv(sample.usedBytes(), 1 << 20));
      if (sample.usedBytes() > sample.limitBytes()) {
        report.addViolation(Promise.P9, "disk use exceeds the limit", sample);
      }
    }
    report.addMeasurement("Peak disk use (MiB)", peakMibByProcess);
  }

  static <T> Map<String, Long> countByKey(List<T> items, Function<T, Object> keyFunction) {
    Map<String, Long> counts = new TreeMap<>();
    items.forEach(item -> counts.merge(keyFunction.apply(item).toString(), 1L, Long::sum));
    return counts;
  }
}
