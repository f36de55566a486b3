package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roost.cache.CacheSettings;
import io.roost.cache.LoadProgress;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.ReadCost;
import io.roost.cache.memory.PageArena;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.SegmentVersion;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The memory cache above a disk. The test's thread is the cache thread. */
@Timeout(60)
final class DiskMissTest {

  @AutoClose private final DiskFixture disk;
  private final BlockingQueue<Runnable> cacheTasks = new LinkedBlockingQueue<>();
  private final SegmentVersion version;

  DiskMissTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
    version = disk.publishSegment("large", 3000);
  }

  @Test
  void answersAMissFromOneBlockWithoutTheCacheThreadAndReportsIt() throws InterruptedException {
    SegmentCache cache = startCache(8 * MIB);

    assertThat(cache.getReadCost(version, 1)).isEqualTo(ReadCost.DISK);
    assertThat(cache.load(version, 1).join()).isTrue();
    cache.runMaintenance();
    assertThat(runUntilDone(cache.drainLoad()))
        .singleElement()
        .matches(load -> load.probeCount() == 1);
    assertThat(disk.tier.getStatistics().readBytes()).isEqualTo(4096);
  }

  @Test
  void movesAPageThatKeepsMissingToMemory() throws InterruptedException {
    SegmentCache cache = startCache(8 * MIB);
    for (int id = 0; cache.probe(version, 1) == SegmentCache.NOT_CACHED; id++) {
      assertThat(runUntilDone(cache.load(version, id)))
          .isEqualTo(disk.getIds(version).contains(id));
      cache.runMaintenance();
      runUntilDone(cache.drainLoad());
    }

    assertThat(disk.storeReadCount).hasValue(0);
  }

  @Test
  void loadsAPageWithoutATickAfterABurstOfMissesButNotAfterScatteredOnes()
      throws InterruptedException {
    SegmentCache cache = startCache(8 * MIB);
    for (int id = 0; id < 3200; id++) {
      cache.observeIndirectMiss(version, (id % 80) << 18);
      if (id % 800 == 799) {
        cache.runMaintenance();
        runUntilDone(cache.drainLoad());
      }
    }
    assertThat(cache.hasVersion(version)).isFalse();

    for (int id = 0; id < 32; id++) {
      cache.observeIndirectMiss(version, id);
    }
    while (cache.probe(version, 1) == SegmentCache.NOT_CACHED) {
      cacheTasks.take().run();
    }
    assertThat(disk.storeReadCount).hasValue(0);
  }

  @Test
  void fillIsNotPausedForAsLongAsTheChecksThatMissTheDiskTake() {
    disk.openTier(8 * MIB);
    for (int id = 0; id < 3; id++) {
      assertThat(disk.countUnansweredIds(version, id)).isOne();
    }
    assertThat(disk.filler.deductMissCredit(2_000_000)).isZero();
    assertThat(disk.filler.deductMissCredit(2_000_000)).isEqualTo(1_000_000);

    disk.finishFill();
    assertThat(disk.countUnansweredIds(version, 1)).isZero();
    assertThat(disk.filler.deductMissCredit(2_000_000)).isEqualTo(2_000_000);
  }

  @Test
  void readsTheStoreOnlyForTheIdsThatTheDiskLacks() throws InterruptedException {
    SegmentCache cache = startCache(3 * MIB);
    int[] ids = disk.listSampleIds(version);
    boolean[] members = runUntilDone(cache.loadAll(version, ids));

    for (int i = 0; i < ids.length; i++) {
      assertThat(members[i]).isEqualTo(disk.getIds(version).contains(ids[i]));
    }
    assertThat(disk.storeReadBytes.get()).isBetween(1L, MIB);
  }

  @Test
  void pagesOnDiskCountAsMissingUntilTheyAreInMemoryIfAnotherReaderServesThem()
      throws InterruptedException {
    SegmentCache cache = startCache(8 * MIB);
    Placement target = disk.assignment.getAssignment().target();
    var holder = new Member("holder", new HostPort("127.0.0.1", 99));
    Placement serving = Assignment.createDefault(List.of(holder), 0).serving();
    cache.setAssignment(
        new LocalAssignment(new Assignment(1, serving, target, 0), target.topology().getMember(0)));
    var _ = cache.applyRates(List.of(new SegmentRate("large", 1000, 1000, 100)), _ -> version);

    LoadProgress progress = runUntilDone(cache.measureProgress("large"));

    assertThat(progress.missingIncomingRate()).isCloseTo(1000, withinPercentage(1));
  }

  @Test
  void reportsThatAFullCacheLosesLittleByEvictingWhatTheDiskAnswers() throws InterruptedException {
    SegmentVersion larger = disk.publishSegment("larger", 24_000);
    SegmentCache cache = startCache(40 * MIB);
    var _ = cache.applyRates(List.of(new SegmentRate("larger", 1000, 1000, 100)), _ -> larger);

    float marginalHitRate = 0;
    while (marginalHitRate < 1e-20) {
      cache.runMaintenance();
      marginalHitRate = runUntilDone(cache.drainSample()).marginalHitRate();
    }

    assertThat(marginalHitRate).isLessThan(1000f / larger.object().length() / 10);
  }

  private SegmentCache startCache(long diskBytes) {
    disk.startTier(diskBytes);
    disk.storeReadCount.set(0);
    disk.storeReadBytes.set(0);
    disk.checksBuffers = false;
    return new SegmentCache(
        CacheSettings.of(8 * MIB, MIB),
        new PageArena(8 * MIB),
        disk.tier.wrapSource(disk, false),
        cacheTasks::add);
  }

  private <T> T runUntilDone(CompletableFuture<T> result) throws InterruptedException {
    while (!result.isDone()) {
      Runnable task = cacheTasks.poll(1, TimeUnit.MILLISECONDS);
      if (task != null) {
        task.run();
      }
    }
    return result.join();
  }
}
