package io.roost.cache.disk;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks {@code firstKey..lastKey}, and the adjacent pages, if any, that lie within them. */
record KeyRange(int firstKey, int lastKey, List<PageEntry> pages) {
  /**
   * Removes the first range from {@code keys}, widened to whole pages of up to {@code maxLength}.
   */
  static KeyRange takeRange(BitSet keys, PageDirectory directory, int maxLength) {
    int firstKey = keys.nextSetBit(0);
    int start = directory.findCeilingPage(firstKey);
    int end = start;
    int lastKey = keys.nextClearBit(firstKey) - 1;
    while (end < directory.getPageCount()) {
      int neededKey = keys.nextSetBit(directory.getFirstKey(end));
      if (neededKey < 0 || neededKey > directory.getLastKey(end)) {
        break;
      } else if (directory.getOffset(end + 1) - directory.getOffset(start) > maxLength) {
        lastKey = Math.min(lastKey, directory.getFirstKey(end) - 1);
        break;
      }
      firstKey = Math.min(firstKey, directory.getFirstKey(end));
      lastKey = keys.nextClearBit(directory.getLastKey(end) + 1) - 1;
      end++;
    }
    keys.clear(firstKey, lastKey + 1);
    return new KeyRange(firstKey, lastKey, PageEntry.listEntries(directory, start, end));
  }

  /** Returns the chunk keys that {@code object} holds completely. */
  static BitSet listHeldKeys(@Nullable DiskObject object) {
    var keys = new BitSet();
    long firstPosition = 0;
    long endPosition = 0;
    for (BlockRun run : object == null ? List.<BlockRun>of() : object.getRuns()) {
      if (run.holdsIds()) {
        firstPosition = run.firstPosition() == endPosition ? firstPosition : run.firstPosition();
        endPosition = run.lastPosition() + 1;
        int firstKey = BlockRun.getKey(firstPosition + Character.MAX_VALUE);
        keys.set(firstKey, Math.max(firstKey, BlockRun.getKey(endPosition)));
      }
    }
    return keys;
  }

  int getLength() {
    return pages.stream().mapToInt(PageEntry::length).sum();
  }
}
