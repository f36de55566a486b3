package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.ObjectUploader;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are seconds after {@code start}, which is an hour before the fixture's clock. */
class EventTimeTest extends StorageFixture {
  private static final LoadOptions OPTIONS = LoadOptions.DEFAULT.withAllowEmpty(true);
  private static final LoadOptions EXPORT_OPTIONS = OPTIONS.withAllowRemovals(true);
  private static final int[] IDS = {0, 1, 2, 3, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, -1};

  private final Instant start = Instant.ofEpochMilli(time.currentTimeMillis()).minusSeconds(3600);

  private record Event(int id, boolean isAddition, int second) {}

  /** An export has one event for every id, all at one time. */
  private record Delivery(List<Event> events, boolean isExport) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyOrderAndRepetitionGivesTheSetThatTheTimesImply(boolean hasUntimedIds) {
    for (int seed = 0; seed < 150; seed++) {
      var random = new Random(seed);
      String segment = "s" + seed;
      VersionRecord untimed =
          createSegment(segment, hasUntimedIds ? new int[] {1, -1} : new int[0]);
      int offset = (int) Duration.between(start, untimed.publishedAt()).toSeconds();
      List<Delivery> deliveries = generateDeliveries(random, offset);
      List<Event> events = new ArrayList<>();
      while (!deliveries.isEmpty()) {
        List<Delivery> batch = takeBatch(deliveries, random);
        deliverBatch(
            random.nextBoolean() ? publisher : new Publisher(store, environment), segment, batch);
        batch.forEach(delivery -> events.addAll(delivery.events()));
        if (seed % 5 == 0 && random.nextInt(6) == 0) {
          republishByRepair(segment);
        }

        List<Event> counted = new ArrayList<>(events);
        if (hasUntimedIds) {

          counted.addAll(List.of(new Event(1, true, offset), new Event(-1, true, offset)));
        }
        assertThat(readIds(segment))
            .as("seed %d, after %s", seed, batch)
            .containsExactlyInAnyOrder(computeExpectedIds(counted));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRepeatFindsAFreezeThatPrecedesTheUndatedIdsInFewReads(int frozenId) {
    createSegment("list", 1);
    publishEvent(publisher, new Event(2, true, 10));
    Function<Integer, TimedReplacement> freeze =
        id ->
            new TimedReplacement(
                IdSet.of(id), start.plusSeconds(20), Map.of("query", "q"), Map.of());
    publisher.publishReplacement("list", freeze.apply(frozenId), EXPORT_OPTIONS);
    IntStream.range(100, 300).forEach(id -> publishEvent(publisher, new Event(id, true, id)));
    int[] ids = readIds("list");

    int readCount =
        countHistoryReads(cold -> cold.publishReplacement("list", freeze.apply(4), EXPORT_OPTIONS));

    assertThat(readIds("list")).isEqualTo(ids).contains(frozenId).doesNotContain(2, 4);
    assertThat(readCount).isLessThan(40);
  }

  @Test
  void anEventInOrderReadsNoEarlierEventAndALateOneOnlyTheLaterOnes() {
    createSegment("list");
    IntStream.range(0, 100).forEach(i -> publishEvent(publisher, new Event(i, true, 10 * i)));

    int inOrderCount = countHistoryReads(cold -> publishEvent(cold, new Event(7, false, 2000)));
    int lateCount = countHistoryReads(cold -> publishEvent(cold, new Event(95, false, 945)));
    assertThat(inOrderCount).isLessThan(10);
    assertThat(lateCount - inOrderCount).isEqualTo(6);
    assertThat(readIds("list")).contains(95).doesNotContain(7);
  }

  @Test
  void loadsThatLoseTheirBaseTakeTheWinnersEventsIntoAccount() {
    createSegment("list");
    Publisher removing = createOvertakenPublisher(new Event(1, true, 20));
    assertThat(publishEvent(removing, new Event(1, false, 10)).size()).isZero();
    assertContent("list", 1);

    publishExport(createOvertakenPublisher(new Event(2, true, 40)), EXPORT_OPTIONS, 30, 3);
    assertContent("list", 2, 3);
  }

  @Test
  void aRepeatedExportReturnsItsVersionUnlessItsTimeOrIdsDiffer() {
    createSegment("list");
    LoadOptions options = EXPORT_OPTIONS.withLoadId("export");
    VersionRecord record = publishExport(publisher, options, 30, 3);
    publishEvent(publisher, new Event(2, true, 40));

    assertThat(publishExport(publisher, options, 30, 3)).isEqualTo(record);
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publishExport(publisher, options, 31, 3));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publishExport(publisher, options, 30, 4));
  }

