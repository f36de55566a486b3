package io.roost.query.memory;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/**
 * Divides the limit on a reader's resident memory. The cache gets what the other budgets leave,
 * plus {@link #OVERCOMMIT_BYTES}.
 *
 * @param limitBytes the limit for the whole process
 * @param heapBytes the Java heap, which {@link JvmLimits} derives from the limit
 * @param runtimeBytes the JVM outside its heap: libraries, classes, compiled code, compiler arenas
 *     and thread stacks
 * @param networkBytes off-heap connection buffers
 * @param tlsHeapBytes the heap beyond {@code heapBytes} for TLS sessions with the store and peers
 * @param fetchBytes off-heap buffers of store reads and scan windows
 * @param cacheBytes off-heap cached pages, unless the {@link MemoryMonitor} allows less
 */
public record MemoryPlan(
    long limitBytes,
    long heapBytes,
    long runtimeBytes,
    long networkBytes,
    long tlsHeapBytes,
    long fetchBytes,
    long cacheBytes) {
  private static final long MIB = 1 << 20;
  public static final long MIN_LIMIT_BYTES = 336 * MIB;
  private static final long MIN_CACHE_BYTES = 8 * MIB;

  /** The classes, compiled code and compiler arenas of handshakes and ciphers. */
  private static final long TLS_RUNTIME_BYTES = 20 * MIB;

  /**
   * The other budgets are seldom all in use, and the {@link MemoryMonitor} shrinks the cache when
   * they are. journal/decisions/memory-monitor.md has the measurements.
   */
  private static final long OVERCOMMIT_BYTES = 32 * MIB;

  /** Returns the plan for a process without TLS. */
  public static MemoryPlan create(
      long limitBytes, long heapBytes, long networkBytes, long cacheLimitBytes) {
    return create(new JvmLimits(limitBytes, heapBytes, 0, networkBytes), cacheLimitBytes);
  }

  /**
   * Returns the plan for a process with the given heap and network budgets.
   *
   * @throws RoostException {@code invalid_argument} if too little is left for the cache
   */
  public static MemoryPlan create(JvmLimits jvm, long cacheLimitBytes) {
    long limitBytes = jvm.limitBytes();
    long maxHeapBytes = jvm.maxHeapBytes();
    long tlsHeapBytes = jvm.tlsHeapBytes();
    long networkBytes = jvm.networkBytes();
    if (cacheLimitBytes < MIN_CACHE_BYTES) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "--cache-limit must be at least %d MiB, but is %d bytes"
              .formatted(MIN_CACHE_BYTES / MIB, cacheLimitBytes));
    }
    // The peaks in journal/decisions/reader-memory.md, plus a margin.
    long runtimeBytes =
        (177 + limitBytes / MIB / 160) * MIB + (tlsHeapBytes == 0 ? 0 : TLS_RUNTIME_BYTES);
    long fetchBytes = Math.min(24 * MIB + limitBytes / 64, 256 * MIB);
    long heapBytes = maxHeapBytes - tlsHeapBytes;
    long overheadBytes = heapBytes + runtimeBytes + networkBytes + tlsHeapBytes + fetchBytes;
    if (limitBytes - overheadBytes < MIN_CACHE_BYTES) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          ("--memory-limit of %d MiB leaves no cache: the JVM and buffers need %d MiB, including a"
                  + " heap of %d MiB. Raise the limit, or lower -Xmx if you set it.")
              .formatted(limitBytes / MIB, overheadBytes / MIB, maxHeapBytes / MIB));
    }
    long cacheBytes = planCacheBytes(limitBytes - overheadBytes, cacheLimitBytes);
    return new MemoryPlan(
        limitBytes, heapBytes, runtimeBytes, networkBytes, tlsHeapBytes, fetchBytes, cacheBytes);
  }

  private static long planCacheBytes(long freeBytes, long cacheLimitBytes) {
    return Math.min(freeBytes + OVERCOMMIT_BYTES, cacheLimitBytes) / MIB * MIB;
  }

  /** Returns the share of the heap that the cache's page directories and statistics may use. */
  public long getCacheMetadataBytes() {
    return getCacheMetadataBytes(cacheBytes);
  }

  public static long getCacheMetadataBytes(long cacheBytes) {
    return 22 * MIB + cacheBytes / 100;
  }

  /**
   * Returns a plan that also has {@code byteCount} outside the heap for {@code option}.
   *
   * @throws RoostException {@code invalid_argument} if too little is left for the cache
   */
  public MemoryPlan addRuntimeBytes(String option, long byteCount) {
    long runtime = runtimeBytes + byteCount;
    long freeBytes = limitBytes - heapBytes - runtime - networkBytes - tlsHeapBytes - fetchBytes;
    if (freeBytes < MIN_CACHE_BYTES) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "--memory-limit of %d MiB leaves no cache beside the %d MiB that %s needs"
              .formatted(limitBytes / MIB, byteCount / MIB, option));
    }
    return new MemoryPlan(
        limitBytes,
        heapBytes,
        runtime,
        networkBytes,
        tlsHeapBytes,
        fetchBytes,
        planCacheBytes(freeBytes, cacheBytes));
  }

  public MemoryPlan withFetchBytes(long byteCount) {
    return new MemoryPlan(
        limitBytes, heapBytes, runtimeBytes, networkBytes, tlsHeapBytes, byteCount, cacheBytes);
  }

  /** Returns the memory that a large catalog may take from the cache. */
  public long getCatalogOffHeapBytes() {
    return (limitBytes - heapBytes - runtimeBytes - networkBytes - tlsHeapBytes - fetchBytes) / 3;
  }

  /** Returns the share of the heap for prepared expressions and for checks that wait. */
  public long getCheckHeapBytes() {
    return heapBytes / 6;
  }

  /** Returns the share of the heap for the plans and results of scans. */
  public long getScanHeapBytes() {
    return heapBytes / 7;
  }

  /** Returns the share of the heap for the state of open connections. */
  public long getConnectionHeapBytes() {
    return heapBytes / 6;
  }

  /** Returns how many event loops can each buffer the largest request or reply. */
  public long getMaxEventLoopCount() {
    return networkBytes / (3 * MIB);
  }
}
