package io.roost.cache.disk;

import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDeriver;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeSet;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The ids in which a version differs from an ancestor on disk, by their change sets. */
record VersionChange(SegmentVersion base, InvertedIds ids) {
  /** Change sets are read one after another, so a longer chain is no faster than the object. */
  private static final int MAX_CHAIN_LENGTH = 32;

  /** Bounds the heap. */
  private static final int MAX_ID_COUNT = 1 << 17;

  /** Follows the change sets back from {@code version} to the first object that is on disk. */
  static CompletableFuture<Optional<VersionChange>> readChange(
      SegmentVersion version, DiskIndex index, FillEnvironment environment) {
    return new VersionChange(version, InvertedIds.NONE)
        .extendChain(MAX_CHAIN_LENGTH, index, environment);
  }

  private CompletableFuture<Optional<VersionChange>> extendChain(
      int remainingCount, DiskIndex index, FillEnvironment environment) {
    if (remainingCount == 0 || ids.getCount() > MAX_ID_COUNT) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return environment
        .changeSets()
        .apply(base)
        .thenCompose(found -> {
          Optional<VersionChange> change =
              found
                  .filter(ChangeSet.class::isInstance)
                  .map(record -> prependChangeSet((ChangeSet) record));
          return change.isEmpty() || index.findObject(ObjectId.of(change.get().base)) != null
              ? CompletableFuture.completedFuture(change)
              : change.get().extendChain(remainingCount - 1, index, environment);
        });
  }

  private VersionChange prependChangeSet(ChangeSet changeSet) {
    return new VersionChange(
        changeSet.base(),
        InvertedIds.of(
            IntStream.concat(
                ids.streamIds(0, Character.MAX_VALUE),
                changeSet.ids().streamIds(0, Character.MAX_VALUE))));
  }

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
          || ids.streamIds(page.firstKey(), page.lastKey()).findAny().isPresent()) {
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
