package io.roost.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.faults.model.Content;
import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.model.SeededContent;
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
    writer.writeEvent(new Event.StoredVersion(0, 1, List.of("first"), Map.of()));
    writer.writeEvent(new Event.StoredVersion(0, 2, List.of("second"), Map.of()));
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
    "31900, 0, 0, 0,",
    "32001, 0, 0, 0, AVAILABILITY",
    "31900, 1, 0, 0, AVAILABILITY",
    "31900, 0, 1, 0, AVAILABILITY",
    "31900, 0, 0, 1, AVAILABILITY"
  })
  void checksRecovery(
      long firstAnswerMillis, long lostBytes, long missCount, long fetchCount, Promise expected)
      throws IOException {
    writeFault(Event.Effect.OUTAGE, Trace.ANY_READER);
    writer.writeEvent(new Event.CacheChange("fault", lostBytes, missCount, fetchCount));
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
      writer.writeEvent(new Event.StoredVersion(0, 3, List.of("third"), Map.of()));
    }
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, 23000,",
    "NONE, 23001, P8",
    "PAUSE, 23001,",
    "CLIENT_STALL, 23001,",
    "NETWORK_CUT, 23001, P8",
    "FLOOD, 23001, P8"
  })
  void checksTheReceiptOfAnAnswerInAnOutage(
      Event.Effect otherEffect, long endMillis, Promise expected) throws IOException {
    writeFault(Event.Effect.OUTAGE, 0);
    writeFault(otherEffect, 0);
    Query query = createQuery(Operand.Constraint.NONE, 0);
    long answer = Oracle.computeAnswer(query, List.of(new SeededContent(SEGMENT, 2)));
    writer.writeQuery(
        new QueryEvent(
            QueryEvent.Protocol.HTTP,
            0,
            19_000_000,
            endMillis * 1000,
            query,
            Response.ofSuccess(List.of(2L), answer)));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"23500,", "23501, P8"})
  void clientStallExcusesOnlyItsOwnLength(long endMillis, Promise expected) throws IOException {
    writer.writeEvent(
        new Event.Injection(
            "stall", Event.Effect.CLIENT_STALL, Trace.ANY_READER, 22_000_000, 22_500_000));
    checksTheReceiptOfAnAnswerInAnOutage(Event.Effect.NONE, endMillis, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "RESTART, 0, 33000, false,", "RESTART, 0, 33001, false, P9", "RESTART, 1, 25000, false, P9",
    "FLOOD, 0, 25000, false,", "OUTAGE, 0, 25000, false, P9", "PAUSE, 0, 25000, false, P9",
    "OUTAGE, 0, 25000, true,", "OUTAGE, 1, 25000, true, P2", "NONE, 0, 25000, true, P2"
  })
  void acceptsADisconnectionOnlyWithAFault(
      Event.Effect effect, int readerIndex, long startMillis, boolean isExport, Promise expected)
      throws IOException {
    writeFault(effect, readerIndex);
    Query batch = createQuery(Operand.Constraint.NONE, 0);
    writeQuery(
        startMillis,
        isExport ? Query.createExport(Formula.SINGLE, batch.operands()) : batch,
        Response.ofError(Outcome.DISCONNECTED, 0, ""));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"20000,", "19999, P9"})
  void acceptsADisconnectionOfAConnectionThatWasIdleSinceARestart(long idleMillis, Promise expected)
      throws IOException {
    writeFault(Event.Effect.RESTART, 0);
    writeQuery(
        50_000,
        createQuery(Operand.Constraint.NONE, 0),
        Response.ofError(Outcome.DISCONNECTED, idleMillis, ""));
    assertViolation(expected);
  }

  @Test
  void rejectsTwoWinners() throws IOException {
    writeAttempt("competing", 2, 9000, Outcome.SUCCESS);
    assertThat(checkTrace()).containsExactly(Promise.P1, Promise.P3);
  }

  @Test
  void rejectsAPointerThatMovesBackward() throws IOException {
    writer.writeEvent(new Event.PointerRead(0, 9_100_000, 9_100_001, 2));
    writer.writeEvent(new Event.PointerRead(0, 9_200_000, 9_200_001, 1));
    assertViolation(Promise.P2);
  }

  @ParameterizedTest
  @CsvSource({"512,", "513, P9"})
  void checksMemory(long peakBytes, Promise expected) throws IOException {
    writer.writeEvent(new Event.Memory("reader-0", peakBytes, 512));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"24,", "25, P9"})
  void checksDiskUse(long usedBytes, Promise expected) throws IOException {
    writer.writeEvent(new Event.DiskUse("reader-1", usedBytes, 24));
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

  @ParameterizedTest
  @CsvSource({
    "NONE, 0, INVALID_ARGUMENT,",
    "NONE, 0, SUCCESS, P4",
    "MINIMUM, 2, SUCCESS, P4",
    "SEEN_BY_CLIENT, 2, SUCCESS, P4",
    "PINNED, 1, VERSION_NOT_FOUND, P4",
    "PINNED, 1, DISCONNECTED, P10",
    "PINNED, 2, SUCCESS,",
    "PINNED, 2, INVALID_ARGUMENT, ERROR_CODES"
  })
  void checksASecondOccurrenceOfAPinnedSegment(
      Operand.Constraint constraint, long version, Outcome outcome, Promise expected)
      throws IOException {
    Query query =
        Query.createExport(
            Formula.UNION,
            List.of(
                new Operand(SEGMENT, constraint, version),
                new Operand(SEGMENT, Operand.Constraint.PINNED, 2)));
    Content content = new SeededContent(SEGMENT, 2);
    long answer = Oracle.computeAnswer(query, List.of(content, content));
    writeQuery(11_000, query, new Response(outcome, List.of(2L, 2L), answer, ""));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 19998, CORRUPT_DATA, P2",
    "0, 19999, CORRUPT_DATA,",
    "0, 40000, CORRUPT_DATA,",
    "0, 40001, CORRUPT_DATA, P2",
    "1, 25000, CORRUPT_DATA, P2",
    "0, 25000, SEGMENT_NOT_FOUND, P6",
    "0, 25000, VERSION_NOT_FOUND, P7"
  })
  void checksQueryErrorsAroundPointerDamage(
      int damagedIndex, long startMillis, Outcome outcome, Promise expected) throws IOException {
    writePointerDamage(damagedIndex);
    writeQuery(
        startMillis, createQuery(Operand.Constraint.MINIMUM, 2), Response.ofError(outcome, 0, ""));
    assertViolation(expected);
  }

  @Test
  void rejectsAnAnswerFromARestoredPointer() throws IOException {
    writePointerDamage(0);
    writeAnswer(25_000, createQuery(Operand.Constraint.NONE, 0), 1, 1);
    assertViolation(Promise.P6);
  }

  @ParameterizedTest
  @CsvSource({"30000000, true", "30000001, false"})
  void acceptsAnOldPointerOnlyUntilItsRepair(long timeMicros, boolean isAccepted)
      throws IOException {
    writePointerDamage(0);
    writer.writeEvent(new Event.PointerRead(0, timeMicros, timeMicros, 1));
    assertViolation(isAccepted ? null : Promise.P1);
  }

  @ParameterizedTest
  @CsvSource({"0, 30000,", "0, 30001, ERROR_CODES", "1, 25000, ERROR_CODES"})
  void acceptsAPublishersDamageReportOnlyForADamagedPointer(
      int damagedIndex, long startMillis, Promise expected) throws IOException {
    writePointerDamage(damagedIndex);
    writeAttempt("third", 3, startMillis, Outcome.CORRUPT_DATA);
    assertViolation(expected);
  }

  @Test
  void rejectsASecondWinnerOnARestoredPointer() throws IOException {
    writePointerDamage(0);
    writeAttempt("stale", 2, 25_000, Outcome.SUCCESS);
    assertThat(checkTrace()).containsExactly(Promise.P1, Promise.P3);
  }

  @ParameterizedTest
  @CsvSource({"0, 4, 2,", "0, 4, 1, P4", "0, 3, 2, P2", "1, 2, 2, P2"})
  void checksAVersionThatARepairPublished(
      int damagedIndex, long reportedVersion, long readVersion, Promise expected)
      throws IOException {
    writePointerDamage(damagedIndex);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of(""), Map.of()));
    writer.writeEvent(new Event.StoredVersion(0, 4, List.of("repair-1"), Map.of()));
    writeAnswer(31_000, createQuery(Operand.Constraint.NONE, 0), reportedVersion, readVersion);
    assertViolation(expected);
  }

  /** Version 3 is the result of a query on the same segment. */
  @ParameterizedTest
  @CsvSource({
    "20000, NONE, 0, 2, 2,",
    "20000, NONE, 0, 2, 1, P4",
    "10000, NONE, 0, 1, 1,",
    "10001, NONE, 0, 1, 1, P7",
    "20000, PINNED, 1, 1, 1,",
    "20000, PINNED, 1, 2, 2, P4",
    "20000, NONE, 0, 3, 2, P2"
  })
  void checksQueryLoads(
      long startMillis,
      Operand.Constraint constraint,
      long namedVersion,
      long sourceVersion,
      long readVersion,
      Promise expected)
      throws IOException {
    var load =
        new Event.Load(
            0, "query", 2, Event.LoadKind.QUERY, 0, createQuery(constraint, namedVersion));
    writeAttempt(load, 3, startMillis, Outcome.SUCCESS);
    writer.writeEvent(
        new Event.StoredVersion(0, 3, List.of("query"), Map.of(SEGMENT.name(), sourceVersion)));
    writeAnswer(30_000, createQuery(Operand.Constraint.NONE, 0), 3, readVersion);
    assertViolation(expected);
  }

  /** One attempt wins version 3 from 20,000 to 21,000 ms. */
  @ParameterizedTest
  @CsvSource({
    "20500, SUCCESS,",
    "20500, INVALID_ARGUMENT, ERROR_CODES",
    "10000, CONFLICT, P3",
    "10001, CONFLICT, P3",
    "7999, CONFLICT, P3"
  })
  void checksARepeatOfALoadThatNamesNoBase(long startMillis, Outcome outcome, Promise expected)
      throws IOException {
    var load = new Event.Load(0, "remove", Event.Load.UNNAMED_BASE, Event.LoadKind.REMOVE, 3, null);
    writeAttempt(load, 3, 20_000, Outcome.SUCCESS);
    writeAttempt(load, 3, startMillis, outcome);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of("remove"), Map.of()));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"ADD, SUCCESS,", "ADD, CONFLICT, P3", "REMOVE, SUCCESS, P3"})
  void onlyAdditionsShareAVersionAndTheyNeverConflict(
      Event.LoadKind kind, Outcome outcome, Promise expected) throws IOException {
    var load = new Event.Load(0, "add", Event.Load.UNNAMED_BASE, Event.LoadKind.ADD, 3, null);
    writeAttempt(load, 3, 20_000, Outcome.SUCCESS);
    writeAttempt(load, 3, outcome == Outcome.CONFLICT ? 10_000 : 20_000, outcome);
    writeAttempt(
        new Event.Load(0, "other", Event.Load.UNNAMED_BASE, kind, 4, null),
        3,
        20_000,
        Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of("add", "other"), Map.of()));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"ADD, 2,", "ADD, 3, P3", "REMOVE, 2, P3"})
  void onlyAnUndoneAdditionWinsAgain(Event.LoadKind kind, long targetVersion, Promise expected)
      throws IOException {
    writeAttempt(writeLoadAndRollback(kind, targetVersion), 5, 40_000, Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 5, List.of("third~3"), Map.of()));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVE, 2, 29000,",
    "REMOVE, 2, 28999, P3",
    "REMOVE, 3, 40000, P3",
    "ADD, 2, 40000, P3"
  })
  void onlyARepeatOfAnotherUndoneLoadConflicts(
      Event.LoadKind kind, long targetVersion, long startMillis, Promise expected)
      throws IOException {
    writeAttempt(writeLoadAndRollback(kind, targetVersion), 0, startMillis, Outcome.CONFLICT);
    assertViolation(expected);
  }

  @Test
  void rejectsALoadIdThatWonTwoVersions() throws IOException {
    var load = new Event.Load(0, "add", Event.Load.UNNAMED_BASE, Event.LoadKind.ADD, 3, null);
    writeAttempt(load, 3, 20_000, Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of("add"), Map.of()));
    writer.writeEvent(new Event.StoredVersion(0, 4, List.of("add"), Map.of()));
    assertViolation(Promise.P3);
  }

  @ParameterizedTest
  @CsvSource({
    "true, UNAUTHENTICATED,",
    "true, DISCONNECTED,",
    "true, SUCCESS, AUTHENTICATION",
    "true, CONFLICT, AUTHENTICATION",
    "false, INVALID_ARGUMENT,",
    "false, SUCCESS, P4"
  })
  void checksForbiddenRequests(boolean lacksToken, Outcome outcome, Promise expected)
      throws IOException {
    writer.writeEvent(
        new Event.ForbiddenRequest("request", lacksToken, Response.ofError(outcome, 0, "")));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "30000, 30000, 30000,",
    "30001, 0, 0, AVAILABILITY",
    "0, 30001, 0, AVAILABILITY",
    "0, 0, 30001, AVAILABILITY"
  })
  void checksFleetRecovery(
      long plannerMillis, long membersMillis, long missesMillis, Promise expected)
      throws IOException {
    writer.writeEvent(
        new Event.FleetRecovery(
            "fault",
            0,
            1000,
            1,
            plannerMillis * 1000,
            membersMillis * 1000,
            missesMillis * 1000,
            0.001,
            List.of()));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ADD, command, PRECONDITION_REQUIRED,",
    "ADD, command, SUCCESS, P11",
    "ADD, command-with-start, SUCCESS,",
    "ADD, command-with-start, PRECONDITION_REQUIRED, ERROR_CODES",
    "REPLACE, command, SUCCESS,",
    "REPLACE, command, PRECONDITION_REQUIRED, ERROR_CODES"
  })
  void queryLoadNeedsAStartVersionExactlyAfterAnAddition(
      Event.LoadKind earlierKind, String publisher, Outcome outcome, Promise expected)
      throws IOException {
    var earlier = new Event.Load(0, "third", Event.Load.UNNAMED_BASE, earlierKind, 3, null);
    writeAttempt(earlier, 3, 20_000, Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of("third"), Map.of()));
    Query query = createQuery(Operand.Constraint.PINNED, 2);
    var load = new Event.Load(0, "query", Event.Load.UNNAMED_BASE, Event.LoadKind.QUERY, 0, query);
    writer.writeEvent(
        new Event.Attempt(
            load, publisher, 30_000_000, 31_000_000, new Response(outcome, List.of(), 4, "")));
    if (outcome == Outcome.SUCCESS) {
      writer.writeEvent(
          new Event.StoredVersion(0, 4, List.of("query"), Map.of(SEGMENT.name(), 2L)));
    }
    assertViolation(expected);
  }

  /** Returns the load of version 3. Version 4 is a rollback that is sent at 30,000 ms. */
  private Event.Load writeLoadAndRollback(Event.LoadKind kind, long targetVersion) {
    var load = new Event.Load(0, "third", Event.Load.UNNAMED_BASE, kind, 3, null);
    writeAttempt(load, 3, 20_000, Outcome.SUCCESS);
    writeAttempt(
        new Event.Load(0, "rollback", 3, Event.LoadKind.ROLLBACK, targetVersion, null),
        4,
        30_000,
        Outcome.SUCCESS);
    writer.writeEvent(new Event.StoredVersion(0, 3, List.of("third"), Map.of()));
    writer.writeEvent(new Event.StoredVersion(0, 4, List.of("rollback"), Map.of()));
    return load;
  }

  private void writePointerDamage(int segmentIndex) {
    writer.writeEvent(new Event.PointerDamage(segmentIndex, 20_000_000, 30_000_000));
  }

  private void writeFault(Event.Effect effect, int readerIndex) {
    writer.writeEvent(new Event.Injection("fault", effect, readerIndex, 20_000_000, 30_000_000));
  }

  /** The content's seed is its version. */
  private void writeAttempt(String loadId, long version, long startMillis, Outcome outcome) {
    var load = new Event.Load(0, loadId, version - 1, Event.LoadKind.REPLACE, version, null);
    writeAttempt(load, version, startMillis, outcome);
  }

  private void writeAttempt(Event.Load load, long version, long startMillis, Outcome outcome) {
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
    long answer = Oracle.computeAnswer(query, List.of(new SeededContent(SEGMENT, readVersion)));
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
