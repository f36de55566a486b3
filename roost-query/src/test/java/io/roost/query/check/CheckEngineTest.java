package io.roost.query.check;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.load.StorePageSource;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.TestBuckets;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Price;
import io.roost.query.check.PeerRouter.Peer;
import io.roost.query.fetch.FetchScheduler;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.ResolverFixture;
import io.roost.storage.SegmentVersion;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.InterceptingObjectStore;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class CheckEngineTest {
  private record GeneratedExpression(String text, RoaringBitmap members) {}

  private final class TestFleet implements PeerRouter {
    @Override
    public SegmentRoute routeSegment(SegmentVersion version, Set<Peer> chosenPeers) {
      return id -> {
        Peer owner = peerBySegment.get(version.segment());
        return owner != null ? owner : routeByPartition.findPeer(id + version.segment().hashCode());
      };
    }
  }

  /** Another reader with its own cache, which never forwards. */
  private final class PartPeer implements Peer {
    final SegmentCache peerCache =
        new SegmentCache(CacheSettings.of(4 << 20, 4 << 20), new StorePageSource(fetcher));
    final CheckEngine peerEngine =
        new CheckEngine(fixture.resolver, peerCache, PeerRouter.LOCAL, admission, 1 << 20);
    final AtomicInteger requestCount = new AtomicInteger();
    boolean isDown;

    @Override
    public CompletableFuture<boolean[]> checkIds(
        RequestContext requestContext,
        SegmentVersion version,
        int[] ids,
        Function<PeerRouter, CompletableFuture<boolean[]>> retry) {
      requestCount.incrementAndGet();
      return peerEngine
          .check(requestContext, peerEngine.prepare(version.segment()), ids)
          .thenApply(CheckResult::toBooleans);
    }

    @Override
    public boolean acceptsParts() {
      return true;
    }

    @Override
    public CompletableFuture<long[]> checkPart(
        RequestContext requestContext,
        CheckPart part,
        Function<PeerRouter, CompletableFuture<long[]>> retry) {
      requestCount.incrementAndGet();
      if (isDown) {
        return retry.apply(PeerRouter.LOCAL);
      }
      return peerEngine
          .createEvaluator()
          .checkPart(
              requestContext,
              peerEngine.prepare(part.getExpression().getText()),
              RequestedVersions.exactly(part.getVersions().toVersionNumbers()),
              part.getIds(),
              part.getCells().clone())
          .thenApply(PartResult::cells);
    }
  }

  private PeerRouter.SegmentRoute routeByPartition = _ -> null;
  private final ResolverFixture fixture = new ResolverFixture();
  private final Map<String, Peer> peerBySegment = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Boolean> storeAvailability =
      CompletableFuture.completedFuture(true);
  private final Set<String> requestedKeys = ConcurrentHashMap.newKeySet();
  private final FetchScheduler fetcher =
      new FetchScheduler(
          new InterceptingObjectStore(fixture.store) {
            @Override
            protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
              requestedKeys.add(key);
              storeAvailability.join();
              return request.get();
            }
          },
          32 << 20);
  private final TestFleet fleet = new TestFleet();
  private final SegmentCache cache =
      new SegmentCache(CacheSettings.of(16 << 20, 8 << 20), new StorePageSource(fetcher));
  private final AdmissionController admission =
      new AdmissionController(
          new AdmissionController.Limits(4 << 20, 0, 0),
          fixture.resolver.getTimeSource()::nanoTime);
  private final CheckEngine engine =
      new CheckEngine(fixture.resolver, cache, fleet, admission, 4 << 20);
  private final BatchEvaluator evaluator = engine.createEvaluator();
  private final Deadline deadline = Deadline.createUnlimited(fixture.nanoTime());
  private final RequestContext context = RequestContext.of(deadline, RequestClass.CHECK);
  private final RequestContext batchContext = RequestContext.of(deadline, RequestClass.BATCH);

  @BeforeEach
  void publishSegments() {
    fixture.publishIds("a", 1, 2, 3, -1);
    fixture.publishIds("b", 2, 3, 4);
    fixture.resolver.pollCatalog();
  }

  @AfterEach
  void assertNoReservationRemains() throws InterruptedException {
    storeAvailability.complete(true);
    for (int i = 0; i < 3000 && engine.getStatistics().pendingBytes() > 0; i++) {
      Thread.sleep(10);
    }
    fetcher.close();
    assertThat(engine.getStatistics().pendingBytes()).isZero();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void agreesWithRoaringBitmapAcrossLocalRemoteAndFailingOwners(long seed) {
    Random random = new Random(seed);
    int[] universe = random.ints(300).toArray();
    List<PartPeer> peers = List.of(new PartPeer(), new PartPeer(), new PartPeer());
    peers.getLast().isDown = true;
    routeByPartition = hash -> peers.get(Math.floorMod(hash, peers.size()));
    List<GeneratedExpression> segments = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      RoaringBitmap members =
          RoaringBitmap.bitmapOf(
              IntStream.of(universe).filter(_ -> random.nextBoolean()).toArray());
      segments.add(new GeneratedExpression("s" + i, members));
      fixture.publishIds("s" + i, members.toArray());
      if (i % 4 == 0) {
        assignOwner(
            "s" + i, (_, _, ids, _) -> CompletableFuture.supplyAsync(() -> testIds(members, ids)));
      } else if (i % 4 == 1) {
        assignOwner("s" + i, (_, _, _, retry) -> retry.apply(PeerRouter.LOCAL));
      }
    }
    fixture.resolver.pollCatalog();
    for (int i = 0; i < 200; i++) {
      while (i >= 100 && segments.size() < 22) {
        String text = TestBuckets.generateOperand(random.nextLong());
        segments.add(
            new GeneratedExpression(
                text, TestBuckets.filterIds(text, RoaringBitmap.bitmapOf(universe))));
      }
      GeneratedExpression expression = generateExpression(random, segments, random.nextInt(5));
      if (!TestBuckets.isBounded(expression.text)) {
        continue;
      }
      int[] ids =
          random
              .ints(1L << random.nextInt(11), 0, universe.length)
              .map(index -> universe[index])
              .toArray();
      assertThat(checkIds(expression.text, ids))
          .as("seed %d: %s", seed, expression.text)
          .isEqualTo(testIds(expression.members, ids));
      peers.forEach(peer -> assertThat(peer.requestCount.getAndSet(0)).isLessThanOrEqualTo(1));
    }
  }

  @Test
  void checkThatTheCacheDecidesNeedsNoAdmission() {
    var prepared = engine.prepare("a EXCLUDING b");
    int[] ids = {1, 2};
    Supplier<RequestContext> contextSupplier = () -> context;
    waitUntil(() ->
        evaluator.check(contextSupplier, prepared, RequestedVersions.NONE, ids, 2, true) == null);
    Budget budget = admission.getCheckBudget();
    waitUntil(() -> budget.getUsedBytes() == 0);

    try (var _ = budget.reserveBytes("other client", budget.getLimitBytes())) {
      assertThat(engine.check(context, prepared, 1).resultNow().toBooleans()).containsExactly(true);
      assertThat(engine.check(context, prepared, ids).resultNow().toBooleans())
          .containsExactly(true, false);
      assertThat(engine.explain(context, prepared, RequestedVersions.NONE, 2).resultNow().member())
          .isFalse();
    }
  }

  @Test
  void answersTheLargestBatchOfTheWidestExpressionFromAColdCache() {
    for (int i = 0; i < Expression.MAX_OPERANDS; i++) {
      fixture.publishIds("s" + i, 3 * i);
    }
    fixture.resolver.pollCatalog();
    String text =
        IntStream.range(0, Expression.MAX_OPERANDS).mapToObj(i -> "s" + i).collect(joining(" OR "));
    int[] ids = IntStream.range(0, 10_000).toArray();
    RoaringBitmap expected =
        RoaringBitmap.bitmapOf(
            IntStream.range(0, Expression.MAX_OPERANDS).map(i -> 3 * i).toArray());
    assertThat(checkIds(text, ids)).isEqualTo(testIds(expected, ids));
  }

  /** A failed load starts no further one, so the keys are those that were loaded at once. */
  @Test
  void aWideBatchLimitsTheIdsThatItLoadsAtOnce() {
    List<String> segments = IntStream.range(0, 40).mapToObj(i -> "s" + i).toList();
    segments.forEach(segment -> fixture.publishIds(segment, 1));
    fixture.resolver.pollCatalog();
    storeAvailability =
        CompletableFuture.failedFuture(new IllegalStateException("the store is broken"));

    int[] ids = IntStream.range(0, 10_000).toArray();
    assertThat(engine.check(batchContext, engine.prepare(String.join(" OR ", segments)), ids))
        .failsWithin(Duration.ofMinutes(1))
        .withThrowableOfType(ExecutionException.class);
    assertThat(requestedKeys).hasSize(14);
  }

  @Test
  void aLookupOfTheLargestBatchTakesAboutOneBitForEachId() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var lookup = new Lookup(0);
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    for (int row = 0; row < 10_000; row++) {
      lookup.addRow(row);
    }
    // This includes the arrays that it has outgrown.
    assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBefore).isLessThan(10_000);

    int[] ids = IntStream.range(0, 10_000).map(row -> 9999 - row).toArray();
    assertThat(lookup.selectIds(ids)).isEqualTo(ids);
    assertThat(lookup.sortRows(ids).selectIds(ids)).isEqualTo(IntStream.range(0, 10_000).toArray());
  }

  @Test
  void requestsEveryOperandOfALargeBatchBeforeTheFirstReply() {
    List<String> segments = IntStream.range(0, 20).mapToObj(i -> "s" + i).toList();
    Set<String> requestedSegments = ConcurrentHashMap.newKeySet();
    var allRequested = new CompletableFuture<Boolean>();
    for (String segment : segments) {
      fixture.publishIds(segment, 1);
      assignOwner(
          segment,
          (_, version, ids, _) -> {
            requestedSegments.add(version.segment());
            if (requestedSegments.size() == segments.size()) {
              allRequested.complete(true);
            }
            return allRequested.thenApply(_ -> testIds(RoaringBitmap.bitmapOf(1), ids));
          });
    }
    fixture.resolver.pollCatalog();
    int[] ids = IntStream.range(0, 10_000).toArray();
    assertThat(
            engine
                .check(batchContext, engine.prepare(String.join(" OR ", segments)), ids)
                .thenApply(CheckResult::toBooleans))
        .succeedsWithin(Duration.ofMinutes(1))
        .isEqualTo(testIds(RoaringBitmap.bitmapOf(1), ids));
  }

  @Test
  void answersCachedChecksSynchronouslyWithoutAllocating() {
    long[] tags =
        Stream.of("a", "b")
            .mapToLong(name -> fixture.resolver.findLatestVersion(name).nonce())
            .toArray();
    // The last-seen version of a is a replaced one, and that of b is the current one.
    fixture.publishIds("a", 1, 2);
    fixture.resolver.pollCatalog();
    checkIds("a XOR b", 1, 2);
    PreparedExpression prepared = engine.prepare("a EXCLUDING b");
    RequestedVersions lastSeen = RequestedVersions.atLeast(1, 1).withTags(tags);
    int[] ids = {1, 2};
    Supplier<RequestContext> contextSupplier = () -> context;
    assertThat(evaluator.check(contextSupplier, prepared, lastSeen, ids, 2, true)).isNull();
    assertThat(evaluator.getMembers()).startsWith(0b01);
    assertThat(evaluator.getVersions().toVersionNumbers()).containsExactly(2, 1);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allocatedBefore = threads.getCurrentThreadAllocatedBytes();
    int checkCount = 100_000;
    for (int i = 0; i < checkCount; i++) {
      var _ = evaluator.check(contextSupplier, prepared, lastSeen, ids, 2, true);
    }
    assertThat((threads.getCurrentThreadAllocatedBytes() - allocatedBefore) / checkCount)
        .as("bytes per check; an object takes at least 8")
        .isLessThan(8);
  }

  @Test
  void leavesMissesAndRefusalsOfAPipelineUnknown() {
    fixture.publishIds("cold", 1);
    fixture.resolver.pollCatalog();
    checkIds("a XOR b", 1, 4);
    String[] texts = {"a", "a", "a AND b", "cold", "misspelt", "b"};
    int[] idCycle = {1, 4, 2, 1, 1, 4};
    byte[] expected = {
      Expression.TRUE,
      Expression.FALSE,
      Expression.TRUE,
      Expression.UNKNOWN,
      Expression.UNKNOWN,
      Expression.TRUE
    };
    int count = 600;
    var expressions =
        IntStream.range(0, count)
            .mapToObj(i -> engine.prepare(texts[i % 6]))
            .toArray(PreparedExpression[]::new);
    int[] ids = IntStream.range(0, count).map(i -> idCycle[i % 6]).toArray();
    byte[] results = new byte[count];
    var versions = new ResolvedVersions[count];

    evaluator.resolveAll(expressions, count, versions);
    evaluator.checkAll(expressions, versions, ids, count, results);
    IntStream.range(0, count).forEach(i -> assertThat(results[i]).isEqualTo(expected[i % 6]));

    fixture.advanceMillis(2000);
    evaluator.resolveAll(expressions, count, versions);
    evaluator.checkAll(expressions, versions, ids, count, results);
    assertThat(results).containsOnly(Expression.UNKNOWN);
  }

  @Test
  void cachedOperandSparesThePeerRequestButNotTheNameCheck() {
    checkIds("a", 4);
    assignOwner("b", createFailingPeer(ErrorCode.INTERNAL));
    assertThat(checkIds("b AND a", 4)).containsExactly(false);
    assertThat(engine.getStatistics().peerRequestCount()).isZero();
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> checkIds("a EXCLUDING misspelt", 4));
  }

  @Test
  void stopsForwardingABurstOfChecksOfOnePage() {
    assignOwner("b", new PartPeer());
    for (int id = 0; id < 32; id++) {
      assertThat(checkIds("b", id)).containsExactly(id >= 2 && id <= 4);
    }
    SegmentVersion version = fixture.resolver.findLatestVersion("b");
    waitUntil(() -> cache.hasPage(version, 0));

    assertThat(checkIds("b", 4)).containsExactly(true);
    assertThat(engine.getStatistics().forwardedCheckCount()).isEqualTo(32);
  }

  @Test
  void checksFromTheDiskNeedAdmissionOnlyBeyondALimit() {
    var answers = new CompletableFuture<byte[]>();
    CheckEngine diskEngine = createDiskEngine(answers);
    PreparedExpression prepared = diskEngine.prepare("b");
    List<CompletableFuture<CheckResult>> results = new ArrayList<>();
    for (int id = 0; id <= DiskChecks.MAX_CHECK_COUNT; id++) {
      assertThat(diskEngine.getStatistics().pendingBytes()).isZero();
      results.add(diskEngine.check(context, prepared, id << 18));
    }
    assertThat(diskEngine.getStatistics().pendingBytes()).isPositive();

    answers.complete(new byte[] {SegmentCache.PRESENT});
    assertThat(results).allMatch(result -> result.join().toBooleans()[0]);
  }

  @Test
  void checkThatTheDiskFailsToAnswerReadsTheStore() {
    CheckEngine diskEngine =
        createDiskEngine(CompletableFuture.completedFuture(new byte[] {SegmentCache.NOT_CACHED}));
    for (int id = 0; id < 6; id++) {
      CheckResult result =
          diskEngine.check(context, diskEngine.prepare("b EXCLUDING a"), id).join();
      assertThat(result.toBooleans()).containsExactly(id == 4);
      result = diskEngine.check(context, diskEngine.prepare("a"), -1).join();
      assertThat(result.toBooleans()).containsExactly(true);
    }
  }

  /** Returns an engine whose disk holds everything, and gives {@code answers} to each probe. */
  private CheckEngine createDiskEngine(CompletableFuture<byte[]> answers) {
    var disk =
        (LocalDisk)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LocalDisk.class},
                (_, method, _) ->
                    method.getName().equals("probeIds")
                        ? new LocalDisk.Lookup(answers, false)
                        : method.getName().equals("holdsKeys"));
    var source =
        new PageSource() {
          @Override
          public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
            return new StorePageSource(fetcher).readRange(request);
          }

          @Override
          public LocalDisk getDisk() {
            return disk;
          }
        };
    var diskCache = new SegmentCache(CacheSettings.of(4 << 20, 4 << 20), source);
    return new CheckEngine(fixture.resolver, diskCache, fleet, admission, 4 << 20);
  }

  @Test
  void countsACheckWithTwoPeerRequestsAsForwardedOnce() {
    for (String segment : List.of("a", "b")) {
      assignOwner(
          segment, (_, _, ids, _) -> CompletableFuture.completedFuture(new boolean[ids.length]));
    }
    checkIds("a OR b", 4);
    assertThat(engine.getStatistics().peerRequestCount()).isEqualTo(2);
    assertThat(engine.getStatistics().forwardedCheckCount()).isOne();
    checkIds("a", 4);
    assertThat(engine.drainForwardedCounts()).isEqualTo(Map.of(List.of("a", "b"), 1));
    assertThat(engine.drainForwardedCounts()).isEmpty();
  }

  @Test
  void answersAsSoonAsAPeerDecidesWhileTheStoreIsSlow() {
    storeAvailability = new CompletableFuture<>();
    assignOwner("b", (_, _, ids, _) -> CompletableFuture.completedFuture(new boolean[ids.length]));
    assertThat(checkIds("a AND b", 1)).containsExactly(false);
    assertThat(engine.getStatistics().pendingBytes()).as("retained by the fetch").isPositive();
  }

  @Test
  void peerDoesNotWaitForAnOperandThatTheKnownOnesMakeIrrelevant() {
    fixture.publishIds("cold", 9);
    fixture.resolver.pollCatalog();
    var peer = new PartPeer();
    assignOwner("b", peer);
    assignOwner("cold", peer);
    checkIds("a XOR b", 9);
    storeAvailability = new CompletableFuture<>();

    assertThat(checkIds("(a OR b) AND cold", 9)).containsExactly(false);
    assertThat(peer.peerCache.getStatistics().missCount()).isOne();
  }

  @Test
  void probesFirstTheOperandThatDecidesTheMostIds() {
    int[] ids = IntStream.range(100, 1100).toArray();
    fixture.publishIds("audience", ids);
    fixture.resolver.pollCatalog();
    checkIds("a XOR b XOR audience", 1, 4, 100);
    checkIds("a OR b OR audience", ids);

    long hitCount = cache.getStatistics().hitCount();
    assertThat(checkIds("a OR b OR audience", ids)).containsOnly(true);
    assertThat(cache.getStatistics().hitCount() - hitCount).isEqualTo(ids.length);
  }

  @Test
  void batchesBeyondOneSliceOfAReadRunOnOtherThreads() {
    checkIds("a XOR b", 1, 4);
    var prepared = engine.prepare("a XOR b");
    int[] ids = IntStream.range(0, 10_000).toArray();
    Supplier<CompletableFuture<CheckResult>> check =
        () ->
            evaluator.check(
                () -> batchContext, prepared, RequestedVersions.NONE, ids, ids.length, true);

    assertThat(check.get()).isNull();
    assertThat(check.get().join().toBooleans())
        .isEqualTo(testIds(RoaringBitmap.bitmapOf(1, 4), ids));
    evaluator.startRead();
    assertThat(check.get()).isNull();
  }

  @Test
  void cancellationReachesPeersAndStoreReads() {
    storeAvailability = new CompletableFuture<>();
    var peerReply = new CompletableFuture<boolean[]>();
    assignOwner("b", (_, _, _, _) -> peerReply);
    engine.check(context, engine.prepare("a AND b"), 1, 2).cancel(false);
    assertThat(peerReply).isCancelled();

    assertThat(admission.getRootBudget().getUsedBytes()).isZero();
  }

  @Test
  void coldBatchSendsNoRequestUntilItIsAdmitted() {
    var reservation =
        admission.admit(batchContext, new Price(0, 0, 100_000, 0, false), () -> {}).join();
    assignOwner("b", (_, _, ids, _) -> CompletableFuture.completedFuture(new boolean[ids.length]));
    var batch = engine.check(batchContext, engine.prepare("a OR b"), 1, 9);
    assertThat(engine.getStatistics().peerRequestCount()).isZero();
    assertThat(cache.getStatistics().missCount()).isZero();
    reservation.close();
    assertThat(batch.join().toBooleans()).containsExactly(true, false);
  }

  @Test
  void coldBatchEndsAtItsDeadline() {
    storeAvailability = new CompletableFuture<>();
    var batch =
        engine.check(
            batchContext.withDeadline(new Deadline(fixture.nanoTime() + 1)),
            engine.prepare("a"),
            1,
            9);
    assertThat(assertFailsWith(ErrorCode.OVERLOADED, batch::join)).hasMessageContaining("deadline");
  }

  @Test
  void excessMissesNeverReachTheCacheThread() {
    storeAvailability = new CompletableFuture<>();
    for (int i = 0; i < 20_000; i++) {
      var _ = engine.check(context, engine.prepare("a"), 1);
    }
    assertThat(cache.getStatistics().missCount()).isLessThanOrEqualTo(320);
  }

  @Test
  void startsFewerMissesWhileAnEventLoopIsSaturated() {
    storeAvailability = new CompletableFuture<>();
    admission.reportSaturation();
    for (int i = 0; i < 1000; i++) {
      var _ = engine.check(context, engine.prepare("a"), 1);
    }
    assertThat(cache.getStatistics().missCount()).isBetween(1L, 64L);
  }

  @Test
  void refusesALargeBatchBeforeProbingItWhileTheBatchThreadsAreBusy() {
    fixture.publishIds("c", 1);
    fixture.publishIds("d", 1);
    fixture.resolver.pollCatalog();
    checkIds("a", 1, 2);
    long hitCount = cache.getStatistics().hitCount();
    var admissions =
        Stream.generate(
                () -> admission.admit(batchContext, new Price(0, 40_000, 0, 0, false), () -> {}))
            .limit(6000)
            .toList();
    assertFailsWith(ErrorCode.OVERLOADED, () -> checkIds("a AND b AND c AND d", new int[10_000]));
    assertThat(cache.getStatistics().hitCount()).isEqualTo(hitCount);
    assertThat(checkIds("a", 1, 2)).containsExactly(true, true);
    admissions.forEach(pending -> {
      var _ = pending.thenAccept(Budget.Reservation::close);
    });
  }

  @Test
  void refusesALocalMissThatCannotStartBeforeItsDeadline() {
    storeAvailability = new CompletableFuture<>();
    for (int i = 0; i < 1500; i++) {
      var _ = engine.check(context, engine.prepare("a"), 1);
    }
    var expiring = context.withDeadline(new Deadline(fixture.nanoTime() + 1));
    ResolvedVersions versions = evaluator.tryResolve(engine.prepare("a"), RequestedVersions.NONE);

    assertThat(engine.findMissRefusal(expiring, versions, 1, true)).hasMessageContaining("delay");
    assertThat(engine.findMissRefusal(context, versions, 1, true)).isNull();
    assignOwner("a", createFailingPeer(ErrorCode.INTERNAL));
    assertThat(engine.findMissRefusal(expiring, versions, 1, true)).isNull();
  }

  @Test
  void shedsMissesBeforeChecksThatAPeerCanAnswer() {
    storeAvailability = new CompletableFuture<>();
    for (int i = 0; i < 20_000; i++) {
      var _ = engine.check(context, engine.prepare("a"), 1);
    }
    assertFailsWith(ErrorCode.OVERLOADED, () -> checkIds("a", 1));
    assignOwner("b", (_, _, ids, _) -> CompletableFuture.completedFuture(new boolean[ids.length]));
    assertThat(checkIds("b", 1)).containsExactly(false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a AND b", "b AND a"})
  void answersFromAPeerInAnyOperandOrderWhileMissesAreRefused(String text) {
    storeAvailability = new CompletableFuture<>();
    for (int i = 0; i < 20_000; i++) {
      var _ = engine.check(context, engine.prepare("a"), 1);
    }
    assignOwner(
        "b",
        (_, _, ids, _) ->
            CompletableFuture.completedFuture(testIds(RoaringBitmap.bitmapOf(2), ids)));
    assertThat(checkIds(text, 1)).containsExactly(false);
    assertThat(checkIds(text, new int[1000])).hasSize(1000).containsOnly(false);
    assertFailsWith(ErrorCode.OVERLOADED, () -> checkIds(text, 2));
  }

  @Test
  void answersFromItsCacheWhateverThePlacement() {
    checkIds("b", 2);
    assignOwner("b", createFailingPeer(ErrorCode.INTERNAL));

    assertThat(checkIds("b", 2)).containsExactly(true);
  }

  @Test
  void retriesAnOperandOnTheSameVersion() {
    var ownerFailure = new CompletableFuture<Boolean>();
    assignOwner(
        "a", (_, _, _, retry) -> ownerFailure.thenCompose(_ -> retry.apply(PeerRouter.LOCAL)));
    CompletableFuture<CheckResult> check = engine.check(context, engine.prepare("a"), 1);
    fixture.publishIds("a", 9);
    fixture.resolver.pollCatalog();
    ownerFailure.complete(true);

    assertThat(check.join().toBooleans()).containsExactly(true);
    assertThat(check.join().versions().toVersionNumbers()).containsExactly(1);
  }

  @Test
  void reportsABusyOwnerInsteadOfReadingItsData() {
    assignOwner("a", createFailingPeer(ErrorCode.OVERLOADED));
    assertFailsWith(ErrorCode.OVERLOADED, () -> checkIds("a", 1));
    assertThat(cache.getStatistics().missCount()).isZero();
    assertThat(checkIds("a OR b", 4)).containsExactly(true);
  }

  @Test
  void reportsAMissingObjectInsteadOfAnEmptySet() {
    fixture.store.delete(fixture.resolver.findLatestVersion("b").getObjectKey());
    assertFailsWith(ErrorCode.VERSION_EXPIRED, () -> checkIds("a EXCLUDING b", 2));
  }

  @Test
  void cancellingTheFirstWaiterOfASharedFetchLeavesTheOthers() {
    storeAvailability = new CompletableFuture<>();
    CompletableFuture<CheckResult> first = engine.check(context, engine.prepare("a"), 1);
    CompletableFuture<CheckResult> second = engine.check(context, engine.prepare("a"), 2);
    first.cancel(true);
    storeAvailability.complete(true);
    assertThat(second.join().toBooleans()).containsExactly(true);
  }

  @Test
  void refusesWaitingChecksBeyondTheBudgetButStillAnswersHits() {
    checkIds("a", 1);
    // Otherwise the burst would load its page, and no check would wait.
    storeAvailability = new CompletableFuture<>();
    CompletableFuture<boolean[]> ownerReply = new CompletableFuture<>();
    assignOwner("b", (_, _, _, _) -> ownerReply);
    for (int i = 0; i < 20_000; i++) {
      var _ = engine.check(context, engine.prepare("b"), 1);
    }
    assertThat(assertFailsWith(ErrorCode.OVERLOADED, () -> checkIds("b", 1)).getRetryAfterMillis())
        .isPositive();
    assertThat(checkIds("a", 1)).containsExactly(true);
    ownerReply.complete(new boolean[1]);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void refusesAMissBeforeRoutingItWhileItsHeapBudgetIsFull(int idCount) {
    var routingCount = new AtomicInteger();
    routeByPartition =
        _ -> {
          routingCount.incrementAndGet();
          return null;
        };
    Budget budget = admission.getCheckBudget();
    try (var _ = budget.reserveBytes("other client", budget.getLimitBytes())) {
      assertThat(
              evaluator.check(
                  () -> idCount == 1 ? context : batchContext,
                  engine.prepare("a AND b"),
                  RequestedVersions.NONE,
                  new int[idCount],
                  idCount,
                  true))
          .failsWithin(Duration.ZERO)
          .withThrowableThat()
          .withMessageContaining("too many requests wait");
    }
    assertThat(routingCount).hasValue(0);
  }

  @Test
  void servesNewContentWhenASegmentIsDeletedAndCreatedAgainUnderAWarmCache() {
    assertThat(checkIds("a", 1, 7)).containsExactly(true, false);
    fixture.publisher.deleteSegment("a", LoadOptions.DEFAULT);
    fixture.resolver.pollCatalog();
    assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> checkIds("a", 1));
    fixture.publishIds("a", 7);
    fixture.resolver.pollCatalog();
    assertThat(checkIds("a", 1, 7)).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void onlyAReplicaLoadsPagesAroundAStoreOutage(int idCount) {
    int[] ids = IntStream.generate(() -> 2).limit(idCount).toArray();
    var replica = new Member("replica", new HostPort("127.0.0.1", 1), 1);
    var other = new Member("other", new HostPort("127.0.0.1", 2), 2);
    Assignment assignment = Assignment.createDefault(List.of(replica), 0);
    assignCache(new LocalAssignment(assignment, other));
    fixture.advanceMillis(1000);
    assertFailsWith(ErrorCode.STORE_UNAVAILABLE, () -> checkIds("a", ids));

    fixture.advanceMillis(1000);
    fixture.resolver.pollCatalog();
    assertFailsWith(ErrorCode.STORE_UNAVAILABLE, () -> checkIds("a", ids));
    assignCache(new LocalAssignment(assignment, replica));
    assertThat(checkIds("a", ids)).hasSize(idCount).containsOnly(true);

    assignCache(new LocalAssignment(assignment, other));
    fixture.advanceMillis(1000);
    fixture.resolver.pollCatalog();
    assertThat(checkIds("b", ids)).hasSize(idCount).containsOnly(true);
  }

  @Test
  void explainsEveryOperandEvenIfTheFirstDecides() {
    Explanation explanation =
        engine.explain(context, engine.prepare("a AND b"), RequestedVersions.NONE, 4).join();
    assertThat(explanation.member()).isFalse();
    assertThat(explanation.segmentMembers()).containsExactly(false, true);
  }

  private boolean[] checkIds(String text, int... ids) {
    evaluator.startRead();
    var pending =
        evaluator.check(
            () -> ids.length > 1 ? batchContext : context,
            engine.prepare(text),
            RequestedVersions.NONE,
            ids,
            ids.length,
            true);
    return pending == null
        ? new CheckResult(evaluator.getVersions(), ids.length, evaluator.getMembers()).toBooleans()
        : pending.orTimeout(2, TimeUnit.MINUTES).join().toBooleans();
  }

  private void assignCache(LocalAssignment assignment) {
    cache.setAssignment(assignment);
    waitUntil(() -> assignment.equals(cache.getAssignment()));
  }

  private void assignOwner(String segment, Peer peer) {
    peerBySegment.put(segment, peer);
  }

  private static Peer createFailingPeer(ErrorCode code) {
    return (_, _, _, _) ->
        CompletableFuture.failedFuture(new RoostException(code, "injected failure"));
  }

  private static boolean[] testIds(RoaringBitmap members, int[] ids) {
    boolean[] answers = new boolean[ids.length];
    for (int i = 0; i < ids.length; i++) {
      answers[i] = members.contains(ids[i]);
    }
    return answers;
  }

  private static GeneratedExpression generateExpression(
      Random random, List<GeneratedExpression> segments, int depth) {
    if (depth == 0) {
      return segments.get(random.nextInt(segments.size()));
    }
    GeneratedExpression left = generateExpression(random, segments, depth - 1);
    GeneratedExpression right = generateExpression(random, segments, depth - 1);
    String operator = List.of("AND", "OR", "XOR", "EXCLUDING").get(random.nextInt(4));
    RoaringBitmap members =
        switch (operator) {
          case "AND" -> RoaringBitmap.and(left.members, right.members);
          case "OR" -> RoaringBitmap.or(left.members, right.members);
          case "XOR" -> RoaringBitmap.xor(left.members, right.members);
          default -> RoaringBitmap.andNot(left.members, right.members);
        };
    return new GeneratedExpression(
        "(" + left.text + " " + operator + " " + right.text + ")", members);
  }

  @Test
  void waitingChecksAreChargedForEachDistinctExpression() {
    storeAvailability = new CompletableFuture<>();
    var reply = new CompletableFuture<boolean[]>();
    assignOwner("a", (_, _, _, _) -> reply.copy());
    String padding = " ".repeat(60_000);
    var shared = engine.prepare("a" + padding);
    List<CompletableFuture<CheckResult>> sharedChecks =
        IntStream.range(0, 100).mapToObj(_ -> engine.check(context, shared, 1)).toList();
    List<CompletableFuture<CheckResult>> distinctChecks =
        IntStream.range(1, 100)
            .mapToObj(i -> engine.check(context, engine.prepare("a" + padding.substring(i)), 1))
            .toList();

    assertThat(sharedChecks).noneMatch(CompletableFuture::isDone);
    // Each expression takes 180 KB of 4 MiB.
    assertThat(distinctChecks).filteredOn(check -> !check.isDone()).hasSizeBetween(15, 23);
    assertThat(RoostException.from(distinctChecks.getLast().exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);

    reply.complete(new boolean[] {true});
    assertThat(sharedChecks).allMatch(check -> check.resultNow().isMember(0));
    assertThat(engine.check(context, engine.prepare(padding + "a"), 1).resultNow().isMember(0))
        .isTrue();
  }

  @Test
  void aWideBatchLimitsTheStoreReadsThatItAsksOfOnePeer() {
    int[] ids = IntStream.range(0, 1000).map(key -> key << 16).toArray();
    // 100 pages of 8 KiB chunks.
    int[] members =
        IntStream.range(0, 400 * 4100).map(i -> ((i / 4100) << 16) | (i % 4100 * 2)).toArray();
    List<String> segments = IntStream.range(0, 30).mapToObj(i -> "s" + i).toList();
    List<CompletableFuture<boolean[]>> replies = new CopyOnWriteArrayList<>();
    var isAnswering = new CompletableFuture<Boolean>();
    Peer peer =
        (_, _, peerIds, _) -> {
          replies.add(isAnswering.thenApply(_ -> new boolean[peerIds.length]));
          return replies.getLast();
        };
    for (String segment : segments) {
      fixture.publishIds(segment, members);
      assignOwner(segment, peer);
    }
    fixture.resolver.pollCatalog();

    // The evaluator routes a batch of this size on the calling thread.
    var prepared = engine.prepare(String.join(" OR ", segments));
    var result =
        evaluator.check(
            () -> batchContext, prepared, RequestedVersions.NONE, ids, ids.length, true);
    assertThat(replies).hasSizeBetween(15, 21);
    isAnswering.complete(true);
    assertThat(result.join().toBooleans()).doesNotContain(true);
    assertThat(replies).hasSize(30);
  }
}
