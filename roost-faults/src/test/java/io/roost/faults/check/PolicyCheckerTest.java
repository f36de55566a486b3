package io.roost.faults.check;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.PolicyChange;
import io.roost.faults.trace.PolicyChange.Policy;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants one violation of each policy rule beside a similar valid trace. */
class PolicyCheckerTest extends UpdateTraceFixture {
  private int changeCount;

  @BeforeEach
  void readInitialPolicy() {
    writeRead(500, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 20,",
    "2, 10, no change named the revision",
    "1, 10, one revision has two policies",
    "0, 0, moved backward"
  })
  void rejectsAnAbandonedChangeThatLandsLate(long revision, long retention, String expected)
      throws IOException {
    writeChange(1000, 0, 10, Outcome.DISCONNECTED, 0);
    writeChange(2000, 0, 20, Outcome.SUCCESS, 1);
    writeRead(3000, revision, retention);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,", "0, did not write the next revision"})
  void requiresANewRevisionForTheSameValues(long revision, String expected) throws IOException {
    writeChange(1000, 0, 0, Outcome.SUCCESS, revision);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"OUTCOME_UNKNOWN,", "STORE_UNAVAILABLE, no change named the revision"})
  void rejectsAFailedChangeThatLands(Outcome outcome, String expected) throws IOException {
    writeChange(1000, 0, 10, outcome, 0);
    writeRead(2000, 1, 10);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000,", "3000, CONFLICT without its cause"})
  void checksTheCauseOfAConflict(long otherMillis, String expected) throws IOException {
    writeChange(otherMillis, 0, 10, Outcome.SUCCESS, 1);
    writeChange(2000, 0, 20, Outcome.CONFLICT, 0);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"PRECONDITION_REQUIRED,", "SUCCESS, got no 428", "CONFLICT, got no 428"})
  void requiresARevision(Outcome outcome, String expected) throws IOException {
    writeChange(1000, -1, 0, outcome, 0);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"1000,", "3000, GUARD_REFUSED without its cause"})
  void explainsARefusalOnlyByAPolicyInEffect(long removalMillis, String expected)
      throws IOException {
    writer.writeEvent(
        new Event.PolicyCall(
            new PolicyChange(SEGMENT, "grow-only", 0, new Policy(true, 10)),
            createExchange(WRITER, 800, Outcome.SUCCESS, 1)));
    writeChange(2000, 1, 20, Outcome.SUCCESS, 2);
    writeCall(createUpdate(Event.LoadKind.REMOVE, 1), removalMillis, Outcome.GUARD_REFUSED, 0);
    assertViolation(expected);
  }

  private void writeChange(
      long startMillis, long revision, long retention, Outcome outcome, long newRevision) {
    writer.writeEvent(
        new Event.PolicyCall(
            new PolicyChange(
                SEGMENT, "policy-" + ++changeCount, revision, new Policy(false, retention)),
            createExchange(WRITER, startMillis, outcome, newRevision)));
  }

  private void writeRead(long timeMillis, long revision, long retention) {
    long timeMicros = timeMillis * 1000;
    writer.writeEvent(
        new Event.PolicyRead(
            SEGMENT, timeMicros, timeMicros, revision, new Policy(false, retention)));
  }
}
