package io.roost.query.memory;

import io.roost.cache.SegmentCache;
import io.roost.cache.memory.Libc;
import io.roost.query.system.TimeSlice;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the process's resident memory under its limit by resizing the cache. Thread-safe.
 *
 * <p>The cache may use what the rest of the process leaves of the limit, less {@link
 * #MARGIN_BYTES}. That bound does not depend on how full the cache is, so filling it cannot use the
 * margin. The bound falls with the first sample that requires it, and rises only at the end of a
 * window, by half of what stayed free throughout that window.
 *
 * <p>The sampling thread releases the memory itself, and waits at most for the copy of one region.
 * journal/decisions/memory-monitor.md has the measurements.
 */
public final class MemoryMonitor implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** Absorbs what the process allocates between a sample and the release after the next one. */
  static final long MARGIN_BYTES = 24 * MIB;

  /**
   * A thread can touch new memory at several GiB/s, which must not fill the margin in this time.
   */
  static final long SAMPLE_INTERVAL_NANOS = 2_000_000;

  /** About 10 s. */
  static final int WINDOW_SAMPLE_COUNT = 5000;

  private final MemoryPlan plan;
  private final SegmentCache cache;
  private final AtomicLong reclaimedBytes = new AtomicLong();
  private final AtomicLong maxGrowthBytes = new AtomicLong();
  private volatile long cacheLimitBytes;
  private volatile boolean isClosed;

  // Confined to the sampling thread. "Other" bytes are the resident bytes outside the cache.
  private long previousOtherBytes = Long.MAX_VALUE;
  private long windowPeakOtherBytes;
  private int windowSampleCount;

  public MemoryMonitor(MemoryPlan plan, SegmentCache cache) {
    this.plan = plan;
    this.cache = cache;
    cacheLimitBytes = plan.cacheBytes();
  }

  /** Starts the sampling thread. Has no effect on systems other than Linux. */
  public void startSampling() {
    if (Libc.IS_LINUX) {
      Thread.ofPlatform().name("roost-memory").daemon().start(this::sampleUntilClosed);
    }
  }

  private void sampleUntilClosed() {
    TimeSlice.requestShortSlice();
    // Links the code of a resize before one is urgent.
    cache.setMemoryLimit(cacheLimitBytes);
    try (var sampler = new ResidentSizeSampler()) {
      while (!isClosed) {
        long cacheBytes = cache.getResidentBytes();
        int intervalCount = recordSample(sampler.readResidentBytes(), cacheBytes);
        LockSupport.parkNanos(intervalCount * SAMPLE_INTERVAL_NANOS);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot enforce --memory-limit", failure);
    }
  }

  /**
   * Resizes the cache, which occupies {@code cacheBytes} of {@code residentBytes}, and returns the
   * number of intervals until the next sample. The process grows by less than one margin in each,
   * so a whole margin is still free then.
   */
  int recordSample(long residentBytes, long cacheBytes) {
    int intervalCount =
        Math.clamp((plan.limitBytes() - residentBytes) / MARGIN_BYTES - 1, 1, WINDOW_SAMPLE_COUNT);
    long otherBytes = residentBytes - cacheBytes;
    maxGrowthBytes.accumulateAndGet(otherBytes - previousOtherBytes, Math::max);
    previousOtherBytes = otherBytes;
    windowPeakOtherBytes = Math.max(windowPeakOtherBytes, otherBytes);
    long availableBytes = plan.limitBytes() - MARGIN_BYTES - windowPeakOtherBytes;
    long targetBytes = cacheLimitBytes;
    windowSampleCount += intervalCount;
    if (windowSampleCount >= WINDOW_SAMPLE_COUNT) {
      targetBytes += Math.max(0, availableBytes - targetBytes) / 2;
      windowSampleCount = 0;
      windowPeakOtherBytes = 0;
    }
    long limitBytes =
        Math.clamp(Math.min(targetBytes, availableBytes) / MIB * MIB, 0, plan.cacheBytes());
    if (limitBytes != cacheLimitBytes) {
      reclaimedBytes.addAndGet(Math.max(0, cacheLimitBytes - limitBytes));
      cacheLimitBytes = limitBytes;
      cache.setMemoryLimit(limitBytes);
    }
    return intervalCount;
  }

  /** Returns whether the process is within {@link #MARGIN_BYTES} of its limit without a cache. */
  public boolean isExhausted() {
    return cacheLimitBytes == 0;
  }

  public MemoryStatistics getStatistics() {
    return new MemoryStatistics(
        cacheLimitBytes, plan.cacheBytes(), reclaimedBytes.get(), maxGrowthBytes.get());
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
