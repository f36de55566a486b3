package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a cancellation or a refusal is reported, no attempt of that load commits. */
class AbortTest extends StorageFixture {
  private static final LoadOptions NAMED = LoadOptions.DEFAULT.withLoadId("x");
  private static final String ABORT_PREFIX = "history/a/aborts/";

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(1, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"history/a/starts/", "data/", "pointers/"})
  void cancellationEndsAnAttemptThatStalledAtAnyWrite(String prefix) {
    var stalled =
        new Publisher(
            stallFirstPut(prefix, () -> assertThat(publisher.cancelLoad("a", "x")).isEmpty()),
            environment);

    assertThatThrownBy(() -> stalled.publishSegment("a", IdSet.of(3), NAMED))
        .hasMessageContaining("load id x was cancelled");
    runCollections(3);
    assertThat(new StoreInspector(store, environment).verifySegments(List.of()).errors()).isEmpty();

    assertFails(ErrorCode.CONFLICT, () -> publisher.addIds("a", IdSet.of(4), NAMED));
    assertContent("a", 1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {ABORT_PREFIX, "pointers/"})
  void cancellationThatLosesTheRaceReturnsTheVersion(String prefix) {
    var stalled =
        new Publisher(
            stallFirstPut(prefix, () -> publisher.addIds("a", IdSet.of(3), NAMED)), environment);

    assertThat(stalled.cancelLoad("a", "x").orElseThrow().version()).isEqualTo(2);
    assertThat(publisher.addIds("a", IdSet.of(3), NAMED).version()).isEqualTo(2);
  }

  @Test
  void cancellationAnnouncesAVersionWhosePublisherDied() {
    var failing =
        new Publisher(
            interceptAll(Operation.PUT, "history/a/versions/", _ -> throwTimeout()), environment);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> failing.addIds("a", IdSet.of(3), NAMED));

    assertThat(publisher.cancelLoad("a", "x")).isPresent();
    assertThat(readCatalog()).containsEntry("a", 2L);
  }

  @Test
  void cancellationBindsTheFirstLoadOfANewSegment() {
    assertThat(publisher.cancelLoad("b", "x")).isEmpty();
    runCollections(2);

    assertFails(ErrorCode.CONFLICT, () -> publisher.publishSegment("b", IdSet.of(1), NAMED));
    assertThat(new StoreInspector(store, environment).verifySegments(List.of()).errors()).isEmpty();
    assertThat(publisher.publishSegment("b", IdSet.of(1)).version()).isEqualTo(1);
  }

  @Test
  void cancellationOfAnUndoneAdditionEndsItsRepeats() {
    publisher.addIds("a", IdSet.of(3), NAMED);
    publisher.rollBackSegment("a", 1, LoadOptions.DEFAULT);

    assertFails(ErrorCode.CONFLICT, () -> publisher.cancelLoad("a", "x"));
    assertFails(ErrorCode.CONFLICT, () -> publisher.addIds("a", IdSet.of(3), NAMED));
  }

  @Test
  void cancellationDuringTheUploadRemovesOnlyItsLoadFromABatch() {
    var stalled =
        new Publisher(stallFirstPut("data/", () -> publisher.cancelLoad("a", "4")), environment);
    List<PendingUpdate> updates =
        IntStream.of(3, 4, 5)
            .mapToObj(id -> {
              PendingUpdate update = stalled.beginUpdate("a", NAMED.withLoadId("" + id));
              update.setChange(IdUpdate.of(IdSet.of(id), null));
              return update;
            })
            .toList();
    UpdateBatch batch = stalled.createBatch(updates.getFirst());
    assertThat(updates.stream().skip(1)).allMatch(batch::tryAdd);

    batch.publishUpdates(() -> {});

    assertFails(ErrorCode.CONFLICT, updates.get(1)::awaitResult);
    assertContent("a", 1, 2, 3, 5);
  }

  @Test
  void refusalOutlastsThePolicyButNotAnOverrideOrAnotherInput() {
    setRemovedShare(0);
    LoadOptions other = NAMED.withLoadId("y");
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(1), NAMED));
    setRemovedShare(1);

    assertThatThrownBy(() -> publisher.publishSegment("a", IdSet.of(1), NAMED))
        .hasMessageContainingAll("needs a new load id", "max-removed-share of 0.0");
    publisher.publishSegment("a", IdSet.of(1), NAMED.withOverridePolicy(true));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(), other));
    publisher.publishSegment("a", IdSet.of(7), other);
    assertContent("a", 7);
  }

  @Test
  void refusalThatLosesTheRaceIsAcknowledged() {
    setRemovedShare(0);
    Runnable otherAttempt =
        () -> {
          setRemovedShare(1);
          publisher.publishSegment("a", IdSet.of(1), NAMED);
        };
    var stalled = new Publisher(stallFirstPut(ABORT_PREFIX, otherAttempt), environment);

    assertThat(stalled.publishSegment("a", IdSet.of(1), NAMED).version()).isEqualTo(2);
  }

  @Test
  void rollbackToAFutureVersionStaysRefused() {
    Runnable rollback =
        () -> publisher.publishAfterUpdates("a", NAMED, load -> load.publishRollback(2, _ -> {}));
    assertFails(ErrorCode.VERSION_NOT_FOUND, rollback);
    publisher.addIds("a", IdSet.of(3), LoadOptions.DEFAULT);

    assertFails(ErrorCode.VERSION_NOT_FOUND, rollback);
  }

  @Test
  void rollbackWhoseTargetExpiredEndsAnAttemptThatHadReadIt() {
    publisher.publishSegment("a", IdSet.of(3));
    Runnable otherAttempt =
        () -> {
          store.delete(metadata.findArchivedRecord("a", 1).orElseThrow().data().getObjectKey());
          assertFails(ErrorCode.VERSION_EXPIRED, () -> publisher.rollBackSegment("a", 1, NAMED));
        };
    var stalled = new Publisher(stallFirstPut("pointers/", otherAttempt), environment);

    assertFails(ErrorCode.VERSION_EXPIRED, () -> stalled.rollBackSegment("a", 1, NAMED));
    assertContent("a", 3);
  }

  @Test
  void callersRefusalBindsOnlyItsRequestKey() {
    var refusal = new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "segment b does not exist");
    LoadOptions first = NAMED.withRequestKey("first");
    assertThatThrownBy(() -> publisher.refuseLoad("a", first, refusal)).isSameAs(refusal);

    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND, () -> publisher.publishSegment("a", IdSet.of(3), first));
    publisher.publishSegment("a", IdSet.of(3), NAMED.withRequestKey("second"));
    assertThat(publisher.refuseLoad("a", first, refusal).version()).isEqualTo(2);
  }

  @Test
  void callersRefusalOfAnUndoneLoadKeepsItsError() {
    publisher.addIds("a", IdSet.of(3), NAMED);
    publisher.rollBackSegment("a", 1, LoadOptions.DEFAULT);
    var refusal = new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "segment a was deleted");

    assertThatThrownBy(() -> publisher.refuseLoad("a", NAMED.withRequestKey("key"), refusal))
        .isSameAs(refusal);
  }

  @Test
  void otherLoadsReadNoAbortRecord() {
    IntStream.range(0, 20).forEach(index -> publisher.cancelLoad("a", "cancelled-" + index));
    var target =
        new Publisher(interceptAll(Operation.GET, ABORT_PREFIX, _ -> throwTimeout()), environment);

    assertThat(target.addIds("a", IdSet.of(3), NAMED).version()).isEqualTo(2);
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureOtherLoadsReadNoAbortRecordAfterThousandsOfAborts() {
    IntStream.range(0, 3000).forEach(index -> publisher.cancelLoad("a", "cancelled-" + index));
    var readCount = new AtomicInteger();
    ObjectStore counting =
        interceptAll(
            Operation.GET,
            ABORT_PREFIX,
            request -> {
              readCount.incrementAndGet();
              return request.get();
            });

    assertThat(new Publisher(counting, environment).addIds("a", IdSet.of(3), NAMED).version())
        .isEqualTo(2);
    assertThat(readCount).hasValueLessThanOrEqualTo(3);
    assertThatThrownBy(() -> assertThat(readCount).hasValue(0)).isInstanceOf(AssertionError.class);
  }

  @Test
  void cancellationSurvivesAnOldPointerAndACorruptRecord() {
    byte[] oldPointer = store.get(Pointer.getKey("a")).orElseThrow().content();
    publisher.cancelLoad("a", "x");
    store.put(Pointer.getKey("a"), oldPointer, WriteCondition.NONE);
    flipByte(listKeys(ABORT_PREFIX).getFirst(), 9);
    assertFails(ErrorCode.CORRUPT_DATA, () -> publisher.addIds("a", IdSet.of(3), NAMED));

    new PointerRepairer(store, environment).repairPointer("a", null);

    assertFails(ErrorCode.CONFLICT, () -> publisher.addIds("a", IdSet.of(3), NAMED));
  }

  private void setRemovedShare(double share) {
    publisher.updatePolicy("a", _ -> new SegmentPolicy(share, Duration.ZERO));
  }
}
