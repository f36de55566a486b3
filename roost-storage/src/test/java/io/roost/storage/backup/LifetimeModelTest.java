package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.RestoreGuard;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.admin.IdHistory.Action;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.CommittedBase;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.TimedReplacement;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a segment's ids, their histories and both lifetimes with a model, through random loads,
 * kills, collections, restores and repairs. {@code -Droost.seedCount=N} runs more seeds.
 */
class LifetimeModelTest extends BackupFixture {
  private static final String SEGMENT = "list";
  private static final int[] IDS = {0, 1, 2, 3, 70_000, Integer.MIN_VALUE, -1};
  private static final LoadOptions OPTIONS = LoadOptions.DEFAULT.withAllowEmpty(true);
  private static final LoadOptions REPLACEMENT_OPTIONS = OPTIONS.withAllowRemovals(true);

  /** {@code stamp} is 0 without an event time. */
  private record Update(LoadOptions options, int id, boolean isAddition, long stamp) {}

  /** {@code id} is null if the load concerned every id. */
  private record Change(long version, Integer id, Action action, String loadId) {}

  /**
   * The state after a version.
   *
   * @param ids null for a tombstone
   * @param stamps by id, its greatest stamp since the last version without an event time, whose ids
   *     count as added at its publication
   */
  private record State(
      Set<Integer> ids, Map<Integer, Long> stamps, Instant publishedAt, List<Change> changes) {}

  private static final class KillError extends Error {
    private static final long serialVersionUID = 1;
  }

  private final List<Update> acknowledged = new ArrayList<>();
  private NavigableMap<Long, State> states = new TreeMap<>();
  private NavigableMap<Long, State> backupStates;
  private ObjectStore backupLocation = location;
  private Random random;
  private ObjectStore current;
  private List<Publisher> publishers;
  private final Map<Publisher, CommittedBase> bases = new HashMap<>();
  private GarbageCollector runningCollector;
  private long firstKeptVersion = 1;
  private long backupFirstKeptVersion;
  private int loadCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("roost.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesTheModel(long seed) {
    random = new Random(seed);
    useStore(store);
    replaceIds();
    for (int step = 0; step < 120; step++) {
      time.sleep(Duration.ofSeconds(random.nextInt(4) == 0 ? random.nextInt(20_000) + 5 : 5));
      runStep();
      assertMatchesModel();
    }
  }

  private void runStep() {
    int choice = random.nextInt(100);
    if (choice < 18) {
      collectGarbage();
    } else if (choice < 26) {
      changePolicy();
    } else if (choice < 31) {
      createModelBackup();
    } else if (choice < 33) {
      restoreModelBackup();
    } else if (choice < 35) {
      restoreCopy();
    } else if (choice < 37) {
      current.delete(CatalogHead.KEY);
      new CatalogWriter(current, environment).rebuildCatalog();
    } else if (choice < 41) {
      repairDamage();
    } else if (choice < 47 || getState().ids() == null) {
      replaceIds();
    } else if (choice < 49) {
      publishOverwrite(Action.DELETE, null, target -> target.deleteSegment(SEGMENT, OPTIONS));
    } else if (choice < 52) {
      rollBackSegment();
    } else if (choice < 58) {
      repeatUpdate();
    } else {
      for (int count = choice == 99 ? 280 : random.nextInt(1, 4); count > 0; count--) {
        publishUpdates();
      }
    }
  }

  private void useStore(ObjectStore target) {
    current = target;
    publishers = List.of(new Publisher(target, environment), new Publisher(target, environment));
    bases.clear();
    acknowledged.clear();
    runningCollector = createCollector(target);
  }

  private State getState() {
    return states.lastEntry().getValue();
  }

  private Pointer readPointer() {
    return new MetadataReader(current).readPointer(SEGMENT).pointer();
  }

  private Instant getCurrentTime() {
    return Instant.ofEpochMilli(time.currentTimeMillis());
  }

  private Instant drawEventTime() {
    return getCurrentTime().minusSeconds(5L * random.nextInt(random.nextBoolean() ? 8 : 8000));
  }

  /** Returns a view of the store whose process dies at a random request. */
  private ObjectStore createDyingStore() {
    int[] remainingCount = {random.nextInt(60)};
    return createView(
        current,
        (Operation _, String _, Supplier<?> request) -> {
          if (remainingCount[0]-- <= 0) {
            throw new KillError();
          }
          return request.get();
        });
  }

