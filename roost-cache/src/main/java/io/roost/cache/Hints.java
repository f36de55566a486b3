package io.roost.cache;

import io.roost.bitmap.PageDirectory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/** Derives the hints that one reader sends to others. Confined to the cache thread. */
final class Hints {
  /** The hit rate of a read-ahead hint: the range is reserved rather than rated. */
  static final float READ_AHEAD_RATE = Float.MAX_VALUE;

  /** How long a read-ahead hint reserves its pages. */
  static final int RESERVATION_TICKS = 30 * Popularity.TICKS_PER_SECOND;

  /** Read-ahead covers this part of an object: 2 s of a campaign that takes two minutes. */
  private static final int READ_AHEAD_DIVISOR = 64;

  private static final int MIN_READ_AHEAD_BYTES = 256 << 10;

  private record RatedHint(WarmHint hint, double hitsPerByte) {}

  private Hints() {}

  /**
   * Returns hints for the pages after {@code key}, which a campaign has just reached, leaving out
   * those that this reader has hinted recently.
   */
  static List<WarmHint> planReadAhead(
      CachedVersion version, PageDirectory directory, int key, int tick) {
    int windowBytes =
        Math.max(MIN_READ_AHEAD_BYTES, version.version.object().length() / READ_AHEAD_DIVISOR);
    int pageIndex = directory.findCeilingPage(key);
    int offset = directory.getOffset(pageIndex);
    int leadBytes = version.readAheadEndOffset - offset;
    boolean continuesWalk =
        leadBytes > 0
            && leadBytes <= 3 * windowBytes
            && tick - version.readAheadTick < RESERVATION_TICKS / 2;
    if (continuesWalk && leadBytes >= windowBytes) {
      return List.of();
    }
    int startOffset = continuesWalk ? version.readAheadEndOffset : offset;
    version.readAheadEndOffset = offset + windowBytes + MIN_READ_AHEAD_BYTES;
    version.readAheadTick = continuesWalk ? version.readAheadTick : tick;
    List<WarmHint> hints = new ArrayList<>();
    for (;
        pageIndex < directory.getPageCount()
            && directory.getOffset(pageIndex) < version.readAheadEndOffset;
        pageIndex++) {
      if (directory.getOffset(pageIndex) >= startOffset) {
        appendRange(
            hints,
            version,
            directory.getFirstKey(pageIndex),
            directory.getLastKey(pageIndex),
            READ_AHEAD_RATE);
      }
    }
    return hints;
  }

  /** Describes the cached pages in the matching slots, most hits per byte first. */
  static List<WarmHint> describeCachedPages(
      List<CachedVersion> versions, Popularity popularity, IntPredicate slots) {
    List<RatedHint> rated = new ArrayList<>();
    List<WarmHint> run = new ArrayList<>();
    for (CachedVersion version : versions) {
      PageTable table = version.table;
      double runRate = 0;
      long runBytes = 0;
      // The last entry is never a page, so it ends the last run.
      for (int entry = 0; !version.isReplaced && entry < table.getEntryCount(); entry++) {
        CachedPage page = table.getPage(entry);
        if (page != null && page.isCached) {
          double hitRate =
              popularity.getHitRate(version, table, entry) * Popularity.TICKS_PER_SECOND;
          appendRange(run, version, page.firstKey, page.lastKey, (float) hitRate);
          runRate += hitRate;
          runBytes += page.cachedLength;
          continue;
        }
        for (WarmHint hint : run) {
          if (slots.test(hint.slot()) && hint.hitRate() > 0) {
            rated.add(new RatedHint(hint, runRate / runBytes));
          }
        }
        run.clear();
        runRate = 0;
        runBytes = 0;
      }
    }
    return rated.stream()
        .sorted(Comparator.comparingDouble(hint -> -hint.hitsPerByte))
        .map(RatedHint::hint)
        .toList();
  }

  /**
   * Appends one hint per partition of the range, extending the last hint if it has the same slot.
   */
  private static void appendRange(
      List<WarmHint> hints, CachedVersion version, int firstKey, int lastKey, float hitRate) {
    for (int key = firstKey; key <= lastKey; key = version.getPartitionEnd(key) + 1) {
      int slot = version.getSlot(key);
      WarmHint previous =
          !hints.isEmpty() && hints.getLast().slot() == slot ? hints.removeLast() : null;
      hints.add(
          new WarmHint(
              version.version.segment(),
              previous == null ? key : previous.firstKey(),
              Math.min(lastKey, version.getPartitionEnd(key)),
              slot,
              Math.min(
                  READ_AHEAD_RATE, previous == null ? hitRate : previous.hitRate() + hitRate)));
    }
  }
}
