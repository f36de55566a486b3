package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.roost.storage.SegmentVersion;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Every read in these tests is also compared with the stored object. */
final class DiskFaultTest {
  @AutoClose private final DiskFixture disk;
  private final Path directory;
  private final SegmentVersion version;

  DiskFaultTest(@TempDir Path directory) {
    this.directory = directory;
    disk = new DiskFixture(directory);
    version = disk.publishSegment("large", 4200);
  }

  @Test
  void replacesAFileWithAFlippedBit() throws IOException {
    damageFile(bytes -> {
      bytes[100_000] ^= 1;
      return bytes;
    });
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  @Test
  void replacesATornWriteAfterARestart() throws IOException {
    damageFile(bytes -> Arrays.copyOf(Arrays.copyOf(bytes, 65_536), bytes.length));
    disk.startTier(8 * MIB);
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  @Test
  void replacesATruncatedFile() throws IOException {
    damageFile(bytes -> Arrays.copyOf(bytes, 70_001));
    assertFallbackAndRecovery(DiskFailure.READ);
  }

  @Test
  void rejectsValidPagesAtAnotherOffset() throws IOException {
    disk.startTier(8 * MIB);
    List<Path> files = disk.listFiles(version);
    Files.copy(files.get(0), files.get(1), REPLACE_EXISTING);
    assertFallbackAndRecovery(DiskFailure.CORRUPT);
  }

  @Test
  void recoversFromReadErrors() {
    disk.startTier(8 * MIB);
    disk.opener =
        (_, _) -> {
          throw new IOException("Input/output error");
        };
    assertFallbackAndRecovery(DiskFailure.READ);
  }

  @Test
  void restrictsAnExistingDirectoryToItsOwner() throws IOException {
    Files.createDirectories(disk.extentDirectory);
    Files.setPosixFilePermissions(
        disk.extentDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    disk.startTier(8 * MIB);

    assertThat(Files.getPosixFilePermissions(disk.extentDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void writesNothingToADirectoryOfAnotherUser() throws IOException {
    Files.createDirectories(disk.extentDirectory);
    assumeThatCode(() -> Files.setAttribute(disk.extentDirectory, "unix:uid", 1))
        .doesNotThrowAnyException();
    disk.startTier(8 * MIB);

    assertThat(disk.extentDirectory).isEmptyDirectory();
    assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.DIRECTORY);
  }

  @Test
  void recreatesADeletedDirectory() throws IOException {
    disk.startTier(8 * MIB);
    for (File file : disk.extentDirectory.toFile().listFiles()) {
      Files.delete(file.toPath());
    }
    Files.delete(disk.extentDirectory);
    assertFallbackAndRecovery(DiskFailure.DIRECTORY);
  }

  @Test
  void deletesThePartialFileOfAFailedWrite() {
    var writeCount = new AtomicInteger();
    disk.opener =
        (file, options) -> {
          if (List.of(options).contains(StandardOpenOption.CREATE_NEW)
              && writeCount.incrementAndGet() == 2) {
            Files.write(file, new byte[8192]);
            throw new IOException("No space left on device");
          }
          return FileChannel.open(file, options);
        };
    disk.startTier(8 * MIB);
    disk.runNextPlan();

    assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.WRITE);
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void bypassesADiskThatHangs() {
    disk.startTier(8 * MIB);
    var resumption = new CompletableFuture<Void>();
    var openCount = new AtomicInteger();
    disk.opener =
        (file, options) -> {
          if (openCount.incrementAndGet() == 1) {
            disk.advanceClock(DiskTier.CHECK_TIMEOUT.multipliedBy(2));
            resumption.join();
          }
          return FileChannel.open(file, options);
        };
    assertThat(disk.listPageRequests(version)).noneMatch(disk::isServedByDisk);
    assertThat(openCount).hasValue(1);
    assertThat(disk.tier.getStatistics().failureCounts()).containsOnlyKeys(DiskFailure.TIMEOUT);

    resumption.complete(null);
    disk.advanceClock(ReadPool.BYPASS_DURATION);
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void leavesTheReserveIfAnotherProgramWritesBetweenPlans() {
    disk.opener =
        (file, options) -> {
          if (List.of(options).contains(StandardOpenOption.CREATE_NEW)) {
            disk.maxUsableBytes = 64 * MIB;
          }
          return FileChannel.open(file, options);
        };
    disk.startTier(8 * MIB);
    assertThat(disk.listFiles(version)).hasSize(1);

    disk.opener = FileChannel::open;
    disk.maxUsableBytes = Long.MAX_VALUE;
    disk.runNextPlan();
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void closesWhileAReadHangs() {
    disk.startTier(8 * MIB);
    var resumption = new CompletableFuture<Void>();
    var hungChannel =
        new AbstractInterruptibleChannel() {
          void blockInRead() {
            begin();
            disk.advanceClock(DiskTier.CHECK_TIMEOUT.multipliedBy(2));
            resumption.join();
          }

          @Override
          protected void implCloseChannel() {
            resumption.join();
          }
        };
    disk.opener =
        (_, _) -> {
          hungChannel.blockInRead();
          throw new IOException("Input/output error");
        };
    try {
      assertThat(disk.isServedByDisk(disk.listPageRequests(version).getFirst())).isFalse();
      assertTimeoutPreemptively(Duration.ofSeconds(30), disk.tier::close);
    } finally {
      resumption.complete(null);
    }
  }

  @Test
  void waitsForADirectoryThatAnotherReaderUses() {
    try (var other = new DiskFixture(directory)) {
      SegmentVersion otherVersion = other.publishSegment("other", 64);
      other.startTier(MIB);
      disk.startTier(8 * MIB);
      IntStream.range(0, 5).forEach(_ -> disk.runNextPlan());

      assertThat(disk.listFiles(version)).isEmpty();
      assertThat(other.countMisses(otherVersion)).isZero();
    }
    assertFallbackAndRecovery(DiskFailure.DIRECTORY);
  }

  @Test
  void replacesTheFilesOfAnotherStore() {
    try (var other = new DiskFixture(directory)) {
      other.publishSegment("large", 4000);
      other.startTier(5 * MIB);
    }
    disk.startTier(5 * MIB);

    assertThat(disk.countMisses(version)).isZero();
    assertThat(disk.sumFileLengths()).isLessThan(5 * MIB);
  }

  @Test
  void staysWithinItsLimitWhenFilesAreRenamed() throws IOException {
    disk.startTier(5 * MIB);
    for (Path file : disk.listFiles(version)) {
      Files.move(file, file.resolveSibling("0000" + file.getFileName().toString().substring(4)));
    }
    SegmentVersion next = disk.publishSegment("large", 4200);
    for (int i = 0; i < 2; i++) {
      disk.runNextPlan();
      assertThat(disk.sumFileLengths()).isLessThan(5 * MIB);
    }
    assertThat(disk.countMisses(next)).isZero();
  }

  @Test
  void findsAllMissingFilesWithOneListing() throws IOException {
    SegmentVersion other = disk.publishSegment("other", 64);
    disk.startTier(8 * MIB);
    Files.delete(disk.listFiles(version).getFirst());
    Files.delete(disk.listFiles(other).getFirst());
    assertThat(disk.countMisses(other)).isPositive();
    disk.runNextPlan();
    disk.runNextPlan();

    assertThat(disk.countMisses(other)).isZero();
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void leavesFilesThatNoReaderCreated() throws IOException {
    String extentName = new Extent(version, 7, 9).getFileName();
    Files.createDirectories(disk.extentDirectory);
    Path outside = Files.writeString(directory.resolve(extentName), "text");
    List<Path> files =
        List.of(
            outside,
            Files.writeString(disk.extentDirectory.resolve("notes.extent"), "text"),
            Files.createSymbolicLink(disk.extentDirectory.resolve(extentName), outside));
    disk.startTier(MIB);
    IntStream.range(0, 5).forEach(_ -> disk.runNextPlan());

    assertThat(files).allSatisfy(file -> assertThat(file).hasContent("text"));
  }

  @Test
  void opensEveryExtentForDirectIo() {
    disk.opener =
        (file, options) -> {
          if (!file.endsWith("lock") && !List.of(options).contains(ExtentFiles.DIRECT)) {
            throw new IOException("buffered I/O on " + file);
          }
          return FileChannel.open(file, options);
        };
    disk.startTier(8 * MIB);

    assertThat(disk.countMisses(version)).isZero();
  }

  private void damageFile(UnaryOperator<byte[]> change) throws IOException {
    disk.startTier(8 * MIB);
    // The second plan marks the share as complete, which the damage must undo.
    disk.runNextPlan();
    Path file = disk.listFiles(version).getFirst();
    Files.write(file, change.apply(Files.readAllBytes(file)));
  }

  private void assertFallbackAndRecovery(DiskFailure expectedFailure) {
    assertThat(disk.countMisses(version)).isPositive();
    disk.opener = FileChannel::open;
    disk.runNextPlan();

    assertThat(disk.tier.getStatistics().failureCounts()).containsKey(expectedFailure);
    assertThat(disk.countMisses(version)).isZero();
  }
}