  private static void runUntilKilled(Runnable process) {
    try {
      process.run();
    } catch (KillError | RuntimeException _) {
      // The model takes the outcome from the repeat.
    }
  }

  private void changePolicy() {
    Duration updateRetention = Duration.ofHours(new int[] {0, 1, 6, 20}[random.nextInt(4)]);
    Duration expireAfter = Duration.ofHours(new int[] {0, 0, 2, 6}[random.nextInt(4)]);
    Boolean usesEventTime = random.nextInt(3) == 0 ? random.nextInt(3) > 0 : null;
    publishers
        .getFirst()
        .updatePolicy(
            SEGMENT,
            policy -> policy.withChanges(null, null, usesEventTime, updateRetention, expireAfter));
  }

  private void collectGarbage() {
    SegmentPolicy policy = readPointer().policy();
    if (random.nextInt(3) == 0) {
      runUntilKilled(
          new GarbageCollector(createDyingStore(), CollectorOptions.DEFAULT, environment)
              ::collectGarbage);
    }
    assertThat(runningCollector.collectGarbage().problems()).isEmpty();
    long keptVersion = readHistory(0, 1, Long.MAX_VALUE).firstVersion();
    if (keptVersion != firstKeptVersion) {
      assertThat(policy.updateRetention()).isPositive();
      assertThat(states.lowerEntry(keptVersion).getValue().publishedAt())
          .isBeforeOrEqualTo(getCurrentTime().minus(policy.updateRetention()));
      firstKeptVersion = keptVersion;
    }
    VersionRecord last = readPointer().history().getLast();
    if (last.version() != states.lastKey()) {
      assertThat(policy.expireAfter()).isPositive();
      assertThat(getState().publishedAt())
          .isBeforeOrEqualTo(getCurrentTime().minus(policy.expireAfter()));
      recordOverwrite(last, Action.DELETE, null);
    }
  }

  private void createModelBackup() {
    assertThat(createBackup(current, backupLocation, KEEP_ONE).errors()).isEmpty();
    backupStates = new TreeMap<>(states);
    backupFirstKeptVersion = firstKeptVersion;
  }

  private void restoreModelBackup() {
    if (backupStates != null) {
      ObjectStore target = new InMemoryObjectStore(this::getCurrentTime);
      restoreBackup(target, backupLocation);
      useStore(target);
      states = backupStates;
      backupStates = null;
      backupLocation = createStore();
      // The copy of an unchanged segment keeps its earlier marker, and the ids since then.
      firstKeptVersion = readHistory(0, 1, Long.MAX_VALUE).firstVersion();
      assertThat(firstKeptVersion).isLessThanOrEqualTo(backupFirstKeptVersion);
    }
  }

  private void restoreCopy() {
    ObjectStore copy = new InMemoryObjectStore(this::getCurrentTime);
    copyObjects(current, copy);
    var _ = new RestoreGuard(copy, environment.createRetrier()).finishRestore(true, environment);
    new CatalogWriter(copy, environment).rebuildCatalog();
    useStore(copy);
    backupStates = null;
    backupLocation = createStore();
  }

  private void repairDamage() {
    current.delete(Pointer.getKey(SEGMENT));
    var result = new PointerRepairer(current, environment).repairPointer(SEGMENT, null);
    VersionRecord last = result.pointer().history().getLast();
    if (last.version() != states.lastKey()) {
      State source = getState();
      recordOverwrite(last, last.isDeleted() ? Action.DELETE : Action.REPLACE, source.ids());
      if (readPointer().policy().usesEventTime() || last.notes().containsKey(EventTimeState.NOTE)) {
        states.put(
            last.version(),
            new State(source.ids(), source.stamps(), last.publishedAt(), getState().changes()));
      }
    }
  }

  private void replaceIds() {
    Set<Integer> ids =
        Arrays.stream(IDS).filter(_ -> random.nextBoolean()).boxed().collect(Collectors.toSet());
    IdSet input = IdSet.of(ids.stream().mapToInt(id -> id).toArray());
    if (!readPointer().policy().usesEventTime()) {
      publishOverwrite(
          Action.REPLACE,
          ids,
          target -> target.publishSegment(SEGMENT, input, REPLACEMENT_OPTIONS));
      return;
    }
    Instant asOf = drawEventTime();
    var replacement = new TimedReplacement(input, asOf, Map.of(), Map.of());
    VersionRecord record;
    try {
      record = publishers.getLast().publishReplacement(SEGMENT, replacement, REPLACEMENT_OPTIONS);
    } catch (RoostException failure) {
      assertThat(failure.getCode()).isEqualTo(ErrorCode.VERSION_EXPIRED);
      assertThat(firstKeptVersion).isGreaterThan(1);
      return;
    }
    State state = createSuccessor(record);
    for (int id : IDS) {
      applyChange(state, id, ids.contains(id), Events.createStamp(asOf, ids.contains(id)));
    }
    state.changes().add(new Change(record.version(), null, Action.REPLACE, record.loadId()));
  }

