package io.roost.cache.load;

import io.roost.bitmap.InvertedIds;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeIndex.Block;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the part of a large change that a reader needs. Thread-safe; no method blocks. */
public record ChangeBlockLoader(RangeFetcher fetcher) {
  /** A read spans this many bytes of other blocks to save a request. */
  private static final int MAX_GAP_BYTES = 64 << 10;

  private static final int MAX_READ_BYTES = 1 << 20;

  /** A read saves that of many cached pages, so it goes before any single miss or prefetch. */
  private static final double EXPECTED_HITS = 1 << 12;

  public static long countIds(List<Block> blocks) {
    return blocks.stream().mapToLong(Block::idCount).sum();
  }

  /** Returns the ids of {@code blocks}, an ordered selection from the version's index. */
  public CompletableFuture<InvertedIds> loadIds(SegmentVersion version, List<Block> blocks) {
    int[] ids = new int[Math.toIntExact(countIds(blocks))];
    List<CompletableFuture<?>> reads = new ArrayList<>();
    int idIndex = 0;
    for (int start = 0, end = 1; start < blocks.size(); start = end++) {
      while (end < blocks.size()
          && blocks.get(end).offset() - getEndOffset(blocks.get(end - 1)) <= MAX_GAP_BYTES
          && getEndOffset(blocks.get(end)) - blocks.get(start).offset() <= MAX_READ_BYTES) {
        end++;
      }
      reads.add(readBlocks(version, blocks.subList(start, end), ids, idIndex));
      idIndex += (int) countIds(blocks.subList(start, end));
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> InvertedIds.wrapAscending(ids));
  }

  private CompletableFuture<Void> readBlocks(
      SegmentVersion version, List<Block> blocks, int[] ids, int firstIdIndex) {
    int offset = blocks.getFirst().offset();
    return fetcher
        .fetch(
            ChangeIndex.getBlocksKey(version.getObjectKey()),
            offset,
            getEndOffset(blocks.getLast()) - offset,
            Priority.PREFETCH,
            EXPECTED_HITS,
            // A damaged hint is not read again, and raises no alert about corrupt data.
            _ -> {})
        .thenAccept(range -> {
          try (FetchedRange fetched = range) {
            int idIndex = firstIdIndex;
            for (Block block : blocks) {
              byte[] bytes =
                  fetched
                      .getBytes()
                      .asSlice(block.offset() - offset, block.length())
                      .toArray(ValueLayout.JAVA_BYTE);
              System.arraycopy(block.decodeIds(version, bytes), 0, ids, idIndex, block.idCount());
              idIndex += block.idCount();
            }
          }
        });
  }

  private static int getEndOffset(Block block) {
    return block.offset() + block.length();
  }
}
