package io.roost.query.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectionReport;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.DueMark;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.CommittedBase;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.OutcomeUnknownException;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.KeyCreatingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run of the real publisher, catalog, collector and version resolver under faults.
 *
 * <p>Processes work in short bursts at the start of each round, so that they race, and rounds are
 * minutes apart, so that retention times and grace periods expire. Odd seeds damage pointers. In a
 * run, either the store's clock or the clocks of the processes are wrong.
 */
final class Simulation {
  private static final long ROUND_MILLIS = 240_000;

  private static final Duration UPDATE_RETENTION = SegmentPolicy.DEFAULT.updateRetention();

  /** From the upload of ids to their due mark. Two wrong clocks can each be a day off. */
  private static final Duration MIN_DUE_DELAY = UPDATE_RETENTION.minusDays(2);

  /** A collector waits 1% longer than the retention. */
  private static final Duration MAX_DUE_DELAY = UPDATE_RETENTION.multipliedBy(101).dividedBy(100);

  private final Scheduler scheduler = new Scheduler();
  private final ObjectStore store;
  private final PromiseChecker checker;
  private final Map<String, Long> eventCounts = new TreeMap<>();
  private final RandomGenerator random;
  private final AdditionWorkload additions;
  private final List<String> segments;
  private final double faultProbability;
  private final long endMillis;
  private final boolean hasPointerDamage;
  private final boolean hasStoreClockJumps;
  private final boolean sharesClock;
  private final Map<String, Long> callMillisByLoadId = new TreeMap<>();
  private long clockJumpMillis;
  private int loadCount;

  /** With {@code sharesClock}, the processes know that they read one monotonic clock. */
  Simulation(long seed, boolean sharesClock) {
    this.sharesClock = sharesClock;
    ObjectStore strictStore = new InMemoryObjectStore(this::getStoreTime).enableShortPages(seed);
    store = seed % 3 == 2 ? new KeyCreatingObjectStore(strictStore) : strictStore;
    checker = new PromiseChecker(store, scheduler);
    random = new SplittableRandom(seed);
    additions = new AdditionWorkload(checker, random, this::countEvent);
    hasPointerDamage = seed % 2 == 1;
    hasStoreClockJumps = random.nextInt(3) == 0;
    // A wide run announces enough changes for the head to be trimmed and compacted.
    boolean isWide = random.nextInt(10) == 0;
    segments =
        IntStream.range(0, isWide ? 12 : random.nextInt(1, 4))
            .mapToObj(index -> "s" + index)
            .toList();
    faultProbability = List.of(0.002, 0.01, 0.04, 0.12).get(random.nextInt(isWide ? 2 : 4));
    endMillis = scheduler.currentTimeMillis() + (isWide ? 40 : 10) * ROUND_MILLIS;
  }

  /** Runs to the end and returns how often each kind of event occurred. */
  Map<String, Long> runToCompletion() {
    startProcesses(random.nextInt(1, 5), () -> () -> repeatAction(2, this::runLoad));
    startProcesses(random.nextInt(3), this::createAdditionProcess);
    startProcesses(random.nextInt(1, 4), this::createCollectorProcess);
    startProcesses(2, this::createReaderProcess);
    startProcesses(2, () -> this::runOperatorAction);
    startProcesses(2, () -> this::runRepair);
    startProcesses(1, () -> this::injectFault);
    scheduler.runTasks();
    scheduler.startTask(this::checkConvergence);
    scheduler.runTasks();
    return eventCounts;
  }

  List<ObjectSummary> listObjects() {
    return store.list("");
  }

  /** Runs a process's step once a round. A crashed process is created again without its state. */
  private void startProcesses(int count, Supplier<Runnable> factory) {
    repeatAction(
        count,
        () ->
            scheduler.startTask(() -> {
              Runnable step = factory.get();
              while (scheduler.currentTimeMillis() < endMillis) {
                try {
                  step.run();
                } catch (FaultyStore.ProcessCrash _) {
                  countEvent("crash");
                  step = factory.get();
                }
                scheduler.sleep(
                    Duration.ofMillis(
                        ROUND_MILLIS
                            - scheduler.currentTimeMillis() % ROUND_MILLIS
                            + random.nextInt(800)));
              }
            }));
  }

