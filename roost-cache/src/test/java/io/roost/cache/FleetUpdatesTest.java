package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.SegmentRule;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a cache does with the planner's assignments and rates, and what it reports. */
class FleetUpdatesTest {
  private static final int[] IDS = IntStream.range(0, 4_000_000).map(i -> i * 1000).toArray();

  private CacheFixture fixture = new CacheFixture(16 << 20, 4 << 20);

  private SegmentVersion addObject(String segment, int cardinality) {
    return fixture.addObject(segment, 1, Arrays.copyOf(IDS, cardinality));
  }

  private static Role getRole(LocalAssignment assignment, SegmentVersion version, int key) {
    return assignment.getRoles(version.segment(), version.chooseLayout()).getRole(key, key);
  }

  /**
   * Returns single-partition segments of 300 kB in the cache, in which this reader has {@code
   * role}.
   */
  private List<SegmentVersion> addSegments(LocalAssignment assignment, Role role, int count) {
    SegmentVersion template = addObject("template", 200_000);
    return IntStream.range(0, 1000)
        .mapToObj(i -> fixture.copyObject("s" + i, 1, template))
        .filter(version -> getRole(assignment, version, 0) == role)
        .limit(count)
        .toList();
  }

  private double measureMissingHitRate() {
    CompletableFuture<LoadProgress> progress = fixture.cache.measureProgress(null);
    fixture.runTasks();
    return progress.join().missingServedRate();
  }

  private boolean isCached(SegmentVersion version) {
    return fixture.streamPageKeys(version).allMatch(key -> fixture.cache.hasPage(version, key));
  }

  @Test
  void dropsThePrefetchJobsOfVersionsThatTheMetadataBudgetRemoves() {
    fixture.refusesPrefetch = true;
    var prefetcher = fixture.cache.controller.versions.prefetcher;
    for (int index = 0; index < 100; index++) {
      var _ = fixture.applyRate(addObject("s" + index, 1000), 1000);
    }
    fixture.runTasks();
    assertThat(prefetcher.getJobCount()).isGreaterThan(90);

    fixture.cache.setMetadataLimit(1);
    fixture.cache.controller.versions.enforceMetadataBudget();
    assertThat(prefetcher.getJobCount()).isZero();
  }

  @Test
  void looksUpNoUnknownSegmentWhileTheMetadataBudgetIsFull() {
    var _ = fixture.applyRate(addObject("known", 1000), 1);
    fixture.runTasks();
    fixture.cache.setMetadataLimit(1);
    List<String> lookups = new ArrayList<>();

    var _ =
        fixture.cache.applyRates(
            List.of(new SegmentRate("known", 1, 1, 100), new SegmentRate("unknown", 1, 1, 100)),
            segment -> {
              lookups.add(segment);
              return null;
            });
    fixture.runTasks();

    assertThat(lookups).containsExactly("known");
  }

  @Test
  void prefetchesItsOwnPartitionsOfASegmentThatItHasNeverProbed() {
    LocalAssignment assignment = fixture.assignFleet(4, Map.of("a", new SegmentRule(false, 2)), 0);
    SegmentVersion version = addObject("a", IDS.length);
    List<Runnable> reads = new ArrayList<>();
    fixture.readExecutor = reads::add;
    var _ = fixture.applyRate(version, 1000);

    for (fixture.runTasks(); !reads.isEmpty(); fixture.runTasks()) {
      assertThat(measureMissingHitRate()).isPositive();
      reads.removeFirst().run();
    }
    assertThat(measureMissingHitRate()).isZero();
    assertThat(isCached(version)).isFalse();
    assertThat(fixture.listCachedKeys(version))
        .isNotEmpty()
        .isEqualTo(
            fixture
                .streamPageKeys(version)
                .filter(key -> getRole(assignment, version, key) == Role.REPLICA)
                .toArray());

    var _ = fixture.assignFleet(4, Map.of("a", SegmentRule.ALL_READERS), 0);
    while (measureMissingHitRate() > 0) {
      reads.removeFirst().run();
      fixture.runTasks();
    }
    assertThat(isCached(version)).isTrue();
  }

  @Test
  void repeatsOnlyUrgentPrefetchesAtOnceAfterTheStoreHasFailed() {
    SegmentVersion hot = addObject("hot", 200_000);
    SegmentVersion corrupt = addObject("corrupt", 200_000);
    SegmentVersion rare = addObject("rare", 200_000);
    fixture.readError = ErrorCode.CORRUPT_DATA;
    var _ = fixture.applyRate(corrupt, 1000);
    fixture.runTasks();
    fixture.readError = ErrorCode.STORE_UNAVAILABLE;
    var _ = fixture.applyRate(hot, 1000);
    var _ = fixture.applyRate(rare, 0.05f);
    fixture.runTasks();
    fixture.readError = null;

    assertThat(measureMissingHitRate()).isGreaterThan(1900);
    fixture.runTicks(1);
    assertThat(List.of(hot, corrupt, rare)).filteredOn(this::isCached).containsExactly(hot);

    assertThat(measureMissingHitRate()).as("the corrupt segment").isBetween(900.0, 1100.0);
  }

