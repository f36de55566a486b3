package io.roost.query.memory;

import static io.roost.query.memory.MemoryMonitor.MARGIN_BYTES;
import static io.roost.query.memory.MemoryMonitor.WINDOW_SAMPLE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.StorePageSource;
import io.roost.cache.memory.PageArena;
import io.roost.cache.memory.StoredPage;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryMonitorTest {
  private static final long MIB = 1 << 20;
  private static final long CACHE_BYTES = 128 * MIB;
  private static final PageSource UNUSED_SOURCE = new StorePageSource(null);
  private static final MemoryPlan PLAN =
      MemoryPlan.create(512 * MIB, 112 * MIB, 12 * MIB, CACHE_BYTES);

  private final SegmentCache cache =
      new SegmentCache(
          CacheSettings.of(CACHE_BYTES, MIB),
          new PageArena(CACHE_BYTES),
          UNUSED_SOURCE,
          Runnable::run);
  private final MemoryMonitor monitor = new MemoryMonitor(PLAN, cache);

  @Test
  void shrinksAnEmptyCacheWithTheFirstSampleThatLeavesTooLittle() {
    assertThat(recordSamples(1, 0)).isEqualTo(128);
    assertThat(recordSamples(1, 40)).isEqualTo(88);
    assertThat(cache.getStatistics().capacityBytes()).isBetween(80 * MIB, 88 * MIB);
    assertThat(monitor.getStatistics())
        .isEqualTo(new MemoryStatistics(88 * MIB, CACHE_BYTES, 40 * MIB, 40 * MIB));
  }

  @Test
  void growsByHalfOfWhatStayedFreeForAWholeWindow() {
    assertThat(recordSamples(1, 80)).isEqualTo(48);
    assertThat(recordSamples(2 * WINDOW_SAMPLE_COUNT - 2, 16)).isEqualTo(48);
    assertThat(recordSamples(1, 0)).isEqualTo(80);
    assertThat(recordSamples(WINDOW_SAMPLE_COUNT, 0)).isEqualTo(104);
  }

  @Test
  void returnsFromTheMinimumToThePlannedSizeAndNoFurther() {
    long initialCapacityBytes = cache.getStatistics().capacityBytes();
    assertThat(recordSamples(1, 1000)).isZero();
    assertThat(cache.getStatistics().capacityBytes()).isBetween(1L, MIB);
    assertThat(recordSamples(10 * WINDOW_SAMPLE_COUNT, -50)).isEqualTo(128);
    assertThat(cache.getStatistics().capacityBytes()).isEqualTo(initialCapacityBytes);
  }

  @Test
  void keepsTheLimitThroughAnAllocationOfFourGibPerSecond() {
    assertThat(simulateBurstPeakBytes(Runnable::run, 1)).isLessThanOrEqualTo(PLAN.limitBytes());
  }

  @Test
  void keepsTheLimitWhileTheCacheThreadIsStalled() {
    assertThat(simulateBurstPeakBytes(_ -> {}, 1)).isLessThanOrEqualTo(PLAN.limitBytes());
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureKeepsTheLimitWhileTheMonitorGetsNoCpuTime() {
    long peakBytes = simulateBurstPeakBytes(Runnable::run, 5);

    assertThatThrownBy(() -> assertThat(peakBytes).isLessThanOrEqualTo(PLAN.limitBytes()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void samplesLessOftenWhileTheFastestGrowthLeavesTheMarginFree() {
    assertThat(monitor.recordSample(PLAN.limitBytes() - 11 * MARGIN_BYTES, 0)).isEqualTo(10);
    assertThat(monitor.recordSample(PLAN.limitBytes() - 2 * MARGIN_BYTES, 0)).isEqualTo(1);
    assertThat(monitor.recordSample(PLAN.limitBytes() + MARGIN_BYTES, 0)).isEqualTo(1);
  }

  /** Returns the highest resident size while 96 MiB are allocated beside a full cache. */
  private static long simulateBurstPeakBytes(Executor cacheThread, int intervalsPerSample) {
    var fullCache =
        new SegmentCache(
            CacheSettings.of(CACHE_BYTES, MIB), createFullArena(), UNUSED_SOURCE, cacheThread);
    var burstMonitor = new MemoryMonitor(PLAN, fullCache);
    long bytesPerSample =
        4096 * MIB * intervalsPerSample * MemoryMonitor.SAMPLE_INTERVAL_NANOS / 1_000_000_000;
    long peakBytes = 0;
    for (long burstBytes = 0; burstBytes <= 96 * MIB; burstBytes += bytesPerSample) {
      long cacheBytes = fullCache.getResidentBytes();
      long residentBytes = PLAN.limitBytes() - MARGIN_BYTES - CACHE_BYTES + burstBytes + cacheBytes;
      peakBytes = Math.max(peakBytes, residentBytes);
      burstMonitor.recordSample(residentBytes, cacheBytes);
    }
    return peakBytes;
  }

  /** The cache does not know these pages, so it evicts none of them. */
  private static PageArena createFullArena() {
    int[] evenIds = IntStream.range(0, 1 << 15).map(index -> 2 * index).toArray();
    SegmentObject object = SegmentObject.encode(IdSet.of(evenIds));
    int length = object.getDirectory().getLength(0);
    var arena = new PageArena(CACHE_BYTES);
    for (long count = arena.getCapacityBytes() / length; count > 0; count--) {
      var page = new StoredPage(0, 0, length, evenIds.length) {};
      page.setCachedLength(length);
      arena.addPage(page, object.getBytes(), object.getDirectory().getOffset(0));
    }
    assertThat(arena.getResidentBytes()).isGreaterThan(120 * MIB);
    return arena;
  }

  /**
   * Records samples with which a full cache would use {@code excessMib} of the margin. Returns the
   * cache's limit in MiB.
   */
  private long recordSamples(int sampleCount, long excessMib) {
    for (int i = 0; i < sampleCount; i++) {
      long otherBytes = PLAN.limitBytes() - MARGIN_BYTES - CACHE_BYTES + excessMib * MIB;
      monitor.recordSample(otherBytes + CACHE_BYTES, CACHE_BYTES);
    }
    return monitor.getStatistics().cacheLimitBytes() / MIB;
  }
}
