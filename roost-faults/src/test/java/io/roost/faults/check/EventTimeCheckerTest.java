package io.roost.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.TimedLoad;
import io.roost.faults.trace.TimedLoad.Change;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Version 2 adds id 7 at second 20, and is acknowledged at 1,100 ms. */
class EventTimeCheckerTest extends UpdateTraceFixture {
  private static final TimedLoad FREEZE =
      new TimedLoad(
          TimedLoad.ADOPTED_SEGMENT,
          "freeze",
          TimedLoad.Kind.FREEZE,
          List.of(new Change(0, false, 1), new Change(7, false, 1)));

  @BeforeEach
  void addId() {
    publishChange(2, new Change(7, true, 20));
  }

  @Test
  void acceptsAnAdditionThatWinsOverAnEarlierAndASimultaneousRemoval() throws IOException {
    publishChange(3, new Change(7, false, 19));
    publishChange(4, new Change(7, false, 20));
    publishChange(5, new Change(7, false, 21));
    writer.writeEvent(createRead(4, Set.of(7L)));
    writer.writeEvent(createRead(5, Set.of()));
    assertViolation(null);
  }

  @Test
  void rejectsTheOrderOfArrival() throws IOException {
    publishChange(3, new Change(7, false, 19));
    writer.writeEvent(createRead(3, Set.of()));
    assertViolation("P16 ids differ");
  }

  @Test
  void rejectsAnAcknowledgementOfAnotherVersion() throws IOException {
    var load =
        new TimedLoad(
            TimedLoad.SEGMENT, "lost", TimedLoad.Kind.EVENTS, List.of(new Change(8, true, 1)));
    writer.writeEvent(new Event.TimedCall(load, createExchange(WRITER, 0, Outcome.SUCCESS, 2)));
    assertViolation("P16 acknowledged version lacks its load");
  }

  @Test
  void acceptsAnOlderVersionForACheckThatStartedBeforeTheAcknowledgement() throws IOException {
    writer.writeEvent(new Event.LatestCheck(1_099_000, createRead(1, Set.of())));
    assertViolation(null);
  }

  @Test
  void rejectsAnOlderVersionForACheckThatStartedAfterTheAcknowledgement() throws IOException {
    writer.writeEvent(new Event.LatestCheck(1_100_000, createRead(1, Set.of())));
    assertViolation("P6 @latest missed");
  }

  @Test
  void rejectsAHistoryOfAnIdThatLacksASupersededEvent() throws IOException {
    publishChange(3, new Change(TimedLoad.AUDITED_ID, true, 2));
    publishChange(4, new Change(TimedLoad.AUDITED_ID, false, 1));
    writer.writeEvent(
        new Event.IdEntry(TimedLoad.SEGMENT, 3, "load-3", "add", "1970-01-01T00:00:02Z"));
    assertViolation("P16 history of an id differs from its loads: 1");
  }

  @Test
  void acceptsAFreezeThatKeepsTheUndatedIds() throws IOException {
    publishFreeze(2);
    Set<Long> ids = new HashSet<>(TimedLoad.UNDATED_IDS);
    ids.add(7L);
    writer.writeEvent(new Event.UpdateRead(TimedLoad.ADOPTED_SEGMENT, 2, Outcome.SUCCESS, ids));
    assertViolation(null);
  }

  @Test
  void rejectsAFreezeThatDropsAnUndatedId() throws IOException {
    publishFreeze(2);
    writer.writeEvent(
        new Event.UpdateRead(TimedLoad.ADOPTED_SEGMENT, 2, Outcome.SUCCESS, Set.of(7L)));
    assertViolation("P16 ids differ");
  }

  @Test
  void rejectsASecondVersionOfAFreeze() throws IOException {
    publishFreeze(2);
    publishFreeze(3);
    assertViolation("P16 a freeze was evaluated twice");
  }

  /** The first call of version 3, which replaces the operand, is at 1,500 ms. */
  @ParameterizedTest
  @CsvSource({
    "1200, 601400,",
    "1200, 601399, P10 version_expired of a freeze within 10 minutes",
    "1601, 999000, P2 version_expired of a freeze for a current version"
  })
  void acceptsAnExpiredOperandOnlyAfterItsRetention(
      long firstCallMillis, long repeatMillis, String expected) throws IOException {
    publishChange(3, new Change(7, false, 21));
    writer.writeEvent(
        new Event.TimedCall(
            FREEZE, createExchange(WRITER, firstCallMillis, Outcome.DISCONNECTED, 0)));
    writer.writeEvent(
        new Event.TimedCall(
            FREEZE, createExchange(WRITER, repeatMillis, Outcome.VERSION_EXPIRED, 0)));
    assertViolation(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {TimedLoad.SEGMENT, TimedLoad.ADOPTED_SEGMENT})
  void countsTheCasesOfLateLoadsOnlyOnThePlainSegment(String segment) throws IOException {
    publishFreeze(2);
    List<Change> late = List.of(new Change(7, false, 0));
    var events = new TimedLoad(segment, "events", TimedLoad.Kind.EVENTS, late);
    publishLoad(3, events);
    publishLoad(4, events);
    publishLoad(5, new TimedLoad(segment, "export", TimedLoad.Kind.EXPORT, late));
    writer.writeEvent(
        new Event.LatestCheck(0, new Event.UpdateRead(segment, 5, Outcome.SUCCESS, Set.of(7L))));

    String cases =
        checkTrace()
            .formatText()
            .lines()
            .filter(line -> line.contains("Update cases"))
            .findFirst()
            .orElseThrow();
    assertThat(List.of("SUPERSEDED_EVENT", "LATE_EXPORT", "TIMED_REPEAT", "LATEST_CHECK"))
        .allMatch(name -> cases.contains(name) == segment.equals(TimedLoad.SEGMENT));
  }

  private void publishFreeze(long version) {
    publishLoad(version, FREEZE);
  }

  private void publishLoad(long version, TimedLoad load) {
    writer.writeEvent(
        new Event.TimedCall(load, createExchange(WRITER, 500 * version, Outcome.SUCCESS, version)));
    writer.writeEvent(new Event.TimedVersion(load.segment(), version, List.of(load.name()), 2));
  }

  private void publishChange(long version, Change change) {
    publishLoad(
        version,
        new TimedLoad(
            TimedLoad.SEGMENT, "load-" + version, TimedLoad.Kind.EVENTS, List.of(change)));
  }

  private static Event.UpdateRead createRead(long version, Set<Long> ids) {
    return new Event.UpdateRead(TimedLoad.SEGMENT, version, Outcome.SUCCESS, ids);
  }
}
