package io.roost.cache;

import static io.roost.cache.memory.PageStore.ABSENT;
import static io.roost.cache.memory.PageStore.NOT_CACHED;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * Gives the results of {@link SegmentCache#probe} for up to {@link #MAX_ID_COUNT} ids at a time. It
 * takes no lock and allocates nothing. One thread owns an instance.
 */
public final class BatchProber {
  public static final int MAX_ID_COUNT = PageStore.MAX_PROBE_COUNT;

  /** This many consecutive ids of one chunk share their lookup of the page and the container. */
  private static final int MIN_RUN_LENGTH = 8;

  /**
   * Counting a probe writes to a record that all cores read, so the probes of a busy version are
   * sampled, down to this rate for its average page.
   */
  private static final int MIN_PAGE_SAMPLES_PER_SECOND = 1;

  /** The records of a smaller table stay in the CPU's caches anyway. */
  private static final int MIN_CACHED_ENTRY_COUNT = 64;

  private final CacheController controller;
  private final LongAdder hitCount;
  private final long[] locations = new long[MAX_ID_COUNT];
  private final int[] firstKeys = new int[MAX_ID_COUNT];

  BatchProber(CacheController controller, LongAdder hitCount) {
    this.controller = controller;
    this.hitCount = hitCount;
  }

  /**
   * Probes {@code ids} in one version.
   *
   * @param isBatch false if each id is a check of its own
   */
  public void probeIds(
      SegmentVersion version, int[] ids, int count, byte[] results, boolean isBatch) {
    CachedVersion cached = controller.index.findVersion(version);
    if (cached == null) {
      Arrays.fill(results, 0, count, NOT_CACHED);
      return;
    }
    PageTable table = cached.table;
    int start = 0;
    int missCount = 0;
    for (int next = 0; next + MIN_RUN_LENGTH <= count; ) {
      int runEnd = findRunEnd(ids, next, count);
      if (runEnd - next >= MIN_RUN_LENGTH && probeRun(table, ids, next, runEnd, results)) {
        missCount += probeScatteredIds(cached, ids, start, next, results);
        start = runEnd;
      }
      next = Math.max(runEnd, next + MIN_RUN_LENGTH);
    }
    missCount += probeScatteredIds(cached, ids, start, count, results);
    hitCount.add(count - missCount);
    if (isBatch) {
      cached.newBatchProbeCount += count - missCount;
    }
  }

  /** Probes {@code ids[i]} in {@code versions[i]}, for independent checks. */
  @SuppressWarnings("ReferenceEquality")
  public void probeAll(SegmentVersion[] versions, int[] ids, int count, byte[] results) {
    for (int start = 0, end = 0; start < count; start = end) {
      while (end < count && versions[end] == versions[start]) {
        end++;
      }
      CachedVersion cached = controller.index.findVersion(versions[start]);
      if (cached == null) {
        Arrays.fill(locations, start, end, CachedPage.NO_LOCATION);
        Arrays.fill(firstKeys, start, end, 0);
      } else {
        cached.table.locateIds(ids, start, end, firstKeys, locations);
        var _ = countProbes(cached, ids, start, end);
      }
    }
    boolean isValid = controller.store.probeAll(locations, firstKeys, ids, 0, count, results);
    int missCount = 0;
    for (int i = 0; i < count; i++) {
      if (!isValid || results[i] == NOT_CACHED) {
        CachedVersion cached = controller.index.findVersion(versions[i]);
        results[i] = cached == null ? NOT_CACHED : probeSingly(cached, ids[i]);
        missCount += results[i] == NOT_CACHED ? 1 : 0;
      }
    }
    hitCount.add(count - missCount);
  }

  /** Returns the end of the ids from {@code start} that share a chunk, or less if they are few. */
  private static int findRunEnd(int[] ids, int start, int count) {
    int end = start;
    if ((ids[start] ^ ids[start + MIN_RUN_LENGTH - 1]) >>> 16 == 0) {
      while (end < count && (ids[start] ^ ids[end]) >>> 16 == 0) {
        end++;
      }
    }
    return end;
  }

  /** Returns whether it has answered the ids. */
  private boolean probeRun(PageTable table, int[] ids, int start, int end, byte[] results) {
    int key = ids[start] >>> 16;
    CachedPage page = table.findPage(key);
    if (table.isEmptyKey(key)) {
      Arrays.fill(results, start, end, ABSENT);
    } else if (page == null || !controller.store.probeChunk(page, ids, start, end, results)) {
      return false;
    }
    if (page != null) {
      // The second call counts distinct ids only if the first and the last id differ.
      controller.probes.recordProbe(page, ids[start]);
      controller.probes.recordProbes(page, ids[end - 1], end - start - 1);
    }
    return true;
  }

  /** Returns the number of misses. */
  private int probeScatteredIds(
      CachedVersion cached, int[] ids, int start, int end, byte[] results) {
    if (start == end) {
      return 0;
    }
    PageTable table = cached.table;
    boolean isBusy = countProbes(cached, ids, start, end) > 1;
    boolean isValid = false;
    if (isBusy && table.getEntryCount() >= MIN_CACHED_ENTRY_COUNT) {
      table.locateIdsThroughCache(
          ids, start, end, firstKeys, locations, controller.clock.getTick());
      isValid = controller.store.probeAll(locations, firstKeys, ids, start, end, results);
      if (!isValid) {
        table.discardLocationCache();
      }
    }
    if (!isValid) {
      table.locateIds(ids, start, end, firstKeys, locations);
      isValid = controller.store.probeAll(locations, firstKeys, ids, start, end, results);
    }
    if (!isValid || cached.successor != null) {
      for (int i = start; i < end; i++) {
        results[i] = isValid && results[i] != NOT_CACHED ? results[i] : probeSingly(cached, ids[i]);
      }
    }
    int missCount = 0;
    for (int i = start; i < end; i++) {
      missCount += results[i] >> 1;
    }
    return missCount;
  }

  /** Counts one in every few ids that many times, and returns that interval. */
  private int countProbes(CachedVersion cached, int[] ids, int start, int end) {
    PageTable table = cached.table;
    // A stale rate only changes the variance of the counts.
    float pageRate = cached.history.hitRate / Math.max(table.getEntryCount(), 1);
    int interval = Math.clamp((long) pageRate / MIN_PAGE_SAMPLES_PER_SECOND, 1, end - start);
    int offset = interval == 1 ? 0 : ThreadLocalRandom.current().nextInt(interval);
    for (int first = start; first < end; first += interval) {
      // The last group may be shorter. Its own length as the weight keeps the sum exact.
      int weight = Math.min(interval, end - first);
      int i = first + (offset < weight ? offset : offset % weight);
      CachedPage page = table.findPage(ids[i] >>> 16);
      if (page != null && (page.isCached() || page.cardinality == 0)) {
        controller.probes.recordProbes(page, ids[i], weight);
      }
    }
    return interval;
  }

  /** Repeats a probe that has been counted, and includes the version's successors. */
  private byte probeSingly(CachedVersion cached, int id) {
    PageTable table = cached.table;
    if (table.isEmptyKey(id >>> 16)) {
      return ABSENT;
    }
    CachedPage page = table.findPage(id >>> 16);
    byte result = page == null ? NOT_CACHED : controller.store.probe(page, id);
    return result == NOT_CACHED ? controller.derivedPages.probe(cached, id) : result;
  }
}