  @Test
  void thePolicyDecidesWhetherALoadNeedsATime() {
    createSegment("list", 1);
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.addIds("list", IdSet.of(2), OPTIONS));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("list", IdSet.of(2)));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.rollBackSegment("list", 1, OPTIONS));

    publisher.updatePolicy("list", _ -> SegmentPolicy.DEFAULT);
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishEvent(publisher, new Event(2, true, 1)));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, EXPORT_OPTIONS, 1, 2));
    assertContent("list", 1);
  }

  @Test
  void anUntimedLoadInProgressIsBoundByThePolicy() {
    publisher.publishSegment("list", IdSet.of(1));
    var stalled =
        new Publisher(stallFirstPut(Pointer.PREFIX, () -> enableEventTime("list")), environment);
    assertFails(ErrorCode.GUARD_REFUSED, () -> stalled.addIds("list", IdSet.of(2), OPTIONS));
    assertContent("list", 1);
  }

  @Test
  void theGuardsStillApply() {
    createSegment("list");
    publishEvent(publisher, new Event(1, true, 3660));
    publishEvent(publisher, new Event(2, true, 10));

    assertFails(ErrorCode.GUARD_REFUSED, () -> publishEvent(publisher, new Event(3, true, 3700)));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, EXPORT_OPTIONS, 3700, 3));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, OPTIONS, 20, 3));
    assertFails(
        ErrorCode.GUARD_REFUSED,
        () -> publishExport(publisher, EXPORT_OPTIONS.withAllowEmpty(false), 20));

    publisher.updatePolicy("list", policy -> policy.withChanges(0.0, null, null, null, null));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishEvent(publisher, new Event(2, false, 20)));
    assertThat(publishEvent(publisher, new Event(2, false, 5)).size()).isZero();
    assertContent("list", 1, 2);
  }

  @Test
  void aLostRecordFailsOnlyTheEventsThatAreOlderThanIt() {
    createSegment("list");
    IntStream.range(0, 20).forEach(i -> publishEvent(publisher, new Event(i, true, 10 * i)));
    store.delete(VersionRecord.getKey("list", 5));

    PendingUpdate late = beginEvents(publisher, "list", List.of(new Event(3, false, 25)));
    PendingUpdate recent = beginEvents(publisher, "list", List.of(new Event(4, false, 55)));
    UpdateBatch batch = publisher.createBatch(late);
    assertThat(batch.tryAdd(recent)).isTrue();
    batch.publishUpdates(() -> {});

    assertFails(ErrorCode.INVALID_ARGUMENT, late::awaitResult);
    assertThat(readIds("list")).contains(3).doesNotContain(4);
  }

  @Test
  void aDeletionEndsTheEffectOfAllEarlierEvents() {
    createSegment("list");
    publishExport(publisher, EXPORT_OPTIONS, 30, 3);
    publishEvent(publisher, new Event(2, false, 40));
    publisher.deleteSegment("list", LoadOptions.DEFAULT);

    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND,
        () -> publishExport(publisher, EXPORT_OPTIONS.withStartVersion(2L), 50, 1));
    publishExport(publisher, EXPORT_OPTIONS, 10, 2);
    assertContent("list", 2);
  }

  @Test
  void anExportIgnoresTheEventsThatItReadBeforeADeletion() {
    createSegment("list");
    publishEvent(publisher, new Event(2, true, 40));
    TimedReplacement export = createExport(30, 2, 3);
    publisher.searchHistory("list", export, EXPORT_OPTIONS);
    publisher.deleteSegment("list", LoadOptions.DEFAULT);

    publisher.publishReplacement("list", export, EXPORT_OPTIONS);
    assertContent("list", 2, 3);
  }

  @Test
  void anUndatedVersionProtectsOnlyItsOwnIds() {
    createSegment("list", 1);
    publishEvent(publisher, new Event(1, true, 10));
    publishEvent(publisher, new Event(7, true, 10));
    publishExport(publisher, EXPORT_OPTIONS, 15, 7, 8, 9);
    IntStream.of(1, 7, 8).forEach(id -> publishEvent(publisher, new Event(id, false, 20)));
    assertContent("list", 1, 9);
  }

  @Test
  void aBackfillBeforeAnUndatedVersionReadsEachVersionOnce() {
    createSegment("list", 1);
    int readCount =
        countHistoryReads(cold ->
            IntStream.range(0, 100).forEach(i -> publishEvent(cold, new Event(i, true, i))));
    assertThat(readCount).isLessThan(1000);
  }

  @Test
  void anExportBeforeAnUndatedVersionIsNoAdditionAndHasALimit() {
    createSegment("list", 1);
    publishExport(publisher, OPTIONS, 10, 2);
    publishExport(publisher, OPTIONS, 20, 3);
    int[] ids = IntStream.range(4, 4 + UpdateIds.MAX_ID_COUNT).toArray();
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, OPTIONS, 30, ids));
    assertContent("list", 1, 3);
  }

  /** Release 0.6.0 recorded the additions of undated ids too. */
  @Test
  void theMembersOfAVersionOfAnEarlierReleaseStayProtected() {
    VersionRecord undated = createSegment("list", 1);
    Events addition = Events.of(new int[] {1}, new long[] {Events.createStamp(start, true)});
    String note =
        "1 %d 0 %d"
            .formatted(addition.getStamp(1), Events.createStamp(undated.publishedAt(), false));
    SegmentPublisher segment = publisher.getSegment("list");
    new PointerTransaction(segment, segment.readPointer(), OPTIONS, LoadLookup.createUnused("old"))
        .publishVersion(
            new UpdatedSet(SegmentObject.encode(IdSet.of(1)), IdUpdate.of(addition)),
            Map.of(EventTimeState.NOTE, note, VersionKind.UPDATE_NOTE, "+1:00000000"),
            () -> {},
            _ -> true);

    publishEvent(publisher, new Event(2, true, 10));
    IntStream.of(1, 2).forEach(id -> publishEvent(publisher, new Event(id, false, 20)));
    assertContent("list", 1);
  }

  @Test
  void aRepairThatLosesNothingKeepsTheEvents() {
    createSegment("list");
    IntStream.of(1, 7, 8).forEach(id -> publishEvent(publisher, new Event(id, true, 10)));
    publishEvent(publisher, new Event(7, false, 20));
    republishByRepair("list");

    publishEvent(publisher, new Event(7, true, 10));
    publishEvent(publisher, new Event(8, false, 30));
    assertContent("list", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpdateThatOnlyTheCatalogKnowsKeepsTheEvents(boolean isRepublished) {
    createSegment("list");
    IntStream.of(1, 7, 8).forEach(id -> publishEvent(publisher, new Event(id, true, 10)));
    publishEvent(publisher, new Event(7, false, 20));
    store.delete(VersionRecord.getKey("list", 5));
    store.delete(Pointer.getKey("list"));
    assertThat(
            new PointerRepairer(store, environment)
                .repairPointer("list", null)
                .pointer()
                .history()
                .getLast()
                .isReconstructed())
        .isTrue();
    if (isRepublished) {
      republishByRepair("list");
    }

    publishEvent(publisher, new Event(8, false, 30));
    publishEvent(publisher, new Event(7, true, 10));
    assertContent("list", 1);
  }

  @Test
  void aRepairWithAnEarlierObjectKeepsOnlyItsEvents() {
    createSegment("list");
    publishEvent(publisher, new Event(1, true, 10));
    publishEvent(publisher, new Event(7, false, 20));
    String keptKey = metadata.readPointer("list").pointer().getData().getObjectKey();
    publishEvent(publisher, new Event(8, false, 30));
    PendingUpdate pending = beginEvents(publisher, "list", List.of(new Event(8, true, 25)));
    publisher.checkUpdate(pending);
    store.delete(Pointer.getKey("list"));
    new PointerRepairer(store, environment).repairPointer("list", keptKey);

    publisher.createBatch(pending).publishUpdates(() -> {});
    publishEvent(publisher, new Event(7, true, 15));
    publishEvent(publisher, new Event(1, false, 15));
    assertContent("list", 8);
  }

  @Test
  void aSlowPointerReadFromBeforeADeletionDropsNoEvent() {
    createSegment("list");
    IntStream.range(0, 10).forEach(i -> publishEvent(publisher, new Event(7, false, 20 + i)));
    var slow = new AtomicReference<Publisher>();
    var update = new AtomicReference<PendingUpdate>();
    slow.set(
        new Publisher(
            interceptOnce(
                Operation.GET,
                Pointer.PREFIX,
                request -> {
                  Object stalePointer = request.get();
                  publisher.deleteSegment("list", LoadOptions.DEFAULT);
                  publishExport(publisher, EXPORT_OPTIONS, 1);
                  update.set(
                      slow.get()
                          .beginUpdate(
                              "list", OPTIONS.withStartVersion(publisher.readVersion("list"))));
                  return stalePointer;
                }),
            environment));
    slow.get().readVersion("list");

    slow.get().setChange(update.get(), IdUpdate.of(IdSet.of(7), null, start.plusSeconds(10)));
    slow.get().createBatch(update.get()).publishUpdates(() -> {});
    update.get().awaitResult();
    assertContent("list", 7);
  }

  @Test
  void aRefusalOnANewSegmentIsFinal() {
    LoadOptions options = EXPORT_OPTIONS.withLoadId("export");
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, options, 10, 1));
    createSegment("list");
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, options, 10, 1));
    assertContent("list");
  }

  @Test
  void aConflictWithBaseZeroIsFinal() {
    createSegment("list");
    LoadOptions options = EXPORT_OPTIONS.withLoadId("export").withBaseVersion(0L);
    assertFails(ErrorCode.CONFLICT, () -> publishExport(publisher, options, 10, 1));
    publisher.deleteSegment("list", LoadOptions.DEFAULT);
    time.sleep(Duration.ofMinutes(1));
    assertFails(ErrorCode.CONFLICT, () -> publishExport(publisher, options, 10, 1));
  }

  @Test
  void aSupersededRemovalIsNoAddition() {
    createSegment("list");
    publishExport(publisher, OPTIONS, 20, 1, 2, 3);
    publishEvent(publisher, new Event(9, false, 10));
    publishExport(publisher, OPTIONS, 30, 1, 2);
    assertContent("list", 1, 2);
  }

  @Test
  void aRepeatedExportNeedsNoLaterUpdate() {
    createSegment("list");
    LoadOptions options = EXPORT_OPTIONS.withLoadId("export");
    VersionRecord record = publishExport(publisher, options, 30, 3);
    publishEvent(publisher, new Event(2, true, 40));
    listKeys("history/list/updates/").forEach(store::delete);
    assertThat(publishExport(publisher, options, 30, 3)).isEqualTo(record);
  }

  @Test
  void anExportEmptiesASegmentOnlyWithAllowEmpty() {
    createSegment("list");
    publishExport(publisher, EXPORT_OPTIONS, 10, 1, 7);
    publishEvent(publisher, new Event(7, false, 30));
    LoadOptions guarded = EXPORT_OPTIONS.withAllowEmpty(false);
    assertFails(ErrorCode.GUARD_REFUSED, () -> publishExport(publisher, guarded, 20, 7));
    assertThat(publishExport(publisher, EXPORT_OPTIONS, 20, 7).notes()).containsKey("allow_empty");
    assertThat(publishExport(publisher, guarded, 25, 7).notes()).doesNotContainKey("allow_empty");
  }

  /** The same requests are right if the export did hold every event up to its time. */
  @Test
  void expectedFailureAnExportWithAnOverstatedTimeKeepsALaterEvent() {
    createSegment("list");
    publishEvent(publisher, new Event(7, true, 20));
    // The export's source was complete up to second 10.
    publishExport(publisher, EXPORT_OPTIONS, 30, 1);
    assertThatThrownBy(() -> assertContent("list", 1, 7)).isInstanceOf(AssertionError.class);
  }

  /** Loses the pointer after an upload that never committed. */
  private void republishByRepair(String segment) {
    Pointer pointer = metadata.readPointer(segment).pointer();
    var key = new ObjectKey(segment, pointer.getNextVersion(), pointer.epoch(), 1);
    ObjectUploader.uploadObject(store, environment.createRetrier(), key, IdSet.of(5));
    store.delete(Pointer.getKey(segment));
    time.sleep(Duration.ofSeconds(5));
    assertThat(new PointerRepairer(store, environment).repairPointer(segment, null).outcome())
        .isEqualTo(PointerRepairer.Outcome.REPUBLISHED);
  }

  private static List<Delivery> generateDeliveries(Random random, int offset) {
    List<Delivery> deliveries = new ArrayList<>();
    for (int i = 0; i < 24; i++) {
      int second = offset + random.nextInt(-4, 12);
      boolean isExport = random.nextInt(8) == 0;
      IntStream ids =
          isExport
              ? IntStream.of(IDS)
              : random.ints(random.nextInt(1, 4), 0, IDS.length).map(index -> IDS[index]);
      var delivery =
          new Delivery(
              ids.mapToObj(id ->
                      new Event(
                          id, random.nextBoolean(), isExport ? second : second + random.nextInt(3)))
                  .toList(),
              isExport);
      deliveries.addAll(Collections.nCopies(random.nextInt(4) == 0 ? 2 : 1, delivery));
    }
    Collections.shuffle(deliveries, random);
    return deliveries;
  }

  private static List<Delivery> takeBatch(List<Delivery> deliveries, Random random) {
    List<Delivery> batch = new ArrayList<>(List.of(deliveries.removeLast()));
    while (!batch.getFirst().isExport()
        && !deliveries.isEmpty()
        && !deliveries.getLast().isExport()
        && random.nextInt(3) == 0) {
      batch.add(deliveries.removeLast());
    }
    return batch;
  }

  private void deliverBatch(Publisher target, String segment, List<Delivery> deliveries) {
    if (deliveries.getFirst().isExport()) {
      List<Event> events = deliveries.getFirst().events();
      int[] ids = events.stream().filter(Event::isAddition).mapToInt(Event::id).toArray();
      target.publishReplacement(
          segment, createExport(events.getFirst().second(), ids), EXPORT_OPTIONS);
      return;
    }
    List<PendingUpdate> updates =
        deliveries.stream()
            .map(delivery -> beginEvents(target, segment, delivery.events()))
            .toList();
    UpdateBatch batch = target.createBatch(updates.getFirst());
    updates.stream().skip(1).forEach(update -> assertThat(batch.tryAdd(update)).isTrue());
    batch.publishUpdates(() -> {});
    updates.forEach(PendingUpdate::awaitResult);
  }

  private static int[] computeExpectedIds(List<Event> events) {
    return events.stream()
        .filter(Event::isAddition)
        .filter(addition ->
            events.stream()
                .noneMatch(other ->
                    other.id() == addition.id()
                        && !other.isAddition()
                        && other.second() > addition.second()))
        .mapToInt(Event::id)
        .distinct()
        .toArray();
  }

  private Publisher createOvertakenPublisher(Event winner) {
    return new Publisher(
        stallFirstPut(Pointer.PREFIX, () -> publishEvent(publisher, winner)), environment);
  }

  private VersionRecord createSegment(String segment, int... ids) {
    VersionRecord record = publisher.publishSegment(segment, IdSet.of(ids), OPTIONS);
    enableEventTime(segment);
    return record;
  }

  private void enableEventTime(String segment) {
    publisher.updatePolicy(segment, policy -> policy.withChanges(null, null, true, null, null));
  }

  private PendingUpdate beginEvents(Publisher target, String segment, List<Event> events) {
    PendingUpdate update = target.beginUpdate(segment, OPTIONS);
    update.setChange(
        IdUpdate.of(
            Events.of(
                events.stream().mapToInt(Event::id).toArray(),
                events.stream()
                    .mapToLong(event ->
                        Events.createStamp(start.plusSeconds(event.second()), event.isAddition()))
                    .toArray())));
    return update;
  }

  /** Returns the applied events. */
  private Events publishEvent(Publisher target, Event event) {
    PendingUpdate update = beginEvents(target, "list", List.of(event));
    target.createBatch(update).publishUpdates(() -> {});
    update.awaitResult();
    return update.getAppliedEvents();
  }

  private VersionRecord publishExport(
      Publisher target, LoadOptions options, int second, int... ids) {
    TimedReplacement export = createExport(second, ids);
    target.searchHistory("list", export, options);
    return target.publishReplacement("list", export, options);
  }

  private TimedReplacement createExport(int second, int... ids) {
    return new TimedReplacement(IdSet.of(ids), start.plusSeconds(second), Map.of(), Map.of());
  }

  private int[] readIds(String segment) {
    return UpdateIds.listIds(
        new ObjectLoader(store, environment)
            .loadObject(metadata.readPointer(segment).pointer().getData()));
  }
}
