package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.Topology;
import io.roost.storage.SegmentVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

final class DiskFillTest {
  @AutoClose private final DiskFixture disk;

  DiskFillTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
  }

  @Test
  void fillsSegmentsWithoutChecksInLargeReads() {
    SegmentVersion tiny = disk.publishIds("tiny", RoaringBitmap.bitmapOf(7, -1));
    SegmentVersion small = disk.publishSegment("small", 64);
    SegmentVersion large = disk.publishSegment("large", 5000);
    disk.publishSegment("empty", 0);
    disk.startTier(8 * MIB);

    assertThat(disk.storeReadCount).hasValue(1 + 1 + 1 + 6);
    assertThat(List.of(tiny, small, large)).allMatch(version -> disk.countMisses(version) == 0);
    assertThat(List.of(tiny, small))
        .allMatch(
            version -> disk.isServedByDisk(new DirectoryRequest(version, true, Priority.CHECK)));
    assertThat(disk.tier.getStatistics().failureCounts()).isEmpty();
  }

  @Test
  void pausesAfterAStepForTheGivenTime() {
    disk.startTier(8 * MIB);
    long startNanos = System.nanoTime();

    disk.filler.runLoop(_ -> {
      disk.filler.requestStop();
      return 100_000_000;
    });

    assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(100_000_000);
  }

  @Test
  void readsOneBlockForACheckAndAtMostTwoForEachIdOfABatch() {
    SegmentVersion version = disk.publishSegment("large", 3000);
    disk.startTier(8 * MIB);

    assertThat(disk.countUnansweredIds(version, 300 << 16)).isZero();
    assertThat(disk.tier.getStatistics().readBytes()).isEqualTo(4096);
    assertThat(
            disk.countUnansweredIds(version, IntStream.range(0, 99).map(i -> i * 99_999).toArray()))
        .isZero();
    assertThat(disk.tier.getStatistics().readBytes()).isLessThanOrEqualTo(100 * 8192);

    long initialCount = disk.tier.getStatistics().readCount();
    assertThat(
            disk.countUnansweredIds(version, IntStream.range(0, 999).map(i -> i << 14).toArray()))
        .isZero();
    assertThat(disk.tier.getStatistics().readCount() - initialCount).isLessThan(30);
  }

  @Test
  void answersIdsOutsideAnObjectThatItDoesNotHold() {
    disk.startTier(MIB);
    SegmentVersion clustered = disk.publishIds("clustered", RoaringBitmap.bitmapOf(5 << 16));

    assertThat(disk.countUnansweredIds(clustered, 0, 5 << 16, 6 << 16)).isOne();
    assertThat(disk.countUnansweredIds(disk.publishSegment("empty", 0), 0)).isZero();
  }

  @Test
  void servesAScanReadThatSpansTwoFiles() {
    SegmentVersion version = disk.publishSegment("large", 5000);
    disk.startTier(8 * MIB);
    List<PageEntry> pages =
        disk.listPageRequests(version).subList(90, 150).stream()
            .map(request -> request.pages().getFirst())
            .toList();

    assertThat(disk.isServedByDisk(new PageRequest(version, pages, Priority.SCAN))).isTrue();
  }

  @Test
  void holdsItsReplicasAndStandbyCopiesAndFollowsTheAssignment() {
    SegmentVersion version = disk.publishSegment("large", 12_000);
    disk.assignment = DiskFixture.createAssignment(3);
    disk.startTier(16 * MIB);

    for (Role role : Role.values()) {
      assertThat(listRequests(version, role))
          .isNotEmpty()
          .allMatch(request -> disk.isServedByDisk(request) == (role != Role.NONE));
    }

    disk.assignment = DiskFixture.createAssignment(1);
    disk.finishFill();
    assertThat(disk.countMisses(version)).isZero();
    assertThat(disk.tier.getStatistics().writtenBytes()).isLessThan(12 * MIB);
  }

  @Test
  void standbyCopiesWithoutChecksRankBelowAllReplicas() {
    List<SegmentVersion> versions =
        IntStream.range(0, 20).mapToObj(i -> disk.publishSegment("segment-" + i, 256)).toList();
    disk.assignment = DiskFixture.createAssignment(2);
    List<SegmentVersion> standbyCopies =
        versions.stream().filter(version -> listRequests(version, Role.REPLICA).isEmpty()).toList();
    disk.openTier((20 - standbyCopies.size() + 2) * 280L * 1024);
    disk.setRate(standbyCopies.getLast().segment(), 1000);
    disk.finishFill();

    assertThat(versions)
        .filteredOn(version -> !standbyCopies.contains(version))
        .allMatch(version -> disk.countMisses(version) == 0);
    assertThat(disk.countMisses(standbyCopies.getLast())).isZero();
    assertThat(standbyCopies).anyMatch(version -> !disk.hasObject(version));
  }

  @Test
  void aHotStandbyCopyDisplacesAReplicaWithoutChecks() {
    List<SegmentVersion> versions =
        IntStream.range(0, 20).mapToObj(i -> disk.publishSegment("segment-" + i, 256)).toList();
    disk.assignment = DiskFixture.createAssignment(2);
    disk.startTier(MIB);
    SegmentVersion standbyCopy =
        versions.stream()
            .filter(version -> listRequests(version, Role.REPLICA).isEmpty())
            .findAny()
            .orElseThrow();
    disk.setRate(standbyCopy.segment(), 100);
    disk.runNextSweep();

    assertThat(disk.countMisses(standbyCopy)).isZero();
  }

  @Test
  void aFullDiskKeepsOnlyItsOwnIdsOfSmallObjectsThatSpanManyReaders() {
    var ids = RoaringBitmap.bitmapOf(IntStream.range(0, 60_000).map(i -> i * 1100).toArray());
    List<SegmentVersion> versions =
        IntStream.range(0, 40).mapToObj(i -> disk.publishIds("tenant-" + i, ids)).toList();
    disk.assignment =
        DiskFixture.createAssignment(9, new PartitionScheme(0, 16 + 6, 18).withLocalSpan(1024));
    var roles = disk.assignment.getRoles("tenant-0", versions.getFirst().chooseLayout());
    int[] ownIds =
        ids.stream().filter(id -> roles.getRole(id >>> 16, id >>> 16) == Role.REPLICA).toArray();
    disk.startTier(2 * MIB);
    // Each read reserves its whole object, so a disk this small fills in several rounds.
    IntStream.range(0, 20).forEach(_ -> disk.runNextSweep());

    assertThat(ownIds).isNotEmpty();
    assertThat(versions).allMatch(version -> disk.countUnansweredIds(version, ownIds) == 0);
    disk.storeReadCount.set(0);
    IntStream.range(0, 3).forEach(_ -> disk.runNextSweep());
    assertThat(disk.storeReadCount).hasValue(0);
  }

  @Test
  void aRestartReusesCurrentVersionsAndRemovesTheOthers() {
    SegmentVersion current = disk.publishSegment("current", 3000);
    SegmentVersion replaced = disk.publishSegment("changed", 64);
    SegmentVersion deleted = disk.publishSegment("deleted", 64);
    disk.startTier(8 * MIB);
    SegmentVersion successor = disk.publishSegment("changed", 64);
    disk.catalog.remove("deleted");
    disk.storeReadCount.set(0);
    disk.startTier(8 * MIB);
    disk.runNextSweep();

    assertThat(disk.storeReadCount).hasValue(1);
    assertThat(disk.countMisses(current) + disk.countMisses(successor)).isZero();
    assertThat(List.of(replaced, deleted)).noneMatch(disk::hasObject);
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
  void keepsItsDataWhileTheCatalogIsUnavailable() {
    SegmentVersion version = disk.publishSegment("small", 64);
    disk.startTier(MIB);
    disk.isCatalogFresh = false;
    disk.startTier(MIB);
    IntStream.range(0, 10).forEach(_ -> disk.runNextSweep());

    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void aNewVersionTakesTheSpaceOfItsPredecessorAfterTheSwitch() {
    SegmentVersion replaced = disk.publishSegment("changed", 600);
    SegmentVersion other = disk.publishSegment("other", 800);
    disk.startTier(2 * MIB);
    SegmentVersion successor = disk.publishSegment("changed", 600);
    disk.followSegment("changed");
    assertThat(disk.countMisses(replaced)).isZero();

    // Queries that have pinned it keep it for another period.
    disk.advanceClock(FillPlan.RETIREMENT_DELAY);
    disk.finishFill();
    assertThat(disk.hasObject(replaced)).isTrue();

    disk.advanceClock(FillPlan.RETIREMENT_DELAY);
    disk.finishFill();
    assertThat(disk.countMisses(successor) + disk.countMisses(other)).isZero();
    assertThat(disk.sumFileLengths()).isLessThan(2 * MIB);
  }

  @Test
  void evictsOnlyForClearlyMoreHitsPerByte() {
    SegmentVersion first = disk.publishSegment("first", 800);
    SegmentVersion second = disk.publishSegment("second", 800);
    disk.openTier(MIB);
    disk.setRate("first", 10);
    disk.finishFill();
    disk.setRate("first", 10);
    disk.setRate("second", 15);
    disk.runNextSweep();
    assertThat(disk.countMisses(first)).isZero();

    disk.setRate("second", 30);
    disk.runNextSweep();
    assertThat(disk.countMisses(second)).isZero();
  }

  @Test
  void aFullTierStopsReadingTheStore() {
    List.of("a", "b", "c").forEach(name -> disk.publishSegment(name, 3000));
    disk.startTier(6 * MIB);
    disk.runNextSweep();
    disk.storeReadCount.set(0);
    IntStream.range(0, 5).forEach(_ -> disk.runNextSweep());

    assertThat(disk.storeReadCount).hasValue(0);
    assertThat(disk.sumFileLengths()).isBetween(4 * MIB, 6 * MIB);
  }

  @Test
  void newVersionsOnAFullDiskCauseNoOtherReadsAndWriteOnlyItsOwnBlocks() {
    List<SegmentVersion> versions = publishTenant(400);
    disk.startTier(12 * MIB);
    IntStream.range(0, 5).forEach(_ -> disk.runNextSweep());
    disk.storeReadCount.set(0);
    disk.storeReadBytes.set(0);
    long initialBytes = disk.tier.getStatistics().writtenBytes();

    for (int i = 0; i < 30; i++) {
      SegmentVersion replaced = versions.get(i);
      disk.followSegment(disk.publishIds(replaced.segment(), disk.getIds(replaced)).segment());
      if (i % 3 == 2) {
        IntStream.range(0, 2).forEach(_ -> disk.runNextSweep());
      }
    }

    assertThat(disk.storeReadCount).hasValueBetween(30, 35);
    assertThat(disk.tier.getStatistics().writtenBytes() - initialBytes)
        .isLessThan(disk.storeReadBytes.get() * 3 / 4);
  }

  @Test
  void aFullDiskCanRestoreSmallObjectsOnceTheyHaveManyChecks() {
    List<SegmentVersion> versions = publishTenant(400).subList(0, 40);
    disk.startTier(12 * MIB);
    IntStream.range(0, 5).forEach(_ -> disk.runNextSweep());
    assertThat(versions).noneMatch(version -> disk.tier.holdsKeys(version, 0, Character.MAX_VALUE));

    versions.forEach(version -> disk.setRate(version.segment(), 100));
    disk.runNextSweep();

    assertThat(versions).allMatch(version -> disk.countMisses(version) == 0);
  }

  @Test
  void dataThatCanDisplaceLittleLeavesTheReserveFree() {
    disk.openTier(8 * MIB);
    DiskIndex index = disk.filler.store.index;
    int capacity = disk.filler.store.getCapacityBlocks();
    index.addRuns(new ObjectId(1, 1), List.of(new BlockRun(1, 0, 9, 0, 1, /* rank= */ 1)));
    index.addRuns(new ObjectId(2, 2), List.of(new BlockRun(2, 0, 9, 1, capacity - 30, 200)));

    assertThat(disk.filler.plan.space.freeBlocks(10, 200)).isFalse();
    assertThat(disk.filler.plan.space.freeBlocks(10, 203)).isTrue();
    assertThat(index.getObjectCount()).isEqualTo(2);
  }

  /** Publishes objects of 64 KiB whose ids span four readers. */
  private List<SegmentVersion> publishTenant(int segmentCount) {
    disk.assignment =
        DiskFixture.createAssignment(4, new PartitionScheme(0, 16 + 6, 16).withLocalSpan(1024));
    var ids = RoaringBitmap.bitmapOf(IntStream.range(0, 30_000).map(i -> i * 2200).toArray());
    return IntStream.range(0, segmentCount).mapToObj(i -> disk.publishIds("t-" + i, ids)).toList();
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
    IntStream.range(0, 200).forEach(i -> disk.publishIds("tiny-" + i, RoaringBitmap.bitmapOf(i)));
    disk.indexBytes = 6000;
    disk.startTier(8 * MIB);

    assertThat(disk.tier.getStatistics().objectCount()).isBetween(140, 6000 / 37 + 32);
  }

  @Test
  void loadsMoreObjectsThanOneSweepQueuesWithoutWaitingForThePeriod() {
    String prefix = "t".repeat(120);
    int count = FillQueue.MAX_CANDIDATE_BYTES / prefix.length();
    IntStream.range(0, count).forEach(i -> disk.publishIds(prefix + i, RoaringBitmap.bitmapOf(i)));
    disk.startTier(80 * MIB);
    disk.startTier(80 * MIB);

    assertThat(disk.tier.getStatistics().objectCount()).isEqualTo(count);
    assertThat(disk.storeReadCount).hasValue(count);
  }

  @Test
  void loadsLargeObjectsWhileSmallOnesWaitForTheStore() {
    IntStream.range(0, 500).forEach(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i)));
    SegmentVersion large = disk.publishSegment("large", 3000);
    disk.openTier(8 * MIB);
    disk.isStalled = request -> !request.version().equals(large);
    disk.fillUntil(() -> disk.tier.holdsKeys(large, 0, Character.MAX_VALUE));

    assertThat(disk.tier.getStatistics().objectCount()).isOne();
  }

  @Test
  void smallObjectsThatArriveTogetherShareAWrite() {
    List<SegmentVersion> versions =
        IntStream.range(0, 320)
            .mapToObj(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i)))
            .toList();
    var writeCount = new AtomicInteger();
    disk.writeFault = writeCount::incrementAndGet;

    disk.startTier(8 * MIB);

    assertThat(writeCount).hasValueLessThan(32);
    assertThat(versions).allMatch(version -> disk.countMisses(version) == 0);
  }

  @Test
  void aSmallObjectWhoseRateArrivesDuringTheFillIsReadNext() {
    IntStream.range(0, 1000).forEach(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i)));
    SegmentVersion rated = disk.publishSegment("rated", 120);
    disk.openTier(8 * MIB);
    disk.fillUntil(() -> disk.storeReadCount.get() > 0);

    disk.setRate("rated", 0.1f);
    disk.fillUntil(() -> disk.hasObject(rated));

    assertThat(disk.storeReadCount).hasValueLessThan(200);
  }

  @Test
  void readsOnlyTheLastOfTheVersionsThatWerePublishedSinceItsLastStep() {
    disk.startTier(8 * MIB);
    for (int i = 0; i < 20; i++) {
      disk.tier.onSegmentChange(disk.publishSegment("busy", 8).segment());
    }

    disk.finishFill();

    assertThat(disk.storeReadCount).hasValue(1);
    assertThat(disk.countMisses(disk.catalog.get("busy"))).isZero();
  }

  /** The versions of {@code busy} alone would take twice the write rate. */
  @Test
  void newVersionsOfOneSegmentLeaveOthersAShareOfTheWriteRate() {
    disk.writeBytesPerSecond = MIB;
    disk.publishSegment("busy", 200);
    disk.startTier(64 * MIB);
    SegmentVersion other = disk.publishSegment("other", 800);
    disk.tier.onSegmentChange("other");

    for (int i = 0; i < 100; i++) {
      disk.setRate("busy", 1000);
      disk.setRate("other", 1);
      disk.tier.onSegmentChange(disk.publishSegment("busy", 200).segment());
      Duration endTime = disk.getElapsedTime().plusMillis(100);
      disk.fillUntil(() -> disk.getElapsedTime().compareTo(endTime) >= 0);
    }

    assertThat(disk.countMisses(other)).isZero();
  }

  @Test
  void standbyCopiesWithoutChecksLoadAtHalfTheWriteRate() {
    IntStream.range(0, 20).forEach(index -> disk.publishSegment("segment-" + index, 120));
    disk.assignment = DiskFixture.createAssignment(2);
    disk.writeBytesPerSecond = MIB;

    disk.startTier(8 * MIB);

    long standbyCount =
        disk.catalog.values().stream()
            .filter(version -> listRequests(version, Role.REPLICA).isEmpty())
            .count();
    // Each copy counts twice, and the fill ends when the last one starts.
    long chargedCount = 20 + standbyCount - 2;
    assertThat(disk.getElapsedTime()).isGreaterThan(Duration.ofMillis(120 * chargedCount));
    assertThat(disk.catalog.values()).allMatch(version -> disk.countMisses(version) == 0);
  }

  @Test
  void aRestartedReaderDoesNotSweepBeforeItsAdmission() {
    disk.assignment =
        new LocalAssignment(
            disk.assignment.getAssignment(), new Member("other", new HostPort("127.0.0.1", 99)));
    disk.publishSegment("small", 64);
    disk.openTier(MIB);

    disk.fillUntil(() -> disk.getElapsedTime().toSeconds() > 5);

    assertThat(disk.tier.getStatistics().backlogCount()).isOne();
  }

  @Test
  void aHandoverWaitsForTheReplicasOfADiskThatWasFilledBefore() {
    List<SegmentVersion> versions =
        IntStream.range(0, 600)
            .mapToObj(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i)))
            .toList();
    disk.assignment = DiskFixture.createAssignment(9);
    var handover =
        new Assignment(
            1,
            disk.assignment.getAssignment().serving(),
            DiskFixture.createAssignment(1).getAssignment().target(),
            0);
    disk.openTier(8 * MIB);
    assertThat(disk.tier.isTakingOver(handover)).isFalse();
    disk.finishFill();
    assertThat(disk.tier.isTakingOver(handover)).isTrue();

    disk.assignment = new LocalAssignment(handover, handover.target().topology().getMember(0));
    disk.fillUntil(() -> !disk.tier.isTakingOver(handover));

    assertThat(versions).allMatch(disk::hasObject);
  }

  @Test
  void aNewTopologyLoadsTheTenantsWhoseSlotsItGainsAndKeepsTheOthers() {
    var scheme = new PartitionScheme(0, 16 + 4, 64).withLocalSpan(16);
    List<SegmentVersion> versions =
        IntStream.range(0, 640)
            .mapToObj(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i % 64 << 20)))
            .toList();
    disk.assignment = DiskFixture.createAssignment(9, scheme);
    disk.startTier(8 * MIB);
    List<SegmentVersion> initial = versions.stream().filter(disk::hasObject).toList();

    disk.assignment = DiskFixture.createAssignment(4, scheme);
    disk.finishFill();

    assertThat(disk.getElapsedTime()).isLessThan(SweepSchedule.PERIOD);
    assertThat(versions.stream().filter(disk::hasObject).count()).isGreaterThan(initial.size());
    assertThat(versions)
        .allMatch(version ->
            disk.hasObject(version)
                == (initial.contains(version) || listRequests(version, Role.NONE).isEmpty()));
  }

  @Test
  void pacesEverySweepButTheFirst() {
    IntStream.range(0, 8000).forEach(i -> disk.publishSegment("empty-" + i, 0));
    disk.startTier(MIB);
    disk.advanceClock(SweepSchedule.PERIOD);
    Duration start = disk.getElapsedTime();

    disk.finishFill();

    // The fixture takes a step of 100 segments every 10 ms, and the pace allows 8,400 a second.
    assertThat(start.minus(SweepSchedule.PERIOD)).isLessThan(Duration.ofMillis(850));
    assertThat(disk.getElapsedTime().minus(start)).isGreaterThan(Duration.ofMillis(900));
  }

  @Test
  void newStandbyCopiesWaitForAReaderThatHasLeft() {
    List<SegmentVersion> versions =
        IntStream.range(0, 100)
            .mapToObj(i -> disk.publishIds("t-" + i, RoaringBitmap.bitmapOf(i)))
            .toList();
    disk.assignment = DiskFixture.createAssignment(3);
    disk.startTier(8 * MIB);
    Topology topology = disk.assignment.getAssignment().target().topology();
    Topology shrunk =
        topology.withMembers(topology.getMembers().subList(0, 2), topology.getScheme());
    disk.assignment =
        new LocalAssignment(
            Assignment.of(1, new Placement(shrunk, Map.of())), topology.getMember(0));

    disk.fillUntil(() -> disk.getElapsedTime().compareTo(FillPlan.RESTART_DURATION) >= 0);
    assertThat(versions).anyMatch(version -> !disk.hasObject(version));

    disk.finishFill();
    assertThat(versions).allMatch(disk::hasObject);
  }

  private List<PageRequest> listRequests(SegmentVersion version, Role role) {
    var roles = disk.assignment.getRoles(version.segment(), version.chooseLayout());
    return disk.listPageRequests(version).stream()
        .filter(request -> {
          PageEntry page = request.pages().getFirst();
          return roles.getRole(page.firstKey(), page.lastKey()) == role;
        })
        .toList();
  }
}
