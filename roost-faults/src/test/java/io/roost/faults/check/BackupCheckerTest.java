package io.roost.faults.check;

import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.model.SeededContent;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation of each backup rule beside a similar valid trace. */
class BackupCheckerTest extends UpdateTraceFixture {
  private static final Response SUCCESS = Response.ofSuccess(List.of(), 0);
  private static final Response NOT_FOUND = Response.ofError(Outcome.SEGMENT_NOT_FOUND, 0, "");
  private static final Event.UpdateRead FIRST_VERSION =
      new Event.UpdateRead(SEGMENT, 1, Outcome.SUCCESS, Set.of(1L, 2L));

  private final List<Response> exports =
      new ArrayList<>(Collections.nCopies(Segment.ALL.size(), NOT_FOUND));

  @ParameterizedTest
  @CsvSource({"1050, SUCCESS,", "2000, DISCONNECTED,", "2000, SUCCESS, equals no version"})
  void requiresWhatWasAcknowledgedBeforeTheLastCompleteBackup(
      long backupMillis, Outcome outcome, String expected) throws IOException {
    writeBackup(500, Outcome.SUCCESS);
    publishUpdate(createUpdate(Event.LoadKind.ADD, 3), 1000);
    writeBackup(backupMillis, outcome);
    writeRestore(SUCCESS, FIRST_VERSION);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"SUCCESS, 2,", "SUCCESS, 3, equals no version", "SEGMENT_NOT_FOUND, 2, equals no"})
  void comparesTheIdsOfAnUpdatedSegment(Outcome outcome, long id, String expected)
      throws IOException {
    writeBackup(500, Outcome.SUCCESS);
    writeRestore(SUCCESS, new Event.UpdateRead(SEGMENT, 1, outcome, Set.of(1L, id)));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"7, 1,", "8, 1, equals no version", "7, 2, equals no version"})
  void comparesTheExportOfAPublishedSegment(long seed, long version, String expected)
      throws IOException {
    Segment segment = Segment.ALL.getFirst();
    var load = new Event.Load(0, "load", 0, Event.LoadKind.REPLACE, 7, null);
    writer.writeEvent(new Event.Attempt(load, WRITER, 0, 1, Response.ofSuccess(List.of(), 1)));
    writer.writeEvent(new Event.StoredVersion(0, 1, List.of("load"), Map.of()));
    long digest =
        Oracle.computeAnswer(
            Query.createExport(segment), List.of(new SeededContent(segment, seed)));
    exports.set(0, Response.ofSuccess(List.of(version), digest));
    writeBackup(500, Outcome.SUCCESS);
    writeRestore(SUCCESS, FIRST_VERSION);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"SUCCESS,", "CORRUPT_DATA, does not verify"})
  void requiresTheRestoredStoreToVerify(Outcome outcome, String expected) throws IOException {
    writeBackup(500, Outcome.DISCONNECTED);
    writeRestore(Response.ofError(outcome, 0, ""), FIRST_VERSION);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "DISCONNECTED,",
    "SUCCESS, could not be restored",
    "CORRUPT_DATA, failed without a cause"
  })
  void checksTheCauseOfAFailure(Outcome backupOutcome, String expected) throws IOException {
    writeBackup(500, backupOutcome);
    var failure = Response.ofError(Outcome.INVALID_ARGUMENT, 0, "");
    writer.writeEvent(new Event.Restore(9_000_000, failure, null, List.of(), List.of()));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"CORRUPTION,", "READ_FAILURE, damage to a healthy segment"})
  void allowsThePreviousCopyOfADamagedSegment(Event.Effect effect, String expected)
      throws IOException {
    writeBackup(500, Outcome.SUCCESS);
    publishUpdate(createUpdate(Event.LoadKind.ADD, 3), 1000);
    writer.writeEvent(new Event.Injection("fault", effect, Trace.ANY_READER, 2_000_000, 3_000_000));
    writeBackup(2000, Outcome.SUCCESS, SEGMENT);
    writeRestore(SUCCESS, FIRST_VERSION);
    assertViolation(expected);
  }

  private void writeBackup(long startMillis, Outcome outcome, String... damagedSegments) {
    writer.writeEvent(
        new Event.Backup(
            startMillis * 1000,
            (startMillis + 100) * 1000,
            Response.ofError(outcome, 0, ""),
            Set.of(damagedSegments)));
  }

  private void writeRestore(Response verification, Event.UpdateRead read) {
    writer.writeEvent(new Event.Restore(9_000_000, SUCCESS, verification, exports, List.of(read)));
  }
}
