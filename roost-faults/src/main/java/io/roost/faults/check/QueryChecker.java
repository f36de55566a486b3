package io.roost.faults.check;

import io.roost.faults.model.Content;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Checks each response against the segments' histories and the injected faults.
 *
 * <p>A reader acts at an unknown instant between a query's start and end. Every rule uses the bound
 * under which a violation is certain, so a slow machine cannot cause a false report. The only
 * tolerance is {@link #DELIVERY_MICROS}.
 */
final class QueryChecker {
  static final long FRESHNESS_MICROS = 2_000_000;

  /** A query can join a shared fetch whose earlier attempts were damaged before it started. */
  static final long SHARED_FETCH_MICROS = 10_000_000;

  /** The time from a reader's last test of the store until the client has parsed the answer. */
  private static final long DELIVERY_MICROS = 1_000_000;

  /** An HTTP pool may still hold a closed connection. A RESP client records its own interval. */
  private static final long RECONNECT_MICROS = 3_000_000;

  private final Report report;
  private final List<SegmentHistory> histories;
  private final FaultTimeline faults;
  private final RetentionChecker retention;
  private long maxVisibilityDelayMicros;
  private long maxOutageAnswerMicros;
  private long maxOutageReceiptMicros;
  private long missingHintCount;
  private long mixedPinCount;

  QueryChecker(
      FaultTimeline faults,
      List<SegmentHistory> histories,
      RetentionChecker retention,
      Report report) {
    this.report = report;
    this.histories = histories;
    this.faults = faults;
    this.retention = retention;
  }

  void checkQuery(QueryEvent event) {
    List<Operand> operands = event.query().operands();
    Outcome outcome = event.response().outcome();
    if (event.query().hasMixedPins() && !outcome.isRefusal() && outcome != Outcome.DISCONNECTED) {
      mixedPinCount++;
      if (outcome != Outcome.INVALID_ARGUMENT) {
        report.addViolation(Promise.P4, "mixed pins were not refused as invalid_argument", event);
      }
      return;
    }
    switch (outcome) {
      case SUCCESS -> {
        checkAnswer(event);
        checkOutages(event);
      }
      case SEGMENT_NOT_FOUND -> {
        if (operands.stream().noneMatch(operand -> canBeDeleted(event, operand))) {
          report.addViolation(Promise.P6, "segment_not_found for existing segments", event);
        }
        checkOutages(event);
      }
      case VERSION_NOT_FOUND -> {
        if (operands.stream().noneMatch(operand -> canBeUnpublished(event, operand))) {
          report.addViolation(Promise.P7, "version_not_found for existing versions", event);
        }
      }
      case VERSION_EXPIRED -> checkExpiry(event, "version_expired");
      case OVERLOADED, STORE_UNAVAILABLE, READER_UNAVAILABLE -> {
        if (event.response().value() <= 0) {
          missingHintCount++;
          report.addViolation(Promise.P9, "refusal without a retry hint", event);
        }
      }
      case CORRUPT_DATA -> {
        if (!overlapsFault(event, Event.Effect.CORRUPTION, SHARED_FETCH_MICROS)
            && operands.stream().noneMatch(operand -> hasDamagedPointer(event, operand))) {
          report.addViolation(Promise.P2, "corrupt_data although no bytes were damaged", event);
        }
      }
      case DISCONNECTED -> checkDisconnection(event);
      case MALFORMED -> report.addViolation(Promise.P4, "malformed response", event);
      default -> report.addViolation(Promise.ERROR_CODES, "unexpected query error", event);
    }
  }

  void reportMeasurements() {
    report.addMeasurement(
        "Largest delay from acknowledgement to visibility (ms)", maxVisibilityDelayMicros / 1000.0);
    report.addMeasurement(
        "Latest start of an answered query in an outage (ms)", maxOutageAnswerMicros / 1000.0);
    report.addMeasurement(
        "Latest receipt of an answer in an outage (ms)", maxOutageReceiptMicros / 1000.0);
    report.addMeasurement("Refusals without a retry hint", missingHintCount);
    report.addMeasurement("Queries with mixed pins", mixedPinCount);
  }

  private void checkAnswer(QueryEvent event) {
    List<Content> contents = new ArrayList<>();
    for (Operand operand : event.query().operands()) {
      long version = event.response().versions().get(contents.size());
      SegmentHistory history = getHistory(operand);
      Content content = history.getContent(version);
      if (content == null || history.getStartMicros(version) > event.endMicros()) {
        report.addViolation(Promise.P2, "answer from an unpublished or deleted version", event);
        return;
      }
      contents.add(content);
      checkVersion(event, operand, version);
    }
    if (Oracle.computeAnswer(event.query(), contents) != event.response().value()) {
      if (overlapsFault(event, Event.Effect.CORRUPTION, SHARED_FETCH_MICROS)) {
        report.addViolation(Promise.P5, "wrong answer while bytes were damaged", event);
      } else {
        report.addViolation(Promise.P4, "wrong answer", event);
      }
    }
  }

  private void checkVersion(QueryEvent event, Operand operand, long version) {
    if (operand.constraint() == Operand.Constraint.PINNED) {
      if (version != operand.version()) {
        report.addViolation(Promise.P4, "answer from another version than the pinned one", event);
      }
      return;
    }
    long staleMicros =
        event.startMicros() - getHistory(operand).getAcknowledgementMicros(version + 1);
    maxVisibilityDelayMicros = Math.max(maxVisibilityDelayMicros, staleMicros);
    if (staleMicros > FRESHNESS_MICROS) {
      report.addViolation(Promise.P6, "stale version over 2 s after an acknowledgement", event);
    }
    if (version >= operand.version()) {
      return;
    }
    if (operand.constraint() != Operand.Constraint.SERVED_BY_READER) {
      report.addViolation(Promise.P7, "version is older than the last-seen one", event);
    } else if (!overlapsFault(event, Event.Effect.RESTART, 0)) {
      report.addViolation(Promise.P2, "reader moved a segment backward", event);
    }
  }

  private void checkOutages(QueryEvent event) {
    for (Event.Injection outage : faults.getInjections(Event.Effect.OUTAGE)) {
      if (outage.affectsReader(event.readerIndex()) && event.endMicros() < outage.endMicros()) {
        long elapsedMicros = event.startMicros() - outage.startMicros();
        maxOutageAnswerMicros = Math.max(maxOutageAnswerMicros, elapsedMicros);
        maxOutageReceiptMicros =
            Math.max(maxOutageReceiptMicros, event.endMicros() - outage.startMicros());
        if (elapsedMicros > FRESHNESS_MICROS) {
          report.addViolation(Promise.P8, "answer over 2 s into an outage", List.of(outage, event));
        } else if (isReceivedLate(event, outage)) {
          report.addViolation(Promise.P8, "late answer in an outage", List.of(outage, event));
        }
      }
    }
  }

  private boolean isReceivedLate(QueryEvent event, Event.Injection outage) {
    boolean usesOtherReaders =
        event.query().kind() == Query.Kind.PAGES || event.query().kind() == Query.Kind.SLOW_PAGES;
    long deadlineMicros = outage.startMicros() + FRESHNESS_MICROS;
    long stallMicros =
        faults.sumOverlapMicros(Event.Effect.CLIENT_STALL, deadlineMicros, event.endMicros());
    return event.endMicros() - stallMicros > deadlineMicros + DELIVERY_MICROS
        && (outage.readerIndex() == Trace.ANY_READER || !usesOtherReaders)
        && !overlapsFault(event, Event.Effect.PAUSE, 0)
        && !(event.protocol() == QueryEvent.Protocol.JAVA_CLIENT
            && overlapsFault(event, Event.Effect.NETWORK_CUT, 0));
  }

  private void checkDisconnection(QueryEvent event) {
    if (Stream.of(Event.Effect.RESTART, Event.Effect.STARTUP, Event.Effect.FLOOD)
        .anyMatch(effect ->
            overlapsFault(
                event, effect, Math.max(RECONNECT_MICROS, event.response().value() * 1000)))) {
      return;
    }
    Query.Kind kind = event.query().kind();
    if (kind != Query.Kind.TEXT_EXPORT && kind != Query.Kind.ROARING_EXPORT) {
      report.addViolation(Promise.P9, "disconnection without a fault", event);
    } else if (Stream.of(Event.Effect.OUTAGE, Event.Effect.READ_FAILURE, Event.Effect.PAUSE)
            .noneMatch(effect -> overlapsFault(event, effect, FRESHNESS_MICROS))
        && !overlapsFault(event, Event.Effect.CORRUPTION, SHARED_FETCH_MICROS)) {
      // An export reports every error by closing, and only this one needs no fault.
      checkExpiry(event, "truncated export");
    }
  }

  private boolean pinsSkippedVersion(Operand operand) {
    return operand.constraint() == Operand.Constraint.PINNED
        && getHistory(operand).isSkipped(operand.version());
  }

  private void checkExpiry(QueryEvent event, String symptom) {
    if (event.query().operands().stream().anyMatch(this::pinsSkippedVersion)) {
      return;
    }
    long replacementMicros = SegmentHistory.NEVER;
    for (Operand operand : event.query().operands()) {
      long successor = findOldestAllowedVersion(event, operand) + 1;
      replacementMicros =
          Math.min(replacementMicros, getHistory(operand).getStartMicros(successor));
    }
    retention.checkMissingObject(symptom, replacementMicros, event.endMicros(), event);
  }

  private long findOldestAllowedVersion(QueryEvent event, Operand operand) {
    long freshVersion =
        getHistory(operand).findAcknowledgedVersion(event.startMicros() - FRESHNESS_MICROS);
    return switch (operand.constraint()) {
      case PINNED -> operand.version();
      case MINIMUM, SEEN_BY_CLIENT -> Math.max(freshVersion, operand.version());
      case NONE, SERVED_BY_READER -> freshVersion;
    };
  }

  private boolean canBeDeleted(QueryEvent event, Operand operand) {
    SegmentHistory history = getHistory(operand);
    long lastVersion =
        operand.constraint() == Operand.Constraint.PINNED
            ? operand.version()
            : history.getLatestVersion();
    return LongStream.rangeClosed(findOldestAllowedVersion(event, operand), lastVersion)
        .anyMatch(version ->
            history.getContent(version) == null
                && history.getStartMicros(version) <= event.endMicros());
  }

  private boolean canBeUnpublished(QueryEvent event, Operand operand) {
    return switch (operand.constraint()) {
      case PINNED, MINIMUM ->
          getHistory(operand).getAcknowledgementMicros(operand.version()) >= event.startMicros();
      case NONE, SEEN_BY_CLIENT, SERVED_BY_READER -> false;
    };
  }

  private boolean overlapsFault(QueryEvent event, Event.Effect effect, long extensionMicros) {
    return faults.overlapsInjection(
        effect, event.readerIndex(), event.startMicros() - extensionMicros, event.endMicros());
  }

  private boolean hasDamagedPointer(QueryEvent event, Operand operand) {
    return faults.overlapsPointerDamage(
        operand.segment().index(), event.startMicros() - SHARED_FETCH_MICROS, event.endMicros());
  }

  private SegmentHistory getHistory(Operand operand) {
    return histories.get(operand.segment().index());
  }
}
