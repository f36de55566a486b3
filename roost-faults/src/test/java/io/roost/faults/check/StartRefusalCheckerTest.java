package io.roost.faults.check;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.DELETE;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Exchange;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Update;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartRefusalCheckerTest extends UpdateTraceFixture {
  @ParameterizedTest
  @CsvSource({
    "ADD, REMOVE, named,",
    "ADD, DELETE, named,",
    "ADD, ROLLBACK, named,",
    "ADD, REPLACE, named, without its cause",
    "ADD, REMOVE, uuid.start-2, without its cause",
    "REMOVE, REMOVE, named, without its cause"
  })
  void acceptsARefusalOnlyWithItsCause(
      LoadKind earlierKind, LoadKind kind, String loadId, String expected) throws IOException {
    publishUpdate(createUpdate(earlierKind, 3), 1000);
    writeRefusal(createWithoutStart(kind).withLoadId(loadId), 2000);
    assertViolation(expected);
  }

  @ParameterizedTest
  @CsvSource({"2000,", "4000, without its cause"})
  void rejectsTheRefusalOfALoadThatHasWon(long refusalMillis, String expected) throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    Update removal = createWithoutStart(REMOVE);
    publishUpdate(removal.withStartVersion(2), 3000);
    writeRefusal(removal, refusalMillis);
    assertViolation(expected);
  }

  @Test
  void rejectsTheCommitOfARefusedLoad() throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    Update removal = createWithoutStart(REMOVE);
    writeRefusal(removal, 2000);
    commitUpdate(removal);
    assertViolation("unknown load");
  }

  /** The addition is acknowledged at 1,100 ms. */
  @ParameterizedTest
  @CsvSource({
    "python, named, 1101, was not refused",
    "publish-all, named, 1101, was not refused",
    "python, named, 1100,",
    "python, uuid.start-2, 1101,"
  })
  void requiresARefusalAfterAnAcknowledgedAddition(
      String client, String loadId, long startMillis, String expected) throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    publishFromDefaultStart(client, loadId, startMillis);
    assertViolation(expected);
  }

  @Test
  void requiresNoRefusalOnADeletedSegment() throws IOException {
    publishUpdate(createUpdate(ADD, 3), 1000);
    publishUpdate(createUpdate(DELETE, 0), 2000);
    publishFromDefaultStart(Exchange.PYTHON, "named", 3000);
    assertViolation(null);
  }

  private void publishFromDefaultStart(String client, String loadId, long startMillis) {
    Update update = createWithoutStart(REPLACE).withAllowRemovals().withLoadId(loadId);
    List<Long> startVersions = client.equals(Exchange.PYTHON) ? List.of(latestVersion) : List.of();
    commitUpdate(update);
    Exchange exchange = createExchange(client, startMillis, Outcome.SUCCESS, latestVersion);
    writer.writeEvent(
        new Event.UpdateCall(update, startVersions, exchange.startMicros(), exchange));
  }

  private Update createWithoutStart(LoadKind kind) {
    return createUpdate(kind, 1).withStartVersion(Update.NO_VERSION);
  }

  private void writeRefusal(Update update, long startMillis) {
    writer.writeEvent(
        new Event.StartRefusal(
            update,
            createExchange(Exchange.PYTHON, startMillis, Outcome.PRECONDITION_REQUIRED, 0)));
  }
}
