package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/**
 * Runs random publishes, restores, placements, crashes and delayed reads on a disk that is too
 * small. The model is each version's set of ids: any read may miss, and none may differ from it.
 * {@code -Droost.seedCount} runs more sequences.
 */
final class DiskModelTest {
  private static final int OPERATION_COUNT = 120;
  private static final int SEGMENT_COUNT = 8;
  private static final int KEY_COUNT = 256;

  @AutoClose private final DiskFixture disk;
  private final List<SegmentVersion> versions = new ArrayList<>();

  /**
   * Earlier contents of the log and the blocks, which a power loss may leave in any combination.
   */
  private final Map<Path, byte[]> staleFiles = new HashMap<>();

  private SplittableRandom random = new SplittableRandom(0);

  DiskModelTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
  }

  static LongStream listSeeds() {
    return LongStream.iterate(Long.getLong("roost.seed", System.nanoTime()), seed -> seed + 1)
        .limit(Long.getLong("roost.seedCount", 2));
  }

  @ParameterizedTest(name = "-Droost.seed={0}")
  @MethodSource("listSeeds")
  void answersLikeTheModelAndRecoversCompletely(long seed) throws IOException {
    random = new SplittableRandom(seed);
    IntStream.range(0, SEGMENT_COUNT).forEach(_ -> publishVersion());
    disk.startTier(MIB);

    for (int i = 0; i < OPERATION_COUNT; i++) {
      switch (random.nextInt(10)) {
        case 0 -> saveFiles();
        case 1 -> restartAfterPowerLoss();
        case 2, 3 -> readWhileBlocksAreReused();
        default -> changeState();
      }
      readVersion(selectVersion(), random.nextLong());
      assertBlockCounts();
    }

    disk.assignment = DiskFixture.createAssignment(1);
    disk.startTier(32 * MIB);
    // Damage is found only by reading it, and a read ends at the first damaged block.
    for (int i = 0; i < 50 && countCatalogMisses() > 0; i++) {
      disk.runNextSweep();
    }
    assertThat(countCatalogMisses()).isZero();
    disk.catalog.clear();
    IntStream.range(0, 2).forEach(_ -> disk.runNextSweep());
    assertThat(disk.tier.getStatistics().usedBytes()).isZero();
    assertThat(disk.tier.getStatistics().objectCount()).isZero();
    assertThat(disk.tier.getStatistics().failureCounts()).doesNotContainKey(DiskFailure.WRITE);
    // JUnit retains each instance until the last seed has run.
    disk.removeObjects();
    staleFiles.clear();
  }

  private void changeState() {
    switch (random.nextInt(8)) {
      case 0 -> {
        int readerCount = 1 + random.nextInt(4);
        disk.assignment =
            DiskFixture.createAssignment(
                readerCount, new PartitionScheme(0, 16 + 4, 16).withLocalSpan(KEY_COUNT));
      }
      case 1 -> disk.setRate(selectSegment(), (float) Math.pow(10, random.nextInt(6)));
      case 2 -> {
        String segment = selectSegment();
        disk.catalog.remove(segment);
        disk.tier.onSegmentChange(segment);
      }
      case 3 -> disk.writeThrough(selectRequest(selectVersion(), random));
      default -> disk.tier.onSegmentChange(publishVersion().segment());
    }
    for (int count = random.nextInt(12); count > 0; count--) {
      disk.advanceClock(Duration.ofMillis(random.nextInt(4) == 0 ? 4000 : 10));
      disk.filler.runStep();
    }
  }

  /** After a restore of the store, a version's number names other ids. */
  private SegmentVersion publishVersion() {
    String segment = selectSegment();
    SegmentVersion latest = disk.catalog.get(segment);
    SegmentVersion version;
    if (latest == null || random.nextInt(4) == 0) {
      version = disk.publishIds(segment, createIds());
    } else if (random.nextInt(4) == 0) {
      // Other ids in the same chunks, so that the positions of the blocks are equal too.
      var ids = RoaringBitmap.bitmapOf(disk.getIds(latest).stream().map(id -> id ^ 1).toArray());
      version = disk.publishIds(segment, latest.version(), ids);
    } else {
      int[] changedIds = random.ints(1 + random.nextInt(4), 0, KEY_COUNT << 16).toArray();
      version = disk.publishChange(segment, RoaringBitmap.bitmapOf(changedIds));
    }
    versions.add(version);
    return version;
  }

  /** Returns up to 400 KiB of sparse ids, bitmaps and runs. */
  private RoaringBitmap createIds() {
    int idCount = 1 << random.nextInt(8, 18);
    var ids = RoaringBitmap.bitmapOfUnordered(random.ints(idCount, 0, KEY_COUNT << 16).toArray());
    for (int count = random.nextInt(3); count > 0; count--) {
      int firstId = random.nextInt(KEY_COUNT - 4) << 16;
      ids.add(random.ints(6000, firstId, firstId + (1 << 16)).toArray());
      ids.add(firstId + 70_000L, firstId + 70_000L + random.nextInt(5000));
    }
    return ids;
  }

  private void saveFiles() throws IOException {
    for (Path file :
        List.of(disk.fileDirectory.resolve(BlockStore.LOG_NAME), disk.getFirstFile())) {
      staleFiles.put(file, Files.readAllBytes(file));
    }
  }

  /** Each sector keeps its new or its stale bytes, and a file may lose its end. */
  private void restartAfterPowerLoss() throws IOException {
    disk.close();
    for (Path file : staleFiles.keySet().stream().sorted().toList()) {
      byte[] stale = staleFiles.get(file);
      byte[] bytes = Files.readAllBytes(file);
      switch (random.nextInt(5)) {
        case 0 -> bytes = stale;
        case 1 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
        case 2 -> {
          for (int end = 512; end <= Math.min(bytes.length, stale.length); end += 512) {
            if (random.nextInt(8) == 0) {
              System.arraycopy(stale, end - 512, bytes, end - 512, 512);
            }
          }
        }
        default -> {}
      }
      Files.write(file, bytes);
    }
    disk.openTier(MIB + random.nextInt(2) * MIB / 2);
    versions.forEach(version -> disk.countUnansweredIds(version, disk.listSampleIds(version)));
  }

  /** Holds the first device read, whose blocks were already chosen, while the disk changes. */
  private void readWhileBlocksAreReused() {
    SegmentVersion version = selectVersion();
    var started = new CompletableFuture<Void>();
    var resumed = new CompletableFuture<Void>();
    disk.readFault =
        () -> {
          if (started.complete(null)) {
            resumed.join();
          }
        };
    long seed = random.nextLong();
    var read =
        CompletableFuture.runAsync(() -> readVersion(version, seed), Thread::startVirtualThread);
    CompletableFuture.anyOf(started, read).join();
    disk.readFault = () -> {};
    try {
      disk.filler.store.index.removeRuns(ObjectId.of(version), _ -> true);
      IntStream.range(0, 3).forEach(_ -> changeState());
    } finally {
      resumed.complete(null);
    }
    read.join();
  }

  private void readVersion(SegmentVersion version, long seed) {
    var readRandom = new SplittableRandom(seed);
    if (readRandom.nextBoolean()) {
      var _ = disk.isServedByDisk(selectRequest(version, readRandom));
    } else {
      disk.countUnansweredIds(version, disk.listSampleIds(version));
    }
  }

  private RangeRequest selectRequest(SegmentVersion version, SplittableRandom source) {
    List<PageRequest> pages = disk.listPageRequests(version);
    return pages.isEmpty() || source.nextBoolean()
        ? new DirectoryRequest(version, CachedVersion.isReadWhole(version), Priority.SCAN)
        : new PageRequest(version, pages.get(source.nextInt(pages.size())).pages(), Priority.SCAN);
  }

  /** The used blocks and the histogram of ranks must equal a count of the runs. */
  private void assertBlockCounts() {
    DiskIndex index = disk.filler.store.index;
    var usedBlocks = new BitSet();
    long[] blockCounts = new long[VersionShare.RANK_COUNT];
    index.forEachObject(object -> {
      long endPosition = 0;
      for (BlockRun run : object.getRuns()) {
        assertThat(run.firstPosition()).isBetween(endPosition, run.lastPosition());
        endPosition = run.lastPosition() + 1;
        usedBlocks.set(run.firstBlock(), run.getEndBlock());
        blockCounts[run.rank()] += Math.max(1, run.blockCount());
      }
    });
    assertThat(index.blocks.getUsedCount()).isEqualTo(usedBlocks.cardinality());
    assertThat(usedBlocks.length()).isLessThanOrEqualTo(disk.filler.store.getCapacityBlocks());
    assertThat(IntStream.range(0, blockCounts.length).mapToLong(index::getBlockCount).toArray())
        .isEqualTo(blockCounts);
  }

  private long countCatalogMisses() {
    return disk.catalog.values().stream().mapToLong(disk::countMisses).sum();
  }

  private String selectSegment() {
    return "segment-" + random.nextInt(SEGMENT_COUNT);
  }

  /** Prefers recent versions, which are likely on disk. */
  private SegmentVersion selectVersion() {
    return versions.get(versions.size() - 1 - random.nextInt(Math.min(versions.size(), 10)));
  }
}
