package io.roost.faults.check;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.DELETE;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;
import static io.roost.faults.trace.Event.LoadKind.ROLLBACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.TraceWriter;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation of each update rule beside a similar valid trace. Times are in ms. */
class UpdateCheckerTest {
  private static final String SEGMENT = "updates";
  private static final String WRITER = "writer-0";
  private static final int CALL_MILLIS = 100;

  @TempDir Path directory;
  private TraceWriter writer;
  private int loadCount;
  private long latestVersion;

  /** Version 1 has the ids 1 and 2. */
  @BeforeEach
  void createSegment() throws IOException {
    writer = new TraceWriter(new Trace(directory));
    publishUpdate(Update.create(SEGMENT, "first", REPLACE, Set.of(1L, 2L), 0), 0);
  }

  @ParameterizedTest
  @CsvSource({"3,", "4, ids differ"})
  void comparesAnswersWithTheCalls(long readId, String expected) throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    publishUpdate(createUpdate(REMOVE, 1), 2000);
    writer.writeEvent(new Event.UpdateRead(SEGMENT, 3, Outcome.SUCCESS, Set.of(2L, readId)));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, is not in effect", "2, is not in the history"})
  void rejectsALostAddition(long version, String expected) throws IOException {
    writeCall(createUpdate(ADD, 3), 1000, Outcome.SUCCESS, version);
    assertViolation(expected);
  }

  @Test
  void rejectsAVersionThatNoClientSent() throws IOException {
    commitUpdate(createUpdate(REMOVE, 1));
    assertViolation("unknown load");
  }

  @ParameterizedTest
  @CsvSource({
    "REPLACE, 3, false, -1, dropped ids",
    "REPLACE, 3, true, -1,",
    "REPLACE, 3, false, 2,",
    "QUERY, 3, false, -1, dropped ids",
    "QUERY, 2, false, -1,"
  })
  void checksTheGuard(
      LoadKind kind, long addedId, boolean allowsRemovals, long baseVersion, String expected)
      throws IOException {
    publishUpdate(createUpdate(ADD, addedId), 1000);
    Update update = createUpdate(kind, 1).withBaseVersion(baseVersion).withStartVersion(2);
    publishUpdate(allowsRemovals ? update.withAllowRemovals() : update, 2000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,", "false, dropped ids"})
  void onlyAllowRemovalsResetsTheGuard(boolean allowsRemovals, String expected) throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    Update update = createUpdate(REPLACE, 3);
    publishUpdate(allowsRemovals ? update.withAllowRemovals() : update.withBaseVersion(2), 2000);
    publishUpdate(createUpdate(REPLACE, 1), 3000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVE, ADD, 3,",
    "REMOVE, ADD, 1, REMOVE overwrote",
    "REMOVE, REMOVE, 1,",
    "REMOVE, REPLACE, 3, REMOVE overwrote",
    "REMOVE, ROLLBACK, 0, REMOVE overwrote",
    "REPLACE, REMOVE, 2, REPLACE overwrote",
    "ROLLBACK, ADD, 3,",
    "ROLLBACK, REPLACE, 3, ROLLBACK overwrote",
    "DELETE, REPLACE, 3, DELETE overwrote",
    "ADD, REPLACE, 3,",
    "ADD, DELETE, 0, ADD overwrote"
  })
  void checksTheVersionsAfterTheStartVersion(
      LoadKind kind, LoadKind otherKind, long otherId, String expected) throws IOException {
    publishUpdate(createUpdate(otherKind, otherId), 1000);
    publishUpdate(createUpdate(kind, 1).withStartVersion(1), 2000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVE, 1029,",
    "REMOVE, 1030, REMOVE overwrote",
    "QUERY, 1029,",
    "QUERY, 1030, QUERY overwrote"
  })
  void rejectsALoadThatUndoesALaterCall(LoadKind kind, long additionMillis, String expected)
      throws IOException {
    Update update = createUpdate(kind, 1);
    writeCall(update, 1000, Outcome.DISCONNECTED, 0);
    publishUpdate(createUpdate(ADD, 1), additionMillis);
    commitUpdate(update);
    assertViolation(expected);
  }

  @Test
  void rejectsARepeatThatStartsAfterItsFirstAttempt() throws IOException {
    Update removal = createUpdate(REMOVE, 1);
    publishUpdate(createUpdate(ADD, 1), 1050);
    writeCall(removal, 1000, Outcome.CONFLICT, 0);
    publishUpdate(removal, 2000);
    assertViolation("REMOVE overwrote");
  }

  @ParameterizedTest
  @CsvSource({"ROLLBACK, 1100, had disconnected", "ROLLBACK, 1099,", "ADD, 1100,"})
  void checksARequestThatWasAbandonedInAPause(LoadKind kind, long resumeMillis, String expected)
      throws IOException {
    Update update = createUpdate(kind, 1);
    writer.writeEvent(new Event.Pause(WRITER, 900_000, resumeMillis * 1000));
    writeCall(update, 1000, Outcome.DISCONNECTED, 0);
    commitUpdate(update);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "OUTCOME_UNKNOWN,",
    "CONFLICT, reported as failed",
    "STORE_UNAVAILABLE, reported as failed"
  })
  void rejectsACommitAfterADefiniteFailure(Outcome outcome, String expected) throws IOException {
    Update removal = createUpdate(REMOVE, 1);
    publishUpdate(createUpdate(ADD, 1), 1000);
    writeCall(removal, 1000, outcome, 0);
    commitUpdate(removal);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 1,", "1, 2, did not fix", "-1, -1, did not fix", "2, 2, did not fix"})
  void checksThePythonClientsStartVersions(long firstVersion, long retryVersion, String expected)
      throws IOException {
    publishUpdate(createUpdate(ADD, 3), 2000);
    writer.writeEvent(
        new UpdateCall(
            createUpdate(REPLACE, 1),
            UpdateCall.PYTHON,
            List.of(firstVersion, retryVersion),
            1_000_000,
            1_500_000,
            3_000_000,
            Response.ofError(Outcome.OUTCOME_UNKNOWN, 0, "")));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1029, writer-1,", "1030, writer-1, reordered", "1030, writer-0, reordered"})
  void checksTheOrderAtOneWriter(long additionMillis, String pausedWriter, String expected)
      throws IOException {
    writer.writeEvent(new Event.Pause(pausedWriter, 900_000, 1_050_000));
    publishUpdate(createUpdate(ADD, 1), additionMillis);
    publishUpdate(createUpdate(REMOVE, 2), 1000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ADD, 1, SUCCESS, 4,",
    "ADD, 1, SUCCESS, 2, is not in effect",
    "ADD, 1, CONFLICT, 0, without its cause",
    "ADD, 2, SUCCESS, 2,",
    "ADD, 2, SUCCESS, 4, applied again",
    "REMOVE, 1, CONFLICT, 0,",
    "REMOVE, 1, SUCCESS, 2, is not in effect",
    "REMOVE, 1, SUCCESS, 4, applied again",
    "REMOVE, 2, SUCCESS, 2,",
    "REMOVE, 2, CONFLICT, 0, without its cause"
  })
  void checksARepeatAfterARollback(
      LoadKind kind, long targetVersion, Outcome outcome, long version, String expected)
      throws IOException {
    Update update = createUpdate(kind, 1);
    publishUpdate(update, 1000);
    publishUpdate(Update.create(SEGMENT, "rollback", ROLLBACK, Set.of(), targetVersion), 2000);
    writeCall(update, 3000, outcome, version);
    if (version > latestVersion) {
      writer.writeEvent(
          new Event.UpdateVersion(SEGMENT, version, update.loadId() + "~2", List.of()));
    }
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"3,", "2, dropped ids"})
  void rollbackOfAllowRemovalsRestoresTheGuard(long targetVersion, String expected)
      throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    publishUpdate(createUpdate(REPLACE, 4).withAllowRemovals(), 2000);
    publishUpdate(Update.create(SEGMENT, "rollback", ROLLBACK, Set.of(), targetVersion), 3000);
    publishUpdate(createUpdate(REPLACE, 1), 4000);
    assertViolation(expected);
  }

