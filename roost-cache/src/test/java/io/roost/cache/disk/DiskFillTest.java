package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.storage.SegmentVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DiskFillTest {
  @AutoClose private final DiskFixture disk;

  DiskFillTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
  }

  @Test
  void fillsSegmentsWithoutChecksInLargeReads() {
    SegmentVersion small = disk.publishSegment("small", 64);
    SegmentVersion empty = disk.publishSegment("empty", 0);
    SegmentVersion large = disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);

    assertThat(disk.storeReadCount).hasValue(1 + 1 + 4);
    assertThat(List.of(small, empty, large)).allMatch(version -> disk.countMisses(version) == 0);
    assertThat(disk.tier.getStatistics().failureCounts()).isEmpty();
  }

  @Test
  void servesAScanReadThatSpansTwoFiles() {
    SegmentVersion version = disk.publishSegment("large", 3000);
    disk.startTier(8 * MIB);
    List<PageEntry> pages =
        disk.listPageRequests(version).subList(30, 90).stream()
            .map(request -> request.pages().getFirst())
            .toList();

    assertThat(disk.isServedByDisk(new PageRequest(version, pages, Priority.SCAN))).isTrue();
  }

  @Test
  void holdsExactlyItsShareAndFollowsTheAssignment() {
    SegmentVersion version = disk.publishSegment("large", 6000);
    disk.assignment = DiskFixture.createAssignment(2);
    disk.startTier(8 * MIB);

    var roles = disk.assignment.getRoles("large", version.chooseLayout());
    for (PageRequest request : disk.listPageRequests(version)) {
      PageEntry page = request.pages().getFirst();
      assertThat(disk.isServedByDisk(request))
          .isEqualTo(roles.getRole(page.firstKey(), page.lastKey()) == Role.REPLICA);
    }
    assertThat(disk.sumFileLengths()).isBetween(MIB / 4, 5 * MIB);

    disk.assignment = DiskFixture.createAssignment(1);
    disk.advanceClock(DiskFiller.PLAN_INTERVAL.dividedBy(2));
    disk.finishFill();
    assertThat(disk.countMisses(version)).isZero();
    assertThat(disk.tier.getStatistics().writtenBytes()).isLessThan(6 * MIB);
  }

  @Test
  void aRestartReusesCurrentFilesAndDeletesTheOthers() {
    SegmentVersion current = disk.publishSegment("current", 3000);
    SegmentVersion replaced = disk.publishSegment("changed", 64);
    disk.startTier(8 * MIB);
    SegmentVersion successor = disk.publishSegment("changed", 64);
    disk.storeReadCount.set(0);
    disk.startTier(8 * MIB);
    IntStream.range(0, FillPlan.MAX_UNLISTED_COUNT).forEach(_ -> disk.runNextPlan());

    assertThat(disk.storeReadCount).hasValue(1);
    assertThat(disk.countMisses(current) + disk.countMisses(successor)).isZero();
    assertThat(disk.listFiles(replaced)).isEmpty();
  }

  @Test
  void aRestartAppliesALowerLimit() {
    SegmentVersion small = disk.publishSegment("small", 64);
    disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);
    disk.startTier(2 * MIB);

    assertThat(disk.sumFileLengths()).isLessThan(2 * MIB);
    assertThat(disk.countMisses(small)).isZero();
  }

  @Test
  void keepsItsFilesWhileTheCatalogIsUnavailable() {
    SegmentVersion version = disk.publishSegment("small", 64);
    disk.startTier(MIB);
    disk.isCatalogFresh = false;
    disk.startTier(MIB);
    IntStream.range(0, 10).forEach(_ -> disk.runNextPlan());

    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void aNewVersionDisplacesItsPredecessorWithoutAPlan() {
    disk.publishSegment("changed", 600);
    SegmentVersion other = disk.publishSegment("other", 1000);
    disk.startTier(2 * MIB);
    SegmentVersion successor = disk.publishSegment("changed", 600);
    disk.tier.onNewVersion(successor);
    disk.finishFill();

    assertThat(disk.countMisses(successor) + disk.countMisses(other)).isZero();
    assertThat(disk.sumFileLengths()).isLessThan(2 * MIB);
  }

  @Test
  void limitsTheReloadsOfOneSegment() {
    disk.startTier(8 * MIB);
    for (int i = 0; i < 20; i++) {
      disk.tier.onNewVersion(disk.publishSegment("busy", 8));
      disk.finishFill();
    }
    assertThat(disk.storeReadCount).hasValue(DiskFiller.MAX_RELOAD_COUNT);

    disk.runNextPlan();
    assertThat(disk.countMisses(disk.catalog.get("busy"))).isZero();
  }

  @Test
  void evictsOnlyForClearlyMoreHitsPerByte() {
    SegmentVersion first = disk.publishSegment("first", 800);
    SegmentVersion second = disk.publishSegment("second", 800);
    disk.probeRates.put("first", 10.0);
    disk.startTier(MIB);
    disk.probeRates.put("second", 15.0);
    disk.runNextPlan();
    assertThat(disk.countMisses(first)).isZero();

    disk.probeRates.put("second", 30.0);
    disk.runNextPlan();
    assertThat(disk.countMisses(second)).isZero();
    assertThat(disk.listFiles(first)).isEmpty();
  }

  @Test
  void aFullTierStopsReadingTheStore() {
    List.of("a", "b", "c").forEach(name -> disk.publishSegment(name, 3000));
    disk.startTier(6 * MIB);
    disk.runNextPlan();
    disk.storeReadCount.set(0);
    IntStream.range(0, 5).forEach(_ -> disk.runNextPlan());

    assertThat(disk.storeReadCount).hasValue(0);
    assertThat(disk.sumFileLengths()).isBetween(4 * MIB, 6 * MIB);
  }

  @Test
  void limitsTheWriteRate() {
    IntStream.range(0, 20).forEach(index -> disk.publishSegment("segment-" + index, 256));
    disk.writeBytesPerSecond = MIB;
    disk.startTier(8 * MIB);

    assertThat(disk.getElapsedTime()).isBetween(Duration.ofMillis(4750), Duration.ofMillis(5250));
  }

  @Test
  void limitsTheIndex() {
    IntStream.range(0, 20).forEach(index -> disk.publishSegment("segment-" + index, 8));
    disk.indexBytes = 7 * Extent.HEAP_BYTES;
    disk.startTier(8 * MIB);

    assertThat(disk.tier.getStatistics().fileCount()).isEqualTo(7);
  }
}
