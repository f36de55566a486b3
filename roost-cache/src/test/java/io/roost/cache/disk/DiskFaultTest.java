package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.roost.bitmap.CorruptDataException;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Every read and answer in these tests is also compared with the stored object. */
final class DiskFaultTest {
  private static final int BLOCK = DiskBlock.LENGTH;

  @AutoClose private final DiskFixture disk;
  private final Path directory;
  private final SegmentVersion version;

  DiskFaultTest(@TempDir Path directory) {
    this.directory = directory;
    disk = new DiskFixture(directory);
    version = disk.publishSegment("large", 2200);
  }

  @Test
  void replacesABlockWithAFlippedBit() throws IOException {
    damageFile(bytes -> {
      bytes[100_000] ^= 1;
      return bytes;
    });
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  @Test
  void answersNothingFromABlockWithAnyFlippedByte() {
    var run = new BlockRun(7, 10, 20, 3, 1, 0);
    MemorySegment block = DiskBlock.allocateBlocks(1);
    DiskBlock.setPositions(block, 10, 20);
    DiskBlock.sealBlock(block, 3, 7);
    DiskBlock.verifyBlock(block, 3, run, 10, 20);

    for (int offset = 0; offset < BLOCK; offset++) {
      block.set(JAVA_BYTE, offset, (byte) ~block.get(JAVA_BYTE, offset));
      assertThatExceptionOfType(CorruptDataException.class)
          .isThrownBy(() -> DiskBlock.verifyBlock(block, 3, run, 15, 15));
      block.set(JAVA_BYTE, offset, (byte) ~block.get(JAVA_BYTE, offset));
    }
    assertThatExceptionOfType(CorruptDataException.class)
        .isThrownBy(() -> DiskBlock.verifyBlock(block, 3, run, 15, 21));
  }

  @Test
  void replacesATornWriteAfterARestart() throws IOException {
    damageFile(bytes -> Arrays.copyOf(Arrays.copyOf(bytes, 66_048), bytes.length));
    disk.startTier(8 * MIB);
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  @Test
  void replacesATruncatedFile() throws IOException {
    damageFile(bytes -> Arrays.copyOf(bytes, 70_001));
    assertFallbackAndRecovery(DiskFailure.READ);
  }

  @Test
  void rejectsValidBlocksAtAnotherOffset() throws IOException {
    damageFile(bytes -> Arrays.copyOfRange(bytes, BLOCK, bytes.length + BLOCK));
    assertThat(disk.countUnansweredIds(version, disk.listSampleIds(version)))
        .isEqualTo(disk.listSampleIds(version).length);
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  /** A power loss can keep the index and lose the writes of blocks, or the reverse. */
  @Test
  void rejectsValidBlocksOfAnotherVersionAtTheSameOffset() throws IOException {
    disk.startTier(3 * MIB);
    byte[] oldBlocks = Files.readAllBytes(disk.getFirstFile());
    disk.catalog.clear();
    disk.runNextSweep();
    SegmentVersion next = disk.publishSegment("large", 2200);
    disk.startTier(3 * MIB);
    Files.write(disk.getFirstFile(), oldBlocks);

    assertThat(disk.countUnansweredIds(next, disk.listSampleIds(next)))
        .isEqualTo(disk.listSampleIds(next).length);
  }

  @Test
  void aProbeDuringTheIndexReplayCountsNoCorruption() throws IOException {
    Path log = disk.fileDirectory.resolve(BlockStore.LOG_NAME);
    disk.startTier(3 * MIB);
    disk.openTier(3 * MIB);
    byte[] firstRecords = Files.readAllBytes(log);
    disk.catalog.clear();
    disk.runNextSweep();
    disk.publishSegment("successor", 2200);
    disk.startTier(3 * MIB);
    disk.openTier(3 * MIB);
    int[] ids = disk.listSampleIds(version);
    assertThat(firstRecords).isNotEmpty();
    assertThat(Files.readAllBytes(log)).startsWith(firstRecords);
    assertThat(disk.countUnansweredIds(version, ids)).isEqualTo(ids.length);
    assertThat(disk.tier.getStatistics().failureCounts()).doesNotContainKey(DiskFailure.CORRUPT);

    // A record with a valid checksum and a partial run throws, which leaves the replay unfinished
    // after firstRecords, without a second thread.
    disk.close();
    byte[] partialRecord = new byte[2 * Long.BYTES + 1];
    Files.write(
        log,
        ByteBuffer.allocate(firstRecords.length + 2 * Integer.BYTES + partialRecord.length)
            .put(firstRecords)
            .putInt(partialRecord.length)
            .putInt(DiskBlock.computeChecksum(MemorySegment.ofArray(partialRecord)))
            .put(partialRecord)
            .array());
    assertThatExceptionOfType(BufferUnderflowException.class)
        .isThrownBy(() -> disk.openTier(3 * MIB));
    assertThat(disk.countUnansweredIds(version, ids)).isEqualTo(ids.length);

    assertThat(disk.tier.getStatistics().failureCounts()).doesNotContainKey(DiskFailure.CORRUPT);
  }

  @Test
  void losesOnlyTheRecordsFromADamagedOneOn() throws IOException {
    IntStream.range(0, 20).forEach(i -> disk.publishIds("tiny-" + i, RoaringBitmap.bitmapOf(i)));
    disk.startTier(8 * MIB);
    disk.close();
    Path log = disk.fileDirectory.resolve(BlockStore.LOG_NAME);
    byte[] bytes = Files.readAllBytes(log);
    bytes[bytes.length - 9] ^= 1;
    Files.write(log, bytes);
    disk.openTier(8 * MIB);
    assertThat(disk.tier.getStatistics().objectCount()).isEqualTo(20);

    disk.finishFill();
    disk.openTier(8 * MIB);
    assertThat(disk.catalog.values()).allMatch(stored -> disk.countMisses(stored) == 0);
  }

  @Test
  void keepsTheIndexLogShort() throws IOException {
    disk.publishSegment("large", 160);
    for (int i = 0; i < 200; i++) {
      SegmentVersion next = disk.publishChange("large", RoaringBitmap.bitmapOf(i));
      if (i % 50 == 0) {
        disk.startTier(MIB);
      }
      disk.advanceClock(Duration.ofSeconds(1));
      disk.followSegment(next.segment());
    }
    disk.openTier(MIB);

    assertThat(Files.size(disk.fileDirectory.resolve(BlockStore.LOG_NAME))).isLessThan(MIB / 32);
    assertThat(disk.countMisses(disk.catalog.get("large"))).isZero();
  }

  @Test
  void keepsBlocksThatAPeerDescribesWrongly() {
    disk.startTier(8 * MIB);
    PageEntry page = disk.listPageRequests(version).getFirst().pages().getFirst();
    var wrong = new PageEntry(0, 100, page.offset(), page.length(), page.checksum());

    assertThat(disk.isServedByDisk(new PageRequest(version, List.of(wrong), Priority.CHECK)))
        .isFalse();
    disk.finishFill();
    assertThat(disk.tier.getStatistics().failureCounts()).isEmpty();
  }

  @Test
  void recoversFromReadErrors() {
    disk.startTier(8 * MIB);
    disk.readFault =
        () -> {
          throw new IOException("Input/output error");
        };
    assertFallbackAndRecovery(DiskFailure.READ);
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner() throws IOException {
    Files.createDirectories(disk.fileDirectory);
    Files.setPosixFilePermissions(disk.fileDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    disk.startTier(8 * MIB);

    assertThat(Files.getPosixFilePermissions(disk.fileDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void writesNothingToADirectoryOfAnotherUser() throws IOException {
    Files.createDirectories(disk.fileDirectory);
    assumeThatCode(() -> Files.setAttribute(disk.fileDirectory, "unix:uid", 1))
        .doesNotThrowAnyException();
    disk.startTier(8 * MIB);

    assertThat(disk.fileDirectory).isEmptyDirectory();
    assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.DIRECTORY);
  }

  @Test
  void recreatesADeletedDirectory() throws IOException {
    disk.startTier(8 * MIB);
    for (File file : disk.fileDirectory.toFile().listFiles()) {
      Files.delete(file.toPath());
    }
    Files.delete(disk.fileDirectory);
    disk.runNextSweep();
    assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.DIRECTORY);

    disk.openTier(8 * MIB);
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void resumesAfterAFailedWrite() {
    var writeCount = new AtomicInteger();
    disk.writeFault =
        () -> {
          if (writeCount.incrementAndGet() == 3) {
            throw new IOException("No space left on device");
          }
        };
    disk.startTier(8 * MIB);
    assertFallbackAndRecovery(DiskFailure.WRITE);
  }

  @Test
  void bypassesADiskThatHangs() {
    disk.startTier(8 * MIB);
    var resumption = new CompletableFuture<Void>();
    var readCount = new AtomicInteger();
    disk.readFault =
        () -> {
          readCount.incrementAndGet();
          disk.advanceClock(ReadPool.TIMEOUT.multipliedBy(2));
          resumption.join();
        };
    try {
      for (int id = 0; id < 10; id++) {
        assertThat(disk.countUnansweredIds(version, id)).isOne();
      }
      assertThat(readCount).hasValue(DiskTier.PROBE_WORKER_COUNT);
      assertThat(disk.tier.holdsKeys(version, 0, 0)).isFalse();
      assertThat(disk.listPageRequests(version)).noneMatch(disk::isServedByDisk);
      assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.TIMEOUT);
      disk.readFault = () -> {};
    } finally {
      resumption.complete(null);
    }
    assertTimeoutPreemptively(
        Duration.ofSeconds(30),
        () -> {
          while (disk.countMisses(version) > 0) {
            Thread.sleep(1);
          }
        });
  }

  @Test
  void answersAReadThatAPauseOfTheProcessDelays() {
    disk.startTier(8 * MIB);
    disk.readFault =
        () -> {
          disk.advanceClock(ReadPool.TIMEOUT.dividedBy(2));
          // Lets the timer see the delay.
          LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
        };

    assertThat(disk.countUnansweredIds(version, 1)).isZero();
    assertThat(disk.tier.getStatistics().failureCounts()).isEmpty();
  }

  @Test
  void endsAReadThatHangsWhenItCloses() {
    disk.startTier(8 * MIB);
    var start = new CompletableFuture<Void>();
    var resumption = new CompletableFuture<Void>();
    disk.readFault =
        () -> {
          start.complete(null);
          resumption.join();
        };
    try {
      var answers = disk.tier.probeIds(version, new int[] {1}, true).answers();
      start.join();
      assertTimeoutPreemptively(Duration.ofSeconds(30), disk.tier::close);
      assertThat(answers.join()).containsExactly(PageStore.NOT_CACHED);
    } finally {
      resumption.complete(null);
    }
  }

  @Test
  void leavesTheReserveIfAnotherProgramWritesDuringTheFill() {
    SegmentVersion other = disk.publishSegment("other", 5000);
    disk.writeFault = () -> disk.fileSystemBytes = (64 + 3) * MIB;
    disk.startTier(8 * MIB);
    assertThat(disk.sumFileLengths()).isBetween(2 * MIB, 3 * MIB + 65_536);

    disk.writeFault = () -> {};
    disk.fileSystemBytes = (64 + 1) * MIB;
    disk.runNextSweep();
    assertThat(disk.sumFileLengths()).isLessThan(MIB + 65_536);

    disk.fileSystemBytes = 1024 * MIB;
    assertFallbackAndRecovery(DiskFailure.FULL);
    assertThat(disk.countMisses(other)).isZero();
  }

  @Test
  void shrinksItsFilesIfTheFileSystemFilledWhileItWasStopped() {
    disk.publishSegment("other", 5000);
    disk.startTier(8 * MIB);
    assertThat(disk.sumFileLengths()).isGreaterThan(2 * MIB);

    disk.fileSystemBytes = (64 + 1) * MIB;
    disk.openTier(8 * MIB);
    assertThat(disk.sumFileLengths()).isLessThan(MIB + 65_536);
  }

  @Test
  void waitsForADirectoryThatAnotherReaderUses() {
    try (var other = new DiskFixture(directory)) {
      SegmentVersion otherVersion = other.publishSegment("other", 64);
      other.startTier(MIB);
      disk.startTier(8 * MIB);
      IntStream.range(0, 5).forEach(_ -> disk.runNextSweep());

      assertThat(other.countMisses(otherVersion)).isZero();
    }
    assertFallbackAndRecovery(DiskFailure.DIRECTORY);
  }

  @Test
  void replacesTheBlocksOfAnotherStoreWithEqualNamesAndNumbers() {
    try (var other = new DiskFixture(directory)) {
      other.publishSegment("large", 2000);
      other.startTier(3 * MIB);
    }
    disk.openTier(3 * MIB);
    assertThat(disk.hasObject(version)).isFalse();

    disk.finishFill();
    disk.runNextSweep();
    assertThat(disk.countMisses(version)).isZero();
    assertThat(disk.sumFileLengths()).isLessThan(3 * MIB);
  }

  @Test
  void deletesTheFilesOfTheEarlierLayoutAndNoOthers() throws IOException {
    String name = "0000002a-00000000000000ff-%d-9.extent";
    Files.createDirectories(disk.fileDirectory);
    Path extent = Files.writeString(disk.fileDirectory.resolve(name.formatted(0)), "text");
    Path outside = Files.writeString(directory.resolve(name.formatted(7)), "text");
    List<Path> files =
        List.of(
            outside,
            Files.writeString(disk.fileDirectory.resolve("notes.extent"), "text"),
            Files.createSymbolicLink(disk.fileDirectory.resolve(name.formatted(7)), outside),
            Files.createSymbolicLink(disk.getFirstFile(), outside));
    disk.startTier(MIB);
    disk.runNextSweep();

    assertThat(extent).doesNotExist();
    assertThat(files).allSatisfy(file -> assertThat(file).hasContent("text"));
  }

  @Test
  void writesOnlyWithDirectIo() throws IOException {
    var files = new BlockFiles();
    var opened = new DiskDirectory(directory);
    opened.acquireLock();
    try {
      files.openFiles(opened);
      assertThatIOException()
          .isThrownBy(() ->
              files.writeBlocks(
                  List.of(new BlockFiles.Transfer(0, DiskBlock.allocateBlocks(1).asSlice(0, 100)))))
          .withMessageContaining("block size");
    } finally {
      files.closeFiles();
      opened.closeFiles();
    }
  }

  private void damageFile(UnaryOperator<byte[]> change) throws IOException {
    disk.startTier(8 * MIB);
    Files.write(disk.getFirstFile(), change.apply(Files.readAllBytes(disk.getFirstFile())));
  }

  private void assertFallbackAndRecovery(DiskFailure expectedFailure) {
    assertThat(disk.countMisses(version)).isPositive();
    disk.readFault = () -> {};
    disk.runNextSweep();

    assertThat(disk.tier.getStatistics().failureCounts()).containsKey(expectedFailure);
    assertThat(disk.countMisses(version)).isZero();
  }
}
