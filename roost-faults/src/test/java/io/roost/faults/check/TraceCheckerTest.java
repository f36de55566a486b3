package io.roost.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.faults.model.Content;
import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each rule accepts a trace at its limit and rejects one just past it. Times are in ms. */
class TraceCheckerTest {
  private static final Segment SEGMENT = Segment.ALL.getFirst();

  @TempDir Path directory;
  private TraceWriter writer;

  /**
   * Version 1 is acknowledged at 1,000 ms. Version 2 is sent at 9,000 ms and acknowledged at 10,000
   * ms.
   */
  @BeforeEach
  void publishTwoVersions() throws IOException {
    writer = new TraceWriter(new Trace(directory));
    writeAttempt("first", 1, 0, Outcome.SUCCESS);
    writeAttempt("second", 2, 9000, Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 1, "first"));
    writer.writeEvent(new Event.StoredVersion(0, 2, "second"));
    writeAnswer(2000, createQuery(Operand.Constraint.NONE, 0), 1, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "12000, NONE, 0, 1, 1,", "12001, NONE, 0, 1, 1, P6", "99000, PINNED, 1, 1, 1,",
        "99000, PINNED, 1, 2, 2, P4",
    "11000, NONE, 0, 2, 1, P4", "9000, NONE, 0, 2, 2,", "8000, NONE, 0, 2, 2, P2",
        "11000, NONE, 0, 3, 3, P2",
    "11000, MINIMUM, 2, 1, 1, P7", "11000, SEEN_BY_CLIENT, 2, 1, 1, P7",
        "11000, SERVED_BY_READER, 2, 1, 1, P2"
  })
  void checksAnswers(
      long startMillis,
      Operand.Constraint constraint,
      long namedVersion,
      long reportedVersion,
      long readVersion,
      Promise expected)
      throws IOException {
    writeAnswer(startMillis, createQuery(constraint, namedVersion), reportedVersion, readVersion);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "3000, NONE, 0, SEGMENT_NOT_FOUND, 0,",
    "3001, NONE, 0, SEGMENT_NOT_FOUND, 0, P6",
    "10000, MINIMUM, 2, VERSION_NOT_FOUND, 0,",
    "10001, MINIMUM, 2, VERSION_NOT_FOUND, 0, P7",
    "609000, PINNED, 1, VERSION_EXPIRED, 0,",
    "608990, PINNED, 1, VERSION_EXPIRED, 0, P10",
    "999000, NONE, 0, VERSION_EXPIRED, 0, P2",
    "5000, NONE, 0, OVERLOADED, 1,",
    "5000, NONE, 0, OVERLOADED, 0, P9",
    "5000, NONE, 0, CORRUPT_DATA, 0, P2",
    "5000, NONE, 0, INTERNAL, 0, ERROR_CODES"
  })
  void checksErrors(
      long startMillis,
      Operand.Constraint constraint,
      long namedVersion,
      Outcome outcome,
      long hintMillis,
      Promise expected)
      throws IOException {
    writeQuery(
        startMillis,
        createQuery(constraint, namedVersion),
        Response.ofError(outcome, hintMillis, ""));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "OUTAGE, 0, 22000, 2,",
    "OUTAGE, 0, 22001, 2, P8",
    "OUTAGE, 1, 22001, 2,",
    "OUTAGE, -1, 22001, 2, P8",
    "OUTAGE, 0, 30000, 2,",
    "CORRUPTION, -1, 21000, 7, P5"
  })
  void checksAnswersDuringAFault(
      Event.Effect effect, int readerIndex, long startMillis, long readVersion, Promise expected)
      throws IOException {
    writeFault(effect, readerIndex);
    writeAnswer(startMillis, createQuery(Operand.Constraint.NONE, 0), 2, readVersion);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "31900, 0, 0,",
    "32001, 0, 0, AVAILABILITY",
    "31900, 1, 0, AVAILABILITY",
    "31900, 0, 1, AVAILABILITY"
  })
  void checksRecovery(long firstAnswerMillis, long lostBytes, long missCount, Promise expected)
      throws IOException {
    writeFault(Event.Effect.OUTAGE, Trace.ANY_READER);
    writer.writeEvent(new Event.CacheChange("fault", lostBytes, missCount));
    writeAnswer(firstAnswerMillis, createQuery(Operand.Constraint.NONE, 0), 2, 2);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "SUCCESS, false, P1",
    "OUTCOME_UNKNOWN, false,",
    "OUTCOME_UNKNOWN, true,",
    "STORE_UNAVAILABLE, true, P1",
    "CONFLICT, false, P3"
  })
  void checksPublishOutcomes(Outcome outcome, boolean isStored, Promise expected)
      throws IOException {
    writeAttempt("third", 3, 20_000, outcome);
    if (isStored) {
      writer.writeEvent(new Event.StoredVersion(0, 3, "third"));
    }
    assertViolation(expected);
  }

  @Test
  void rejectsTwoWinners() throws IOException {
    writeAttempt("competing", 2, 9000, Outcome.SUCCESS);
    assertThat(checkTrace()).containsExactly(Promise.P1, Promise.P3);
  }

  @Test
  void rejectsAPointerThatMovesBackward() throws IOException {
    writer.writeEvent(new Event.PointerRead(0, 9_100_000, 2));
    writer.writeEvent(new Event.PointerRead(0, 9_200_000, 1));
    assertViolation(Promise.P2);
  }

  @ParameterizedTest
  @CsvSource({"512,", "513, P9"})
  void checksMemory(long peakBytes, Promise expected) throws IOException {
    writer.writeEvent(new Event.Memory("reader-0", peakBytes, 512));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"15000,", "5000, P10"})
  void countsOnlyStoreClockJumpsAfterTheReplacement(long jumpMillis, Promise expected)
      throws IOException {
    writer.writeEvent(new Event.StoreClock(jumpMillis * 1000, 600));
    writeQuery(
        20_000,
        createQuery(Operand.Constraint.PINNED, 1),
        Response.ofError(Outcome.VERSION_EXPIRED, 0, ""));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"609000, 2,", "608999, 2, P10", "20000, 1, P2"})
  void checksListings(long timeMillis, long listedVersion, Promise expected) throws IOException {
    writer.writeEvent(
        new Event.Listing(
            timeMillis * 1000, timeMillis * 1000, Map.of(SEGMENT.name(), Set.of(listedVersion))));
    assertViolation(expected);
  }

  private void writeFault(Event.Effect effect, int readerIndex) {
    writer.writeEvent(new Event.Injection("fault", effect, readerIndex, 20_000_000, 30_000_000));
  }

  /** The content's seed is its version. */
  private void writeAttempt(String loadId, long version, long startMillis, Outcome outcome) {
    var load = new Event.Load(0, loadId, version - 1, Event.LoadKind.REPLACE, version);
    writer.writeEvent(
        new Event.Attempt(
            load,
            "writer",
            startMillis * 1000,
            (startMillis + 1000) * 1000,
            new Response(outcome, List.of(), version, "")));
  }

  private static Query createQuery(Operand.Constraint constraint, long version) {
    return new Query(
        Query.Kind.BATCH,
        Formula.SINGLE,
        List.of(new Operand(SEGMENT, constraint, version)),
        0,
        131_071,
        500);
  }

  private void writeAnswer(long startMillis, Query query, long reportedVersion, long readVersion) {
    long answer = Oracle.computeAnswer(query, List.of(new Content(SEGMENT, readVersion)));
    writeQuery(startMillis, query, Response.ofSuccess(List.of(reportedVersion), answer));
  }

  private void writeQuery(long startMillis, Query query, Response response) {
    writer.writeQuery(
        new QueryEvent(
            QueryEvent.Protocol.HTTP,
            0,
            startMillis * 1000,
            (startMillis + 1) * 1000,
            query,
            response));
  }

  private Set<Promise> checkTrace() throws IOException {
    writer.close();
    return TraceChecker.checkTrace(new Trace(directory)).getViolatedPromises();
  }

  private void assertViolation(Promise expected) throws IOException {
    assertThat(checkTrace()).isEqualTo(expected == null ? Set.of() : Set.of(expected));
  }
}