  private void rollBackSegment() {
    List<Long> versions = List.copyOf(states.descendingKeySet());
    long version = versions.get(random.nextInt(Math.min(4, versions.size())));
    Set<Integer> ids = states.get(version).ids();
    try {
      publishOverwrite(
          Action.ROLLBACK, ids, target -> target.rollBackSegment(SEGMENT, version, OPTIONS));
    } catch (RoostException failure) {
      assertThat(failure.getCode())
          .isIn(ErrorCode.GUARD_REFUSED, ErrorCode.VERSION_EXPIRED, ErrorCode.INVALID_ARGUMENT);
    }
  }

  private void publishOverwrite(
      Action action, Set<Integer> ids, Function<Publisher, VersionRecord> load) {
    recordOverwrite(load.apply(publishers.getLast()), action, ids);
    if (action == Action.ROLLBACK) {
      acknowledged.clear();
    }
  }

  private void recordOverwrite(VersionRecord record, Action action, Set<Integer> ids) {

    List<Change> changes = List.of(new Change(record.version(), null, action, record.loadId()));
    states.put(
        record.version(),
        new State(
            ids, createUndatedStamps(ids, record.publishedAt()), record.publishedAt(), changes));
  }

  private static Map<Integer, Long> createUndatedStamps(Set<Integer> ids, Instant publishedAt) {
    return ids == null
        ? Map.of()
        : ids.stream()
            .collect(Collectors.toMap(id -> id, _ -> Events.createStamp(publishedAt, true)));
  }

  private State createSuccessor(VersionRecord record) {
    State base = getState();
    var state =
        new State(
            new TreeSet<>(base.ids() == null ? Set.of() : base.ids()),
            new HashMap<>(base.stamps()),
            record.publishedAt(),
            new ArrayList<>());
    states.put(record.version(), state);
    return state;
  }

  private static void applyChange(State state, int id, boolean isAddition, long stamp) {
    if (stamp != 0 && stamp < state.stamps().getOrDefault(id, 0L)) {
      return;
    }
    state.stamps().put(id, stamp);
    if (isAddition) {
      state.ids().add(id);
    } else {
      state.ids().remove(id);
    }
  }

