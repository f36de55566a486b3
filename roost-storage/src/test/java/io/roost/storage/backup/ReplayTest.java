package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.backup.LoggedLoad.Addition;
import io.roost.storage.backup.LoggedLoad.Change;
import io.roost.storage.backup.LoggedLoad.Deletion;
import io.roost.storage.backup.LoggedLoad.EventTimeChange;
import io.roost.storage.backup.LoggedLoad.Freeze;
import io.roost.storage.backup.LoggedLoad.Removal;
import io.roost.storage.backup.LoggedLoad.Replacement;
import io.roost.storage.backup.LoggedLoad.Rollback;
import io.roost.storage.backup.Replayer.Start;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a store with its restored backup after the {@link Replayer} has followed the manual. */
class ReplayTest extends BackupFixture {
  private static final LoadOptions OPTIONS = LoadOptions.DEFAULT.withAllowEmpty(true);
  private static final List<String> OPERANDS = List.of("carts", "opted-out");
  private static final String AUDIENCE = "audience";

  /** Those of a generated load that does not fit the segment's state. */
  private static final Set<ErrorCode> REFUSAL_CODES =
      Set.of(
          ErrorCode.CONFLICT,
          ErrorCode.GUARD_REFUSED,
          ErrorCode.SEGMENT_NOT_FOUND,
          ErrorCode.VERSION_EXPIRED);

  private final StoreClient original = new StoreClient(store, publisher, environment);
  private final List<LoggedLoad> log = new ArrayList<>();

  /** By load id, the segment that has refused it. */
  private final Map<String, String> refusedSegments = new TreeMap<>();

  private int loadCount;

  static Stream<Arguments> listHistories() {
    return Stream.of(Start.values())
        .flatMap(start ->
            IntStream.range(0, Integer.getInteger("replay.seedCount", 30))
                .mapToObj(seed -> Arguments.of(start, seed)));
  }

  @ParameterizedTest
  @MethodSource("listHistories")
  void aReplayGivesTheOriginalIdsAlsoAfterRedeliveriesAndLateEvents(Start start, int seed) {
    var random = new SplittableRandom(seed);
    OPERANDS.forEach(segment -> sendLoad(segment, new Replacement(List.of(0, 1, 2), null)));
    setExpiry("carts");
    sendRandomLoads(random, 12);
    var remainingBurstCount = new AtomicInteger(6);
    createBackup(
        createView(
            store,
            (operation, key, request) -> {
              // Each pointer is read after other loads, which the next pointer then has too.
              if (operation == Operation.GET
                  && key.startsWith(Pointer.PREFIX)
                  && remainingBurstCount.getAndDecrement() > 0) {
                IntStream.range(0, 4).forEach(_ -> sendRandomLoad(random));
              }
              return request.get();
            }),
        location,
        KEEP_ONE);
    sendRandomLoads(random, 20);

    StoreClient restored = restoreAndReplay(start);

    for (LoggedLoad load : List.copyOf(log)) {
      if (load.change() instanceof Addition(var ids, var asOf, var _) && load.loadId() != null) {
        sendToBoth(restored, load.segment(), new Addition(ids, asOf, false), load.loadId());
      }
    }
    for (int id = 0; id < StoreClient.ID_COUNT; id++) {
      Instant asOf = log.get(random.nextInt(log.size())).time().minusSeconds(1);
      Change event =
          random.nextBoolean()
              ? new Addition(List.of(id), asOf, false)
              : new Removal(List.of(id), asOf);
      OPERANDS.forEach(segment -> sendToBoth(restored, segment, event, null));
    }
    assertVerifies(restored.store());
  }

  @ParameterizedTest
  @EnumSource
  void anAdditionThatARollbackUndidAppliesAgain(Start start) {
    sendLoad("opted-out", new Replacement(List.of(1), null));
    sendLoad("opted-out", new Replacement(List.of(1, 6), null));
    var addition = new Addition(List.of(7), null, false);
    sendLoad("opted-out", addition, "event-7");
    createBackup();
    sendRollback("opted-out", 1, 3);
    sendLoad("opted-out", addition, "event-7");

    assertThat(restoreAndReplay(start).readCurrentIds("opted-out")).containsExactly(1, 7);
  }

