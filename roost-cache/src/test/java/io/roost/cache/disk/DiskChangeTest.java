package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.roost.bitmap.InvertedIds;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeIndex.Block;
import io.roost.storage.metadata.ChangeSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

final class DiskChangeTest {
  @AutoClose private final DiskFixture disk;

  DiskChangeTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
  }

  @Test
  void readsOnlyTheDirectoryAndWritesOnlyTheChangedPages() {
    SegmentVersion base = disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);
    disk.storeReadBytes.set(0);
    long initialBytes = disk.tier.getStatistics().writtenBytes();
    int[] changedIds = {9, 300 << 16, 2000 << 16};
    SegmentVersion next = disk.publishChange("large", RoaringBitmap.bitmapOf(changedIds));
    disk.followSegment("large");

    assertThat(disk.storeReadBytes.get()).isLessThan(4096);
    assertThat(disk.tier.getStatistics().writtenBytes() - initialBytes).isLessThan(100_000);
    assertThat(disk.countUnansweredIds(next, changedIds) + disk.countMisses(next)).isZero();
    assertThat(disk.countUnansweredIds(base, changedIds) + disk.countMisses(base)).isZero();
  }

  @Test
  void catchesUpWithSeveralVersionsAfterARestart() {
    disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);
    for (int key = 0; key < 5; key++) {
      disk.publishChange("large", RoaringBitmap.bitmapOf(5, ((100 * key) << 16) + 6));
    }
    disk.storeReadCount.set(0);
    disk.startTier(8 * MIB);

    assertThat(disk.storeReadCount).hasValue(1);
    assertThat(disk.countMisses(disk.catalog.get("large"))).isZero();
  }

  @Test
  void derivesItsShareFromTheBlocksOfALargeChange() {
    disk.assignment = DiskFixture.createAssignment(3);
    SegmentVersion base = disk.publishSegment("large", 8192);
    disk.startTier(16 * MIB);
    long missCount = disk.countMisses(base);
    disk.storeReadCount.set(0);
    // Together they exceed the budget of ids, so each must have returned its part.
    for (int i = 0; i < 4; i++) {
      int value = 20_000 + i;
      SegmentVersion next =
          disk.publishChange(
              "large",
              RoaringBitmap.bitmapOf(
                  IntStream.range(0, 1024).map(key -> (key << 16) + value).toArray()));
      List<Block> blocks =
          IntStream.range(0, 128).mapToObj(j -> new Block(8 * j, 8 * j + 7, 8000, 0, 0)).toList();
      disk.changeSets.compute(next, (_, change) -> new ChangeIndex(change.base(), blocks));
      disk.followSegment("large");
      disk.runNextSweep();
    }

    assertThat(disk.storeReadCount).hasValue(4);
    assertThat(disk.countMisses(disk.catalog.get("large")))
        .isPositive()
        .isCloseTo(missCount, within(missCount / 50));
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureDerivesItsShareFromAChangeOfOverAMillionIds() {
    disk.publishSegment("large", 5000);
    disk.startTier(16 * MIB);
    disk.storeReadBytes.set(0);
    SegmentVersion next = disk.publishChange("large", RoaringBitmap.bitmapOf(9));
    List<Block> blocks =
        IntStream.range(0, 132).mapToObj(j -> new Block(j, j, 8000, 0, 0)).toList();
    disk.changeSets.compute(next, (_, change) -> new ChangeIndex(change.base(), blocks));
    disk.followSegment("large");

    assertThat(disk.countMisses(next)).isZero();
    assertThatThrownBy(
            () -> assertThat(disk.storeReadBytes).hasValueLessThan(next.object().length() / 2))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void readsThePagesForWhichAChangeSetIsWrong() {
    SegmentVersion base = disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);
    disk.storeReadBytes.set(0);
    SegmentVersion next = disk.publishChange("large", RoaringBitmap.bitmapOf(9, 300 << 16));
    disk.changeSets.put(next, new ChangeSet(base, InvertedIds.of(IntStream.of(10, 400 << 16))));
    disk.followSegment("large");

    assertThat(disk.storeReadBytes.get()).isBetween(3 * 32_000L, 4 * 32_000L);
    assertThat(disk.countUnansweredIds(next, 9, 10, 300 << 16, 400 << 16)).isZero();
    assertThat(disk.countMisses(next)).isZero();
  }

  /** Pages split, merge, appear and vanish, versions are skipped, and the reader restarts. */
  @Test
  void followsRandomChangesAndLeaksNoSpace() {
    long seed = Long.getLong("roost.seed", System.nanoTime());
    System.out.println("Replay with -Droost.seed=" + seed);
    var random = new SplittableRandom(seed);
    var ids = RoaringBitmap.bitmapOf(random.ints(100_000, 0, 40 << 16).sorted().toArray());
    ids.add(random.ints(20_000).toArray());
    ids.add(50L << 16, 60L << 16);
    disk.publishIds("mixed", ids);
    disk.startTier(16 * MIB);

    for (int i = 0; i < 60; i++) {
      long start = random.nextLong(random.nextBoolean() ? 70L << 16 : 1L << 32);
      RoaringBitmap changedIds =
          switch (random.nextInt(3)) {
            case 0 -> RoaringBitmap.bitmapOf(random.ints(5, 0, 70 << 16).toArray());
            case 1 ->
                RoaringBitmap.bitmapOf(
                    random.ints(9000, 0, 3 << 16).map(id -> id + (int) start).toArray());
            default ->
                disk.getIds(disk.catalog.get("mixed"))
                    .selectRange(start, Math.min(1L << 32, start + (9 << 16)));
          };
      SegmentVersion version = disk.publishChange("mixed", changedIds);
      if (random.nextInt(8) == 0) {
        disk.startTier(16 * MIB);
      } else if (random.nextInt(4) == 0) {
        continue;
      }
      disk.advanceClock(Duration.ofSeconds(random.nextInt(3)));
      disk.followSegment("mixed");
      assertThat(disk.countMisses(version)).isZero();
      assertThat(disk.countUnansweredIds(version, changedIds.toArray())).isZero();
    }
    assertThat(disk.tier.getStatistics().failureCounts()).isEmpty();
    disk.catalog.clear();
    disk.runNextSweep();
    assertThat(disk.tier.getStatistics().usedBytes()).isZero();
  }
}