  private void publishUpdates() {
    boolean isTimed = readPointer().policy().usesEventTime();
    List<Long> versions = states.descendingKeySet().stream().limit(12).toList();
    List<Update> updates = new ArrayList<>();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      boolean isAddition = random.nextBoolean();
      LoadOptions options = OPTIONS.withLoadId("load-" + ++loadCount);
      long startVersion = versions.get(random.nextBoolean() ? 0 : random.nextInt(versions.size()));
      updates.add(
          new Update(
              isAddition || isTimed ? options : options.withStartVersion(startVersion),
              IDS[random.nextInt(IDS.length)],
              isAddition,
              isTimed ? Events.createStamp(drawEventTime(), isAddition) : 0));
    }
    if (random.nextInt(6) == 0) {
      runUntilKilled(() -> runBatch(new Publisher(createDyingStore(), environment), updates));
    }
    Map<Update, VersionRecord> records = runBatch(publishers.get(random.nextInt(2)), updates);
    updates.stream()
        .filter(records::containsKey)
        .sorted(Comparator.comparingLong(update -> records.get(update).version()))
        .forEach(update -> recordUpdate(update, records.get(update)));
    if (!isTimed && !records.isEmpty()) {
      State state = getState();

      states.put(
          states.lastKey(),
          new State(
              state.ids(),
              createUndatedStamps(state.ids(), state.publishedAt()),
              state.publishedAt(),
              state.changes()));
    }
  }

  private void recordUpdate(Update update, VersionRecord record) {
    assertThat(record.version()).isGreaterThanOrEqualTo(states.lastKey());
    Long startVersion = update.options().startVersion();
    if (startVersion != null) {
      assertThat(listChanges(update.id(), startVersion + 1))
          .allMatch(change -> change.action() == Action.REMOVE);
    }
    State state = record.version() == states.lastKey() ? getState() : createSuccessor(record);
    applyChange(state, update.id(), update.isAddition(), update.stamp());
    Action action = update.isAddition() ? Action.ADD : Action.REMOVE;
    state
        .changes()
        .add(new Change(record.version(), update.id(), action, update.options().loadId()));
    acknowledged.add(update);
  }

  private void repeatUpdate() {
    if (!acknowledged.isEmpty()) {
      Update update = acknowledged.get(random.nextInt(acknowledged.size()));
      assertThat(runBatch(publishers.getFirst(), List.of(update))).hasSize(1);
    }
  }

  /** Returns the versions of the acknowledged updates. */
  private Map<Update, VersionRecord> runBatch(Publisher target, List<Update> updates) {
    Map<Update, PendingUpdate> pending = new HashMap<>();
    UpdateBatch batch = null;
    for (Update update : updates) {
      boolean isRemoval = update.options().startVersion() != null;
      PendingUpdate load = target.beginUpdate(SEGMENT, update.options(), isRemoval);
      IdSet added = update.isAddition() ? IdSet.of(update.id()) : null;
      IdSet removed = update.isAddition() ? null : IdSet.of(update.id());
      try {
        target.setChange(
            load,
            update.stamp() == 0
                ? IdUpdate.of(added, removed)
                : IdUpdate.of(added, removed, Events.getTime(update.stamp())));
      } catch (RoostException failure) {
        assertRefusal(update, failure);
        continue;
      }
      pending.put(update, load);
      if (batch == null) {
        batch = target.createBatch(load);
      } else {
        assertThat(batch.tryAdd(load)).isTrue();
      }
    }
    if (batch != null) {
      batch.setPipeline(bases.remove(target), base -> bases.put(target, base));
      batch.publishUpdates(() -> {});
    }
    Map<Update, VersionRecord> records = new HashMap<>();
    pending.forEach((update, load) -> {
      try {
        records.put(update, load.awaitResult());
      } catch (RoostException failure) {
        assertRefusal(update, failure);
      }
    });
    return records;
  }

  /** Only a removal without an event time can conflict. */
  private void assertRefusal(Update update, RoostException failure) {
    boolean hasStart = update.options().startVersion() != null;
    boolean isAllowed =
        switch (failure.getCode()) {
          case CONFLICT, SEGMENT_NOT_FOUND -> hasStart;
          case VERSION_EXPIRED -> firstKeptVersion > 1 && (hasStart || update.stamp() != 0);
          default -> false;
        };
    if (!isAllowed) {
      throw failure;
    }
  }

  private List<Change> listChanges(int id, long firstVersion) {
    return states.tailMap(firstVersion, true).values().stream()
        .flatMap(state -> state.changes().stream())
        .filter(change -> change.id() == null || change.id() == id)
        .toList();
  }

  private IdHistory readHistory(int id, int limit, long maxVersion) {
    return IdHistory.readPage(current, environment, SEGMENT, id, limit, maxVersion);
  }

  private void assertMatchesModel() {
    Pointer pointer = readPointer();
    assertThat(pointer.getVersion()).isEqualTo(states.lastKey());
    Set<Integer> ids =
        pointer.getData() == null
            ? null
            : IntStream.of(
                    UpdateIds.listIds(
                        new ObjectLoader(current, environment).loadObject(pointer.getData())))
                .boxed()
                .collect(Collectors.toSet());
    assertThat(ids).isEqualTo(getState().ids());
    if (random.nextInt(4) > 0) {
      return;
    }
    int id = IDS[random.nextInt(IDS.length)];
    List<Change> history = new ArrayList<>();
    for (Long cursor = Long.MAX_VALUE; cursor != null; ) {
      IdHistory page = readHistory(id, random.nextInt(1, 80), cursor);
      assertThat(page.firstVersion()).isEqualTo(firstKeptVersion);
      for (IdHistory.Entry entry : page.entries()) {
        boolean isUpdate = entry.action() == Action.ADD || entry.action() == Action.REMOVE;
        // A number that a restore or a repair skipped is unknown.
        if (states.containsKey(entry.version()) || entry.action() != Action.UNKNOWN) {
          history.add(
              new Change(entry.version(), isUpdate ? id : null, entry.action(), entry.loadId()));
        }
      }
      cursor = page.nextVersion();
    }
    assertThat(history.reversed()).isEqualTo(listChanges(id, firstKeptVersion));
    assertThat(new StoreInspector(current, environment).verifySegments(List.of()).errors())
        .isEmpty();
  }
}
