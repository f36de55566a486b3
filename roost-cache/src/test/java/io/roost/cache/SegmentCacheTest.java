package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** The cache's answers. {@link CachePolicyTest} covers what it chooses to hold. */
class SegmentCacheTest {
  private static final int[] MULTIPLES_OF_1000 =
      IntStream.range(0, 1_500_000).map(i -> i * 1000).toArray();

  @Test
  void aPageThatIsReleasedDuringATaskIsReadAgain() {
    var fixture = new CacheFixture(8 << 20, 1 << 20);
    SegmentVersion version = fixture.addObject("s", 1, MULTIPLES_OF_1000);
    int[] ids = IntStream.range(0, 1500).map(i -> i * 1_000_000).toArray();
    var _ = fixture.cache.loadAll(version, ids);
    fixture.runTasks();
    assertThat(fixture.cache.probe(version, ids[1000])).isEqualTo(SegmentCache.PRESENT);

    // Unlike SegmentCache.setMemoryLimit, this leaves the pages cached at the start of each task.
    fixture.cache.controller.store.releaseMemory(0);
    assertThat(fixture.cache.probe(version, ids[1000])).isEqualTo(SegmentCache.NOT_CACHED);
    CompletableFuture<boolean[]> members = fixture.cache.loadAll(version, ids);
    assertThat(fixture.checkId(version, ids[1000])).isTrue();
    assertThat(members.resultNow()).containsOnly(true);

    fixture.cache.setMemoryLimit(Long.MAX_VALUE);
    assertThat(fixture.checkId(version, ids[1000])).isTrue();
    assertThat(fixture.cache.probe(version, ids[1000])).isEqualTo(SegmentCache.PRESENT);
  }

  @Test
  void answersAgreeWithRoaringBitmapUnderEviction() {
    var fixture = new CacheFixture(512 << 10, 1 << 20);
    for (int seed = 1; seed <= 150; seed++) {
      var random = new SplittableRandom(seed);
      RoaringBitmap expected = CacheFixture.createMixedSet(random);
      int[] members = expected.toArray();
      SegmentVersion version = fixture.addObject("s" + seed % 7, seed, members);
      int[] ids =
          IntStream.range(0, BatchProber.MAX_ID_COUNT)
              .map(i ->
                  i % 4 == 0
                      ? random.nextInt()
                      : members[random.nextInt(members.length)] + random.nextInt(-1, 2))
              .toArray();
      System.arraycopy(
          new int[] {0, -1, Integer.MIN_VALUE, expected.first(), expected.last()}, 0, ids, 0, 5);
      for (int id : ids) {
        assertThat(fixture.checkId(version, id))
            .as("seed %d, id %d", seed, id)
            .isEqualTo(expected.contains(id));
      }
      var versions = new SegmentVersion[ids.length];
      Arrays.fill(versions, version);
      byte[] results = new byte[ids.length];
      fixture.cache.createProber().probeAll(versions, ids, ids.length, results);
      for (int i = 0; i < ids.length; i++) {
        assertThat(results[i])
            .as("seed %d, id %d", seed, ids[i])
            .isEqualTo(fixture.cache.probe(version, ids[i]));
      }
      fixture.runMaintenance();
    }
    CacheStatistics statistics = fixture.cache.getStatistics();
    assertThat(statistics.evictionCount()).isPositive();
    assertThat(statistics.hitCount()).isGreaterThan(statistics.missCount());
    assertThat(statistics.cachedBytes()).isLessThanOrEqualTo(statistics.capacityBytes());
  }

  @Test
  void everyCachedFormRestoresTheStoredPage() {
    var fixture = new CacheFixture(64 << 20, 8 << 20);
    byte[] copy = new byte[Page.MAX_LENGTH];
    for (int seed = 1; seed <= 150; seed++) {
      int[] members = CacheFixture.createMixedSet(new SplittableRandom(-seed)).toArray();
      SegmentVersion version = fixture.addObject("s" + seed, 1, members);
      byte[] object = fixture.objects.get(version.getObjectKey());
      CompletableFuture<PageDirectory> pending = fixture.cache.getDirectory(version);
      fixture.runTasks();
      PageDirectory directory = pending.join();
      for (int i = 0; i < directory.getPageCount(); i++) {
        byte[] expected =
            Arrays.copyOfRange(object, directory.getOffset(i), directory.getOffset(i + 1));
        fixture.cache.offerPage(version, directory, i, MemorySegment.ofArray(expected));
        assertThat(
                fixture.cache.copyPage(
                    version, directory.getFirstKey(i), MemorySegment.ofArray(copy)))
            .isTrue();
        assertThat(Arrays.copyOf(copy, expected.length))
            .as("seed %d, page %d", -seed, i)
            .isEqualTo(expected);
      }
      assertThat(
              Arrays.stream(members)
                  .filter(id -> fixture.cache.probe(version, id) != SegmentCache.PRESENT))
          .as("seed %d", -seed)
          .isEmpty();
    }
  }

