package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.DamageFixture;
import io.roost.storage.RestoreGuard;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load's source and notes never pass for those that Roost writes. */
class UserTextTest extends DamageFixture {
  private static final LoadOptions FROM_REPAIR = LoadOptions.DEFAULT.withSource("repair");

  @Test
  void aLoadWithTheSourceOfARepairCountsAfterALostRecord() {
    publishVersions(1);
    Consumer<Publisher> loads =
        target -> {
          target
              .beginLoad("vip", FROM_REPAIR.withLoadId("removal"))
              .publishUpdate(IdUpdate.of(null, IdSet.of(7)));
          for (int index = 0; index < Pointer.MAX_HISTORY_LENGTH; index++) {
            target.addIds("vip", IdSet.of(7), FROM_REPAIR.withLoadId("event-" + index));
          }
        };
    loads.accept(publisher);
    listKeys("history/vip/starts/").forEach(store::delete);
    store.delete(VersionRecord.getKey("vip", 2));
    store.delete(VersionRecord.getLoadKey("vip", "removal"));

    new PointerRepairer(store, environment).repairPointer("vip", null);
    time.sleep(Duration.ofMinutes(1));
    loads.accept(new Publisher(store, environment));

    assertContent("vip", 1, 7);
  }

  @Test
  void aLoadWithTheSourceAndNoteOfARepairWidensNoGap() {
    publishVersions(3);
    new RestoreGuard(store, environment.createRetrier()).finishRestore(true, environment);
    publisher.addIds(
        "vip",
        IdSet.of(7),
        FROM_REPAIR.withNote("gap_after", "1").withLoadId("repair-0123456789abcdef"));
    VersionGaps expected = readPointer().gaps();
    store.delete(POINTER_KEY);

    assertThat(new PointerRepairer(store, environment).repairPointer("vip", null).pointer().gaps())
        .isEqualTo(expected);
  }

  @Test
  void aRecordOfTheFirstReleaseWithTheSourceOfARepairMayHaveASuccessor() {
    var record = new VersionRecord("vip", 1, null, "nightly", Instant.EPOCH, "repair", Map.of());

    assertThat(record.mayHaveUnrecordedSuccessor()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "update,+1:0123abcd",
    "roost.later,1",
    "override_policy,true",
    "allow_empty,true",
    "source_versions,a@1"
  })
  void aNoteThatRoostWouldReadAsItsOwnIsRefused(String name, String value) {
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> LoadOptions.DEFAULT.withNote(name, value));
  }

  @Test
  void anOrdinaryNoteNamedUpdateSkipsNoCheckOfAReplacement() {
    publishVersions(1);
    publisher.addIds("vip", IdSet.of(7), LoadOptions.DEFAULT);
    store.delete(readPointer().getData().getObjectKey());
    LoadOptions options = LoadOptions.DEFAULT.withAllowRemovals(true).withNote("update", "nightly");

    assertFails(
        ErrorCode.CORRUPT_DATA, () -> publisher.publishSegment("vip", IdSet.of(1), options));
  }

  @Test
  void aLoadWithANoteNamedQueryIsNoEarlierAttemptOfAQueryLoad() {
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("send");
    publisher.publishSegment("vip", IdSet.of(1), options.withNote("query", "a"));

    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        () ->
            publisher
                .beginLoad("vip", options)
                .publishIds(IdSet.of(2), Map.of("query", "a"), Map.of("source_versions", "a@1")));
  }
}
