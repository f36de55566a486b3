package io.roost.cache.disk;

import io.roost.bitmap.Block;
import io.roost.bitmap.BlockEncoder;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.disk.BlockFiles.Transfer;
import io.roost.cache.disk.BlockTable.FreeRange;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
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
  private final List<VersionShare> bufferedShares = new ArrayList<>();

  private final MemorySegment[] blocks = new MemorySegment[BUFFER_BLOCKS];
  private final int[] blockNumbers = new int[BUFFER_BLOCKS];

  /** The bytes that were written when the free space was last measured. */
  private long measuredBytes;

  BlockWriter(BlockStore store) {
    this.store = store;
    Arrays.setAll(blocks, index -> DiskBlock.getBlocks(buffer, index, 1));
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
    if (pages.isEmpty()) {
      int rank = share.getRank(share.getRole(firstKey, lastKey));
      var run = new BlockRun(share.id.objectHash(), firstPosition, lastPosition, 0, 0, rank);
      store.index.addRuns(share.id, List.of(run));
      return;
    }
    var output = new Output(share, firstPosition);
    reserveBuffer(pages.getLast().offset() + pages.getLast().length() - pages.getFirst().offset());
    BlockEncoder.Output encoded =
        (content, lastId) -> output.addBlock(content, Integer.toUnsignedLong(lastId));
    encoder.clear();
    for (PageEntry page : pages) {
      encoder.addPage(bytes, (long) page.offset() - pages.getFirst().offset(), encoded);
    }
    encoder.writeBlock((int) lastPosition, encoded);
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
    return bufferedShares.size();
  }

  /** Writes the buffered blocks, and drops those that do not fit or fail. */
  void flushBlocks() throws IOException {
    if (bufferedShares.isEmpty()) {
      return;
    }
    BlockTable table = store.index.blocks;
    List<Transfer> writes = new ArrayList<>();
    try {
      // Other programs may have used the free space.
      if (writtenBytes.sum() - measuredBytes >= 8 * buffer.byteSize()) {
        measuredBytes = writtenBytes.sum();
        store.measureCapacity();
      }
      int count = 0;
      while (count < getBufferedCount()) {
        FreeRange range =
            table.findFreeRange(getBufferedCount() - count, store.getCapacityBlocks());
        if (range.blockCount() == 0) {
          break;
        }
        // The reference lasts until the index has its own.
        table.addReferences(range.firstBlock(), range.blockCount(), 1);
        writes.add(
            new Transfer(
                range.firstBlock(), DiskBlock.getBlocks(buffer, count, range.blockCount())));
        for (int i = 0; i < range.blockCount(); i++) {
          sealBlock(count++, range.firstBlock() + i);
        }
      }
      store.files.writeBlocks(writes);
      writtenBytes.add((long) count * DiskBlock.LENGTH);
      addRuns(count);
    } finally {
      writes.forEach(write -> table.addReferences(write.firstBlock(), write.getBlockCount(), -1));
      bufferedShares.clear();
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

  private void sealBlock(int index, int number) {
    MemorySegment block = blocks[index];
    DiskBlock.sealBlock(block, number, bufferedShares.get(index).id.objectHash());
    store.index.blocks.setFirstPosition(number, (int) DiskBlock.getFirstPosition(block));
    blockNumbers[index] = number;
  }

  /** Adds the first {@code count} buffered blocks to the index, in one change for each owner. */
  private void addRuns(int count) {
    List<BlockRun> runs = new ArrayList<>();
    for (int start = 0, end = 1; start < count; start = end++) {
      VersionShare share = bufferedShares.get(start);
      while (end < count && continuesRun(end)) {
        end++;
      }
      var run =
          new BlockRun(
              share.id.objectHash(),
              DiskBlock.getFirstPosition(blocks[start]),
              DiskBlock.getLastPosition(blocks[end - 1]),
              blockNumbers[start],
              end - start,
              0);
      share.rankRun(run, store.index.blocks, store.isSpaceScarce(), runs);
      if (end == count || !bufferedShares.get(end).equals(share)) {
        store.index.addRuns(share.id, runs);
        runs.clear();
      }
    }
  }

  private boolean continuesRun(int index) {
    long position = DiskBlock.getFirstPosition(blocks[index]);
    return bufferedShares.get(index).equals(bufferedShares.get(index - 1))
        && blockNumbers[index] == blockNumbers[index - 1] + 1
        && blockNumbers[index] != BlockFiles.getStripeEnd(blockNumbers[index - 1])
        && position == DiskBlock.getLastPosition(blocks[index - 1]) + 1
        && position != BlockRun.DIRECTORY_POSITION;
  }

  /** The blocks of consecutive positions. */
  private final class Output {
    private final VersionShare share;
    private final boolean skipsOtherReadersBlocks;
    private long nextPosition;

    Output(VersionShare share, long firstPosition) {
      this.share = share;
      skipsOtherReadersBlocks = store.isSpaceScarce() && share.isDivisible();
      nextPosition = firstPosition;
    }

    void addBlock(MemorySegment content, long lastPosition) throws IOException {
      long firstPosition = nextPosition;
      nextPosition = lastPosition + 1;
      if (skipsOtherReadersBlocks
          && share.getRoleOfPositions(firstPosition, lastPosition) == Role.NONE) {
        return;
      }
      MemorySegment block = blocks[getBufferedCount()];
      DiskBlock.getContent(block).copyFrom(content).asSlice(content.byteSize()).fill((byte) 0);
      DiskBlock.setPositions(block, firstPosition, lastPosition);
      bufferedShares.add(share);
      if (getBufferedCount() == BUFFER_BLOCKS) {
        flushBlocks();
      }
    }
  }
}
