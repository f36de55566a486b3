package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;
import static io.roost.reader.fleet.planner.FleetTimeouts.REPORT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.LoadProgress;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** This reader's clock is an hour ahead, and the planner answers no request for a renewal. */
final class MemberStateMachineTest {
  private static final Registration PLANNER = new Registration(new HostPort("localhost", 1), 1);
  private static final Member SELF = new Member("self", new HostPort("localhost", 2), 2, "");
  private static final Member PEER = new Member("peer", new HostPort("localhost", 3), 3, "");
  private static final Topology TOPOLOGY =
      Assignment.createDefault(List.of(SELF, PEER), 1 << 30).target().topology();
  private static final SegmentRule BY_RANGE = new SegmentRule(true, 1);

  private boolean isCatalogFresh = true;
  private final Catalog emptyCatalog =
      new Catalog() {
        @Override
        public boolean isFresh() {
          return isCatalogFresh;
        }

        @Override
        public SegmentVersion findLatestVersion(String segment) {
          return null;
        }

        @Override
        public Stream<SegmentVersion> streamVersions() {
          return Stream.empty();
        }
      };

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long taskCount;
  private final ObjectStore backend = new InMemoryObjectStore(Instant::now);
  private final ObjectStore objects = new DamagedStore();
  private final FleetStore store = new FleetStore(objects, Runnable::run, Runnable::run);
  private final FleetDriver driver =
      new FleetDriver(
          new FleetSettings(SELF, 1 << 30, 1 << 20, 0.1),
          new VirtualScheduler(),
          new FakePlanner(),
          store);

  /** The planner's reply is {@code assignment} if this is null. */
  private ErrorCode reportError;

  private Assignment assignment = Assignment.of(1, new Placement(TOPOLOGY, Map.of()));
  private LocalAssignment localAssignment;
  private LoadReport load = LoadReport.EMPTY;
  private CompletableFuture<Void> cacheThreadBacklog = completedFuture(null);
  private long replyDelayMillis;
  private double readLimit = Double.POSITIVE_INFINITY;
  private float meanReadLimit = Float.POSITIVE_INFINITY;
  private LoadProgress progress = new LoadProgress(0, 0, 0);
  private List<Long> coldIncarnations = List.of();
  private ReportMessage lastReport;
  private List<Member> probeResponders = List.of();
  private List<Member> unresponsiveMembers = List.of();

  /** The key whose reads are throttled until it is overwritten, or null. */
  private String damagedKey;

  private int damagedReadCount;
  private String unwritableKey;
  private boolean isStoreUnavailable;
  private boolean isPeerStale;

  @BeforeEach
  void startMember() {
    giveLeaseToPlanner();
    driver.start(emptyCatalog, new FakeDataPlane());
  }

  @Test
  void leavesTheLeaseWithAStartingPlannerForTenSeconds() {
    reportError = ErrorCode.CONFLICT;
    assertTakesLeaseAfter(10_000 + MESSAGE_TIMEOUT.toMillis());
  }

