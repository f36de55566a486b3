package io.roost.storage.gc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.UpdateFixture;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.gc.CollectorAction.Kind;
import io.roost.storage.metadata.AbortFilter;
import io.roost.storage.metadata.ClockLog;
import io.roost.storage.metadata.ExpiryMark;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.TimedReplacement;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The update retention and the expiry of segments. */
class LifetimeTest extends UpdateFixture {
  private static final String UPDATE_PREFIX = "history/list/updates/";
  private static final Duration WEEK = Duration.ofDays(7);
  private static final Duration PAST_RETENTION = Duration.ofDays(91);

  @Test
  void aNewSegmentKeepsTheIdsOfUpdatesAndOfLostAttemptsFor90Days() {
    new Publisher(stallFirstPut(Pointer.PREFIX, () -> addId(1)), environment)
        .addIds("list", IdSet.of(2), OPTIONS);
    collectAfter(Duration.ofDays(89));
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(3);
    addId(1);

    collectAfter(Duration.ofDays(2));

    assertThat(listKeys(UPDATE_PREFIX)).singleElement().asString().startsWith(UPDATE_PREFIX + "4-");
    assertThat(readHistory(store, 1).firstVersion()).isEqualTo(4);
    assertThat(describeHistory(store, 1)).containsExactly("4 ADD");
    assertContent("list", 1, 2);
  }

  @Test
  void aSegmentOfAnEarlierReleaseKeepsThemEvenThroughARepair() {
    var earlier = new RevisedPolicy(new SegmentPolicy(1, Duration.ZERO), 0);
    var settings =
        new PointerSettings("list", 0, 0, earlier, VersionGaps.NONE, AbortFilter.EMPTY, Map.of());
    addId(1);
    store.put(PointerSettings.getKey("list"), settings.encode(), WriteCondition.NONE);
    store.delete(Pointer.getKey("list"));
    new PointerRepairer(store, environment).repairPointer("list", null);

    collectAfter(Duration.ofDays(1000));
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(1);

    setPolicy(null, WEEK, null);
    collectAfter(Duration.ZERO);
    assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
  }

  @Test
  void theInitialSettingsOfAnEarlierReleaseDoNotBlockANewSegment() {
    var earlier = new RevisedPolicy(new SegmentPolicy(1, Duration.ZERO), 0);
    var settings =
        new PointerSettings("new", 0, 0, earlier, VersionGaps.NONE, AbortFilter.EMPTY, Map.of());
    store.put(PointerSettings.getKey("new"), settings.encode(), WriteCondition.NONE);

    assertThat(publisher.publishSegment("new", IdSet.of(1)).version()).isEqualTo(1);
  }

  @Test
  void aLongerRetentionStopsARunningCollection() {
    addId(1);
    time.sleep(PAST_RETENTION);

    createCollector(
            interceptOnce(
                Operation.LIST,
                UPDATE_PREFIX,
                request -> {
                  setPolicy(null, Duration.ofDays(100), null);
                  return request.get();
                }))
        .collectGarbage();

    assertThat(describeHistory(store, 1)).containsExactly("2 ADD", "1 REPLACE");
  }

  @Test
  void theNextCollectionFinishesAnInterruptedDeletion() {
    IntStream.range(0, 20).forEach(this::addId);
    time.sleep(PAST_RETENTION);
    var deleteCount = new AtomicInteger();
    var failing =
        createCollector(
            interceptAll(
                Operation.DELETE,
                UPDATE_PREFIX,
                request -> {
                  if (deleteCount.incrementAndGet() > 3) {
                    throw new IllegalStateException("killed");
                  }
                  return request.get();
                }));

    assertThatThrownBy(failing::collectGarbage).hasMessage("killed");
    assertThat(readHistory(store, 0).entries()).isEmpty();

    collectAfter(Duration.ZERO);
    assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
  }

