package io.roost.cache.disk;

import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDeriver;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ids in which a version differs from an ancestor on disk, by their change sets.
 *
 * @param unknownKeys the chunks whose changes were not read, because this reader has no role there
 */
record VersionChange(SegmentVersion base, InvertedIds ids, BitSet unknownKeys) {
  /**
   * Returns the keys of both versions' pages, except for those that have no changed id and equal
   * entries in both directories. A page that was verified against one entry verifies against the
   * other. The change sets rule out that two different pages merely have one checksum.
   */
  BitSet findChangedKeys(PageDirectory baseDirectory, PageDirectory directory) {
    Set<PageEntry> basePages = listPagesWithoutOffsets(baseDirectory);
    var keys = new BitSet();
    for (PageEntry page : listPagesWithoutOffsets(directory)) {
      if (!basePages.remove(page)
          || ids.streamIds(page.firstKey(), page.lastKey()).findAny().isPresent()
          || !unknownKeys.get(page.firstKey(), page.lastKey() + 1).isEmpty()) {
        keys.set(page.firstKey(), page.lastKey() + 1);
      }
    }
    basePages.forEach(page -> keys.set(page.firstKey(), page.lastKey() + 1));
    return keys;
  }

  /** Returns the parts of the base's runs of ids that lie outside {@code changedKeys}. */
  List<BlockRun> listUnchangedRuns(DiskIndex index, BitSet changedKeys) {
    List<BlockRun> runs = new ArrayList<>();
    for (BlockRun run : index.getRuns(ObjectId.of(base))) {
      int lastKey = BlockRun.getKey(run.lastPosition());
      int key = changedKeys.nextClearBit(BlockRun.getKey(run.firstPosition()));
      while (run.holdsIds() && key <= lastKey) {
        int changedKey = changedKeys.nextSetBit(key);
        int endKey = changedKey < 0 ? lastKey + 1 : changedKey;
        runs.add(
            index.blocks.clipRun(
                run, BlockRun.getFirstPosition(key), BlockRun.getLastPosition(endKey - 1)));
        key = changedKeys.nextClearBit(endKey);
      }
    }
    return runs;
  }

  /**
   * Writes a verified page of the new version to {@code output}, which holds {@link
   * Page#MAX_LENGTH} bytes.
   *
   * @throws RuntimeException if the base and the ids do not give that page
   */
  void derivePage(PageEntry page, RangeReader reader, PageDeriver deriver, MemorySegment output)
      throws IOException {
    MemorySegment source =
        reader.assemblePage(base, page.firstKey(), page.lastKey(), page.lastKey());
    deriver.beginPage(page.firstKey(), page.lastKey(), ids);
    if (source.byteSize() > 0) {
      deriver.addSourcePage(source);
    }
    Page.verify(output.asSlice(0, deriver.finishPage(output)), 0, page.length(), page.checksum());
  }

  private static Set<PageEntry> listPagesWithoutOffsets(PageDirectory directory) {
    Set<PageEntry> pages = new HashSet<>();
    for (PageEntry page : PageEntry.listEntries(directory, 0, directory.getPageCount())) {
      pages.add(new PageEntry(page.firstKey(), page.lastKey(), 0, page.length(), page.checksum()));
    }
    return pages;
  }
}