  private void runLoad() {
    String segment = drawSegment();
    String loadId = "load-" + ++loadCount;
    List<VersionRecord> commits = checker.getCommits(segment);
    VersionRecord old = commits.isEmpty() ? null : commits.get(random.nextInt(commits.size()));
    boolean isRollback =
        old != null
            && (!hasPointerDamage || checker.isAcknowledged(old))
            && !old.isDeleted()
            && random.nextInt(10) == 0;
    int[] ids =
        isRollback
            ? checker.getIds(old)
            : random.nextInt(8) == 0 ? new int[0] : new int[] {loadCount, -loadCount};
    checker.registerLoad(loadId, ids);
    ObjectStore connection = connectStore(true);
    boolean isEarlierRelease = !hasPointerDamage && random.nextInt(4) == 0;
    Publisher publisher =
        new Publisher(
            isEarlierRelease ? new EvidenceDroppingStore(connection) : connection,
            createEnvironment());
    LoadOptions options =
        LoadOptions.DEFAULT
            .withLoadId(loadId)
            .withOverridePolicy(random.nextBoolean())
            .withAllowRemovals(!isRollback && ids.length > 0 && loadCount % 4 != 0);
    Function<LoadOptions, VersionRecord> load =
        sent ->
            isRollback
                ? publisher.rollBackSegment(segment, old.version(), sent)
                : ids.length == 0
                    ? publisher.deleteSegment(segment, sent)
                    : publisher.publishSegment(segment, IdSet.of(ids), sent);
    boolean dropsAdditions = isRollback || ids.length == 0 || options.allowRemovals();
    long baseVersion = commits.size();
    callMillisByLoadId.put(loadId, scheduler.currentTimeMillis());
    for (int attempt = 0; attempt < 3; attempt++) {
      try {
        VersionRecord record =
            dropsAdditions && attempt == 0
                ? runRemovingLoad(publisher, segment, options, load)
                : load.apply(options);
        long callMillis = callMillisByLoadId.get(loadId);
        checker.checkAcknowledgement(loadId, record);
        // Separate machines order a first load by their wall clocks, which have a resolution of 1
        // ms.
        if (sharesClock || hasStoreClockJumps) {
          checker.check(
              commits.stream()
                  .filter(commit -> commit.version() < record.version())
                  .allMatch(commit ->
                      callMillisByLoadId.getOrDefault(commit.loadId(), 0L) <= callMillis + 1),
              "P11",
              loadId + " replaced a load that was called after it");
        }
        countEvent("load_won");
        return;
      } catch (OutcomeUnknownException unknown) {
        countEvent("load_outcome_unknown");
        checkDamageReport(unknown.getMessage());
        options = options.withBaseVersion(unknown.getBaseVersion());
      } catch (RoostException failure) {
        countEvent("load_" + failure.getCode().getWireName());
        checkDamageReport(failure.getMessage());
        boolean isConflict = failure.getCode() == ErrorCode.CONFLICT;
        if (isConflict && commits.size() <= baseVersion && !checker.wasDamaged(segment)) {
          checker.check(!sharesClock, "P3", loadId + " got a conflict without a competing load");
          countEvent("load_conflict_without_competitor");
        }
        checker.check(
            failure.getCode() != ErrorCode.INTERNAL
                && failure.getCode() != ErrorCode.PRECONDITION_REQUIRED,
            "errors",
            failure.getMessage());
        // Only a conflict resolves the unknown outcome of an earlier attempt.
        if (isConflict || attempt == 0) {
          checker.checkFailure(segment, loadId, failure.getCode());
          return;
        }
      }
    }
  }