  @Test
  void aRemovalOrRollbackThatStartedBeforeTheKeptUpdatesIsRefused() {
    publisher.updatePolicy(
        "list", policy -> policy.withChanges(null, Duration.ofDays(100), null, null, null));
    addId(1);
    collectAfter(PAST_RETENTION);
    var stale = OPTIONS.withStartVersion(1L);

    assertFails(
        ErrorCode.VERSION_EXPIRED,
        () -> publishBatch(List.of(beginUpdate(stale, IdUpdate.of(null, IdSet.of(1))))));
    assertFails(ErrorCode.VERSION_EXPIRED, () -> publisher.rollBackSegment("list", 1, stale));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("list", IdSet.of(2)));
    assertContent("list", 1);

    publishBatch(List.of(beginUpdate(OPTIONS, IdUpdate.of(null, IdSet.of(1)))));
    assertContent("list");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void anEventOrExportThatIsOlderThanTheKeptUpdatesIsRefused(int keptVersionCount) {
    enableEventTime();
    Instant unsubscribeTime = getCurrentTime();
    publishEvent(1, true, unsubscribeTime);
    collectAfter(PAST_RETENTION);
    IntStream.range(0, keptVersionCount).forEach(_ -> publishEvent(2, false, getCurrentTime()));
    Instant earlier = unsubscribeTime.minusSeconds(1);
    var export = new TimedReplacement(IdSet.of(), earlier, Map.of(), Map.of());

    assertFails(ErrorCode.VERSION_EXPIRED, () -> publishEvent(1, false, earlier));
    int readCount =
        countHistoryReads(target ->
            assertFails(
                ErrorCode.VERSION_EXPIRED,
                () -> target.publishReplacement("list", export, OPTIONS.withAllowRemovals(true))));

    assertThat(readCount).isLessThan(1500);
    assertContent("list", 1);
    publishEvent(1, false, unsubscribeTime.plusSeconds(1));
    assertContent("list");
  }

  @Test
  void aRepairThatNeedsCollectedIdsWritesNothing() {
    publisher.updatePolicy(
        "list", policy -> policy.withChanges(null, Duration.ofDays(100), null, null, null));
    String objectKey = addId(1).data().getObjectKey();
    collectAfter(PAST_RETENTION);
    store.delete(objectKey);
    List<ObjectSummary> before = store.list("");

    assertThatThrownBy(() -> new PointerRepairer(store, environment).repairPointer("list", null))
        .hasMessageContaining("--object");

    assertThat(store.list("")).isEqualTo(before);
  }

