package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.UpdateFixture;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which requests are the same load: by token, by content and by start. */
class LoadIdTest extends UpdateFixture {
  /** The sets of an id and of that id XOR this mask have the same directory checksum. */
  private static final int COLLISION_MASK = 0xE933F5FF;

  private static final LoadOptions NAMED = OPTIONS.withLoadId("x");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatWithOtherIdsAndTheSameChecksumIsRefused(boolean isCombined) {
    IdUpdate twin = createAddition(7 ^ COLLISION_MASK);
    assertThat(twin.formatChecksumSummary()).isEqualTo(createAddition(7).formatChecksumSummary());
    publishBatch(
        isCombined
            ? List.of(beginUpdate(OPTIONS, createAddition(1)), beginUpdate(NAMED, twin))
            : List.of(beginUpdate(NAMED, twin)));

    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.addIds("list", IdSet.of(7), NAMED));
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        () -> publisher.beginLoad("list", NAMED).publishUpdate(createAddition(7)));
    assertThat(publishBatch(List.of(beginUpdate(NAMED, twin))).version()).isEqualTo(2);
  }

  /** A known issue: see journal/decisions/repeats-without-checksums.md. */
  @Test
  void expectedFailureARepeatWithOtherIdsIsRefusedAfterTheUpdateRetention() {
    int otherId =
        IntStream.range(8, 10_000)
            .filter(id -> createAddition(id).summary().equals(createAddition(7).summary()))
            .findFirst()
            .orElseThrow();
    Runnable addOtherId =
        () -> new Publisher(store, environment).addIds("list", IdSet.of(otherId), NAMED);
    publisher.addIds("list", IdSet.of(7), NAMED);
    addId(1);
    runCollections(2);
    assertFails(ErrorCode.INVALID_ARGUMENT, addOtherId);
    time.sleep(Duration.ofDays(91));
    runCollections(2);

    assertThatThrownBy(() -> assertFails(ErrorCode.INVALID_ARGUMENT, addOtherId))
        .hasMessageContaining("Expecting code to raise a throwable");
    assertContent("list", 1, 7);
  }

  @Test
  void aCopyWithCollidingIdsInTheSameBatchIsRefused() {
    PendingUpdate first = beginUpdate(NAMED, createAddition(7 ^ COLLISION_MASK));

    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        () -> publishBatch(List.of(first, beginUpdate(NAMED, createAddition(7)))));
    assertContent("list", 7 ^ COLLISION_MASK);
  }

  @Test
  void aRepeatWithOtherEventTimesIsRefused() {
    enableEventTime();
    IdUpdate event = IdUpdate.of(IdSet.of(7), null, getCurrentTime());
    publishBatch(List.of(beginUpdate(NAMED, event)));
    time.sleep(Duration.ofSeconds(1));
    IdUpdate later = IdUpdate.of(IdSet.of(7), null, getCurrentTime());

    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publishBatch(List.of(beginUpdate(NAMED, later))));
    assertThat(publishBatch(List.of(beginUpdate(NAMED, event))).version()).isEqualTo(2);
  }

  @Test
  void aRefusalOfRelease060StillBindsItsRequest() {
    addId(7);
    IdUpdate removal = IdUpdate.of(null, IdSet.of(7));
    var record =
        new AbortRecord(
            "x",
            NAMED.describeRequest(removal.formatChecksumSummary()),
            ErrorCode.GUARD_REFUSED,
            "");
    store.put(
        AbortRecord.getKey("list", "x", record.request()), record.encode(), WriteCondition.NONE);
    Pointer fenced = metadata.readPointer("list").pointer().withAborts(List.of("x"));
    store.put(Pointer.getKey("list"), fenced.encode(), WriteCondition.NONE);

    assertFails(ErrorCode.GUARD_REFUSED, () -> publishBatch(List.of(beginUpdate(NAMED, removal))));
    assertContent("list", 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "batch", "swap"})
  void theSameLoadIdOfAnotherTokenIsAnotherLoad(String race) {
    LoadOptions options = createTokenOptions("mailer");
    Runnable addOther = () -> publisher.addIds("list", IdSet.of(1), createTokenOptions("partner"));
    switch (race) {
      case "before" -> {
        addOther.run();
        publisher.addIds("list", IdSet.of(7), options);
      }
      case "batch" ->
          publishBatch(
              List.of(
                  beginUpdate(createTokenOptions("partner"), createAddition(1)),
                  beginUpdate(options, createAddition(7))));
      default ->
          new Publisher(stallFirstPut(Pointer.PREFIX, addOther), environment)
              .addIds("list", IdSet.of(7), options);
    }
    assertContent("list", 1, 7);
    IntStream.range(0, 10).forEach(_ -> addId(1));

    var other = new Publisher(store, environment);
    assertThat(other.addIds("list", IdSet.of(7), options).version()).isEqualTo(3);
    assertThat(other.addIds("list", IdSet.of(1), createTokenOptions("partner")).version())
        .isEqualTo(2);
  }

  /** The empty hash is the command line's. */
  @ParameterizedTest
  @CsvSource({"'', before", "'', batch", "'', swap", "0b0b, before", "0b0b, batch", "0b0b, swap"})
  void aTokenThatMayOnlyAddTakesNoLoadIdOfACallerWithoutAName(String hash, String race) {
    LoadOptions options = createTokenOptions("", hash);
    LoadOptions partner = createTokenOptions("partner", "0a0a");
    Runnable addOther = () -> publisher.addIds("list", IdSet.of(1), partner);
    switch (race) {
      case "before" -> {
        addOther.run();
        publisher.addIds("list", IdSet.of(7), options);
      }
      case "batch" ->
          publishBatch(
              List.of(
                  beginUpdate(partner, createAddition(1)),
                  beginUpdate(options.withLoadId("y"), createAddition(1)),
                  beginUpdate(options, createAddition(7))));
      default ->
          new Publisher(stallFirstPut(Pointer.PREFIX, addOther), environment)
              .addIds("list", IdSet.of(7), options);
    }

    assertContent("list", 1, 7);
    var other = new Publisher(store, environment);
    VersionRecord repeat = other.addIds("list", IdSet.of(7), options);
    assertThat(repeat.version()).isEqualTo(3);
    assertThat(other.cancelLoad("list", options.getLoadName())).contains(repeat);
    VersionRecord first = other.addIds("list", IdSet.of(1), createTokenOptions("", "0a0a"));
    assertThat(first.version()).isEqualTo(2);
    assertThat(List.of(first.notes(), repeat.notes()).toString()).doesNotContain("0b0b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0b0b"})
  void aTokenThatMayOnlyAddCancelsNoLoadOfACallerWithoutAName(String hash) {
    publisher.cancelLoad("list", new LoadName("x", "partner", "0a0a"));
    publisher.cancelLoad("list", new LoadName("y", "partner", "0a0a"));

    LoadOptions barePartner = createTokenOptions("", "0a0a").withLoadId("y");
    assertFails(ErrorCode.CONFLICT, () -> publisher.addIds("list", IdSet.of(1), barePartner));
    publisher.addIds("list", IdSet.of(7), createTokenOptions("", hash));
    assertContent("list", 7);
  }

  /** A known issue: the token cannot tell such a load from its own, sent while it was bare. */
  @Test
  void expectedFailureATokenThatMayOnlyAddLearnsNothingFromALoadWithoutAName() {
    publisher.addIds("list", IdSet.of(7), NAMED);
    LoadOptions partner = createTokenOptions("partner", "0a0a");

    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.addIds("list", IdSet.of(8), partner));
    assertThat(publisher.addIds("list", IdSet.of(7), partner).version()).isEqualTo(2);
  }

  @Test
  void aCancellationWithoutANameReportsTheVersionOfATokenThatMayOnlyAddAsAConflict() {
    LoadOptions partner = createTokenOptions("partner", "0a0a");
    publisher.addIds("list", IdSet.of(1), partner);

    assertThatThrownBy(() -> publisher.cancelLoad("list", "x"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
        .hasMessageContaining("token partner has published list@2");
    assertFails(ErrorCode.CONFLICT, () -> publisher.addIds("list", IdSet.of(7), NAMED));
    assertThat(publisher.cancelLoad("list", "y")).isEmpty();
    assertFails(
        ErrorCode.CONFLICT, () -> publisher.addIds("list", IdSet.of(7), partner.withLoadId("y")));
    assertThat(publisher.addIds("list", IdSet.of(1), partner).version()).isEqualTo(2);
  }

  @Test
  void anUndoneAdditionUnderAnAlternativeIdIsAppliedAgainOnce() {
    publisher.addIds("list", IdSet.of(1), createTokenOptions("partner"));
    publisher.addIds("list", IdSet.of(7), createTokenOptions("mailer"));
    publisher.rollBackSegment("list", 2, OPTIONS);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(publisher.addIds("list", IdSet.of(7), createTokenOptions("mailer")).version())
          .isEqualTo(5);
    }
    assertContent("list", 1, 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNamedTokenAndACallerWithoutANameShareLoadIds(boolean isTokenFirst) {
    LoadOptions first = isTokenFirst ? createTokenOptions("mailer") : NAMED;
    LoadOptions second = isTokenFirst ? NAMED : createTokenOptions("mailer");
    publisher.addIds("list", IdSet.of(7), first);
    publisher.cancelLoad("list", first.withLoadId("y").getLoadName());

    assertThat(publisher.addIds("list", IdSet.of(7), second).version()).isEqualTo(2);
    assertFails(
        ErrorCode.CONFLICT, () -> publisher.addIds("list", IdSet.of(8), second.withLoadId("y")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "delete", "rollback", "replace"})
  void aLoadIdThatCanDropAnAdditionNeedsItsStart(String kind) {
    addId(7);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertFails(ErrorCode.PRECONDITION_REQUIRED, () -> dropId(kind, NAMED));
    }
    assertContent("list", 7);
    assertThat(dropId(kind, NAMED.withStartVersion(2L))).isEqualTo(3);
    assertThat(dropId(kind, NAMED)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"remove", "delete", "rollback", "replace"})
  void aLoadIdNeedsNoStartOnASegmentWithoutAdditions(String kind) {
    publisher.publishSegment("list", IdSet.of(7));

    assertThat(dropId(kind, NAMED)).isEqualTo(3);
  }

  @Test
  void aRepeatKeepsTheWaiverOfItsFirstAttemptsBase() {
    addId(7);
    LoadOptions options = NAMED.withBaseVersion(2L);
    var _ = publisher.startLoad("list", options);

    assertThat(publisher.publishSegment("list", IdSet.of(1), options).version()).isEqualTo(3);
  }

  private long dropId(String kind, LoadOptions options) {
    return (switch (kind) {
          case "remove" -> {
            PendingUpdate update = publisher.beginUpdate("list", options, true);
            update.setChange(IdUpdate.of(null, IdSet.of(7)));
            yield publishBatch(List.of(update));
          }
          case "delete" -> publisher.deleteSegment("list", options);
          case "rollback" -> publisher.rollBackSegment("list", 1, options);
          default -> publisher.publishSegment("list", IdSet.of(1), options.withAllowRemovals(true));
        })
        .version();
  }

  private static IdUpdate createAddition(int id) {
    return IdUpdate.of(IdSet.of(id), null);
  }

  private static LoadOptions createTokenOptions(String tokenName) {
    return createTokenOptions(tokenName, "");
  }

  private static LoadOptions createTokenOptions(String tokenName, String tokenHash) {
    return new LoadOptions(
        null,
        null,
        "x",
        NAMED.source(),
        LoadName.createTokenNotes(tokenName, tokenHash),
        false,
        false,
        false,
        null);
  }
}
