package io.roost.cache.disk;

import io.roost.bitmap.Block;
import io.roost.bitmap.BlockEncoder;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.disk.BlockTable.FreeRange;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * Cuts verified bytes into blocks, writes those to free space and adds them to the index. The
 * caller has freed enough space. Small objects share a write, so blocks reach the index only at
 * {@link #flushBlocks}. Confined to the filler's thread.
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

  /** The owner of each buffered block. */
  private final List<Output> bufferedOutputs = new ArrayList<>();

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
    reserveBuffer(pages.getLast().offset() + pages.getLast().length() - pages.getFirst().offset());
    BlockEncoder.Output blocks =
        (content, lastId) -> output.addBlock(content, Integer.toUnsignedLong(lastId));
    encoder.clear();
    for (PageEntry page : pages) {
      encoder.addPage(bytes, (long) page.offset() - pages.getFirst().offset(), blocks);
    }
    encoder.writeBlock((int) lastPosition, blocks);
  }

  /** Verifies and writes the directory, and the pages if {@code request} includes them. */
  void writeObject(VersionShare share, DirectoryRequest request, MemorySegment bytes)
      throws IOException {
    // A source verifies only the directory of a whole object.
    request.verifyBytes(bytes);
    if (request.includesPages()) {
      PageDirectory pages = request.parseDirectory(bytes);
      List<PageEntry> entries = PageEntry.listEntries(pages, 0, pages.getPageCount());
      writePages(share, 0, Character.MAX_VALUE, entries, bytes.asSlice(pages.getOffset(0)));
    }
    ObjectDescriptor object = share.version.object();
    if (RangeReader.isDirectoryStored(object)) {
      writeDirectory(share, bytes.asSlice((long) object.directoryOffset() - request.getOffset()));
    }
  }

  int getBufferedCount() {
    return bufferedOutputs.size();
  }

  /** Writes the buffered blocks, and drops those that do not fit or fail. */
  void flushBlocks() throws IOException {
    try {
      // Other programs may have used the free space.
      if (writtenBytes.sum() - measuredBytes >= 8 * buffer.byteSize()) {
        measuredBytes = writtenBytes.sum();
        store.measureCapacity();
      }
      for (int index = 0; index < getBufferedCount(); ) {
        FreeRange range =
            store.index.blocks.findFreeRange(getBufferedCount() - index, store.getCapacityBlocks());
        if (range.blockCount() == 0) {
          break;
        }
        writeRange(index, range);
        index += range.blockCount();
      }
    } finally {
      bufferedOutputs.clear();
    }
  }

  private void writeDirectory(VersionShare share, MemorySegment bytes) throws IOException {
    var output = new Output(share, BlockRun.DIRECTORY_POSITION);
    for (long offset = 0; offset < bytes.byteSize(); offset += Block.LENGTH) {
      long length = Math.min(Block.LENGTH, bytes.byteSize() - offset);
      output.addBlock(
          bytes.asSlice(offset, length), BlockRun.DIRECTORY_POSITION + offset + length - 1);
    }
  }

  /** Keeps pages that one write can hold in one run, and their directory next to it. */
  private void reserveBuffer(int length) throws IOException {
    if (getBufferedCount() + countBlocks(length) >= BUFFER_BLOCKS) {
      flushBlocks();
    }
  }

  /**
   * Writes the buffered blocks from {@code startIndex}, and adds a run for each of their owners.
   */
  private void writeRange(int startIndex, FreeRange range) throws IOException {
    MemorySegment blocks = DiskBlock.getBlocks(buffer, startIndex, range.blockCount());
    List<Output> outputs = bufferedOutputs.subList(startIndex, startIndex + range.blockCount());
    for (int i = 0; i < outputs.size(); i++) {
      MemorySegment block = DiskBlock.getBlocks(blocks, i, 1);
      int number = range.firstBlock() + i;
      DiskBlock.sealBlock(block, number, outputs.get(i).share.id.objectHash());
      store.index.blocks.setFirstPosition(number, (int) DiskBlock.getFirstPosition(block));
    }
    store.files.writeBlocks(range.firstBlock(), blocks);
    writtenBytes.add(blocks.byteSize());
    for (int start = 0, end; start < outputs.size(); start = end) {
      Output output = outputs.get(start);
      end = outputs.lastIndexOf(output) + 1;
      output.addRun(
          DiskBlock.getFirstPosition(DiskBlock.getBlocks(blocks, start, 1)),
          DiskBlock.getLastPosition(DiskBlock.getBlocks(blocks, end - 1, 1)),
          new FreeRange(range.firstBlock() + start, end - start));
    }
  }

  /** The blocks of consecutive positions. */
  private final class Output {
    private final VersionShare share;
    private long nextPosition;

    Output(VersionShare share, long firstPosition) {
      this.share = share;
      nextPosition = firstPosition;
    }

    void addBlock(MemorySegment content, long lastPosition) throws IOException {
      MemorySegment block = DiskBlock.getBlocks(buffer, getBufferedCount(), 1);
      DiskBlock.getContent(block).copyFrom(content).asSlice(content.byteSize()).fill((byte) 0);
      DiskBlock.setPositions(block, nextPosition, lastPosition);
      nextPosition = lastPosition + 1;
      bufferedOutputs.add(this);
      if (getBufferedCount() == BUFFER_BLOCKS) {
        flushBlocks();
      }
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
      List<BlockRun> parts = new ArrayList<>();
      share.rankRun(run, store.index.blocks, store.isSpaceScarce(), parts);
      store.index.addRuns(share.id, parts);
    }
  }
}
