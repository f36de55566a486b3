package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.ReadCost;
import io.roost.cache.memory.PageArena;
import io.roost.storage.SegmentVersion;
import java.nio.file.Path;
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
  void readsTheStoreOnlyForTheIdsThatTheDiskLacks() throws InterruptedException {
    SegmentCache cache = startCache(3 * MIB);
    int[] ids = disk.listSampleIds(version);
    boolean[] members = runUntilDone(cache.loadAll(version, ids));

    for (int i = 0; i < ids.length; i++) {
      assertThat(members[i]).isEqualTo(disk.getIds(version).contains(ids[i]));
    }
    assertThat(disk.storeReadBytes.get()).isBetween(1L, MIB);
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