  @Test
  void pacesThePrefetchOfRarelyUsedPages() {
    SegmentVersion version = addObject("a", IDS.length);
    var _ = fixture.applyRate(version, 0.2f);
    fixture.runTasks();
    assertThat(fixture.readBytes).isBetween(512L << 10, 2L << 20);
    fixture.runTicks(10);
    assertThat(isCached(version)).isTrue();
  }

  @Test
  void missOnARatedSegmentIsOneRead() {
    SegmentVersion version = addObject("a", IDS.length);
    var _ = fixture.applyRate(version, 0.005f);
    fixture.runTicks(10);
    assertThat(fixture.readBytes).isEqualTo(version.object().directoryLength());
    fixture.readCount = 0;
    assertThat(fixture.checkId(version, IDS[123_456])).isTrue();
    assertThat(fixture.readCount).isOne();
  }

  @Test
  void keepsTheBestStandbyCopiesWithinTheirShareOfAFullCache() {
    LocalAssignment assignment = fixture.assignFleet(3, Map.of(), 0.25f);
    List<SegmentVersion> standbys = addSegments(assignment, Role.STANDBY, 20);
    for (int i = 0; i < standbys.size(); i++) {
      var _ = fixture.applyRate(standbys.get(i), i < 10 ? 100 : 20);
    }
    fixture.runTicks(20);
    assertThat(standbys).allMatch(this::isCached);

    List<SegmentVersion> replicas = addSegments(assignment, Role.REPLICA, 50);
    for (SegmentVersion version : replicas) {
      var _ = fixture.applyRate(version, 1);
    }
    fixture.runTicks(100);
    assertThat(standbys.subList(0, 10)).allMatch(this::isCached);
    assertThat(standbys.stream().filter(this::isCached)).hasSizeLessThan(15);
    assertThat(replicas.stream().filter(this::isCached)).hasSizeGreaterThan(25);
  }

  @Test
  void standbyCopiesDisplaceReplicasWithTheirWholeTrafficButNotWithHedges() {
    LocalAssignment assignment = fixture.assignFleet(3, Map.of(), 0);
    List<SegmentVersion> standbys = addSegments(assignment, Role.STANDBY, 20);
    standbys.forEach(version -> assertThat(fixture.applyRate(version, 200)).isNotNull());
    fixture.runTicks(20);
    List<SegmentVersion> replicas = addSegments(assignment, Role.REPLICA, 36);
    replicas.forEach(version -> assertThat(fixture.applyRate(version, 50)).isNotNull());

    probeEachTick(standbys, /* checkCount= */ 1, /* tickCount= */ 400);
    assertThat(replicas).allMatch(this::isCached);

    probeEachTick(standbys, /* checkCount= */ 20, /* tickCount= */ 30);
    assertThat(standbys).allMatch(this::isCached);
  }

  private void probeEachTick(List<SegmentVersion> versions, int checkCount, int tickCount) {
    var random = new SplittableRandom(1);
    for (int tick = 0; tick < tickCount; tick++) {
      for (int i = 0; i < checkCount * versions.size(); i++) {
        var _ = fixture.checkId(versions.get(i % versions.size()), IDS[random.nextInt(200_000)]);
      }
      fixture.runMaintenance();
    }
  }

  @Test
  void keepsTheServingStandbyCopiesUntilTheTargetServes() {
    Placement target = fixture.assignFleet(8, Map.of(), 0.25f).getAssignment().target();
    LocalAssignment before = fixture.assignFleet(2, Map.of(), 0.25f);
    Placement serving = before.getAssignment().serving();
    Member self = serving.topology().getMember(0);
    var after = new LocalAssignment(new Assignment(1, target, target, 0.25f), self);
    List<SegmentVersion> standbys =
        addSegments(before, Role.STANDBY, 20).stream()
            .filter(version -> getRole(after, version, 0) == Role.NONE)
            .limit(5)
            .toList();
    standbys.forEach(version -> {
      var _ = fixture.applyRate(version, 100);
    });
    fixture.runTicks(20);

    fixture.cache.setAssignment(
        new LocalAssignment(new Assignment(0, serving, target, 0.25f), self));
    for (SegmentVersion version : addSegments(before, Role.REPLICA, 80)) {
      var _ = fixture.applyRate(version, 1);
    }
    fixture.runTicks(100);
    assertThat(standbys).hasSize(5).allMatch(this::isCached);
  }

