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
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.Trace;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation of each update rule beside a similar valid trace. */
class UpdateCheckerTest extends UpdateTraceFixture {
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
    "DELETE, ADD, 3, DELETE overwrote",
    "DELETE, REMOVE, 1, DELETE overwrote",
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
  @CsvSource({"1029,", "1030, REPLACE overwrote"})
  void rejectsACommandThatUndoesALaterCall(long additionMillis, String expected)
      throws IOException {
    Update update =
        createUpdate(REPLACE, 1).withStartVersion(Update.NO_VERSION).withAllowRemovals();
    writeCall(update, createExchange(Exchange.PUBLISH_ALL, 1000, Outcome.OUTCOME_UNKNOWN, 0));
    publishUpdate(createUpdate(ADD, 1), additionMillis);
    commitUpdate(update);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1, 3,", "1, 2, ids differ", "2, 2,", "2, 3, ids differ"})
  void rollbackAppliesTheUpdatesAfterItsStartAgain(long startVersion, long lastId, String expected)
      throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    publishUpdate(createRollback(1).withStartVersion(startVersion), 2000);
    writer.writeEvent(
        new Event.UpdateRead(SEGMENT, 3, Outcome.SUCCESS, Set.copyOf(List.of(1L, 2L, lastId))));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"2,", "1, applied again"})
  void updateThatARollbackAppliedAgainIsInEffect(long startVersion, String expected)
      throws IOException {
    Update addition = createUpdate(ADD, 3);
    publishUpdate(addition, 1000);
    publishUpdate(createRollback(1).withStartVersion(startVersion), 2000);
    publishUpdate(addition, 3000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"load-2 load-1,", "load-1 load-2, REMOVE overwrote", "load-2 load-1 load-1, again"})
  void checksTheOrderWithinAVersion(String loadIds, String expected) throws IOException {
    writeCall(createUpdate(ADD, 1), 1000, Outcome.SUCCESS, 2);
    writeCall(createUpdate(REMOVE, 1), 1000, Outcome.SUCCESS, 2);
    writer.writeEvent(
        new Event.UpdateVersion(SEGMENT, 2, "generated", List.of(loadIds.split(" ", -1))));
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "REMOVE, PRECONDITION_REQUIRED, false,",
    "REMOVE, CONFLICT, false, got no 428",
    "REMOVE, PRECONDITION_REQUIRED, true, without preconditions committed",
    "DELETE, DISCONNECTED, true, without preconditions committed",
    "ADD, PRECONDITION_REQUIRED, false,",
    "ADD, PRECONDITION_REQUIRED, true, unknown load"
  })
  void requiresPreconditions(LoadKind kind, Outcome outcome, boolean commits, String expected)
      throws IOException {
    Update update = createUpdate(kind, 1).withStartVersion(Update.NO_VERSION);
    Update bare = kind == ADD ? update.withoutLoadId() : update;
    writeCall(bare, 1000, outcome, 0);
    if (commits) {
      commitUpdate(bare);
    }
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true, applied again"})
  void identifiesALoadWithoutAnId(boolean commitsTwice, String expected) throws IOException {
    Update addition = createUpdate(ADD, 3).withStartVersion(1).withoutLoadId();
    publishUpdate(addition, 1000);
    publishUpdate(createUpdate(REMOVE, 3).withoutLoadId(), 2000);
    if (commitsTwice) {
      commitUpdate(addition);
    }
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "CANCELLED, false,",
    "CANCELLED, true, reported as failed",
    "OUTCOME_UNKNOWN, true,",
    "SUCCESS, true,",
    "CONFLICT, false, cancellation got a wrong result"
  })
  void cancellationIsFinal(Outcome outcome, boolean commits, String expected) throws IOException {
    Update addition = createUpdate(ADD, 3);
    writeCall(addition, 1000, Outcome.DISCONNECTED, 0);
    writeCancellation(addition, 2000, outcome, 2);
    if (commits) {
      commitUpdate(addition);
    }
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000,", "3000, CONFLICT without its cause"})
  void cancellationExplainsALaterConflict(long cancellationMillis, String expected)
      throws IOException {
    Update addition = createUpdate(ADD, 3);
    writeCall(addition, 2000, Outcome.CONFLICT, 0);
    writeCancellation(addition, cancellationMillis, Outcome.CANCELLED, 0);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"STORE_UNAVAILABLE,", "GUARD_REFUSED, reported as failed"})
  void refusalOfOneCopyEndsTheOthers(Outcome outcome, String expected) throws IOException {
    writer.writeEvent(
        new Event.PolicyCall(
            new PolicyChange(SEGMENT, "grow-only", 0, new PolicyChange.Policy(true, 1)),
            createExchange(WRITER, 500, Outcome.DISCONNECTED, 0)));
    Update removal = createUpdate(REMOVE, 1);
    writeCall(removal, createExchange(Exchange.BALANCER, 1000, Outcome.OVERLOADED, 0));
    writer.writeEvent(
        new Event.ForwardedCopy(
            SEGMENT,
            removal.loadId(),
            Event.CopyKind.FIRST,
            createExchange(WRITER, 1000, outcome, 0)));
    commitUpdate(removal);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"-1,", "2, reported as failed"})
  void onlyAnAdditionWithoutAStartOutlivesAMissingSegment(long startVersion, String expected)
      throws IOException {
    publishUpdate(createUpdate(DELETE, 0), 1000);
    Update addition = createUpdate(ADD, 3).withStartVersion(startVersion);
    writeCall(addition, 2000, Outcome.SEGMENT_NOT_FOUND, 0);
    publishUpdate(createUpdate(REPLACE, 1), 3000);
    publishUpdate(addition, 4000);
    assertViolation(expected);
  }

  @Test
  void rejectsARepeatThatStartsAfterItsFirstAttempt() throws IOException {
    Update removal = createUpdate(REMOVE, 1);
    publishUpdate(createUpdate(ADD, 1), 1050);
    writeCall(removal, 1000, Outcome.DISCONNECTED, 0);
    publishUpdate(removal.withStartVersion(2), 2000);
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
    writeCall(removal, 1000, outcome, 0);
    writeCancellation(removal, 1000, Outcome.DISCONNECTED, 0);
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
            createUpdate(REPLACE, 1).withStartVersion(Update.NO_VERSION),
            List.of(firstVersion, retryVersion),
            1_500_000,
            createExchange(Exchange.PYTHON, 1000, Outcome.OUTCOME_UNKNOWN, 0)));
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
    "REMOVE, 2, SUCCESS, 2,"
  })
  void checksARepeatAfterARollback(
      LoadKind kind, long targetVersion, Outcome outcome, long version, String expected)
      throws IOException {
    Update update = createUpdate(kind, 1);
    publishUpdate(update, 1000);
    publishUpdate(createRollback(targetVersion), 2000);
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
    publishUpdate(createRollback(targetVersion), 3000);
    publishUpdate(createUpdate(REPLACE, 1), 4000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void rejectsAConflictForARepeatOfALoadInEffect(boolean isCancelled) throws IOException {
    Update removal = createUpdate(REMOVE, 1);
    publishUpdate(removal, 1000);
    publishUpdate(createRollback(2), 2000);
    if (isCancelled) {
      writeCancellation(removal, 2500, Outcome.SUCCESS, 2);
    }
    writeCall(removal, 3000, Outcome.CONFLICT, 0);
    assertThat(checkTrace().formatText()).contains("P13 a load committed although it was reported");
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
    assertThat(checkTrace().formatText())
        .contains("VIOLATION COVERAGE", "Example of COVERAGE an update rule was not exercised");
  }

  private Update createRollback(long targetVersion) {
    return Update.create(SEGMENT, "rollback", ROLLBACK, Set.of(), targetVersion)
        .withStartVersion(latestVersion);
  }

  private void writeCancellation(Update update, long startMillis, Outcome outcome, long version) {
    writer.writeEvent(
        new Event.Cancellation(
            SEGMENT, update.loadId(), createExchange(WRITER, startMillis, outcome, version)));
  }
}
