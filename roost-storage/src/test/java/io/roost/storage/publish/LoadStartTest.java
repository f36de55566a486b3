package io.roost.storage.publish;

import static io.roost.storage.publish.LoadOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorageFixture;
import io.roost.storage.TimeSource;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load starts when it arrives, and a repeat when its first attempt did. */
class LoadStartTest extends StorageFixture {
  private static final Duration SECOND = Duration.ofSeconds(1);

  enum Kind {
    REPLACE,
    REMOVE,
    ROLLBACK,
    DELETE
  }

  @BeforeEach
  void publishFirstVersion() {
    publisher.publishSegment("a", IdSet.of(1, 7));
    time.sleep(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @CsvSource({
    "REPLACE, 30",
    "REPLACE, -30",
    "REMOVE, 30",
    "REMOVE, -30",
    "ROLLBACK, 30",
    "DELETE, -30"
  })
  void pausedLoadUndoesNoLaterOneWhateverTheClockSkew(Kind kind, int skewDays) {
    Publisher writer = createWriter(store, skewDays, "");
    LoadOptions options = createArrivedOptions();
    time.sleep(Duration.ofMillis(1));
    new Publisher(stallFirstPut("data/", () -> time.sleep(Duration.ofMillis(100))), environment)
        .publishSegment("a", IdSet.of(2, 7));

    assertFails(ErrorCode.CONFLICT, () -> runLoad(kind, writer, options));
    assertContent("a", 2, 7);
  }

  @ParameterizedTest
  @EnumSource
  void pausedLoadReplacesWhatItsWriterHadObserved(Kind kind) {
    Publisher writer = createWriter(store, 30, "");
    LoadOptions options = createArrivedOptions();
    time.sleep(Duration.ofHours(1));

    assertThat(runLoad(kind, writer, options)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostResponseDoesNotMoveTheStart(boolean isWriter) {
    ObjectStore lossy =
        interceptOnce(
            Operation.GET,
            "pointers/",
            _ -> {
              time.sleep(SECOND);
              publisher.addIds("a", IdSet.of(7), DEFAULT);
              time.sleep(SECOND.multipliedBy(4));
              return throwTimeout();
            });
    Publisher target = isWriter ? createWriter(lossy, 30, "") : createProcess(lossy, 30, "");

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REMOVE, target, DEFAULT));
    assertContent("a", 1, 7);
  }

  @Test
  void consecutiveLoadsSucceedOnMachinesThatHaveNotObservedEachOther() {
    ObjectStore slow =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            time.sleep(Duration.ofMillis(environment.random().nextInt(20, 81)));
            return request.get();
          }
        };
    List<Publisher> writers = List.of(createWriter(slow, 30, ""), createWriter(slow, -30, ""));

    for (int index = 0; index < 20; index++) {
      runLoad(Kind.REPLACE, writers.get(index % 2), DEFAULT);
    }
    for (int index = 0; index < 20; index++) {
      writers.get(index % 2).addIds("a", IdSet.of(7), DEFAULT);
      runLoad(Kind.REMOVE, writers.get(1 - index % 2), DEFAULT);
    }
    assertContent("a", 3);
  }

