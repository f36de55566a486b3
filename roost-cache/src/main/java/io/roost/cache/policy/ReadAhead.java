package io.roost.cache.policy;

import io.roost.bitmap.Page;
import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Pins the pages that a campaign will reach next on this reader. It keeps no state per campaign, so
 * it follows any number of workers in either direction. Confined to the cache thread.
 *
 * <p>A campaign has shown progress when probes arrive at a page while its neighbour has just had
 * many more distinct ids. Retries, hot ids and random traffic do not look like that.
 */
public final class ReadAhead {
  /** Receives a key range that has newly pinned pages to load. */
  public interface RangeLoader {
    void loadPinnedPages(CachedVersion version, int firstKey, int lastKey);
  }

  private static final float MIN_NEIGHBOUR_COUNT = 2.5f;
  private static final int MIN_COUNT_RATIO = 4;

  /** The window is twice the pages that the campaign has passed in this time. */
  private static final float PROGRESS_SECONDS = 2;

  private static final int MAX_WINDOW_PAGE_COUNT = 256;
  private static final int SEQUENTIAL_TICKS = 30 * CacheClock.TICKS_PER_SECOND;

  private final CacheClock clock;
  private final PinWindow upcomingPages;
  private final PinWindow recentPages;
  private final RangeLoader loader;
  private final int maxPassedCount;

  public ReadAhead(
      CacheClock clock, PinWindow upcomingPages, PinWindow recentPages, RangeLoader loader) {
    this.clock = clock;
    this.upcomingPages = upcomingPages;
    this.recentPages = recentPages;
    this.loader = loader;
    maxPassedCount =
        (int) Math.min(MAX_WINDOW_PAGE_COUNT, upcomingPages.getMaxBytes() / Page.MAX_LENGTH / 2)
            / 2;
  }

  /** Call before the new probes of the page at {@code entry} are counted. */
  void observeProbe(CachedPage page, int entry) {
    if (upcomingPages.unpinPage(page)) {
      recentPages.pinPage(page);
    }
    if (!isRecentlyHit(page)) {
      for (int step = -1; step <= 1; step += 2) {
        int passedCount = countPassedPages(page, entry, -step);
        if (passedCount > 0) {
          page.version.history.sequentialEndTick = clock.getActiveTick() + SEQUENTIAL_TICKS;
          extendWindow(page.version, entry, step, 2 * passedCount);
        }
      }
    }
  }

  /** Counts the consecutive pages in direction {@code step} that a campaign has just passed. */
  private int countPassedPages(CachedPage page, int entry, int step) {
    PageTable table = page.version.table;
    int count = 0;
    for (int next = findNextPage(table, entry, step);
        next >= 0 && count < maxPassedCount;
        next = findNextPage(table, next, step)) {
      CachedPage passed = table.getPage(next);
      if (passed == null
          || !isRecentlyHit(passed)
          || (count == 0
              && passed.hitCount < MIN_NEIGHBOUR_COUNT + MIN_COUNT_RATIO * page.hitCount)) {
        break;
      }
      count++;
    }
    return count;
  }

  /**
   * Pins {@code pageCount} pages once one of the nearer half is missing, so that reads are long.
   */
  private void extendWindow(CachedVersion version, int entry, int step, int pageCount) {
    PageTable table = version.table;
    int[] entries =
        IntStream.iterate(
                findNextPage(table, entry, step),
                next -> next >= 0,
                next -> findNextPage(table, next, step))
            .limit(pageCount)
            .toArray();
    if (Arrays.stream(entries).limit(pageCount / 2).anyMatch(table::needsRead)) {
      Arrays.stream(entries).forEach(next -> upcomingPages.pinPage(table.getOrCreatePage(next)));
      int endEntry = entries[entries.length - 1];
      loader.loadPinnedPages(
          version,
          table.getFirstKey(Math.min(entries[0], endEntry)),
          table.getLastKey(Math.max(entries[0], endEntry)));
    }
  }

  private boolean isRecentlyHit(CachedPage page) {
    return page.hitCount > 0 && clock.getActiveSecondsSince(page.lastHitTick) <= PROGRESS_SECONDS;
  }

  /** Returns the next page in the replica role in direction {@code step}, or -1. */
  private static int findNextPage(PageTable table, int entry, int step) {
    for (int next = entry + step; next >= 0 && next < table.getEntryCount(); next += step) {
      if (table.isReplicaPage(next)) {
        return next;
      }
    }
    return -1;
  }
}
