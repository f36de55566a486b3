package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final int ID_STRIDE = 12;

  private final CacheFixture fixture = new CacheFixture(64 << 20, 8 << 20);

  @Test
  void missReadsItsOwnPageWhenItsReadAheadReplacesThePageTable() {
    SegmentVersion version = addSegment(3072);
    int keysPerPartition = 1 << (Partitioning.getShift(version.getLayout(), 1) - 16);
    int lastPageKey = 2 * keysPerPartition - 2;
    int id = Math.ceilDiv(lastPageKey << 16, ID_STRIDE) * ID_STRIDE;
    int ownedSlot = Partitioning.getSlot(version.segment(), version.getLayout(), 1, id);
    fixture.ownedSlots = slot -> slot == ownedSlot;
    fixture.checkId(version, keysPerPartition << 16);

    // Two failed misses leave the page uncached, and its third hit starts the read-ahead.
    fixture.readError = ErrorCode.STORE_UNAVAILABLE;
    for (int i = 0; i < 2; i++) {
      var _ = fixture.cache.load(version, id);
      fixture.runTasks();
    }
    fixture.readError = null;
    fixture.ownedSlots = _ -> true;
    fixture.cache.onPlacementChange();

    assertThat(fixture.checkId(version, id)).isTrue();
  }

  private SegmentVersion addSegment(int chunkCount) {
    int[] ids =
        IntStream.range(0, (chunkCount << 16) / ID_STRIDE).map(i -> i * ID_STRIDE).toArray();
    return fixture.addObject("s", 1, ids);
  }
}
