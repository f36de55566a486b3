package io.roost.faults.check;

import static io.roost.faults.trace.Event.LoadKind.ADD;
import static io.roost.faults.trace.Event.LoadKind.REMOVE;
import static io.roost.faults.trace.Event.LoadKind.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Event.LoadKind;
import io.roost.faults.trace.Event.UpdateCall;
import io.roost.faults.trace.Exchange;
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
import org.junit.jupiter.api.io.TempDir;

/** Writes the trace of one segment, whose version 1 has the ids 1 and 2. Times are in ms. */
abstract class UpdateTraceFixture {
  static final String SEGMENT = "updates";
  static final String WRITER = "writer-0";
  private static final int CALL_MILLIS = 100;

  @TempDir Path directory;
  TraceWriter writer;
  long latestVersion;
  private int loadCount;

  @BeforeEach
  void createSegment() throws IOException {
    writer = new TraceWriter(new Trace(directory));
    publishUpdate(
        Update.create(SEGMENT, "first", REPLACE, Set.of(1L, 2L), 0).withStartVersion(0), 0);
  }

  /** Unless it adds, it starts at the latest version. A rollback or a query copies version 1. */
  Update createUpdate(LoadKind kind, long id) {
    boolean hasInput = kind == ADD || kind == REMOVE || kind == REPLACE;
    return Update.create(SEGMENT, "load-" + ++loadCount, kind, hasInput ? Set.of(id) : Set.of(), 1)
        .withStartVersion(kind == ADD ? Update.NO_VERSION : latestVersion);
  }

  void publishUpdate(Update update, long startMillis) {
    commitUpdate(update);
    writeCall(update, startMillis, Outcome.SUCCESS, latestVersion);
  }

  void commitUpdate(Update update) {
    String loadId = update.sendsLoadId() ? update.loadId() : "digest-of-" + update.loadId();
    writer.writeEvent(
        update.kind() == ADD
            ? new Event.UpdateVersion(SEGMENT, ++latestVersion, "generated", List.of(loadId))
            : new Event.UpdateVersion(SEGMENT, ++latestVersion, loadId, List.of()));
  }

  void writeCall(Update update, long startMillis, Outcome outcome, long version) {
    writeCall(update, createExchange(WRITER, startMillis, outcome, version));
  }

  void writeCall(Update update, Exchange exchange) {
    writer.writeEvent(new UpdateCall(update, List.of(), exchange.startMicros(), exchange));
  }

  static Exchange createExchange(String server, long startMillis, Outcome outcome, long value) {
    return new Exchange(
        server,
        startMillis * 1000,
        (startMillis + CALL_MILLIS) * 1000,
        new Response(outcome, List.of(), value, ""));
  }

  Report checkTrace() throws IOException {
    writer.close();
    return TraceChecker.checkTrace(new Trace(directory));
  }

  /**
   * Asserts that only the rule whose text contains {@code expected} is violated, or none if null.
   */
  void assertViolation(String expected) throws IOException {
    assertThat(checkTrace().formatText().lines().filter(line -> line.startsWith("VIOLATION P")))
        .hasSize(expected == null ? 0 : 1)
        .allMatch(line -> line.contains(expected));
  }
}