  @Test
  void rejectsAnErrorForARepeatOfALoadInEffect() throws IOException {
    Update addition = createUpdate(ADD, 3);
    publishUpdate(addition, 1000);
    publishUpdate(createUpdate(DELETE, 0), 2000);
    writeCall(addition, 3000, Outcome.SEGMENT_NOT_FOUND, 0);
    assertViolation("original version");
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVE, 3, CONFLICT,",
    "REMOVE, 1, CONFLICT, without its cause",
    "ROLLBACK, 0, CONFLICT, without its cause",
    "REPLACE, 1, GUARD_REFUSED,",
    "REMOVE, 1, GUARD_REFUSED, without its cause",
    "ADD, 1, SEGMENT_NOT_FOUND, without its cause",
    "ADD, 1, CORRUPT_DATA, without its cause",
    "ADD, 1, INTERNAL, without its cause"
  })
  void checksTheCauseOfAnError(LoadKind kind, long id, Outcome outcome, String expected)
      throws IOException {
    writer.writeEvent(
        new Event.Injection(
            "fault", Event.Effect.LOAD_INDEX_DAMAGE, Trace.ANY_READER, 0, 3_000_000));
    publishUpdate(createUpdate(ADD, 3), 1000);
    writeCall(createUpdate(kind, id).withStartVersion(1), 2000, outcome, 0);
    assertViolation(expected);
  }

  @Test
  void failsARunThatDidNotReachEveryCase() throws IOException {
    assertThat(checkTrace().getViolatedPromises()).containsExactly(Promise.COVERAGE);
  }

  /** A rollback or a frozen query copies version 1. */
  private Update createUpdate(LoadKind kind, long id) {
    boolean hasInput = kind == ADD || kind == REMOVE || kind == REPLACE;
    return Update.create(SEGMENT, "load-" + ++loadCount, kind, hasInput ? Set.of(id) : Set.of(), 1);
  }

  private void publishUpdate(Update update, long startMillis) {
    commitUpdate(update);
    writeCall(update, startMillis, Outcome.SUCCESS, latestVersion);
  }

  private void commitUpdate(Update update) {
    writer.writeEvent(
        update.kind() == ADD
            ? new Event.UpdateVersion(
                SEGMENT, ++latestVersion, "generated", List.of(update.loadId()))
            : new Event.UpdateVersion(SEGMENT, ++latestVersion, update.loadId(), List.of()));
  }

  private void writeCall(Update update, long startMillis, Outcome outcome, long version) {
    writer.writeEvent(
        new UpdateCall(
            update,
            WRITER,
            List.of(update.startVersion()),
            startMillis * 1000,
            startMillis * 1000,
            (startMillis + CALL_MILLIS) * 1000,
            new Response(outcome, List.of(), version, "")));
  }

  private Report checkTrace() throws IOException {
    writer.close();
    var trace = new Trace(directory);
    var report = new Report();
    UpdateChecker.checkUpdates(trace, new FaultTimeline(trace), report);
    return report;
  }

  /**
   * Asserts that only the rule whose text contains {@code expected} is violated, or none if null.
   */
  private void assertViolation(String expected) throws IOException {
    assertThat(checkTrace().formatText().lines().filter(line -> line.startsWith("VIOLATION P11")))
        .hasSize(expected == null ? 0 : 1)
        .allMatch(line -> line.contains(expected));
  }
}
