package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An added id leaves a segment only through a load that knows of it, or that is explicit. */
class UpdateRulesTest extends StorageFixture {
  private static final LoadOptions DEFAULT = LoadOptions.DEFAULT;
  private static final LoadOptions FROM_VERSION_1 = DEFAULT.withStartVersion(1L);

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(1, 2));
  }

  @Test
  void aReplacementDropsNoIdAfterAnAdditionUntilOneAllowsRemovals() {
    removeId(publisher, 2, DEFAULT);
    publisher.publishSegment("a", IdSet.of(2));
    publisher.addIds("a", IdSet.of(3), DEFAULT);
    IntStream.range(0, 20).forEach(_ -> publisher.publishSegment("a", IdSet.of(2, 3, 4)));

    assertThatThrownBy(
            () -> new Publisher(store, environment).publishSegment("a", IdSet.of(2, 4, 5)))
        .hasMessageContainingAll("remove 1 of", "addition at version 4", "--allow-removals");
    assertFails(
        ErrorCode.GUARD_REFUSED,
        () -> publisher.publishSegment("a", IdSet.of(2), DEFAULT.withStartVersion(24L)));
    publisher.publishSegment("a", IdSet.of(2), DEFAULT.withAllowRemovals(true));
    publisher.publishSegment("a", IdSet.of(9));
    assertContent("a", 9);
  }

  @Test
  void aNamedBaseARollbackAndADeletionPassTheGuardButDoNotResetIt() {
    publisher.addIds("a", IdSet.of(3), DEFAULT);
    publisher.publishSegment("a", IdSet.of(1), DEFAULT.withBaseVersion(2L));
    publisher.deleteSegment("a", DEFAULT);
    publisher.publishSegment("a", IdSet.of(7));
    publisher.rollBackSegment("a", 2, DEFAULT);

    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(1, 2)));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> removeId(publisher, 1, DEFAULT.withAllowRemovals(true)));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> DEFAULT.withNote("allow_removals", "true"));
    assertContent("a", 1, 2, 3);
  }

  @Test
  void aRollbackOfALoadThatAllowedRemovalsRestoresTheGuard() {
    publisher.addIds("a", IdSet.of(3), DEFAULT);
    publisher.publishSegment("a", IdSet.of(1), DEFAULT.withAllowRemovals(true));
    publisher.rollBackSegment("a", 2, DEFAULT);

    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(1, 2)));
  }

  @Test
  void anAppliedUpdateCountsAsAnAddition() {
    Load load = publisher.beginLoad("a", DEFAULT);
    load.publishIds(load.applyUpdate(IdUpdate.of(IdSet.of(3), null)));

    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(1, 2)));
  }

  @Test
  void aDamagedOldRecordStopsOnlyAReplacementThatDropsIds() {
    IntStream.range(0, 30).forEach(_ -> publisher.publishSegment("a", IdSet.of(1, 2)));
    removeLinks();
    store.delete(VersionRecord.getKey("a", 3));
    var upgraded = new Publisher(store, environment);

    assertFails(ErrorCode.GUARD_REFUSED, () -> upgraded.publishSegment("a", IdSet.of(1)));
    upgraded.publishSegment("a", IdSet.of(1, 2, 3), DEFAULT.withLoadId("replacement"));
    upgraded.addIds("a", IdSet.of(4), DEFAULT.withLoadId("addition"));
    assertContent("a", 1, 2, 3, 4);
    assertThat(listKeys("history/a/combined/")).isEmpty();
  }

  @Test
  void recordsWithoutLinksAreScannedOnceAndTheirAdditionsCount() {
    publisher.addIds("a", IdSet.of(3), DEFAULT);
    IntStream.range(0, 300).forEach(_ -> publisher.publishSegment("a", IdSet.of(1, 2, 3)));
    removeLinks();
    Consumer<Publisher> replacement = target -> target.publishSegment("a", IdSet.of(1, 2, 3));

    assertThat(countHistoryReads(replacement)).isBetween(290, 320);
    assertThat(countHistoryReads(replacement)).isLessThan(5);
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("a", IdSet.of(1, 2)));
  }

  @Test
  void aReplacementConflictsWithAnyVersionAfterItsStart() {
    publisher.addIds("a", IdSet.of(3), DEFAULT);
    LoadOptions options = FROM_VERSION_1.withAllowRemovals(true);
    assertFails(ErrorCode.CONFLICT, () -> publisher.publishSegment("a", IdSet.of(1), options));

    publisher.deleteSegment("a", DEFAULT);
    assertFails(
        ErrorCode.CONFLICT,
        () -> publisher.publishSegment("a", IdSet.of(1), options.withBaseVersion(0L)));
  }

  @Test
  void aRemovalConflictsOnlyWithAnAdditionOfItsIdEvenIfThatWasPresent() {
    publisher.addIds("a", IdSet.of(2, -1), DEFAULT);
    IntStream.range(0, 20).forEach(_ -> publisher.addIds("a", IdSet.of(3), FROM_VERSION_1));
    runCollections(3);

    assertFails(ErrorCode.CONFLICT, () -> removeId(publisher, 2, FROM_VERSION_1));
    assertThatThrownBy(() -> removeId(publisher, -1, FROM_VERSION_1))
        .hasMessageContaining("addition of id 4294967295 at version 2");
    removeId(publisher, 1, FROM_VERSION_1);
    removeId(publisher, -1, DEFAULT.withStartVersion(2L));
    assertContent("a", 2, 3);
  }

  @Test
  void aRemovalThatLosesASwapIsNotReportedAsAConflict() {
    Runnable addition = () -> publisher.addIds("a", IdSet.of(3), DEFAULT);
    var stalled = new Publisher(stallFirstPut("pointers/", addition), environment);

    assertThat(removeId(stalled, 1, DEFAULT).version()).isEqualTo(3);
    assertContent("a", 2, 3);
  }

  @Test
  void aRemovalNeverPassesAnAdditionWhoseIdsAreUnknown() {
    publisher.addIds("a", IdSet.of(2), DEFAULT);
    listKeys("history/a/updates/").forEach(store::delete);
    assertFails(ErrorCode.CORRUPT_DATA, () -> removeId(publisher, 2, FROM_VERSION_1));
    removeLinks();
    assertFails(ErrorCode.CONFLICT, () -> removeId(publisher, 2, FROM_VERSION_1));

    publisher.addIds(
        "a", IdSet.of(IntStream.rangeClosed(0, UpdateIds.MAX_ID_COUNT).toArray()), DEFAULT);
    assertFails(ErrorCode.CONFLICT, () -> removeId(publisher, 2, DEFAULT.withStartVersion(2L)));
  }

  @Test
  void onlyAnAdditionMayStartFarInThePastAndNoLoadInTheFuture() {
    IntStream.rangeClosed(0, 1024).forEach(_ -> publisher.addIds("a", IdSet.of(3), DEFAULT));

    assertThat(countHistoryReads(target -> target.addIds("a", IdSet.of(4), FROM_VERSION_1)))
        .isLessThan(5);
    assertFails(ErrorCode.CONFLICT, () -> removeId(publisher, 1, FROM_VERSION_1));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> removeId(publisher, 1, DEFAULT.withStartVersion(9999L)));
  }

  @Test
  void aQueuedDeletionConflictsWithEveryVersionAfterItsStart() {
    Runnable addition = () -> publisher.addIds("a", IdSet.of(3), DEFAULT);
    var stalled = new Publisher(stallFirstPut("pointers/", addition), environment);
    assertFails(
        ErrorCode.CONFLICT,
        () -> stalled.publishAfterUpdates("a", FROM_VERSION_1, Load::publishTombstone));
    assertContent("a", 1, 2, 3);

    publisher.publishAfterUpdates("a", DEFAULT.withStartVersion(2L), Load::publishTombstone);
    publisher.publishSegment("a", IdSet.of(7));
    assertFails(
        ErrorCode.CONFLICT,
        () ->
            publisher.publishAfterUpdates(
                "a", DEFAULT.withStartVersion(3L), Load::publishTombstone));
    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND, () -> publisher.addIds("a", IdSet.of(4), FROM_VERSION_1));
    assertContent("a", 7);
  }

  @Test
  void aDeletionPrecedesTheUncommittedAdditionsOfItsProcess() {
    var target = new AtomicReference<Publisher>();
    var addition = new FutureTask<>(() -> target.get().addIds("a", IdSet.of(3), DEFAULT));
    var thread = new Thread(addition);
    Runnable startAddition =
        () -> {
          thread.start();
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
        };
    target.set(new Publisher(stallFirstPut("pointers/", startAddition), environment));

    assertThat(target.get().deleteSegment("a", FROM_VERSION_1).version()).isEqualTo(2);

    assertThatThrownBy(addition::get).hasMessageContaining("was deleted at version 2");
  }

  @Test
  void anAdditionWaitsForDeletionsOnlyBeforeItsFirstSwap() throws Exception {
    var target = new AtomicReference<Publisher>();
    var isDeletionStalled = new CompletableFuture<Boolean>();
    var isAdditionDone = new CompletableFuture<Boolean>();
    var deletion = new FutureTask<>(() -> target.get().deleteSegment("a", FROM_VERSION_1));
    var swapCount = new AtomicInteger();
    target.set(
        new Publisher(
            interceptAll(
                Operation.PUT,
                "pointers/",
                request -> {
                  int swapNumber = swapCount.incrementAndGet();
                  if (swapNumber == 1) {
                    new Thread(deletion).start();
                    isDeletionStalled.join();
                    // As after the abort of a refused deletion.
                    throw new StoreException(StoreException.Kind.PRECONDITION_FAILED, "stale ETag");
                  } else if (swapNumber == 2) {
                    isDeletionStalled.complete(true);
                    isAdditionDone.completeOnTimeout(false, 20, TimeUnit.SECONDS).join();
                  }
                  return request.get();
                }),
            environment));

    assertThat(target.get().addIds("a", IdSet.of(3), DEFAULT).version()).isEqualTo(2);

    isAdditionDone.complete(true);
    assertThatThrownBy(deletion::get).hasMessageContaining("was replaced by");
    assertContent("a", 1, 2, 3);
  }

  /** P11 allows no other outcome: see journal/bugs/deletion-starves.md. */
  @Test
  void aDeletionNeverPassesAnAdditionThatFollowsItsStart() {
    var nextId = new AtomicInteger(3);
    Runnable addition = () -> publisher.addIds("a", IdSet.of(nextId.getAndIncrement()), DEFAULT);
    for (int attempt = 0; attempt < 10; attempt++) {
      var stalled = new Publisher(stallFirstPut("pointers/", addition), environment);
      LoadOptions options = DEFAULT.withStartVersion(publisher.readPointer("a").getVersion());
      assertFails(ErrorCode.CONFLICT, () -> stalled.deleteSegment("a", options));
    }

    assertContent("a", IntStream.rangeClosed(1, 12).toArray());
  }

  @Test
  void aQueuedRollbackAppliesTheUpdatesAfterItsStartAgain() {
    publisher.addIds("a", IdSet.of(3), DEFAULT.withLoadId("seen"));
    Runnable updates =
        () -> {
          removeId(publisher, 1, DEFAULT);
          removeId(publisher, 2, DEFAULT.withLoadId("removal"));
          publisher.addIds("a", IdSet.of(1, 4), DEFAULT.withLoadId("unseen"));
        };
    var stalled = new Publisher(stallFirstPut("pointers/", updates), environment);
    LoadOptions options = DEFAULT.withStartVersion(2L).withLoadId("rollback");

    assertThat(rollBack(stalled, options).version()).isEqualTo(6);

    assertContent("a", 1, 4);
    assertThat(rollBack(publisher, options).version()).isEqualTo(6);
    assertThat(removeId(publisher, 2, DEFAULT.withLoadId("removal")).version()).isEqualTo(4);
    assertThat(publisher.addIds("a", IdSet.of(1, 4), DEFAULT.withLoadId("unseen")).version())
        .isEqualTo(5);
    assertThat(publisher.addIds("a", IdSet.of(3), DEFAULT.withLoadId("seen")).version())
        .isEqualTo(7);
  }

  @Test
  void aRollbackNeverPassesAnUpdateWhoseIdsAreUnknown() {
    publisher.addIds(
        "a", IdSet.of(IntStream.rangeClosed(0, UpdateIds.MAX_ID_COUNT).toArray()), DEFAULT);

    assertFails(ErrorCode.CONFLICT, () -> rollBack(publisher, FROM_VERSION_1));
  }

  @Test
  void anAdditionIsAppliedOnceMoreAfterEachRollbackThatUndoesIt() {
    LoadOptions options = DEFAULT.withLoadId("x".repeat(LoadOptions.MAX_LOAD_ID_LENGTH));
    assertThat(publisher.addIds("a", IdSet.of(3), options).version()).isEqualTo(2);
    for (int round = 1; round <= 2; round++) {
      publisher.rollBackSegment("a", 1, DEFAULT);
      IntStream.range(0, 10).forEach(_ -> publisher.addIds("a", IdSet.of(1), DEFAULT));
      assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.addIds("a", IdSet.of(4), options));
      for (Publisher target : List.of(new Publisher(store, environment), publisher)) {
        assertThat(target.addIds("a", IdSet.of(3), options).version()).isEqualTo(2 + 12L * round);
      }
      assertContent("a", 1, 2, 3);
    }

    publisher.rollBackSegment("a", 2, DEFAULT);
    assertThat(publisher.addIds("a", IdSet.of(3), options).version()).isEqualTo(2);
  }

  @Test
  void aRepeatedAdditionSeesARollbackThatPrecedesItInTheQueue() {
    publisher.addIds("a", IdSet.of(3), DEFAULT.withLoadId("x"));
    PendingUpdate repeat = publisher.beginUpdate("a", DEFAULT.withLoadId("x"));
    publisher.rollBackSegment("a", 1, DEFAULT);

    assertThat(finishUpdate(publisher, repeat, IdUpdate.of(IdSet.of(3), null)).version())
        .isEqualTo(4);
    assertContent("a", 1, 2, 3);
  }

  @Test
  void repeatingAnyOtherUndoneLoadIsAConflict() {
    List<Runnable> loads =
        List.of(
            () -> publisher.publishSegment("a", IdSet.of(5, 6), DEFAULT.withLoadId("replace")),
            () -> removeId(publisher, 5, DEFAULT.withLoadId("remove")),
            () -> publisher.rollBackSegment("a", 3, DEFAULT.withLoadId("rollback")),
            () ->
                publisher.publishAfterUpdates(
                    "a", DEFAULT.withLoadId("delete"), Load::publishTombstone));
    loads.forEach(Runnable::run);
    loads.forEach(Runnable::run);
    assertThat(publisher.rollBackSegment("a", 1, DEFAULT).version()).isEqualTo(6);

    loads.forEach(load -> assertFails(ErrorCode.CONFLICT, load));
    assertContent("a", 1, 2);
  }

  @Test
  void conflictOfAnUndoneReplacementNamesTheRollback() {
    LoadOptions options = DEFAULT.withLoadId("replace");
    publisher.publishSegment("a", IdSet.of(5, 6), options);
    publisher.rollBackSegment("a", 1, DEFAULT);

    assertThatThrownBy(() -> publisher.publishSegment("a", IdSet.of(5, 6), options))
        .hasMessageContaining("load id replace published a@2, which a rollback has undone");
  }

  private static VersionRecord rollBack(Publisher target, LoadOptions options) {
    return target.rollBackSegment("a", 1, options);
  }

  private static VersionRecord removeId(Publisher target, int id, LoadOptions options) {
    return finishUpdate(target, target.beginUpdate("a", options), IdUpdate.of(null, IdSet.of(id)));
  }

  private static VersionRecord finishUpdate(
      Publisher target, PendingUpdate update, IdUpdate change) {
    update.setChange(change);
    target.createBatch(update).publishUpdates(() -> {});
    return update.awaitResult();
  }

  /** Rewrites all records as release b4ced8b stores them. */
  private void removeLinks() {
    for (String key : listKeys("history/a/versions/")) {
      VersionRecord record = VersionRecord.decode(key, store.get(key).orElseThrow().content());
      store.put(key, copyWithoutLinks(record).encode(), WriteCondition.NONE);
    }
    Pointer pointer = metadata.readPointer("a").pointer();
    List<VersionRecord> history =
        pointer.history().stream().map(UpdateRulesTest::copyWithoutLinks).toList();
    store.put(
        Pointer.getKey("a"),
        new Pointer(pointer.settings(), history).encode(),
        WriteCondition.NONE);
  }

  private static VersionRecord copyWithoutLinks(VersionRecord record) {
    Map<String, String> notes = new HashMap<>(record.notes());
    notes.remove(HistoryLinks.NOTE);
    return new VersionRecord(
        "a",
        record.version(),
        record.data(),
        record.loadId(),
        record.publishedAt(),
        record.source(),
        notes);
  }
}
