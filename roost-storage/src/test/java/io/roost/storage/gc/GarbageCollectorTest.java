package io.roost.storage.gc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorageFixture;
import io.roost.storage.TimeSource;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectorAction.Kind;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GarbageCollectorTest extends StorageFixture {
  private final SegmentVersion first = publisher.publishSegment("vip", IdSet.of(1)).data();
  private final ObjectLoader loader = new ObjectLoader(store, environment);

  @Test
  void monthOldVersionIsRetainedFromItsReplacement() {
    time.sleep(Duration.ofDays(30));
    publisher.publishSegment("vip", IdSet.of(2));
    assertActions(Kind.START_RETENTION);
    time.sleep(Duration.ofMinutes(15));
    assertActions();
    assertThat(loader.loadObject(first).contains(1)).isTrue();

    time.sleep(Duration.ofMinutes(1));
    assertActions(Kind.DELETE_EXPIRED_VERSION);
    assertActions(Kind.DELETE_MARK);

    assertFails(ErrorCode.VERSION_EXPIRED, () -> loader.loadObject(first));
    assertContent("vip", 2);
  }

  @Test
  void retentionStartsOnlyAfterTheRepairOfAnUnannouncedVersion() {
    Publisher failing =
        new Publisher(
            interceptAll(Operation.PUT, CatalogHead.KEY, _ -> throwTimeout()), environment);
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> failing.deleteSegment("vip", LoadOptions.DEFAULT));
    time.sleep(Duration.ofDays(1));

    assertActions(Kind.ANNOUNCE_POINTER, Kind.DELETE_HINT);
    assertActions(Kind.START_RETENTION);
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 2L));
  }

  @Test
  void jumpOfTheStoreClockDoesNotShortenRetention() {
    startRetention();
    storeClockOffset = Duration.ofDays(30);

    assertDeletionAfterRetention();
  }

  @Test
  void jumpOfTheCollectorClockDoesNotShortenRetention() {
    startRetention();
    moveCollectorClock(Duration.ofDays(30));

    assertDeletionAfterRetention();
  }

  @Test
  void jumpOfBothWallClocksDoesNotShortenRetentionForNewCollectorsOnOneMachine() {
    startRetention();
    StorageEnvironment jumped = advanceWallClocks();

    assertDeletionAtMinute(16, () -> new GarbageCollector(store, CollectorOptions.DEFAULT, jumped));
  }

  @Test
  void jumpOfBothWallClocksDoesNotShortenRetentionOnAnotherMachine() {
    startRetention();
    var remote =
        new GarbageCollector(store, CollectorOptions.DEFAULT, advanceWallClocks(), "remote");

    assertThat(remote.collectGarbage().actions())
        .extracting(CollectorAction::kind)
        .containsExactly(Kind.AWAIT_RETENTION);
    assertDeletionAtMinute(16, () -> remote);
  }

  @Test
  void retentionAddsUpAcrossMachinesWithoutTheJumpOrOverlaps() {
    publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofMinutes(72)));
    startRetention();
    StorageEnvironment jumped = advanceWallClocks();
    List<GarbageCollector> running = new ArrayList<>();
    var minute = new AtomicInteger();

    // A machine starts every 20 minutes, and runs for 40.
    assertDeletionAtMinute(
        73,
        () -> {
          if (minute.getAndIncrement() % 20 == 0) {
            running.addFirst(
                new GarbageCollector(store, CollectorOptions.DEFAULT, jumped, "machine-" + minute));
          }
          running.stream().limit(2).forEach(GarbageCollector::collectGarbage);
          return running.getFirst();
        });
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureDailyJobsOnNewMachinesEndALongRetention() {
    publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofDays(1)));
    startRetention();

    for (int day = 1; day <= 7; day++) {
      time.sleep(Duration.ofDays(1));
      var job =
          new GarbageCollector(store, CollectorOptions.DEFAULT, environment, "machine-" + day);
      assertThat(job.collectGarbage().problems()).isEmpty();
      time.sleep(GarbageCollector.CONFIRMATION_DELAY);
      assertThat(job.collectGarbage().problems()).isEmpty();
    }

    assertThatThrownBy(() -> assertThat(store.get(first.getObjectKey())).isEmpty())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void timeThatTheStoreClockRepeatsIsNotCountedTwice() {
    runCollections(12);
    storeClockOffset = Duration.ofHours(-12);
    startRetention();
    var remote =
        new GarbageCollector(store, CollectorOptions.DEFAULT, advanceWallClocks(), "remote");

    assertDeletionAtMinute(16, () -> remote);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void markFromClocksThatWereBrieflyBehindGetsItsWholeRetention(int idleMinutes) {
    var remote = new GarbageCollector(store, CollectorOptions.DEFAULT, environment, "remote");
    remote.collectGarbage();
    time.sleep(Duration.ofHours(1));
    remote.collectGarbage();
    time.sleep(Duration.ofMinutes(idleMinutes - 5L)); // Also moves the marking collector's clocks.
    startRetention();
    time.sleep(Duration.ofMinutes(5));

    assertDeletionAtMinute(16, () -> remote);
  }

  @Test
  void jobOnANewMachineDeletesAfterOneWaitDespiteACorruptClockLog() {
    startRetention();
    flipByte("collectors/clock-log", 6);
    time.sleep(Duration.ofDays(1));
    var job = new GarbageCollector(store, CollectorOptions.DEFAULT, environment, "remote");

    assertThat(job.collectGarbage().actions())
        .extracting(CollectorAction::kind)
        .containsExactly(Kind.AWAIT_RETENTION);
    time.sleep(GarbageCollector.CONFIRMATION_DELAY);
    assertThat(job.collectGarbage().actions())
        .extracting(CollectorAction::kind)
        .containsExactly(Kind.DELETE_EXPIRED_VERSION);
  }

  @Test
  void retentionOfAStoppedWriterBindsOtherCollectors() {
    new RetentionLease(store, Duration.ofHours(3), environment).renewIfDue();
    startRetention();

    assertDeletionAtMinute(181, () -> collector);
  }

  @Test
  void shorterRetentionAppliesAnHourAfterTheLastWriterWithTheLongerOne() {
    var longer = new RetentionLease(store, Duration.ofDays(7), environment);
    var shorter = new RetentionLease(store, Duration.ofMinutes(15), environment);
    startRetention();
    var minute = new AtomicInteger();

    assertDeletionAtMinute(
        180,
        () -> {
          if (minute.getAndIncrement() <= 120) {
            longer.renewIfDue();
          }
          shorter.renewIfDue();
          return collector;
        });
  }

  @Test
  void writerWithALongerRetentionStopsARunningCollection() {
    publisher.publishSegment("vip", IdSet.of(3));
    startRetention();
    time.sleep(Duration.ofHours(1));
    ObjectStore racing =
        interceptOnce(
            Operation.DELETE,
            ObjectKey.PREFIX,
            request -> {
              Object result = request.get();
              new RetentionLease(store, Duration.ofDays(7), environment).renewIfDue();
              time.sleep(Duration.ofSeconds(2));
              return result;
            });

    createCollector(racing).collectGarbage();

    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(2);
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureLongerRetentionStopsADeleteThatWasSent() {
    startRetention();
    time.sleep(Duration.ofHours(1));
    ObjectStore racing =
        interceptOnce(
            Operation.DELETE,
            ObjectKey.PREFIX,
            request -> {
              publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofDays(7)));
              return request.get();
            });

    createCollector(racing).collectGarbage();

    assertThatThrownBy(() -> assertThat(store.get(first.getObjectKey())).isPresent())
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void runningCollectorOnAnotherMachineDeletesWithoutFurtherDelay() {
    startRetention();
    var remote = new GarbageCollector(store, CollectorOptions.DEFAULT, environment, "remote");

    assertDeletionAtMinute(16, () -> remote);
  }

  @Test
  void markWithoutAMonotonicTimeExpiresAfterItsObservation() {
    startRetention();
    String key = "gc/vip/replaced-by-2";
    ByteBuffer mark = ByteBuffer.allocate(18 + key.length()).order(ByteOrder.LITTLE_ENDIAN);
    mark.put("RMRK".getBytes(UTF_8))
        .put((byte) 1)
        .put((byte) key.length())
        .put(key.getBytes(UTF_8));
    mark.putLong(time.currentTimeMillis());
    var checksum = new CRC32C();
    checksum.update(mark.array(), 0, mark.position());
    store.put(key, mark.putInt((int) checksum.getValue()).array(), WriteCondition.NONE);
    time.sleep(Duration.ofHours(1));

    assertDeletionAtMinute(11, () -> collector);
  }

  @Test
  void emptyMarkOfAnEarlierReleaseIsWrittenAgain() {
    startRetention();
    store.put("gc/vip/replaced-by-2", new byte[0], WriteCondition.NONE);
    time.sleep(Duration.ofDays(1));

    assertDeletionAfterRetention();
  }

  @Test
  void markFromAClockThatWasAYearAheadIsWrittenAgain() {
    startRetention();
    moveCollectorClock(Duration.ofDays(-365));
    time.sleep(Duration.ofHours(1));

    assertDeletionAfterRetention();
  }

  @Test
  void deniedUploadListingStopsNoOtherStep() {
    startRetention();
    time.sleep(Duration.ofHours(1));
    ObjectStore denying =
        interceptAll(
            Operation.LIST_UPLOADS,
            "",
            _ -> {
              throw new StoreException(StoreException.Kind.REJECTED, "403 AccessDenied");
            });

    CollectionReport report = createCollector(denying).collectGarbage();

    assertThat(report.problems()).containsExactly("multipart uploads: 403 AccessDenied");
    assertThat(store.get(first.getObjectKey())).isEmpty();
  }

  @Test
  void policyExtendsRetention() {
    publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofDays(7)));
    publisher.publishSegment("vip", IdSet.of(2));
    runCollections(3);
    time.sleep(Duration.ofDays(7));

    assertActions(Kind.DELETE_EXPIRED_VERSION);
  }

  @Test
  void dryRunReportsTheActionsAndWritesNothing() {
    Load loser = publisher.beginLoad("vip", LoadOptions.DEFAULT);
    publisher.publishSegment("vip", IdSet.of(2));
    assertFails(ErrorCode.CONFLICT, () -> loser.publishIds(IdSet.of(3)));
    List<ObjectSummary> before = store.list("");

    CollectionReport plan = collector.planCollection();

    assertThat(store.list("")).isEqualTo(before);
    assertThat(plan.actions())
        .extracting(CollectorAction::kind)
        .containsExactly(Kind.START_RETENTION, Kind.DELETE_LOSING_UPLOAD);
    assertThat(collector.collectGarbage()).isEqualTo(plan);
  }

  @Test
  void keepsTheObjectsOfAnUnreadableOrLostPointer() {
    flipByte(Pointer.getKey("vip"), 20);
    time.sleep(Duration.ofDays(1));
    assertThat(collector.collectGarbage().problems())
        .singleElement()
        .asString()
        .contains("pointers/vip is corrupt");

    store.delete(Pointer.getKey("vip"));
    CollectionReport report = collector.collectGarbage();

    assertThat(report.problems()).singleElement().asString().contains("it is missing");
    assertThat(report.actions()).isEmpty();
    assertThat(listKeys(ObjectKey.PREFIX)).containsExactly(first.getObjectKey());
  }

  @Test
  void leavesForeignKeysAlone() {
    List<String> keys =
        List.of(
            "data/export.csv",
            "data/zz/vip/1-0-0000000000000000",
            "gc/logs/1",
            "catalog/snapshots/notes");
    keys.forEach(key -> store.put(key, new byte[1], WriteCondition.NONE));
    store.createUpload("data/large.parquet");

    runCollections(3);

    assertThat(listKeys("")).containsAll(keys);
    assertThat(store.listUploads("")).hasSize(1);
  }

  @Test
  void spreadsTheFirstReadsOfSettledSegmentsOverCollections() {
    for (int i = 0; i < GarbageCollector.MAX_AUDIT_COUNT + 10; i++) {
      publisher.publishSegment("s" + i, IdSet.of(i));
    }
    publisher.publishSegment("vip", IdSet.of(2));
    var readCount = new AtomicInteger();
    GarbageCollector counted = createCountingCollector(readCount);

    assertThat(counted.collectGarbage().actions())
        .extracting(CollectorAction::kind)
        .containsExactly(Kind.START_RETENTION);
    assertThat(readCount.getAndSet(0)).isEqualTo(GarbageCollector.MAX_AUDIT_COUNT);
    counted.collectGarbage();
    assertThat(readCount).hasValue(11);
  }

  @Test
  void readsNoPointerWhileItsRetentionTimeRuns() {
    var readCount = new AtomicInteger();
    GarbageCollector counted = createCountingCollector(readCount);
    publisher.publishSegment("vip", IdSet.of(2));
    for (int minute = 0; minute <= 15; minute++) {
      counted.collectGarbage();
      time.sleep(Duration.ofMinutes(1));
    }
    assertThat(readCount).hasValue(1);

    counted.collectGarbage();
    assertThat(store.get(first.getObjectKey())).isEmpty();
  }

  @Test
  void readsThePointerOfASettledSegmentOnce() {
    var readCount = new AtomicInteger();
    GarbageCollector counting = createCountingCollector(readCount);

    for (int index = 0; index < 3; index++) {
      assertThat(counting.collectGarbage()).isEqualTo(new CollectionReport(List.of(), List.of()));
    }

    assertThat(readCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "truncated", "corrupt"})
  void keepsReplacedVersionsWhileTheCurrentObjectIsDamaged(String damage) {
    startRetention();
    String key = metadata.readPointer("vip").pointer().getData().getObjectKey();
    switch (damage) {
      case "missing" -> store.delete(key);
      case "truncated" -> store.put(key, new byte[9], WriteCondition.NONE);
      default -> flipByte(key, 10);
    }
    time.sleep(Duration.ofHours(1));

    assertThat(collector.collectGarbage().problems()).singleElement().asString().contains(key);

    publisher.rollBackSegment("vip", 1, LoadOptions.DEFAULT);
    runCollections(3);
    assertContent("vip", 1);
    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(1);
  }

  @Test
  void reportsTheMissingObjectOfASettledSegment() {
    assertActions();
    store.delete(first.getObjectKey());

    assertThat(collector.collectGarbage().problems())
        .singleElement()
        .asString()
        .contains(first.getObjectKey() + " is missing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longerRetentionStopsARunningCollection(boolean isFirstDeleteApplied) {
    for (int id = 2; id <= 12; id++) {
      publisher.publishSegment("vip", IdSet.of(id));
    }
    assertActions(Kind.START_RETENTION);
    time.sleep(Duration.ofHours(1));
    ObjectStore racing =
        interceptOnce(
            Operation.DELETE,
            ObjectKey.PREFIX,
            request -> {
              publisher.updatePolicy("vip", _ -> new SegmentPolicy(1, Duration.ofDays(7)));
              return isFirstDeleteApplied ? request.get() : throwTimeout();
            });

    assertThat(createCollector(racing).collectGarbage().problems()).isEmpty();

    assertThat(listKeys(ObjectKey.PREFIX)).hasSize(isFirstDeleteApplied ? 11 : 12);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewritesMissingOrOldSettingsOfASettledSegment(boolean isMissing) {
    byte[] oldSettings = store.get("settings/vip").orElseThrow().content();
    SegmentPolicy policy =
        publisher.updatePolicy("vip", _ -> new SegmentPolicy(0, Duration.ZERO)).policy();
    new CatalogWriter(store, environment).rebuildCatalog();
    assertActions();

    for (GarbageCollector instance : List.of(collector, collector, createCollector(store))) {
      if (isMissing) {
        store.delete("settings/vip");
      } else {
        store.put("settings/vip", oldSettings, WriteCondition.NONE);
      }
      assertThat(instance.collectGarbage().problems()).isEmpty();
      assertThat(metadata.findSettings("vip").map(PointerSettings::policy)).contains(policy);
    }
  }

  @Test
  void rebuildsACatalogWhoseSnapshotWasDamagedSinceTheLastCollection() {
    assertActions();
    flipByte(readHead().snapshot().getKey(), 20);

    assertActions(Kind.REBUILD_CATALOG);
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L));
  }

  @Test
  void refusesARetentionBelowTenMinutes() {
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        () -> new CollectorOptions(Duration.ofSeconds(599), Duration.ZERO));
  }

  private GarbageCollector createCountingCollector(AtomicInteger pointerReadCount) {
    return createCollector(
        interceptAll(
            Operation.GET,
            Pointer.PREFIX,
            request -> {
              pointerReadCount.incrementAndGet();
              return request.get();
            }));
  }

  private void assertActions(Kind... expected) {
    CollectionReport report = collector.collectGarbage();
    assertThat(report.problems()).isEmpty();
    assertThat(report.actions()).extracting(CollectorAction::kind).containsExactly(expected);
  }

  private void startRetention() {
    publisher.publishSegment("vip", IdSet.of(2));
    assertActions(Kind.START_RETENTION);
  }

  private void moveCollectorClock(Duration jump) {
    time.sleep(jump);
    storeClockOffset = jump.negated();
  }

  /**
   * Moves the store's clock 30 days ahead, and returns an environment whose wall clock follows it.
   */
  private StorageEnvironment advanceWallClocks() {
    storeClockOffset = Duration.ofDays(30);
    TimeSource jumped =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return time.nanoTime();
          }

          @Override
          public long currentTimeMillis() {
            return store.getStoreTime().toEpochMilli();
          }

          @Override
          public void sleep(Duration duration) {
            time.sleep(duration);
          }
        };
    return new StorageEnvironment(jumped, environment.random(), Runnable::run, Duration.ZERO);
  }

  private void assertDeletionAfterRetention() {
    assertDeletionAtMinute(16, () -> collector);
  }

  private void assertDeletionAtMinute(int expectedMinute, Supplier<GarbageCollector> collectors) {
    for (int minute = 0; minute <= expectedMinute; minute++) {
      assertThat(collectors.get().collectGarbage().problems()).isEmpty();
      assertThat(store.get(first.getObjectKey()).isPresent())
          .as("minute %d", minute)
          .isEqualTo(minute < expectedMinute);
      time.sleep(Duration.ofMinutes(1));
    }
  }
}