  /** The scheduler's thread renews the lease, so it must not pass over every rate. */
  @Test
  void restoresRatesOffTheSchedulersThread() {
    var isOnExecutor = new AtomicBoolean();
    List<Boolean> accesses = new ArrayList<>();
    Executor executor =
        task -> {
          isOnExecutor.set(true);
          task.run();
          isOnExecutor.set(false);
        };
    List<List<SegmentRate>> slices =
        new AbstractList<>() {
          @Override
          public List<SegmentRate> get(int index) {
            accesses.add(isOnExecutor.get());
            return List.of(new SegmentRate("a", 1, 1, 1), new SegmentRate("b", 2, 2, 1));
          }

          @Override
          public int size() {
            return 1;
          }
        };
    ObjectStore otherObjects = new InMemoryObjectStore(Instant::now);
    SavedRates.writeHotSegment(otherObjects, "replaced");
    var otherStore =
        new FleetStore(otherObjects, executor, executor) {
          @Override
          protected Optional<SavedAssignment> decodeSavedAssignment(StoredObject object) {
            return Optional.of(
                new SavedAssignment(
                    Assignment.EMPTY, slices, KeyDistribution.UNIFORM, RangeLoad.UNIFORM));
          }
        };
    var settings = new FleetSettings(SELF, 1 << 30, 1 << 20, 0.1);
    var environment =
        new Environment(
            settings,
            new VirtualScheduler(),
            new FakePlanner(),
            otherStore,
            emptyCatalog,
            new FakeDataPlane());

    new PlannerStateMachine(environment, assignment).runTicks();
    runTicks(2000);

    assertThat(accesses).containsExactly(true);
    assertThat(SavedRates.readSegments(otherObjects)).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void takesTheLeaseOfAnUnreachablePlannerOnlyAfterANewFailure() {
    reportError = ErrorCode.READER_UNAVAILABLE;
    assertTakesLeaseAfter(MESSAGE_TIMEOUT.toMillis());

    giveLeaseToPlanner();
    reportError = ErrorCode.CONFLICT;
    runTicks(10_000);
    assertThat(store.readLease().join().writtenAtMillis()).isEqualTo(1_000_000);
    assertThat(driver.isPlanner()).isFalse();
  }

  @Test
  void aNewPlannerRemovesAnUnresponsiveMemberAtOnceAndBeforeItHasTheSavedRates() {
    runTicks(1000);
    damagedKey = SavedAssignment.KEY;
    reportError = ErrorCode.READER_UNAVAILABLE;
    unresponsiveMembers = List.of(PEER);
    while (!driver.isPlanner()) {
      runTicks(TICK.toMillis());
    }
    runTicks(3 * REPORT_TICKS * TICK.toMillis());

    assertThat(driver.getMembers()).containsExactly(SELF);
    assertThat(backend.get(SavedAssignment.KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartingPlannerWaitsOnlyForSavedMembersThatAreRegistered(boolean isRegistered) {
    if (isRegistered) {
      store.addRegistration(Registration.of(PEER)).join();
    }
    restartFleet();

    assertThat(driver.getMembers().contains(SELF)).isEqualTo(!isRegistered);
  }

  @Test
  void onlyASaveOfNewRatesMakesReadersDownloadThem() {
    restartFleet();
    long saveId = sendPeerReport().saveId();
    String etag = backend.get(SavedAssignment.KEY).orElseThrow().etag();
    runTicks(1100);
    assertThat(backend.get(SavedAssignment.KEY).orElseThrow().etag()).isNotEqualTo(etag);
    assertThat(sendPeerReport().saveId()).isEqualTo(saveId);

    load = new LoadReport(List.of(new SegmentLoad("hot", 1, 1)), Map.of());
    for (int second = 0; second < 5; second++) {
      var _ = sendPeerReport();
      runTicks(1000);
    }
    assertThat(sendPeerReport().saveId()).isNotEqualTo(saveId);
  }

  @Test
  void aStoppingPlannerReleasesTheLeaseAfterAFailedSave() {
    restartFleet();
    unwritableKey = SavedAssignment.KEY;
    CompletableFuture<?> drain = driver.drain();
    runTicks(10_000);

    assertThat(drain).isCompleted();
    assertThat(store.readLease().join().writtenAtMillis()).isZero();
  }

  @Test
  void aPlannerLosesItsLeaseIfNeitherReportsNorProbesArrive() {
    assertThat(contestLease(/* answersProbes= */ false)).isEqualTo(Registration.of(PEER));
  }

  @Test
  void aPlannerLosesItsLeaseIfOnlyItsProbesArrive() {
    assertThat(contestLease(/* answersProbes= */ true)).isEqualTo(Registration.of(PEER));
  }

  /** Each of twelve peers reports once in 6 s, as when two of three reports time out. */
  @Test
  void aPlannerKeepsItsLeaseWhileReportsAreLate() {
    List<Member> peers = startPlanning(/* peerCount= */ 12);
    for (int attempt = 0; attempt < 60; attempt++) {
      var _ = sendReport(peers.get(attempt % peers.size())).resultNow();
      tryTakeLease(PEER);
      assertThat(store.readLease().join().holder()).isEqualTo(Registration.of(SELF));
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 14", "2, 30"})
  void aPlannerLosesItsLeaseIfOnlyAMinorityReports(int reportingCount, int attemptCount) {
    List<Member> peers = startPlanning(/* peerCount= */ 8);
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      peers.subList(0, reportingCount).forEach(peer -> assertThat(sendReport(peer)).isDone());
      tryTakeLease(peers.getLast());
    }

    assertThat(store.readLease().join().holder()).isEqualTo(Registration.of(peers.getLast()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlannerStopsIfItAloneHasLostTheStore(boolean arePeersStale) {
    List<Member> peers = startPlanning(/* peerCount= */ 2);
    peers.forEach(peer -> assertThat(sendReport(peer)).isCompleted());
    isStoreUnavailable = true;
    isCatalogFresh = false;
    isPeerStale = arePeersStale;
    List<Member> lastMembers = List.of();
    for (int round = 0; round < 12; round++) {
      for (Member peer : peers) {
        CompletableFuture<PlanMessage> plan = sendReport(peer);
        if (!plan.isCompletedExceptionally()) {
          lastMembers = plan.resultNow().assignment().serving().topology().getMembers();
        }
      }
      runTicks(500);
    }

    assertThat(driver.isPlanner()).isEqualTo(arePeersStale);
    assertThat(lastMembers).containsAll(peers).hasSize(arePeersStale ? 3 : 2);
    if (!arePeersStale) {
      assertThat(RoostException.from(sendReport(PEER).exceptionNow()).getCode())
          .isEqualTo(ErrorCode.READER_UNAVAILABLE);
    }
  }

  @Test
  void aDrainedPlannerDoesNotRegisterAgain() {
    restartFleet();
    assertThat(store.hasRegistration(Registration.of(SELF)).join()).isTrue();
    CompletableFuture<?> drain = driver.drain();
    runTicks(FleetStore.REGISTRATION_EXPIRY.toMillis());

    assertThat(drain).isCompleted();
    assertThat(store.hasRegistration(Registration.of(SELF)).join()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlannerKeepsItsLeaseFromAJoiningReaderOnlyIfAnotherReports(boolean receivesReports) {
    Member joiner = new Member("joiner", new HostPort("localhost", 4), 4, "");
    assignment = Assignment.createDefault(List.of(SELF), 1 << 30);
    runTicks(1000);
    reportError = ErrorCode.READER_UNAVAILABLE;
    assertTakesLeaseAfter(MESSAGE_TIMEOUT.toMillis());
    reportError = null;
    for (int attempt = 0; attempt < 40; attempt++) {
      if (receivesReports) {
        var _ = sendPeerReport();
      }
      tryTakeLease(joiner);
    }

    assertThat(store.readLease().join().holder())
        .isEqualTo(Registration.of(receivesReports ? SELF : joiner));
  }

  @ParameterizedTest
  @ValueSource(strings = {PlannerLease.KEY, SavedAssignment.KEY})
  void anUnreadableKeyDoesNotPreventPlanning(String key) {
    backend.put("members/store-id", new byte[1], WriteCondition.NONE);
    SavedRates.writeHotSegment(backend, "hot");
    damagedKey = key;
    reportError = ErrorCode.READER_UNAVAILABLE;
    runTicks(15_000);

    assertThat(damagedReadCount).isPositive();
    assertThat(damagedKey).as("the key that was not overwritten").isNull();
    assertThat(driver.isPlanner()).isTrue();
    assertThat(driver.isJoined()).isTrue();
    // The assignment that was saved before the test has no member.
    Assignment saved = store.readSavedAssignment().join().orElseThrow().assignment();
    assertThat(saved.serving().topology().getMembers()).contains(SELF);
  }

  @Test
  void reportsTheSegmentsForWhoseNewRuleItIsNotWarm() {
    assignment =
        new Assignment(
            1,
            new Placement(TOPOLOGY, Map.of("removed", BY_RANGE, "unchanged", BY_RANGE)),
            new Placement(TOPOLOGY, Map.of("added", BY_RANGE, "unchanged", BY_RANGE)),
            0);
    progress = new LoadProgress(0, 2, 1000);
    runTicks(1000);
    assertThat(lastReport.loadingSegments()).containsExactlyInAnyOrder("added", "removed");

    progress = new LoadProgress(0, 1, 1000);
    runTicks(1000);
    assertThat(lastReport.loadingSegments()).isEmpty();
  }

  @Test
  void acceptsPlansWhileTheCacheThreadIsBehindAndReportsTheLoadLater() {
    runTicks(1000);
    cacheThreadBacklog = new CompletableFuture<>();
    runTicks(1000);
    assignment = Assignment.createDefault(List.of(SELF), 1 << 30);
    runTicks(1000);
    assertThat(localAssignment.getAssignment()).isEqualTo(assignment);
    assertThat(lastReport.load()).isSameAs(LoadReport.OMITTED);

    cacheThreadBacklog.complete(null);
    cacheThreadBacklog = new CompletableFuture<>();
    runTicks(REPORT_TICKS * TICK.toMillis());
    assertThat(lastReport.load()).isSameAs(load);
  }

  @Test
  void defersTheSwitchesOfAHotSegmentBeforeTheCacheHasAppliedTheSavedRates() {
    SavedRates.writeHotSegment(objects, "opted-out");
    cacheThreadBacklog = new CompletableFuture<>();
    runTicks(2000);

    assertThat(driver.isHot("opted-out")).isTrue();
  }

  @Test
  void omitsTheLoadWhileRepliesTakeHalfOfTheTimeout() {
    replyDelayMillis = 1100;
    runTicks(3000);
    assertThat(lastReport.load()).isSameAs(LoadReport.OMITTED);

    replyDelayMillis = 800;
    runTicks(3000);
    assertThat(lastReport.load()).isSameAs(load);
  }

  @Test
  void omitsTheLoadUntilAReportSucceeds() {
    reportError = ErrorCode.OVERLOADED;
    runTicks(1000);
    assertThat(lastReport.load()).isSameAs(LoadReport.OMITTED);

    reportError = null;
    runTicks(1000);
    assertThat(lastReport.load()).isSameAs(load);
  }

  @Test
  void isNotReadyWhileAServingPeerIsCold() {
    coldIncarnations = List.of(SELF.incarnation(), PEER.incarnation());
    runTicks(2000);
    assertThat(lastReport.status().warmTopologyId()).isEqualTo(TOPOLOGY.getId());
    assertThat(driver.isJoined()).isFalse();

    coldIncarnations = List.of(SELF.incarnation());
    runTicks(1000);
    assertThat(driver.isJoined()).isTrue();
  }

  @Test
  void itsOwnMissesDelayNoHandoverOfOtherPartitions() {
    runTicks(2000);
    Member joiner = new Member("joiner", new HostPort("localhost", 4), 4, "");
    Placement grown = Assignment.createDefault(List.of(SELF, PEER, joiner), 1 << 30).target();
    assignment = new Assignment(1, assignment.serving(), grown, 0);
    progress = new LoadProgress(500, 0, 1000);
    runTicks(2000);

    assertThat(lastReport.status().warmTopologyId()).isEqualTo(grown.topology().getId());
  }

  @Test
  void hasNoMembersBeforeItsFirstPlanAndServesAloneAfterTheJoinTimeout() {
    reportError = ErrorCode.CONFLICT;
    for (int second = 0; second < 25; second++) {
      giveLeaseToPlanner();
      runTicks(1000);
    }
    assertThat(localAssignment).isNull();
    assertThat(driver.isJoined()).isFalse();

    runTicks(200);
    assertThat(localAssignment.getAssignment().serving().topology().getMembers())
        .containsExactly(SELF);
    assertThat(driver.isJoined()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 1000, 7, true",
    "true, 1000, 8, false",
    "true, 100000, 100, true",
    "false, 1000, 1, true",
    "false, 1000, 2, false"
  })
  void isWarmByTheMissesThatItsUnloadedPagesWouldCause(
      boolean isServing, int shareHitRate, int missingHitRate, boolean isWarm) {
    Placement serving =
        isServing
            ? assignment.serving()
            : Assignment.createDefault(List.of(PEER), 1 << 30).serving();
    assignment = new Assignment(1, serving, assignment.target(), 0);
    progress =
        new LoadProgress(
            isServing ? missingHitRate : 0, isServing ? 0 : missingHitRate, shareHitRate);
    runTicks(5000);

    assertThat(lastReport.status().warmTopologyId()).isEqualTo(isWarm ? TOPOLOGY.getId() : 0);
    assertThat(driver.isJoined()).isEqualTo(isWarm && isServing);
  }

  @Test
  void isNotWarmForAPlanThatPrecedesItsAdmission() {
    Assignment admitted = assignment;
    assignment = Assignment.createDefault(List.of(PEER), 1 << 30);
    runTicks(2000);
    assertThat(lastReport.status().warmTopologyId()).isZero();

    assignment = admitted;
    progress = new LoadProgress(1000, 0, 1000);
    runTicks(2000);
    assertThat(driver.isJoined()).isFalse();
  }

  @Test
  void aReportOfAnEarlierReleaseHasNoKeySample() {
    load =
        new LoadReport(
            List.of(),
            Map.of(),
            new CacheSample(new KeySample(List.of(0, 65_535), 8), KeySample.EMPTY, 0.5f));
    runTicks(100);
    byte[] bytes = lastReport.encode();

    assertThat(ReportMessage.decode(bytes)).isEqualTo(lastReport);
    assertThat(ReportMessage.decode(Arrays.copyOf(bytes, bytes.length - 32)).load().cache())
        .isNull();
  }

  @Test
  void aReadLimitFollowsTheMeanOfTheFleetInBoundedSteps() {
    readLimit = 20;
    runTicks(1000);
    assertThat(readLimit).isEqualTo(20);

    meanReadLimit = 100;
    runTicks(REPORT_TICKS * TICK.toMillis());
    assertThat(readLimit).isEqualTo(25);
    runTicks(5000);
    assertThat(readLimit).isBetween(98.0, 102.0);
  }

  /**
   * Makes this reader the planner of three members, and returns the lease's holder after 10 s in
   * which no peer's report arrives and {@link #PEER} tries to acquire the lease.
   */
  private Registration contestLease(boolean answersProbes) {
    List<Member> peers = startPlanning(/* peerCount= */ 2);
    probeResponders = answersProbes ? peers : List.of();
    for (int attempt = 0; attempt < 20; attempt++) {
      tryTakeLease(PEER);
    }
    return store.readLease().join().holder();
  }

  /** Makes this reader the planner, and returns its peers, which answer probes. */
  private List<Member> startPlanning(int peerCount) {
    List<Member> peers =
        IntStream.range(3, 3 + peerCount)
            .mapToObj(i -> i == 3 ? PEER : new Member("r" + i, new HostPort("localhost", i), i, ""))
            .toList();
    probeResponders = peers;
    assignment =
        Assignment.createDefault(Stream.concat(Stream.of(SELF), peers.stream()).toList(), 1 << 30);
    runTicks(1000);
    reportError = ErrorCode.READER_UNAVAILABLE;
    assertTakesLeaseAfter(MESSAGE_TIMEOUT.toMillis());
    reportError = null;
    return peers;
  }

  /** Lets this reader take a free lease, with {@link #TOPOLOGY} as the saved one. */
  private void restartFleet() {
    var saved =
        SavedAssignment.of(assignment, List.of(), KeyDistribution.UNIFORM, RangeLoad.UNIFORM);
    store.saveAssignment(() -> saved).join();
    backend.delete(PlannerLease.KEY);
    runTicks(1000);
  }

  private PlanMessage sendPeerReport() {
    return sendReport(PEER).resultNow();
  }

  private CompletableFuture<PlanMessage> sendReport(Member peer) {
    backend.put(Registration.of(peer).getKey(), new byte[0], WriteCondition.NONE);
    var status = new MemberStatus(peer, false, isPeerStale, 1 << 30, TOPOLOGY.getId(), List.of());
    CompletableFuture<PlanMessage> plan =
        driver.handleReport(
            new ReportMessage(status, LoadReport.EMPTY, List.of(), 0, List.of(), 1));
    runTicks(1);
    return plan;
  }

  /** Acts for half a second as a {@code reader} that cannot reach this one. */
  private void tryTakeLease(Member reader) {
    PlannerLease update =
        store
            .readLease()
            .join()
            .findUpdate(
                Registration.of(reader),
                Registration.of(SELF),
                new VirtualScheduler().getWallMillis());
    if (update != null) {
      store.writeLease(update).join();
    }
    runTicks(500);
  }

  private void assertTakesLeaseAfter(long minMillis) {
    runTicks(minMillis);
    assertThat(store.readLease().join().holder()).isEqualTo(PLANNER);
    assertThat(driver.isPlanner()).isFalse();
    runTicks(4 * REPORT_TICKS * TICK.toMillis());
    assertThat(store.readLease().join().holder()).isEqualTo(Registration.of(SELF));
    assertThat(driver.isPlanner()).isTrue();
  }

  /** Runs the tasks that are due before {@code millis} have passed. */
  private void runTicks(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && tasks.element().dueNanos < endNanos) {
      nowNanos = tasks.element().dueNanos;
      tasks.remove().action.run();
    }
    nowNanos = endNanos;
  }

  private void giveLeaseToPlanner() {
    store.writeLease(new PlannerLease(PLANNER, 1_000_000, false, WriteCondition.NONE)).join();
  }

  /** Answers as MinIO does for an object that is damaged on its disk. */
  private final class DamagedStore extends InterceptingObjectStore {
    DamagedStore() {
      super(backend);
    }

    @Override
    protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
      if (operation == Operation.GET && key.equals(damagedKey)) {
        damagedReadCount++;
        throw new StoreException(StoreException.Kind.THROTTLED, "503 SlowDownRead for " + key);
      }
      if (isStoreUnavailable || (operation == Operation.PUT && key.equals(unwritableKey))) {
        throw new StoreException(StoreException.Kind.UNAVAILABLE, "timeout for " + key);
      }
      T response = request.get();
      if (operation == Operation.PUT && key.equals(damagedKey)) {
        damagedKey = null;
      }
      return response;
    }
  }

  private final class VirtualScheduler implements Scheduler {
    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public long getWallMillis() {
      return 4_600_000 + nowNanos / 1_000_000;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
    }
  }

  private final class FakePlanner implements FleetTransport {
    @Override
    public CompletableFuture<PlanMessage> sendReport(
        Registration peer, ReportMessage report, Assignment known) {
      lastReport = report;
      if (reportError != null) {
        return CompletableFuture.failedFuture(new RoostException(reportError, "injected"));
      }
      var plan =
          new PlanMessage(assignment, 1, 1, List.of(), List.of(), coldIncarnations, meanReadLimit);
      return CompletableFuture.supplyAsync(
          () -> plan,
          task -> new VirtualScheduler().schedule(MILLISECONDS.toNanos(replyDelayMillis), task));
    }

    @Override
    public CompletableFuture<StatusMessage> sendProbe(Registration peer, StatusMessage ownStatus) {
      return probeResponders.stream()
          .filter(member -> Registration.of(member).equals(peer))
          .map(member -> completedFuture(new StatusMessage(member, MemberState.ACTIVE)))
          .findAny()
          .orElseGet(CompletableFuture::new);
    }

    @Override
    public CompletableFuture<?> sendPing(Member peer) {
      return unresponsiveMembers.contains(peer)
          ? CompletableFuture.failedFuture(
              new RoostException(ErrorCode.READER_UNAVAILABLE, "injected"))
          : new CompletableFuture<>();
    }

    @Override
    public long getUnresponsiveNanos(Member peer) {
      return unresponsiveMembers.contains(peer) ? nowNanos : 0;
    }

    @Override
    public void retainConnections(Assignment retained) {}
  }

  private final class FakeDataPlane implements DataPlane {
    @Override
    public double getReadLimit() {
      return readLimit;
    }

    @Override
    public void scaleReadLimit(double factor) {
      readLimit *= factor;
    }

    @Override
    public void setAssignment(LocalAssignment next) {
      localAssignment = next;
    }

    @Override
    public CompletableFuture<Void> applyRates(List<SegmentRate> rates) {
      return cacheThreadBacklog;
    }

    @Override
    public CompletableFuture<LoadReport> drainLoad() {
      return cacheThreadBacklog.thenApply(_ -> load);
    }

    @Override
    public CompletableFuture<LoadProgress> measureProgress(String segment) {
      return completedFuture(progress);
    }
  }
}