  @Test
  void aSegmentExpiresAfterItsLastVersion() {
    setPolicy(null, null, WEEK);
    collectAfter(Duration.ofDays(6));
    addId(1);
    collectAfter(Duration.ZERO);
    collectAfter(Duration.ofDays(6));
    runCollections(3);
    assertContent("list", 1);
    time.sleep(Duration.ofDays(1));
    List<ObjectSummary> before = store.list("");

    assertThat(collector.planCollection().actions())
        .containsExactly(new CollectorAction(Kind.EXPIRE_SEGMENT, "pointers/list"));
    assertThat(store.list("")).isEqualTo(before);

    runCollections(4);
    assertThat(readPointer().history().getLast().source()).isEqualTo("expire-after");
    assertThat(readCatalog()).containsEntry("list", 3L);
    assertThat(listKeys("data/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5})
  void aSegmentWithALimitOnRemovalsNeverExpiresEvenIfEmpty(double share) {
    setPolicy(share, null, WEEK);
    collectAfter(Duration.ZERO);

    collectAfter(Duration.ofDays(1000));

    assertThat(readPointer().getVersion()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aVersionOrAPolicyChangeDuringTheDecisionKeepsTheSegment(boolean addsId, boolean isAtSwap) {
    setPolicy(null, null, WEEK);
    collectAfter(Duration.ZERO);
    time.sleep(WEEK.plusDays(1));
    Runnable change = addsId ? () -> addId(1) : () -> setPolicy(null, null, WEEK);

    CollectionReport report =
        createCollector(
                isAtSwap
                    ? stallFirstPut(Pointer.PREFIX, change)
                    : interceptOnce(
                        Operation.GET,
                        ExpiryMark.getKey("list"),
                        request -> {
                          change.run();
                          return request.get();
                        }))
            .collectGarbage();

    assertThat(report.problems()).isEmpty();
    assertThat(readPointer().getData()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "0, 100", "100, 100"})
  void aJumpOfWallClocksShortensNothing(int storeDays, int collectorDays) {
    setPolicy(null, null, WEEK);
    addId(1);
    collectAfter(Duration.ZERO);
    storeClockOffset = Duration.ofDays(storeDays);
    var jumped =
        new GarbageCollector(store, CollectorOptions.DEFAULT, shiftWallClock(collectorDays));

    IntStream.range(0, 3).forEach(_ -> assertThat(jumped.collectGarbage().problems()).isEmpty());

    assertContent("list", 1);
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"-100, 0", "0, -100"})
  void aClockThatWasBehindAtThePublicationShortensNothing(int storeDays, int publisherDays) {
    addIdWithShiftedClocks(storeDays, publisherDays);

    runCollections(3);

    assertContent("list", 1);
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(1);
  }

  @Test
  void twoClocksThatWereBehindAtThePublicationExpireNoSegment() {
    addIdWithShiftedClocks(-100, -100);

    runCollections(3);

    assertThat(readPointer().getData()).isNotNull();
  }

  @Test
  void expectedFailureTwoClocksThatWereBehindAtThePublicationKeepTheUpdate() {
    addIdWithShiftedClocks(-100, -100);

    runCollections(3);

    assertThatThrownBy(() -> assertThat(listKeys(UPDATE_PREFIX)).hasSize(1))
        .isInstanceOf(AssertionError.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeUnderAnEarlierExpiryDoesNotCount(boolean isSuspendedByShare) {
    setPolicy(null, null, WEEK);
    collectAfter(Duration.ZERO);
    setPolicy(isSuspendedByShare ? 0.5 : 1, null, isSuspendedByShare ? WEEK : Duration.ZERO);
    collectAfter(Duration.ofDays(100));

    setPolicy(1.0, null, WEEK);
    collectAfter(Duration.ZERO);
    collectAfter(Duration.ofDays(6));
    assertThat(readPointer().getData()).isNotNull();

    setPolicy(1.0, null, WEEK); // Setting it again does not restart it.
    collectAfter(Duration.ofDays(2));
    assertThat(readPointer().getData()).isNull();
  }

  @Test
  void turningAnExpiryOnNeedsNoPermissionToDelete() {
    ObjectStore restricted =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            assertThat(operation).isNotEqualTo(Operation.DELETE);
            return request.get();
          }
        };
    try (var other = new Publisher(restricted, environment)) {
      other.updatePolicy(
          readPointer().segment(), policy -> policy.withChanges(null, null, null, null, WEEK));
    }
    assertThat(readPointer().policy().expireAfter()).isEqualTo(WEEK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -100})
  void aStoreClockThatIsBehindForTheExpiryMarkShortensNothing(int collectorDays) {
    collectAfter(Duration.ofDays(200));
    setPolicy(null, null, WEEK);
    ObjectStore jumping =
        interceptAll(
            Operation.PUT,
            "history/list/ids/",
            request -> {
              storeClockOffset = Duration.ofDays(-100);
              Object etag = request.get();
              storeClockOffset = Duration.ZERO;
              return etag;
            });
    new GarbageCollector(jumping, CollectorOptions.DEFAULT, shiftWallClock(collectorDays))
        .collectGarbage();

    runCollections(3);
    assertThat(readPointer().getData()).isNotNull();
    collectAfter(WEEK);
    assertThat(readPointer().getData()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theIdsOfAnUpdateThatNeverCommitsExpire(boolean isCancelled) {
    Runnable competitor =
        isCancelled
            ? () -> publisher.cancelLoad("list", "x")
            : () -> publisher.deleteSegment("list", OPTIONS);
    var stalled = new Publisher(stallFirstPut(Pointer.PREFIX, competitor), environment);
    assertFails(
        isCancelled ? ErrorCode.CONFLICT : ErrorCode.SEGMENT_NOT_FOUND,
        () -> stalled.addIds("list", IdSet.of(7), OPTIONS.withLoadId("x")));

    collectAfter(Duration.ofDays(1));
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(1);
    collectAfter(PAST_RETENTION);
    runCollections(1);

    assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
  }

  @Test
  void aStalledUpdateWhoseIdsHaveExpiredUploadsThemAgain() {
    setPolicy(null, Duration.ofSeconds(5), null);
    Runnable expireIds =
        () -> {
          collectAfter(Duration.ofSeconds(10));
          assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
        };

    new Publisher(stallFirstPut(Pointer.PREFIX, expireIds), environment)
        .addIds("list", IdSet.of(7), OPTIONS);

    assertThat(describeHistory(store, 7)).containsExactly("2 ADD", "1 REPLACE");
  }

  @Test
  void idsThatArriveAfterTheirVersionsHaveExpiredAreDeleted() {
    Runnable expireVersion =
        () -> {
          addId(1);
          collectAfter(PAST_RETENTION);
        };
    new Publisher(stallFirstPut(UPDATE_PREFIX, expireVersion), environment)
        .addIds("list", IdSet.of(7), OPTIONS);

    collectAfter(PAST_RETENTION);

    assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
  }

  @Test
  void idsThatARestoreHasDatedAnewExpireAtTheirOriginalTime() {
    addId(1);
    time.sleep(Duration.ofDays(80));
    String key = listKeys(UPDATE_PREFIX).getFirst();
    store.put(key, store.get(key).orElseThrow().content(), WriteCondition.NONE);
    store.delete(ClockLog.KEY);

    collectAfter(Duration.ZERO);
    collectAfter(Duration.ofDays(9));
    assertThat(listKeys(UPDATE_PREFIX)).hasSize(1);
    collectAfter(Duration.ofDays(2));
    assertThat(listKeys(UPDATE_PREFIX)).isEmpty();
  }

  @Test
  @ResourceLock(Resources.LOCALE)
  void theIdIndexIsErasedInALocaleWithOtherDigits() {
    Locale original = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("fa", "IR"));
    try {
      IntStream.range(0, 270).forEach(this::addId);
      collectAfter(Duration.ZERO);
      assertThat(listKeys("history/list/ids/")).singleElement().asString().contains("/1-255-1-");
      // Release 0.6.0 wrote this key.
      store.put(
          "history/list/ids/%d-%d-%d-ab".formatted(1, 255, 1), new byte[8], WriteCondition.NONE);

      collectAfter(PAST_RETENTION);

      assertThat(listKeys("history/list/ids/"))
          .containsExactly("history/list/ids/first-undeleted-version");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, original);
    }
  }

  @Test
  void anIndexBlockThatIsWrittenAfterTheExpiryOfItsIdsIsErased() {
    IntStream.range(0, 270).forEach(this::addId);
    var stalled = stallFirstPut("history/list/ids/1-", () -> collectAfter(PAST_RETENTION));

    new IdIndexWriter(stalled, environment)
        .writeBlocks(metadata.readPointer("list").toCatalogEntry());

    assertThat(listKeys("history/list/ids/"))
        .containsExactly("history/list/ids/first-undeleted-version");
  }

  /** No collection runs while the clocks are shifted. */
  private void addIdWithShiftedClocks(int storeDays, int publisherDays) {
    collectAfter(Duration.ofDays(200));
    setPolicy(null, null, WEEK);
    storeClockOffset = Duration.ofDays(storeDays);
    new Publisher(store, shiftWallClock(publisherDays)).addIds("list", IdSet.of(1), OPTIONS);
    storeClockOffset = Duration.ZERO;
  }

  private StorageEnvironment shiftWallClock(int days) {
    var shifted =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return time.nanoTime();
          }

          @Override
          public long currentTimeMillis() {
            return time.currentTimeMillis() + Duration.ofDays(days).toMillis();
          }

          @Override
          public void sleep(Duration duration) {
            time.sleep(duration);
          }
        };
    return new StorageEnvironment(shifted, environment.random(), Runnable::run, Duration.ZERO);
  }

  private void setPolicy(Double share, Duration updateRetention, Duration expireAfter) {
    publisher.updatePolicy(
        "list", policy -> policy.withChanges(share, null, null, updateRetention, expireAfter));
  }

  private Pointer readPointer() {
    return metadata.readPointer("list").pointer();
  }
}
