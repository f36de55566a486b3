package io.roost.cache.disk;

import static io.roost.cache.disk.DiskFixture.MIB;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** The segments are published after the fill has ended, and the filler is not told of them. */
final class WriteThroughTest {
  @AutoClose private final DiskFixture disk;

  WriteThroughTest(@TempDir Path directory) {
    disk = new DiskFixture(directory);
    disk.startTier(8 * MIB);
  }

  @Test
  void aMissOfASmallObjectIsItsOnlyStoreRead() {
    SegmentVersion version = disk.publishSegment("small", 64);

    var request = new DirectoryRequest(version, true, Priority.CHECK);
    disk.tier.wrapSource(disk, true).readRange(request).join().close();
    disk.runNextSweep();

    assertThat(disk.storeReadCount).hasValue(1);
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void theFillSkipsPagesThatWereReadForAPeer() {
    SegmentVersion version = disk.publishSegment("large", 3000);
    var request = new PageRequest(version, listPages(version).subList(20, 60), Priority.SCAN);

    disk.writeThrough(new DirectoryRequest(version, false, Priority.SCAN));
    disk.writeThrough(request);
    disk.runNextSweep();

    assertThat(disk.storeReadBytes)
        .hasValueLessThan(version.object().length() - request.getLength());
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void aWaitingFillEndsWhenItsLastPagesAreWrittenThrough() {
    // The budget allows three of the four reads, and then only writing through.
    disk.writeBytesPerSecond = MIB;
    disk.startTier(8 * MIB);
    disk.advanceClock(Duration.ofSeconds(2));
    SegmentVersion version = disk.publishSegment("large", 3500);
    disk.tier.onSegmentChange("large");
    disk.fillUntil(() -> disk.tier.getStatistics().usedBytes() > 5 * MIB / 2);

    List<PageEntry> pages = listPages(version);
    disk.writeThrough(
        new PageRequest(
            version, pages.subList(pages.size() * 3 / 4, pages.size()), Priority.CHECK));
    disk.finishFill();

    assertThat(disk.tier.getStatistics().failureCounts().values()).allMatch(count -> count == 0);
    assertThat(disk.countMisses(version)).isZero();
  }

  @Test
  void ignoresPagesWhoseKeysDifferFromTheDirectory() {
    SegmentVersion version = disk.publishSegment("large", 3000);
    List<PageEntry> pages = new ArrayList<>(listPages(version).subList(20, 60));
    PageEntry first = pages.getFirst();
    pages.set(
        0, new PageEntry(0, first.lastKey(), first.offset(), first.length(), first.checksum()));

    disk.writeThrough(new DirectoryRequest(version, false, Priority.SCAN));
    disk.writeThrough(new PageRequest(version, pages, Priority.SCAN));

    int[] ids = disk.listSampleIds(version);
    assertThat(disk.countUnansweredIds(version, ids)).isEqualTo(ids.length);
  }

  @Test
  void ignoresAVersionThatIsNotTheLatest() {
    SegmentVersion replaced = disk.publishSegment("small", 64);
    disk.publishSegment("small", 64);

    disk.writeThrough(new DirectoryRequest(replaced, true, Priority.CHECK));

    assertThat(disk.tier.getStatistics().objectCount()).isZero();
  }

  @Test
  void aVersionWithAChangeSetIsStillDerived() {
    disk.publishSegment("large", 3000);
    disk.runNextSweep();
    SegmentVersion version = disk.publishChange("large", RoaringBitmap.bitmapOf(5));
    disk.storeReadBytes.set(0);

    disk.writeThrough(new DirectoryRequest(version, false, Priority.PREFETCH));
    disk.followSegment("large");

    assertThat(disk.storeReadBytes).hasValue(version.object().directoryLength());
    assertThat(disk.countMisses(version)).isZero();
  }

  private List<PageEntry> listPages(SegmentVersion version) {
    return disk.listPageRequests(version).stream().map(page -> page.pages().getFirst()).toList();
  }
}