  @Test
  void sharedMonotonicClockOrdersLoadsWithoutAnObservation() {
    Publisher first = createWriter(store, 0, "boot");
    Publisher second = createWriter(store, 0, "boot");
    LoadOptions earlier = createArrivedOptions();
    time.sleep(SECOND);
    runLoad(Kind.REPLACE, first, DEFAULT);
    LoadOptions later = createArrivedOptions();
    time.sleep(Duration.ofHours(1));

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REPLACE, second, earlier));
    assertThat(runLoad(Kind.REPLACE, second, later)).isEqualTo(3);
  }

  @Test
  void earlyAdditionThatCommitsLateProvesNothingAboutItsBase() {
    Publisher first = createWriter(store, 0, "boot");
    LoadOptions addition = createArrivedOptions();
    time.sleep(Duration.ofMillis(10));
    LoadOptions removal = createArrivedOptions();
    time.sleep(Duration.ofMillis(10));
    createWriter(store, 0, "boot").addIds("a", IdSet.of(7), DEFAULT);
    first.addIds("a", IdSet.of(8), addition);

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REMOVE, first, removal));
  }

  @Test
  void findsTheVersionOfAnEarlierTime() {
    publisher.pollCatalog();
    for (int index = 0; index < 20; index++) {
      time.sleep(SECOND);
      publisher.addIds("a", IdSet.of(index), DEFAULT);
    }

    assertThat(List.of(0, 500, 15_500, 600_000))
        .map(millis -> time.nanoTime() - millis * 1_000_000L)
        .map(nanos -> new StartQuery(nanos, 0, Long.MAX_VALUE, false))
        .map(query -> publisher.readStartVersion("a", query).version())
        .containsExactly(21L, 20L, 5L, 0L);
  }

  @Test
  void additionPassesAnOldDeletionWithoutAProof() {
    publisher.deleteSegment("a", DEFAULT);
    publisher.publishSegment("a", IdSet.of(1));
    time.sleep(Duration.ofMinutes(1));
    LoadOptions options = createArrivedOptions();
    time.sleep(Duration.ofMinutes(1));

    assertThat(createWriter(store, 0, "").addIds("a", IdSet.of(2), options).version()).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource
  void repeatInAnotherProcessKeepsTheFirstStart(Kind kind) {
    LoadOptions options = DEFAULT.withLoadId("x");
    var _ = publisher.startLoad("a", options);
    publisher.publishSegment("a", IdSet.of(2, 7));
    time.sleep(Duration.ofMinutes(1));

    assertFails(ErrorCode.CONFLICT, () -> runLoad(kind, createWriter(store, 0, ""), options));
    assertFails(ErrorCode.CONFLICT, () -> runLoad(kind, publisher, options.withStartVersion(2L)));
    flipByte(StartRecord.getKey("a", "x"), 10);
    assertFails(ErrorCode.CONFLICT, () -> runLoad(kind, publisher, options));
    assertThat(runLoad(kind, publisher, DEFAULT.withLoadId("y"))).isEqualTo(3);
  }

  @Test
  void repeatWithoutAProofStartsNoEarlierThanItsFirstAttempt() {
    Publisher writer = createWriter(store, 0, "");
    publisher.publishSegment("a", IdSet.of(2));
    var _ = publisher.startLoad("a", DEFAULT.withLoadId("x"));
    LoadOptions repeat = createArrivedOptions().withLoadId("x");
    time.sleep(Duration.ofMinutes(1));

    assertThat(runLoad(Kind.REPLACE, writer, repeat)).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"false, 30", "false, -30", "true, 30", "true, -30"})
  void newProcessReplacesAnOldVersionAfterAnOutage(boolean isWriter, int skewDays) {
    LoadOptions options = createArrivedOptions();
    time.sleep(SECOND);
    ObjectStore lossy =
        interceptOnce(
            Operation.GET,
            "pointers/",
            _ -> {
              time.sleep(SECOND.multipliedBy(10));
              return throwTimeout();
            });
    Publisher target =
        isWriter ? createWriter(lossy, skewDays, "") : createProcess(lossy, skewDays, "");

    assertThat(runLoad(Kind.REPLACE, target, options)).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"true, 30", "false, 0"})
  void jumpOfTheStoresClockDoesNotMoveTheStart(boolean hasObserved, int skewDays) {
    Publisher writer = createProcess(store, skewDays, "");
    if (hasObserved) {
      writer.pollCatalog();
    }
    LoadOptions options = createArrivedOptions();
    time.sleep(SECOND);
    publisher.publishSegment("a", IdSet.of(2));
    time.sleep(SECOND.multipliedBy(10));
    storeClockOffset = Duration.ofDays(1);
    writer.pollCatalog();

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REPLACE, writer, options));
  }

  @ParameterizedTest
  @CsvSource({"-30, 100", "30, 1500"})
  void commandTrustsNoWallClockThatIsAheadOrAfterASlowRead(int skewDays, int delayMillis) {
    ObjectStore slow =
        interceptOnce(
            Operation.GET,
            "pointers/",
            request -> {
              time.sleep(Duration.ofMillis(100));
              publisher.addIds("a", IdSet.of(7), DEFAULT);
              time.sleep(Duration.ofMillis(delayMillis));
              return request.get();
            });

    assertFails(
        ErrorCode.CONFLICT, () -> runLoad(Kind.REMOVE, createProcess(slow, skewDays, ""), DEFAULT));
  }

  @Test
  void coldWriterOrdersLoadsOnAStoreWithoutLatency() {
    Publisher writer = createWriter(store, 0, "");
    LoadOptions earlier = createArrivedOptions();
    time.sleep(Duration.ofMillis(5));
    publisher.publishSegment("a", IdSet.of(2));
    LoadOptions later = createArrivedOptions();
    time.sleep(SECOND);

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REPLACE, writer, earlier));
    assertThat(runLoad(Kind.REPLACE, writer, later)).isEqualTo(3);
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureStalledLoadReplacesAnotherMachinesRecentVersion() {
    Publisher writer = createWriter(store, 0, "");
    publisher.publishSegment("a", IdSet.of(2));
    time.sleep(Duration.ofMillis(100));
    LoadOptions options = createArrivedOptions();
    time.sleep(SECOND.multipliedBy(5));

    assertThatThrownBy(() ->
            assertThatCode(() -> runLoad(Kind.REPLACE, writer, options)).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("base version 1 of a was replaced");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300, 600, 1000, 2900, 3100, 86_400_000})
  void commandUndoesNoLaterLoadOfAMachineWhoseClockIsBehind(long skewMillis) {
    assertFails(ErrorCode.CONFLICT, () -> removeBeforeAddition(Duration.ofMillis(skewMillis)));
    assertContent("a", 1, 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandUndoesNoLaterAdditionBelowARepairWhoseClockIsBehind(boolean isRepairOfRelease060) {
    ObjectStore slow =
        interceptOnce(
            Operation.GET,
            "pointers/",
            request -> {
              time.sleep(Duration.ofMillis(200));
              publisher.addIds("a", IdSet.of(7), DEFAULT);
              if (isRepairOfRelease060) {
                publishWithoutSendTime();
              } else {
                repairPointer();
              }
              return request.get();
            });
    publisher.addIds("a", IdSet.of(1), DEFAULT); // Measures the store's clock.
    time.sleep(Duration.ofMillis(1500 - time.currentTimeMillis() % 1000));

    assertFails(
        ErrorCode.CONFLICT,
        () -> runLoad(Kind.REMOVE, createProcess(slow, Duration.ofMillis(1500), ""), DEFAULT));
    assertContent("a", 1, 7);
  }

  @Test
  void commandOnAnotherMachineReplacesTheVersionOfARepairAtOnce() {
    repairPointer();
    time.sleep(Duration.ofMillis(10));

    assertThat(runLoad(Kind.REMOVE, createProcess(store, 0, ""), DEFAULT)).isEqualTo(4);
  }

  /** An abandoned upload makes the repair publish a version. */
  private void repairPointer() {
    var failing =
        new Publisher(
            interceptAll(
                Operation.PUT,
                "pointers/",
                _ -> {
                  throw new StoreException(StoreException.Kind.REJECTED, "injected");
                }),
            environment);
    assertThatThrownBy(() -> failing.addIds("a", IdSet.of(9), DEFAULT))
        .hasMessageContaining("injected");
    store.delete(Pointer.getKey("a"));
    new PointerRepairer(store, environment).repairPointer("a", null);
    assertThat(metadata.readPointer("a").pointer().history().getLast().isRepair()).isTrue();
  }

  private void publishWithoutSendTime() {
    Pointer pointer = metadata.readPointer("a").pointer();
    var key = new ObjectKey("a", pointer.getNextVersion(), pointer.epoch(), 1);
    var record =
        new VersionRecord(
            "a",
            key.version(),
            ObjectUploader.uploadObject(store, environment.createRetrier(), key, IdSet.of(1, 7)),
            "repair-0000000000000001",
            Instant.ofEpochMilli(time.currentTimeMillis()),
            VersionRecord.REPAIR_SOURCE,
            Map.of());
    store.put(Pointer.getKey("a"), pointer.withVersion(record).encode(), WriteCondition.NONE);
    store.put(record.getKey(), record.encode(), WriteCondition.NONE);
  }

  @Test
  void versionRecordsAJumpOfTheStoresClockSinceTheLastMeasurement() {
    publisher.addIds("a", IdSet.of(7), DEFAULT);
    storeClockOffset = Duration.ofSeconds(2);
    long sentMillis = store.getStoreTime().toEpochMilli();

    assertThat(SendTime.parseStoreMillis(publisher.addIds("a", IdSet.of(7), DEFAULT)).orElseThrow())
        .isGreaterThanOrEqualTo(sentMillis);
  }

  @Test
  void commandInANewBucketUndoesNoLaterLoad() {
    store.delete(ConditionCheckingStore.PROBE_KEY);

    assertFails(ErrorCode.CONFLICT, () -> removeBeforeAddition(Duration.ofDays(1)));
    assertContent("a", 1, 7);
  }

  @Test
  void writerUndoesNoShortLoadOfAMachineWhoseClockIsBehind() {
    Publisher writer = createWriter(store, 30, "");
    LoadOptions options = createArrivedOptions();
    time.sleep(Duration.ofMillis(5));
    publisher.addIds("a", IdSet.of(7), DEFAULT);

    assertFails(ErrorCode.CONFLICT, () -> runLoad(Kind.REMOVE, writer, options));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newProcessReplacesAnOldVersionWhoseRecordIsMissing(boolean isWriter) {
    store.delete(VersionRecord.getKey("a", 1));
    LoadOptions options = createArrivedOptions();
    time.sleep(SECOND.multipliedBy(5));
    Publisher target = isWriter ? createWriter(store, 0, "") : createProcess(store, 0, "");

    assertThat(runLoad(Kind.REPLACE, target, options)).isEqualTo(2);
  }

  @Test
  void commandRemovesWhatAnotherMachineHasJustAdded() {
    publisher.addIds("a", IdSet.of(7), DEFAULT);
    time.sleep(Duration.ofMillis(10));
    LoadOptions options = createArrivedOptions();
    time.sleep(SECOND);

    assertThat(runLoad(Kind.REMOVE, createProcess(store, 0, ""), options)).isEqualTo(3);
  }

  @Test
  void dryRunRecordsNoStart() {
    var _ = publisher.beginLoad("a", createArrivedOptions().withLoadId("x").withDryRun());

    assertThat(listKeys("history/a/starts/")).isEmpty();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "x")
  void baseOfAnUnknownOutcomeWaivesNoGuard(String loadId) {
    publisher.addIds("a", IdSet.of(7), DEFAULT);
    var failing =
        new Publisher(interceptAll(Operation.PUT, "pointers/", _ -> throwTimeout()), environment);
    OutcomeUnknownException unknown =
        catchThrowableOfType(
            OutcomeUnknownException.class,
            () -> failing.publishSegment("a", IdSet.of(1, 2, 7), DEFAULT.withLoadId(loadId)));
    LoadOptions named = DEFAULT.withBaseVersion(unknown.getBaseVersion());

    assertFails(
        ErrorCode.GUARD_REFUSED,
        () -> publisher.publishSegment("a", IdSet.of(1), named.withLoadId(unknown.getLoadId())));
    assertThat(publisher.publishSegment("a", IdSet.of(1), named.withLoadId("y")).version())
        .isEqualTo(3);
  }

  @Test
  void removalWhoseCallerLeavesDuringTheWaitIsDroppedFromItsBatch() {
    var isCallerGone = new AtomicBoolean();
    var target =
        new Publisher(stallFirstPut("catalog/tickets/", () -> isCallerGone.set(true)), environment);
    LoadOrigin origin =
        new LoadOrigin(time.nanoTime(), false)
            .withCallerCheck(() -> {
              if (isCallerGone.get()) {
                throw new LoadDroppedException("its caller is gone");
              }
            });
    PendingUpdate removal = target.beginUpdate("a", DEFAULT.withOrigin(origin));
    removal.setChange(IdUpdate.of(null, IdSet.of(7)));
    PendingUpdate addition = target.beginUpdate("a", DEFAULT);
    addition.setChange(IdUpdate.of(IdSet.of(8), null));
    UpdateBatch batch = target.createBatch(removal);
    assertThat(batch.tryAdd(addition)).isTrue();
    batch.publishUpdates(() -> {});

    assertFails(ErrorCode.INVALID_ARGUMENT, removal::awaitResult);
    assertThat(addition.awaitResult().version()).isEqualTo(2);
    assertContent("a", 1, 7, 8);
  }

  /** The addition is sent 100 ms after the command began, and commits 400 ms later. */
  private void removeBeforeAddition(Duration skew) {
    var other =
        new Publisher(
            stallFirstPut("data/", () -> time.sleep(Duration.ofMillis(400))), environment);
    ObjectStore slow =
        interceptOnce(
            Operation.GET,
            "pointers/",
            request -> {
              time.sleep(Duration.ofMillis(100));
              other.addIds("a", IdSet.of(7), DEFAULT);
              return request.get();
            });
    runLoad(Kind.REMOVE, createProcess(slow, skew, ""), DEFAULT);
  }

  private LoadOptions createArrivedOptions() {
    return DEFAULT.withOrigin(new LoadOrigin(time.nanoTime(), false));
  }

  /** Returns the published version. */
  private static long runLoad(Kind kind, Publisher target, LoadOptions requested) {
    LoadOptions options = target.startLoad("a", requested);
    return (switch (kind) {
          case REPLACE -> target.publishSegment("a", IdSet.of(3), options);
          case ROLLBACK ->
              target.publishAfterUpdates("a", options, load -> load.publishRollback(1, _ -> {}));
          case DELETE -> target.publishAfterUpdates("a", options, Load::publishTombstone);
          case REMOVE -> {
            PendingUpdate update = target.beginUpdate("a", options);
            update.setChange(IdUpdate.of(null, IdSet.of(7)));
            target.createBatch(update).publishUpdates(() -> {});
            yield update.awaitResult();
          }
        })
        .version();
  }

  private Publisher createWriter(ObjectStore target, int skewDays, String clockId) {
    Publisher writer = createProcess(target, skewDays, clockId);
    writer.pollCatalog();
    return writer;
  }

  private Publisher createProcess(ObjectStore target, int skewDays, String clockId) {
    return createProcess(target, Duration.ofDays(skewDays), clockId);
  }

  private Publisher createProcess(ObjectStore target, Duration skew, String clockId) {
    TimeSource skewed =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return time.nanoTime();
          }

          @Override
          public String getClockId() {
            return clockId;
          }

          @Override
          public long currentTimeMillis() {
            return time.currentTimeMillis() + skew.toMillis();
          }

          @Override
          public void sleep(Duration duration) {
            time.sleep(duration);
          }
        };
    return new Publisher(
        target,
        new StorageEnvironment(
            skewed, environment.random(), environment.executor(), environment.retryTimeout()));
  }
}