  @Test
  void answersForPartitionsOfOtherReaders() {
    // Clusters with empty partitions between them, so that omitted table entries cover empty keys.
    int[] members =
        IntStream.range(0, 8_000_000)
            .map(i -> (i / 400_000) * 200_000_000 + (i % 400_000) * 20)
            .toArray();
    var fixture = new CacheFixture(1 << 20, 1 << 20);
    fixture.assignFleet(5);
    SegmentVersion version = fixture.addObject("clustered", 1, members);
    RoaringBitmap expected = RoaringBitmap.bitmapOf(members);
    var random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      int id = i < 1000 ? random.nextInt() : members[random.nextInt(members.length)];
      assertThat(fixture.checkId(version, id)).isEqualTo(expected.contains(id));
    }
  }

  @Test
  void coldCheckReadsTheDirectoryAndOnePage() {
    var fixture = new CacheFixture(8 << 20, 1 << 20);
    SegmentVersion version = fixture.addObject("large", 1, MULTIPLES_OF_1000);
    assertThat(fixture.checkId(version, 5000)).isTrue();
    fixture.runMaintenance();
    assertThat(fixture.readCount).isEqualTo(2);
    assertThat(fixture.readBytes)
        .isLessThanOrEqualTo((long) version.object().directoryLength() + Page.MAX_LENGTH);
  }

  @Test
  void sharedReadSurvivesTheCancellationOfItsFirstWaiter() {
    var fixture = new CacheFixture(8 << 20, 1 << 20);
    SegmentVersion version = fixture.addObject("large", 1, MULTIPLES_OF_1000);
    CompletableFuture<Boolean> first = fixture.cache.load(version, 1000);
    CompletableFuture<Boolean> second = fixture.cache.load(version, 2000);
    first.cancel(true);
    fixture.runTasks();
    assertThat(second).isCompletedWithValue(true);
    assertThat(fixture.readCount).isEqualTo(2);
  }

  @Test
  void dropsADelayedReadOnceAllItsWaitersAreCancelled() {
    var fixture = new CacheFixture(8 << 20, 1 << 20);
    SegmentVersion version = fixture.addObject("large", 1, MULTIPLES_OF_1000);
    var _ = fixture.cache.getDirectory(version);
    fixture.runTasks();
    fixture.readExecutor = _ -> {};
    List<CompletableFuture<Boolean>> answers =
        List.of(fixture.cache.load(version, 1000), fixture.cache.load(version, 1000));
    for (CompletableFuture<Boolean> answer : answers) {
      fixture.runTicks(5);
      assertThat(fixture.lastRead).isNotDone();
      answer.cancel(false);
    }
    fixture.runTicks(1);
    assertThat(fixture.lastRead).isCancelled();
  }

  @Test
  void corruptPageFailsOnlyItsOwnChecksAndIsNotCached() {
    for (int cardinality : new int[] {40_000, 1_500_000}) {
      var fixture = new CacheFixture(8 << 20, 1 << 20);
      SegmentVersion version =
          fixture.addObject("a", 1, Arrays.copyOf(MULTIPLES_OF_1000, cardinality));
      byte[] object = fixture.objects.get(version.getObjectKey());
      object[2000] ^= 1;
      for (int attempt = 0; attempt < 10; attempt++) {
        assertThatThrownBy(() -> fixture.checkId(version, 1000))
            .satisfies(failure ->
                assertThat(RoostException.from(failure).getCode())
                    .isEqualTo(ErrorCode.CORRUPT_DATA));
      }
      assertThat(fixture.checkId(version, 30_000_000)).isTrue();
      object[2000] ^= 1;
      assertThat(fixture.checkId(version, 1000)).isTrue();
    }
  }

  @Test
  void versionsOfOneSegmentStayApart() {
    var fixture = new CacheFixture(1 << 20, 1 << 20);
    SegmentVersion first = fixture.addObject("a", 1, new int[] {1});
    SegmentVersion third = fixture.addObject("a", 3, new int[] {2});
    SegmentVersion empty = fixture.addObject("a", 4, new int[0]);
    assertThat(fixture.checkId(first, 1)).isTrue();
    assertThat(fixture.checkId(third, 1)).isFalse();
    assertThat(fixture.checkId(empty, 2)).isFalse();
    assertThat(fixture.checkId(first, 2)).isFalse();
    fixture.cache.onDelete("a");
    fixture.runTasks();
    assertThat(fixture.cache.getStatistics().cachedBytes()).isZero();
    assertThat(fixture.cache.getStatistics().metadataBytes()).isZero();
  }
}
