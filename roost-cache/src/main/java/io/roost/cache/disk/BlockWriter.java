package io.roost.cache.disk;

import io.roost.bitmap.Block;
import io.roost.bitmap.BlockEncoder;
import io.roost.cache.disk.BlockTable.FreeRange;
import io.roost.cache.load.PageEntry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Cuts verified bytes into blocks, writes those to free space and adds them to the index. The
 * caller has freed enough space. Confined to the filler's thread.
 */
final class BlockWriter {
  /** The longest write and run. A check's read may wait behind one write. */
  private static final int BUFFER_BLOCKS = 64;

  /** A block's header, and the most that the cut of a container adds or leaves unused. */
  private static final int BLOCK_OVERHEAD_BYTES = 32;

  final LongAdder writtenBytes = new LongAdder();
  private final BlockStore store;
  private final BlockEncoder encoder = new BlockEncoder();
  private final MemorySegment buffer = DiskBlock.allocateBlocks(BUFFER_BLOCKS);

  /** The bytes that were written when the free space was last measured. */
  private long measuredBytes;

  BlockWriter(BlockStore store) {
    this.store = store;
  }

  /** Returns an upper bound of the blocks for {@code length} bytes of pages or of a directory. */
  static int countBlocks(int length) {
    return Math.ceilDiv(length, Block.LENGTH - BLOCK_OVERHEAD_BYTES);
  }

  /**
   * Writes the chunks {@code firstKey..lastKey}, all of which lie in {@code pages}.
   *
   * @param bytes starts with the first page
   */
  void writePages(
      VersionShare share, int firstKey, int lastKey, List<PageEntry> pages, MemorySegment bytes)
      throws IOException {
    long firstPosition = BlockRun.getFirstPosition(firstKey);
    long lastPosition = BlockRun.getLastPosition(lastKey);
    var output = new Output(share, firstPosition);
    if (pages.isEmpty()) {
      output.addRun(firstPosition, lastPosition, new FreeRange(0, 0));
      return;
    }
    BlockEncoder.Output blocks =
        (content, lastId) -> output.addBlock(content, Integer.toUnsignedLong(lastId));
    encoder.clear();
    for (PageEntry page : pages) {
      encoder.addPage(bytes, (long) page.offset() - pages.getFirst().offset(), blocks);
    }
    encoder.writeBlock((int) lastPosition, blocks);
    output.writeBlocks();
  }

  void writeDirectory(VersionShare share, MemorySegment bytes) throws IOException {
    var output = new Output(share, BlockRun.DIRECTORY_POSITION);
    for (long offset = 0; offset < bytes.byteSize(); offset += Block.LENGTH) {
      long length = Math.min(Block.LENGTH, bytes.byteSize() - offset);
      output.addBlock(
          bytes.asSlice(offset, length), BlockRun.DIRECTORY_POSITION + offset + length - 1);
    }
    output.writeBlocks();
  }

  /** The blocks of consecutive positions. */
  private final class Output {
    private final VersionShare share;
    private long nextPosition;
    private int bufferedCount;

    Output(VersionShare share, long firstPosition) {
      this.share = share;
      nextPosition = firstPosition;
    }

    void addBlock(MemorySegment content, long lastPosition) throws IOException {
      MemorySegment block = DiskBlock.getBlocks(buffer, bufferedCount++, 1);
      DiskBlock.getContent(block).copyFrom(content).asSlice(content.byteSize()).fill((byte) 0);
      DiskBlock.setPositions(block, nextPosition, lastPosition);
      nextPosition = lastPosition + 1;
      if (bufferedCount == BUFFER_BLOCKS) {
        writeBlocks();
      }
    }

    void writeBlocks() throws IOException {
      // Other programs may have used the free space.
      if (writtenBytes.sum() - measuredBytes >= 8 * buffer.byteSize()) {
        measuredBytes = writtenBytes.sum();
        store.measureCapacity();
      }
      BlockTable table = store.index.blocks;
      for (int index = 0; index < bufferedCount; ) {
        FreeRange range = table.findFreeRange(bufferedCount - index, store.getCapacityBlocks());
        if (range.blockCount() == 0) {
          break;
        }
        MemorySegment blocks = DiskBlock.getBlocks(buffer, index, range.blockCount());
        long lastPosition = 0;
        for (int i = 0; i < range.blockCount(); i++) {
          MemorySegment block = DiskBlock.getBlocks(blocks, i, 1);
          DiskBlock.sealBlock(block, range.firstBlock() + i, share.id.objectHash());
          table.setFirstPosition(range.firstBlock() + i, (int) DiskBlock.getFirstPosition(block));
          lastPosition = DiskBlock.getLastPosition(block);
        }
        store.files.writeBlocks(range.firstBlock(), blocks);
        writtenBytes.add(blocks.byteSize());
        addRun(DiskBlock.getFirstPosition(blocks), lastPosition, range);
        index += range.blockCount();
      }
      bufferedCount = 0;
    }

    void addRun(long firstPosition, long lastPosition, FreeRange range) {
      var run =
          new BlockRun(
              share.id.objectHash(),
              firstPosition,
              lastPosition,
              range.firstBlock(),
              range.blockCount(),
              0);
      BlockTable table = store.index.blocks;
      share
          .rankRun(run, table, store.isSpaceScarce())
          .forEach(part -> store.index.addRun(share.id, part));
    }
  }
}