  /**
   * Makes the first attempt of a load that can drop added ids. If it is refused, this calls it
   * again with the default start of a load without a load id, so that this start stays under test.
   */
  private VersionRecord runRemovingLoad(
      Publisher publisher,
      String segment,
      LoadOptions options,
      Function<LoadOptions, VersionRecord> load) {
    Consumer<Boolean> refusalCheck =
        checker.getUpdateModel().expectStartRefusal(segment, options.loadId());
    try {
      VersionRecord record = load.apply(options);
      refusalCheck.accept(false);
      return record;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.PRECONDITION_REQUIRED) {
        if (failure.getCode() == ErrorCode.CONFLICT || failure instanceof OutcomeUnknownException) {
          refusalCheck.accept(false);
        }
        throw failure;
      }
    }
    refusalCheck.accept(true);
    countEvent("load_precondition_required");
    checker.check(
        checker.getCommits(segment).stream()
            .noneMatch(commit -> commit.containsLoad(options.loadId())),
        "P3",
        options.loadId() + " won but was refused");
    callMillisByLoadId.put(options.loadId(), scheduler.currentTimeMillis());
    Long startVersion = publisher.startLoad(segment, LoadOptions.DEFAULT).startVersion();
    return load.apply(options.withStartVersion(startVersion));
  }

  private Runnable createAdditionProcess() {
    Publisher publisher = new Publisher(connectStore(true), createEnvironment());
    Map<String, CommittedBase> bases = new TreeMap<>();
    return () ->
        repeatAction(
            2,
            () -> runFallibleStep(() -> additions.publishBatch(publisher, drawSegment(), bases)));
  }

  private Runnable createCollectorProcess() {
    Duration gracePeriod = Duration.ofSeconds(List.of(0, 60, 600).get(random.nextInt(3)));
    GarbageCollector collector =
        new GarbageCollector(
            connectStore(true),
            new CollectorOptions(CollectorOptions.MIN_RETENTION, gracePeriod),
            createEnvironment());
    return () ->
        runFallibleStep(() -> {
          CollectionReport report = collector.collectGarbage();
          report
              .actions()
              .forEach(action -> countEvent(action.kind().name().toLowerCase(Locale.ROOT)));
          report.problems().forEach(this::checkDamageReport);
        });
  }

  private void injectFault() {
    scheduler.sleep(Duration.ofMillis(random.nextInt(2000)));
    if (hasPointerDamage && random.nextInt(3) == 0) {
      checker.damagePointer(drawSegment(), random);
    }
    if (random.nextInt(5) == 0) {
      clockJumpMillis = drawClockOffset();
      countEvent(hasStoreClockJumps ? "store_clock_jump" : "process_clock_jump");
    }
  }

  /** Also runs on healthy segments, which neither command may find damaged. */
  private void runRepair() {
    String segment = drawSegment();
    runFallibleStep(() -> {
      switch (random.nextInt(hasPointerDamage ? 3 : 8)) {
        case 0 -> repairPointer(connectStore(true), segment, null);
        case 1 ->
            new StoreInspector(connectStore(true), createEnvironment())
                .verifySegments(List.of(segment))
                .errors()
                .forEach(this::checkDamageReport);
        default -> {}
      }
    });
  }

  private void repairPointer(ObjectStore connection, String segment, String objectKey) {
    PointerRepairer.Outcome outcome =
        new PointerRepairer(connection, createEnvironment())
            .repairPointer(segment, objectKey)
            .outcome();
    countEvent("repair_" + outcome.name().toLowerCase(Locale.ROOT));
    checker.check(
        outcome == PointerRepairer.Outcome.INTACT || checker.wasDamaged(segment),
        "healthy pointer",
        segment + " was repaired");
  }

  private void checkDamageReport(String message) {
    if (checker.checkDamageReport(message)) {
      countEvent("damage_report");
    }
  }

  private void runOperatorAction() {
    ObjectStore connection = connectStore(true);
    CatalogWriter catalog = new CatalogWriter(connection, createEnvironment());
    SegmentPolicy policy = new SegmentPolicy(random.nextInt(2), Duration.ZERO);
    runFallibleStep(() -> {
      switch (random.nextInt(segments.size() > 3 ? 200 : 16)) {
        case 0 -> store.delete(CatalogHead.KEY);
        case 1 ->
            store.put(CatalogHead.KEY, "not a catalog head".getBytes(UTF_8), WriteCondition.NONE);
        case 2, 3 -> catalog.rebuildCatalog();
        case 6 -> catalog.repairHead();
        case 4, 5 ->
            new Publisher(connection, createEnvironment()).updatePolicy(drawSegment(), _ -> policy);
        default -> new MetadataReader(connection).readHead().ifPresent(catalog::writeSnapshot);
      }
    });
  }

  private Runnable createReaderProcess() {
    ObjectStore connection = connectStore(false);
    VersionResolver resolver =
        new VersionResolver(
            connection,
            new MetadataReader(connection),
            _ -> {},
            createEnvironment().time(),
            scheduler::startTask);
    resolver.deferSwitches(_ -> random.nextBoolean());
    return () -> {
      if (random.nextInt(20) == 0) {
        throw new FaultyStore.ProcessCrash();
      }
      if (random.nextInt(20) == 0) {
        scheduler.sleep(Duration.ofMillis(random.nextInt(30) * ROUND_MILLIS));
      }
      repeatAction(
          6,
          () -> {
            scheduler.startTask(resolver::pollCatalog);
            scheduler.sleep(Duration.ofMillis(random.nextInt(1500)));
            sendQuery(resolver);
            checker.check(
                hasPointerDamage || resolver.getStatistics().regressionCount() == 0,
                "healthy pointer",
                "a reader reported a regression");
          });
    };
  }

  private void sendQuery(VersionResolver resolver) {
    String segment = drawSegment();
    List<VersionRecord> commits = checker.getCommits(segment);
    int kind = commits.isEmpty() ? 0 : random.nextInt(4);
    VersionRecord named =
        kind == 1
            ? commits.getLast()
            : kind == 2 ? commits.get(random.nextInt(commits.size())) : null;
    long minimum = kind == 1 ? named.version() : 0;
    VersionRecord pinned = kind == 2 ? named : null;
    boolean isNamedVersionDurable = named == null || checker.isAcknowledged(named);
    String query =
        segment + (minimum > 0 ? "@>=" + minimum : pinned != null ? "@" + pinned.version() : "");
    long arrivalMillis = scheduler.currentTimeMillis();
    var _ =
        resolver
            .resolve(Expression.parse(query), RequestedVersions.NONE)
            .whenComplete((versions, failure) -> {
              ErrorCode code = failure == null ? null : RoostException.from(failure).getCode();
              SegmentVersion resolved = failure == null ? versions.getVersion(0) : null;
              countEvent(code == null ? "query_resolved" : "query_" + code.getWireName());
              if (failure != null) {
                checkDamageReport(failure.getMessage());
              }
              if (!isNamedVersionDurable && checker.wasDamaged(segment)) {
                return; // The damage may have undone that commit.
              }
              if (code != null && code != ErrorCode.SEGMENT_NOT_FOUND) {
                checker.check(
                    code.isRetryable() || code == ErrorCode.CORRUPT_DATA,
                    "errors",
                    query + " failed with " + failure);
              } else if (pinned != null) {
                checker.check(
                    Objects.equals(resolved, pinned.data()), "P4", query + " gave " + resolved);
              } else {
                boolean isRecent = minimum == 0 || checker.hasCommit(segment, minimum, resolved);
                checker.check(isRecent, "P7", query + " gave " + resolved);
                checker.checkResolution(segment, arrivalMillis, resolved);
              }
            });
  }

  /** Once the faults have stopped, a few collections must leave only what is in use. */
  private void checkConvergence() {
    scheduler.sleep(Duration.ofDays(2)); // The store's clock passes every time that it has shown.
    segments.stream()
        .filter(checker::wasDamaged)
        .forEach(segment -> repairPointer(checker, segment, checker.selectRepairObject(segment)));
    GarbageCollector collector =
        new GarbageCollector(checker, CollectorOptions.DEFAULT, createEnvironment());
    runCollections(collector);
    checker.checkRepairedStore();
    StoreInspector inspector = new StoreInspector(store, createEnvironment());
    StoreInspector.VerificationReport report = inspector.verifySegments(List.of());
    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).isEmpty();
    assertThat(store.list(ObjectKey.PREFIX))
        .hasSize(
            (int) inspector.listSegments().stream().filter(entry -> entry.data() != null).count());
    assertThat(store.list(SnapshotReference.PREFIX)).hasSize(1);
    assertThat(store.list(AnnouncementHint.PREFIX)).isEmpty();
    if (new MetadataReader(store).readHead().orElseThrow().log().baseSequence() > 0) {
      countEvent("trimmed_log");
    }
    checkDueMarks();
    scheduler.sleep(MAX_DUE_DELAY);
    // A new collector learns only from the marks that ids have expired.
    runCollections(new GarbageCollector(checker, CollectorOptions.DEFAULT, createEnvironment()));
    assertThat(store.list("gc/")).isEmpty();
    assertThat(segments)
        .allMatch(segment -> !expiresUpdates(segment) || listUpdateIds(segment).isEmpty());
  }

  private void runCollections(GarbageCollector collector) {
    repeatAction(
        5,
        () -> {
          scheduler.sleep(Duration.ofHours(2));
          assertThat(collector.collectGarbage().problems()).isEmpty();
        });
  }

  /** Each key in {@code gc/} must be the mark of retained update ids, and those must have one. */
  private void checkDueMarks() {
    Set<String> markedSegments = new HashSet<>();
    for (ObjectSummary object : store.list("gc/")) {
      DueMark mark = DueMark.parseKey(object.key()).orElseThrow(() -> new AssertionError(object));
      Instant dueTime = Instant.ofEpochSecond(mark.epochSecond());
      assertThat(listUpdateIds(mark.segment()))
          .as("the update ids of %s", mark)
          .map(ids -> Duration.between(ids.lastModified(), dueTime))
          .anyMatch(
              delay -> delay.compareTo(MIN_DUE_DELAY) >= 0 && delay.compareTo(MAX_DUE_DELAY) <= 0);
      markedSegments.add(mark.segment());
      countEvent("due_mark");
    }
    assertThat(segments)
        .filteredOn(segment -> expiresUpdates(segment) && !listUpdateIds(segment).isEmpty())
        .allMatch(markedSegments::contains, "has a due mark");
  }

  private boolean expiresUpdates(String segment) {
    return !new MetadataReader(store)
        .readPointer(segment)
        .pointer()
        .policy()
        .updateRetention()
        .isZero();
  }

  private List<ObjectSummary> listUpdateIds(String segment) {
    return store.list(VersionRecord.PREFIX + segment + "/").stream()
        .filter(object -> object.key().contains("/updates/"))
        .toList();
  }

  private void runFallibleStep(Runnable step) {
    try {
      step.run();
    } catch (RoostException failure) {
      countEvent("failed_maintenance");
      checkDamageReport(failure.getMessage());
    }
  }

  private ObjectStore connectStore(boolean mayCrash) {
    return new FaultyStore(checker, scheduler, random, faultProbability, mayCrash);
  }

  private StorageEnvironment createEnvironment() {
    long offsetMillis = drawClockOffset();
    LongSupplier skewMillis =
        !hasStoreClockJumps && random.nextInt(4) == 0
            ? () -> offsetMillis + clockJumpMillis
            : () -> 0;
    return new StorageEnvironment(
        scheduler.createSkewedClock(skewMillis, sharesClock ? "scheduler" : ""),
        random,
        Runnable::run,
        Duration.ofSeconds(30L * random.nextInt(2)));
  }

  private Instant getStoreTime() {
    return Instant.ofEpochSecond(
        (scheduler.currentTimeMillis() + (hasStoreClockJumps ? clockJumpMillis : 0)) / 1000);
  }

  private long drawClockOffset() {
    return random.nextLong(-86_400_000, 86_400_000);
  }

  private String drawSegment() {
    return segments.get(random.nextInt(segments.size()));
  }

  private void countEvent(String name) {
    eventCounts.merge(name, 1L, Long::sum);
  }

  private static void repeatAction(int count, Runnable action) {
    IntStream.range(0, count).forEach(_ -> action.run());
  }
}