  @Test
  void pagesWhoseRoleHasEndedGiveWayAtOnce() {
    fixture = new CacheFixture(4 << 20, 4 << 20);
    LocalAssignment assignment = fixture.assignFleet(4, Map.of(), 0);
    SegmentVersion moved = addSegments(assignment, Role.NONE, 1).getFirst();
    fixture.assignFleet(1);
    var _ = fixture.applyRate(moved, 100);
    fixture.runTicks(1);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      var _ = fixture.checkId(moved, IDS[random.nextInt(IDS.length)]);
    }
    fixture.runTicks(10);
    assertThat(isCached(moved)).isTrue();

    fixture.assignFleet(4);
    for (SegmentVersion version : addSegments(assignment, Role.REPLICA, 30)) {
      var _ = fixture.applyRate(version, 10);
    }
    fixture.runTicks(30);
    assertThat(fixture.listCachedKeys(moved)).isEmpty();
  }

  @Test
  void reportsBatchesOnlyFromTheThirdReportThatHasAny() {
    SegmentVersion version = addObject("batches", 1_000_000);
    assertThat(fixture.checkId(version, IDS[499])).isTrue();
    List<Integer> counts = new ArrayList<>();
    for (int report = 0; report < 4; report++) {
      counts.add(reportBatch(version, /* idCount= */ 500));
    }
    assertThat(counts).containsExactly(3, 2, 501, 501);
  }

  @Test
  void reportsLargeBatchesBesideSteadyTrafficOnlyInQuickSuccession() {
    SegmentVersion version = addObject("batches", 1_000_000);
    assertThat(fixture.checkId(version, IDS[499])).isTrue();
    for (int round = 0; round < 6; round++) {
      assertThat(fixture.applyRate(version, 100)).isNotNull();
      // Only ticks with probes count, so this is 20 s.
      for (int report = 0; report < 200; report++) {
        assertThat(reportBatch(version, /* idCount= */ 20)).isBetween(20, 22);
      }
      assertThat(reportBatch(version, /* idCount= */ 500)).as("round %d", round).isEqualTo(2);
    }

    assertThat(reportBatch(version, /* idCount= */ 500)).isPositive();
    assertThat(reportBatch(version, /* idCount= */ 500)).isEqualTo(501);
  }

  /** Returns the probes in the report of one batch and one single check. */
  private int reportBatch(SegmentVersion version, int idCount) {
    fixture
        .cache
        .createProber()
        .probeIds(
            version, Arrays.copyOf(IDS, idCount), idCount, new byte[idCount], /* isBatch= */ true);
    assertThat(fixture.checkId(version, IDS[0])).isTrue();
    fixture.runTicks(4);
    CompletableFuture<List<SegmentLoad>> loads = fixture.cache.drainLoad();
    fixture.runTasks();
    return loads.resultNow().getFirst().probeCount();
  }

  @Test
  void prefetchesASmallSegmentThatOnlyThePlannerExpectsToBeProbed() {
    SegmentVersion version = addObject("unprobed", 200_000);
    var _ =
        fixture.cache.applyRates(
            List.of(new SegmentRate("unprobed", 0.01f, 0.01f, 50)), _ -> version);
    fixture.runTicks(20);
    assertThat(fixture.cache.probe(version, IDS[100_000])).isEqualTo(SegmentCache.PRESENT);
  }

  @Test
  void reportsAnsweredAndLoadedProbesOnce() {
    SegmentVersion spread = addObject("spread", 1_000_000);
    SegmentVersion repeated = fixture.copyObject("repeated", 1, spread);
    SegmentVersion forwarded = fixture.copyObject("forwarded", 1, spread);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 100; i++) {
      assertThat(fixture.checkId(spread, IDS[random.nextInt(1_000_000)])).isTrue();
      assertThat(fixture.checkId(repeated, IDS[7])).isTrue();
      assertThat(fixture.cache.probe(forwarded, IDS[i])).isEqualTo(SegmentCache.NOT_CACHED);
      fixture.runTicks(i % 2);
    }
    CompletableFuture<List<SegmentLoad>> first = fixture.cache.drainLoad();
    CompletableFuture<List<SegmentLoad>> second = fixture.cache.drainLoad();
    fixture.runTasks();
    assertThat(first.resultNow())
        .hasSize(2)
        .contains(new SegmentLoad("repeated", 100, 1))
        .anyMatch(load -> load.probeCount() == 100 && load.spreadCount() > 90);
    assertThat(second.resultNow()).isEmpty();
  }
}