  @ParameterizedTest
  @EnumSource
  void aFreezeDuringTheBackupKeepsItsIds(Start start) {
    sendLoad("opted-out", new Replacement(List.of(1, 2), null));
    Runnable loads =
        () -> {
          sendFreeze("opted-out");
          sendLoad("opted-out", new Replacement(List.of(3, 4), null));
        };
    ObjectStore view =
        interceptOnce(
            Operation.GET,
            Pointer.getKey("opted-out"),
            request -> {
              loads.run();
              return request.get();
            });
    createBackup(view, location, KEEP_ONE);

    assertThat(restoreAndReplay(start).readCurrentIds(AUDIENCE)).containsExactly(1, 2);
  }

  @Test
  void aReplayedFreezeOfAVersionThatTheBackupLacksFails() {
    sendLoad("opted-out", new Replacement(List.of(1, 2), null));
    sendLoad("opted-out", new Replacement(List.of(3, 4), null));
    createBackup();
    long version = original.freezeOperand(AUDIENCE, "opted-out", 1, OPTIONS);
    log.add(new LoggedLoad(AUDIENCE, new Freeze("opted-out", 1), null, version, getCurrentTime()));

    assertFails(ErrorCode.VERSION_EXPIRED, () -> restoreAndReplay(Start.BY_VERSION));
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 600})
  void oneClockThatIsAheadOmitsNoLoad(int storeOffsetSeconds) {
    sendLoad("opted-out", new Replacement(List.of(1), null));
    storeClockOffset = Duration.ofSeconds(storeOffsetSeconds);
    Instant earlierTime = getCurrentTime().plusSeconds(Math.min(0, storeOffsetSeconds));
    assertThat(createBackup().startTime()).isEqualTo(earlierTime);
    storeClockOffset = Duration.ZERO;
    sendLoad("opted-out", new Addition(List.of(7), null, false));

    assertThat(restoreAndReplay(Start.BY_TIME).readCurrentIds("opted-out")).containsExactly(1, 7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theIdsOfAnExpiredSegmentDoNotReturn(boolean isCreatedAgain) {
    sendLoad("carts", new Replacement(List.of(1, 2, 3), null));
    setExpiry("carts");
    createBackup();
    runCollections(3);
    if (isCreatedAgain) {
      sendLoad("carts", new Addition(List.of(7), null, true));
    }

    assertThat(restoreAndReplay(Start.BY_VERSION).readCurrentIds("carts"))
        .isEqualTo(isCreatedAgain ? List.of(7) : List.of());
  }

  @Test
  void aReplayedVersionWithoutATimeSupersedesNoLaterEvent() {
    sendLoad("carts", new Replacement(List.of(0), null));
    createBackup();
    sendLoad("opted-out", new Replacement(List.of(1, 2), null));
    sendLoad("opted-out", new EventTimeChange(true));
    sendLoad("opted-out", new Removal(List.of(1), getCurrentTime().plusSeconds(1)));

    assertThat(restoreAndReplay(Start.BY_VERSION).readCurrentIds("opted-out")).containsExactly(2);
  }

  @Test
  void aRedeliveryAfterAReplayByTimeChangesNothing() {
    sendLoad("opted-out", new Replacement(List.of(1), null));
    createBackup();
    var addition = new Addition(List.of(7), null, false);
    sendLoad("opted-out", addition, "event-7");
    sendLoad("opted-out", new Removal(List.of(7), null));
    StoreClient restored = restoreAndReplay(Start.BY_TIME);

    sendToBoth(restored, "opted-out", addition, "event-7");

    assertThat(restored.readCurrentIds("opted-out")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadThatSpansTheBackupIsReplayedAndItsRedeliveryChangesNothing(boolean isRollback) {
    sendLoad("opted-out", new Replacement(List.of(1, 2), null));
    sendLoad("opted-out", new Replacement(List.of(1, 3), null));
    LoadOptions options = OPTIONS.withLoadId("spanning").withStartVersion(2L);
    var _ = publisher.startLoad("opted-out", options);
    sendLoad("opted-out", new Addition(List.of(7), null, false));
    createBackup();
    Function<Publisher, VersionRecord> load =
        target -> {
          if (isRollback) {
            return target.rollBackSegment("opted-out", 1, options);
          }
          PendingUpdate update = target.beginUpdate("opted-out", options);
          target.setChange(update, IdUpdate.of(null, LoggedLoad.encodeIds(List.of(3))));
          target.createBatch(update).publishUpdates(() -> {});
          return update.awaitResult();
        };
    Change change =
        isRollback
            ? new Rollback(1, List.of(1, 2), List.of(log.getLast()))
            : new Removal(List.of(3), null);
    long version = load.apply(publisher).version();
    log.add(new LoggedLoad("opted-out", change, "spanning", version, getCurrentTime()));

    StoreClient restored = restoreAndReplay(Start.BY_VERSION);

    long replayedVersion = restored.publisher().readVersion("opted-out");
    ignoreRefusal(() -> load.apply(restored.publisher()).version());
    assertThat(restored.publisher().readVersion("opted-out")).isEqualTo(replayedVersion);
  }

  @ParameterizedTest
  @EnumSource
  void aRetriedExportUndoesNoLaterOne(Start start) {
    sendLoad("opted-out", new Replacement(List.of(1), null));
    createBackup();
    var export = new Replacement(List.of(1, 2), null);
    sendLoad("opted-out", export, "succeeded");
    var _ = publisher.startLoad("opted-out", OPTIONS.withLoadId("conflicted"));
    sendLoad("opted-out", new Replacement(List.of(3), null));
    assertFails(ErrorCode.CONFLICT, () -> sendLoad("opted-out", export, "conflicted"));

    StoreClient restored = restoreAndReplay(start);

    sendToBoth(restored, "opted-out", export, "succeeded");
    sendToBoth(restored, "opted-out", export, "conflicted");
    assertThat(restored.readCurrentIds("opted-out")).containsExactly(3);
  }

  private StoreClient restoreAndReplay(Start start) {
    Instant failureTime = getCurrentTime();
    time.sleep(Duration.ofMinutes(10));
    ObjectStore target = createStore();
    Restore.Report report = restoreBackup(target, location);
    var restored = new StoreClient(target, new Publisher(target, environment), environment);
    var replayer = new Replayer(restored, report, start);
    replayer.replayLog(log, failureTime);
    replayer.renamedLoads.forEach(load -> refusedSegments.put(load.loadId(), load.segment()));
    refusedSegments.forEach(
        (loadId, segment) -> ignoreRefusal(() -> restored.publisher().cancelLoad(segment, loadId)));
    assertSameSegments(restored, "the replay");
    return restored;
  }

  private void assertSameSegments(StoreClient restored, String lastStep) {
    for (String segment : List.of("carts", "opted-out", AUDIENCE)) {
      assertThat(List.of(restored.exists(segment), restored.readCurrentIds(segment)))
          .as("%s after %s", segment, lastStep)
          .isEqualTo(List.of(original.exists(segment), original.readCurrentIds(segment)));
    }
  }

  private void sendToBoth(
      StoreClient restored, String segment, Change change, @Nullable String loadId) {
    for (StoreClient client : List.of(original, restored)) {
      ignoreRefusal(() ->
          LoggedLoad.sendChange(client.publisher(), segment, change, OPTIONS.withLoadId(loadId)));
    }
    assertSameSegments(restored, change + " " + loadId);
  }

  private void sendRandomLoads(RandomGenerator random, int count) {
    for (int index = 0; index < count; index++) {
      if (random.nextInt(20) == 0) {
        runCollections(3);
      }
      sendRandomLoad(random);
    }
  }

  private void sendRandomLoad(RandomGenerator random) {
    String segment = OPERANDS.get(random.nextInt(3) == 0 ? 0 : 1);
    Pointer pointer = publisher.readPointer(segment);
    boolean usesEventTime = pointer.policy().usesEventTime();
    Instant asOf =
        usesEventTime ? getCurrentTime().minusSeconds(10L * random.nextInt(8) - 3) : null;
    List<Integer> ids =
        random.ints(2, 0, StoreClient.ID_COUNT).distinct().sorted().boxed().toList();
    boolean isDeleted = pointer.getData() == null;
    ignoreRefusal(() -> {
      switch (random.nextInt(16)) {
        case 0, 1 -> sendLoad(segment, new Replacement(ids, asOf));
        case 2 -> sendLoad(segment, new Deletion());
        case 3 -> sendLoad(segment, new EventTimeChange(!usesEventTime));
        case 4, 5 -> {
          long target = Math.max(1, pointer.getVersion() - random.nextInt(5));
          if (!original.readRecord(segment, target).isDeleted()) {
            // No rollback starts while the segment has event time.
            boolean isDated = EventTimeState.parseNote(pointer.history().getLast()).isPresent();
            int keptCount = isDated ? 0 : random.nextInt(2);
            sendRollback(segment, target, Math.max(1, pointer.getVersion() - keptCount));
          }
        }
        case 6, 7 -> redeliverAddition(segment, random);
        case 8 -> {
          if (!isDeleted) {
            sendFreeze(segment);
          }
        }
        case 9, 10, 11 -> {
          if (!isDeleted) {
            sendLoad(segment, new Removal(ids, asOf), null);
          }
        }
        default -> sendLoad(segment, new Addition(ids, asOf, isDeleted && asOf == null));
      }
    });
  }

  private void redeliverAddition(String segment, RandomGenerator random) {
    List<LoggedLoad> additions =
        log.stream()
            .filter(load -> load.segment().equals(segment) && load.change() instanceof Addition)
            .toList();
    if (!additions.isEmpty()) {
      LoggedLoad load = additions.get(random.nextInt(additions.size()));
      var addition = (Addition) load.change();
      sendLoad(segment, new Addition(addition.ids(), addition.asOf(), false), load.loadId());
    }
  }

  private void sendLoad(String segment, Change change) {
    sendLoad(segment, change, createLoadId());
  }

  private void sendLoad(String segment, Change change, @Nullable String loadId) {
    time.sleep(Duration.ofSeconds(10));
    long previousVersion = publisher.readVersion(segment);
    long version;
    try {
      version = LoggedLoad.sendChange(publisher, segment, change, OPTIONS.withLoadId(loadId));
    } catch (RoostException failure) {
      if (List.of(ErrorCode.GUARD_REFUSED, ErrorCode.CONFLICT).contains(failure.getCode())
          && loadId != null) {
        refusedSegments.put(loadId, segment);
      }
      throw failure;
    }
    if (change instanceof EventTimeChange || version > previousVersion) {
      Instant loadTime =
          change instanceof EventTimeChange
              ? getCurrentTime()
              : original.readRecord(segment, version).publishedAt();
      log.add(new LoggedLoad(segment, change, loadId, version, loadTime));
    }
  }

  private void sendRollback(String segment, long target, long startVersion) {
    time.sleep(Duration.ofSeconds(10));
    String loadId = createLoadId();
    List<LoggedLoad> keptUpdates =
        log.stream()
            .filter(load -> load.segment().equals(segment) && !load.isPolicyChange())
            .filter(load -> load.version() > Math.max(target, startVersion))
            .toList();
    var rollback = new Rollback(target, original.readIds(segment, target), keptUpdates);
    var record =
        publisher.rollBackSegment(
            segment, target, OPTIONS.withLoadId(loadId).withStartVersion(startVersion));
    log.add(new LoggedLoad(segment, rollback, loadId, record.version(), record.publishedAt()));
  }

  private void sendFreeze(String operand) {
    time.sleep(Duration.ofSeconds(10));
    String loadId = createLoadId();
    long operandVersion = publisher.readVersion(operand);
    long version =
        original.freezeOperand(AUDIENCE, operand, operandVersion, OPTIONS.withLoadId(loadId));
    log.add(
        new LoggedLoad(
            AUDIENCE, new Freeze(operand, operandVersion), loadId, version, getCurrentTime()));
  }

  private void setExpiry(String segment) {
    publisher.updatePolicy(
        segment, policy -> policy.withChanges(null, null, null, null, Duration.ofHours(1)));
  }

  private String createLoadId() {
    return "load-" + ++loadCount;
  }

  private Instant getCurrentTime() {
    return Instant.ofEpochMilli(time.currentTimeMillis());
  }

  private static void ignoreRefusal(Runnable load) {
    try {
      load.run();
    } catch (RoostException failure) {
      if (!REFUSAL_CODES.contains(failure.getCode())) {
        throw failure;
      }
    }
  }
}
