package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectUploader;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.LoadKeyRange;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.Ticket;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateBatchTest extends StorageFixture {
  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(0));
  }

  @Test
  void combinesAdditionsIntoOneVersion() {
    assertThat(addAll(publisher, 1, 2, 3, 2)).containsExactly(2L, 2L, 2L, 2L);
    assertThat(addAll(publisher, 3, 4)).containsExactly(2L, 3L);
    assertContent("a", 0, 1, 2, 3, 4);
    assertThat(readCatalog()).containsEntry("a", 3L);
  }

  @Test
  void rebasesAfterALostRaceAndOmitsWhatTheWinnerCombined() {
    var stalled =
        new Publisher(stallFirstPut("pointers/", () -> addAll(publisher, 2, 3)), environment);

    assertThat(addAll(stalled, 1, 2)).containsExactly(3L, 2L);
    assertContent("a", 0, 1, 2, 3);
  }

  @Test
  void aRemovalSharesItsVersionAndKeepsItsOwnLoadId() {
    addAll(publisher, 1, 2);

    assertThat(addAll(publisher, 3, -1, 4)).containsExactly(3L, 3L, 3L);
    assertThat(addAll(publisher, -1, 4, 5)).containsExactly(3L, 3L, 4L);
    assertContent("a", 0, 2, 3, 4, 5);
  }

  @Test
  void eachUpdateOfAVersionGetsTheOutcomeOfItsPosition() {
    addAll(publisher, 1, 2, 3);
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0.25, Duration.ZERO));

    List<PendingUpdate> updates = publishBatch(publisher, -1, -2, 4, -4, 5, -3);

    assertFails(ErrorCode.GUARD_REFUSED, updates.get(1)::awaitResult);
    assertFails(ErrorCode.CONFLICT, updates.get(3)::awaitResult);
    assertThat(IntStream.of(0, 2, 4, 5))
        .allMatch(index -> updates.get(index).awaitResult().version() == 3);
    assertContent("a", 0, 2, 4, 5);
  }

  @Test
  void anAdditionAfterARemovalOfItsIdWinsInOneVersion() {
    publisher.publishSegment("a", IdSet.of(1, 2));

    assertThat(addAll(publisher, -1, 1, -2)).containsOnly(3L);
    assertContent("a", 1);
  }

  @Test
  void combinedRemovalsAreFoundByLoadIdAndAreNoAddition() {
    publisher.publishSegment("a", IdSet.of(1, 2, 3));
    assertThat(addAll(publisher, -1, -2)).containsOnly(3L);
    IntStream.range(0, 20).forEach(index -> publisher.publishSegment("a", IdSet.of(1, 10 + index)));

    assertThat(addAll(new Publisher(store, environment), -2, -1)).containsOnly(3L);
    assertContent("a", 1, 29);
  }

  @Test
  void aWritersRemovalSharesAVersionWithItsAdditions() {
    PendingUpdate removal =
        publisher.beginUpdate("a", LoadOptions.DEFAULT.withNote("mode", "remove"));
    removal.setChange(IdUpdate.of(null, IdSet.of(9)));
    UpdateBatch batch = publisher.createBatch(removal);
    PendingUpdate addition = beginAddition(LoadOptions.DEFAULT.withNote("mode", "add"));

    assertThat(batch.tryAdd(addition)).isTrue();
    batch.publishUpdates(() -> {});

    assertThat(addition.awaitResult()).isEqualTo(removal.awaitResult());
  }

  @Test
  void aCombinedVersionKeepsEverySourceAndNote() {
    PendingUpdate removal = publisher.beginUpdate("a", LoadOptions.DEFAULT.withSource("support"));
    removal.setChange(IdUpdate.of(null, IdSet.of(9)));
    UpdateBatch batch = publisher.createBatch(removal);
    List<String> sources = new ArrayList<>(List.of("support"));
    assertThat(batch.tryAdd(beginAddition(LoadOptions.DEFAULT.withNote("ticket", "1")))).isFalse();
    for (int index = 0; index < 100; index++) {
      String source = "%01000d".formatted(index);
      if (batch.tryAdd(beginAddition(LoadOptions.DEFAULT.withSource(source)))) {
        sources.add(source);
      }
    }

    batch.publishUpdates(() -> {});

    assertThat(removal.awaitResult().source().split(" "))
        .hasSize(66)
        .containsExactlyElementsOf(sources);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pointers/", "history/a/versions/2"})
  void anErrorAfterTheSwapWasSentIsAnUnknownOutcome(String prefix) {
    ObjectStore failing =
        interceptAll(
            Operation.PUT,
            prefix,
            request -> {
              var _ = request.get();
              throw new StackOverflowError("injected");
            });

    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> addAll(new Publisher(failing, environment), 1));
    assertContent("a", 0, 1);
  }

  @Test
  void aConflictOrAGuardFailsOnlyTheRemoval() {
    var stalled =
        new Publisher(stallFirstPut("pointers/", () -> addAll(publisher, 1)), environment);
    assertFails(ErrorCode.CONFLICT, publishBatch(stalled, -1, 2).getFirst()::awaitResult);
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0, Duration.ZERO));
    assertFails(ErrorCode.GUARD_REFUSED, publishBatch(publisher, -1, 3).getFirst()::awaitResult);

    assertContent("a", 0, 1, 2, 3);
  }

  @Test
  void additionsArePublishedAlthoughAnotherRunOfTheirRemovalWon() {
    addAll(publisher, 1);
    var stalled =
        new Publisher(stallFirstPut("pointers/", () -> addAll(publisher, -1)), environment);

    assertThat(addAll(stalled, -1, 2)).containsExactly(3L, 4L);
    assertContent("a", 0, 2);
  }

  @Test
  void neverRebasesAcrossADeletion() {
    Runnable recreate =
        () -> {
          publisher.deleteSegment("a", LoadOptions.DEFAULT);
          IntStream.range(0, 10).forEach(_ -> publisher.publishSegment("a", IdSet.of(9)));
        };

    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND,
        () -> addAll(new Publisher(stallFirstPut("pointers/", recreate), environment), 1, 2));
    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND, () -> publisher.addIds("b", IdSet.of(1), LoadOptions.DEFAULT));
    assertContent("a", 9);
    assertThat(listKeys("")).noneMatch(key -> key.endsWith("/b"));
  }

  @Test
  void anUnknownOutcomeNamesEachLoadIdAndALateSwapWinsOnce() {
    List<Supplier<?>> delayedSwaps = new ArrayList<>();
    ObjectStore delaying =
        interceptAll(
            Operation.PUT,
            "pointers/",
            request -> {
              delayedSwaps.add(request);
              return throwTimeout();
            });

    List<PendingUpdate> additions = publishBatch(new Publisher(delaying, environment), 1, 2);
    assertThatThrownBy(additions.getLast()::awaitResult)
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("load id add-2");

    var _ = delayedSwaps.getFirst().get();
    assertThat(addAll(publisher, 2, 1)).containsExactly(2L, 2L);
    assertThat(readCatalog()).containsEntry("a", 2L);
  }

  @Test
  void aCombinedLoadIdWithOtherContentIsRefused() {
    addAll(publisher, 1, 2);
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("add-1");

    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.addIds("a", IdSet.of(5), options));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> publisher.publishSegment("a", IdSet.of(1), options));
    assertThat(
            publisher
                .beginLoad("a", options.withBaseVersion(1L))
                .publishUpdate(IdUpdate.of(IdSet.of(1), null))
                .version())
        .isEqualTo(2);
    assertContent("a", 0, 1, 2);
  }

  @Test
  void aNewProcessFindsCombinedLoadIdsFor24HoursWithFewReads() {
    for (int index = 1; index <= 4400; index++) {
      if (index % 50 == 0 || Set.of(1, 4094, 4095).contains(index)) {
        addAll(publisher, 2 * index, 2 * index + 1);
      } else {
        publisher.publishSegment("a", IdSet.of(0), LoadOptions.DEFAULT.withAllowRemovals(true));
      }
    }
    assertThat(listKeys("history/")).hasSizeLessThan(4400 * 21 / 10);
    time.sleep(Duration.ofHours(24));
    int readCount =
        countHistoryReads(target ->
            assertThat(addAll(target, 2, 8189, 8190, 8700))
                .containsExactly(2L, 4095L, 4096L, 4351L));
    assertThat(readCount - 4).isLessThan(40); // Each repeat also reads its version's ids.

    flipByte("history/a/combined/0-4096", 100);
    store.delete("history/a/combined/0-256");
    assertThat(addAll(new Publisher(store, environment), 3)).containsExactly(2L);

    time.sleep(Duration.ofHours(2));
    storeClockOffset = Duration.ofHours(-2);
    assertThat(addAll(new Publisher(store, environment), 3)).containsExactly(2L);
    storeClockOffset = Duration.ZERO;
    // No collection has written a load key, so the block is the only record of the load id.
    assertThat(addAll(new Publisher(store, environment), 3)).containsExactly(2L);
    runCollections(1);
    assertThat(addAll(new Publisher(store, environment), 3)).containsExactly(2L);
  }

  @Test
  void aCombinedLoadIdNeverExpires() {
    for (int index = 1; index <= 4200; index++) {
      if (index == 1 || index == 1000) {
        addAll(publisher, index, index + 1);
      } else {
        publisher.publishSegment("a", IdSet.of(0), LoadOptions.DEFAULT.withAllowRemovals(true));
      }
      runCollections(index == 300 ? 1 : 0);
    }
    time.sleep(Duration.ofDays(400));
    // Version 1001 has no load keys yet, so its block is still used.
    assertThat(addAll(new Publisher(store, environment), 1, 1000)).containsExactly(2L, 1001L);

    runCollections(1);
    var later = new Publisher(store, environment);
    assertThat(addAll(later, 2, 1001)).containsExactly(2L, 1001L);
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        () -> later.addIds("a", IdSet.of(5), LoadOptions.DEFAULT.withLoadId("add-1")));
    assertContent("a", 0);
  }

  @Test
  void aLateFirstCollectionExpiresNoBlockBeforeItsLoadKeysExist() {
    addAll(publisher, 1, 2);
    IntStream.range(0, 4110)
        .forEach(_ ->
            publisher.publishSegment(
                "a", IdSet.of(0), LoadOptions.DEFAULT.withAllowRemovals(true)));
    time.sleep(Duration.ofDays(2));
    // The collection reaches its time limit after the newest 256 versions.
    ObjectStore slow =
        interceptAll(
            Operation.PUT,
            LoadKeyRange.getKey("a"),
            request -> {
              time.sleep(Duration.ofMinutes(3));
              return request.get();
            });
    createCollector(slow).collectGarbage();
    assertThat(listKeys("history/a/additions/")).isEmpty();

    assertThat(addAll(new Publisher(store, environment), 1)).containsExactly(2L);
  }

  @Test
  void aBackupThatLacksTheLatestLoadKeysForgetsNoLoadId() {
    addAll(publisher, 1, 2);
    for (int index = 1; index <= 4200; index++) {
      if (index == 4000) {
        addAll(publisher, 3, 4);
      }
      publisher.publishSegment("a", IdSet.of(0), LoadOptions.DEFAULT.withAllowRemovals(true));
      runCollections(index == 300 ? 1 : 0);
    }
    List<String> copiedKeys = listKeys("history/a/additions/");
    runCollections(1);
    List<String> allKeys = listKeys("history/a/additions/");
    allKeys.stream().filter(key -> !copiedKeys.contains(key)).forEach(store::delete);
    time.sleep(Duration.ofDays(2));

    assertThat(addAll(new Publisher(store, environment), 3)).containsExactly(4002L);
    runCollections(9);
    assertThat(listKeys("history/a/additions/")).hasSize(4).isEqualTo(allKeys);
    assertThat(addAll(new Publisher(store, environment), 1, 4)).containsExactly(2L, 4002L);
    assertContent("a", 0);
  }

  @Test
  void aRunningProcessFindsTheLoadIdsOfARecordThatWasRestored() {
    addAll(publisher, 1, 2);
    IntStream.range(0, 30).forEach(_ -> publisher.addIds("a", IdSet.of(0), LoadOptions.DEFAULT));
    flipByte("history/a/versions/2", 20);
    addAll(publisher, 3);
    flipByte("history/a/versions/2", 20);

    assertThat(addAll(publisher, 1)).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedIndexIsReportedAndStillFindsEveryLoad(boolean isDeleted) {
    IntStream.rangeClosed(1, 30).forEach(index -> addAll(publisher, 2 * index, 2 * index + 1));
    addAll(publisher, -2);
    var inspector = new StoreInspector(store, environment);
    assertThat(inspector.verifySegments(List.of()).warnings()).isEmpty();
    listKeys("history/a/combined/").forEach(isDeleted ? store::delete : key -> flipByte(key, 6));
    assertThat(inspector.verifySegments(List.of()).warnings())
        .hasSize(isDeleted ? 1 : 2)
        .anyMatch(warning -> warning.contains("history/a/combined/first-version"));

    assertThat(addAll(new Publisher(store, environment), 2, 20, 100, 101))
        .containsExactly(2L, 11L, 33L, 33L);
    assertThat(inspector.verifySegments(List.of()).warnings()).isEmpty();
  }

  @Test
  void theIndexFindsALoadWhoseOwnKeyWasDeleted() {
    IntStream.rangeClosed(1, 30).forEach(id -> addAll(publisher, id));
    listKeys("history/a/loads/").forEach(store::delete);

    assertThat(addAll(new Publisher(store, environment), 1)).containsExactly(2L);
  }

  @Test
  void anAbandonedTicketDelaysOnlyTheNextAddition() {
    store.put(Ticket.getKey("a"), new Ticket(2, 1000).encode(), WriteCondition.NONE);
    long startMillis = time.currentTimeMillis();
    addAll(publisher, 1);
    assertThat(time.currentTimeMillis() - startMillis).isBetween(1000L, 1100L);

    startMillis = time.currentTimeMillis();
    addAll(publisher, 1); // A repeat publishes nothing, so it returns its ticket.
    addAll(publisher, 2);
    flipByte(Ticket.getKey("a"), 5);
    assertThat(addAll(publisher, 3)).containsExactly(4L);
    assertThat(time.currentTimeMillis()).isEqualTo(startMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 50, 14_000})
  void anUpdateEncodesLikeTheResultingSet(int stride) {
    var random = new Random(stride);
    Supplier<int[]> drawIds =
        () ->
            random
                .ints(random.nextInt(100_000), 0, 300_000)
                .map(index -> ~(index * stride))
                .toArray();
    int[] base = drawIds.get();
    int[] added = drawIds.get();
    int[] removed = drawIds.get();
    Set<Integer> removedIds = IntStream.of(removed).boxed().collect(Collectors.toSet());
    IdSet expected =
        IdSet.of(
            IntStream.concat(IntStream.of(base), IntStream.of(added))
                .filter(id -> !removedIds.contains(id))
                .toArray());

    var updated =
        new UpdatedSet(
            SegmentObject.encode(IdSet.of(base)), IdUpdate.of(IdSet.of(added), IdSet.of(removed)));

    assertThat(ObjectUploader.computeDescriptor(updated))
        .isEqualTo(ObjectUploader.computeDescriptor(expected));
    assertThat(updated.getCardinality()).isEqualTo(expected.getCardinality());
    assertThat(updated.getDiff()).isEqualTo(SetDiff.compute(updated.getBase(), expected));
  }

  private PendingUpdate beginAddition(LoadOptions options) {
    PendingUpdate addition = publisher.beginUpdate("a", options);
    addition.setChange(IdUpdate.of(IdSet.of(1), null));
    return addition;
  }

  /** Returns the version of each id's addition. */
  private static List<Long> addAll(Publisher target, int... ids) {
    return publishBatch(target, ids).stream()
        .map(addition -> addition.awaitResult().version())
        .toList();
  }

  /** A negative id stands for the removal of its absolute value. */
  private static List<PendingUpdate> publishBatch(Publisher target, int... ids) {
    List<PendingUpdate> additions = new ArrayList<>();
    for (int id : ids) {
      additions.add(target.beginUpdate("a", LoadOptions.DEFAULT.withLoadId("add-" + id)));
      additions
          .getLast()
          .setChange(id < 0 ? IdUpdate.of(null, IdSet.of(-id)) : IdUpdate.of(IdSet.of(id), null));
    }
    UpdateBatch batch = target.createBatch(additions.getFirst());
    Iterator<PendingUpdate> others = additions.listIterator(1);
    batch.publishUpdates(
        () -> others.forEachRemaining(update -> assertThat(batch.tryAdd(update)).isTrue()));
    return additions;
  }
}
