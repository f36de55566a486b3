package io.roost.cache.disk;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageAssembler;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.disk.BlockFiles.Transfer;
import io.roost.cache.load.PageEntry;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.lang.foreign.MemorySegment;

/**
 * Restores pages and directories in their stored form, with blocking reads. Not thread-safe.
 *
 * <p>Its methods throw an {@code IOException} for bytes that are not on disk or are damaged, and a
 * {@code RuntimeException} if the caller's description of them is wrong. Only the first is a fault
 * of the disk, because a peer's request is untrusted.
 */
final class RangeReader {
  private static final int WINDOW_BLOCKS = 64;

  private final BlockStore store;
  private final MemorySegment window = DiskBlock.allocateBlocks(WINDOW_BLOCKS);
  private final PageAssembler assembler = new PageAssembler();
  private final MemorySegment page = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
  private int windowStart;
  private int windowEnd;

  RangeReader(BlockStore store) {
    this.store = store;
  }

  /** The directory of an object with one page is derived from that page, which saves a block. */
  static boolean isDirectoryStored(ObjectDescriptor object) {
    return PageDirectory.countPages(object) > 1;
  }

  /** Forgets the buffered blocks. Call it before each request, since blocks are reused. */
  void clearWindow() {
    windowEnd = windowStart;
  }

  PageDirectory readDirectory(SegmentVersion version) throws IOException {
    ObjectDescriptor object = version.object();
    if (!isDirectoryStored(object)) {
      return PageDirectory.deriveFromPage(
          object, assemblePage(version, object.firstKey(), object.lastKey(), object.lastKey()));
    }
    MemorySegment bytes = MemorySegment.ofArray(new byte[object.directoryLength()]);
    long lastPosition = BlockRun.DIRECTORY_POSITION + bytes.byteSize() - 1;
    visitBlocks(
        version,
        BlockRun.DIRECTORY_POSITION,
        lastPosition,
        lastPosition,
        (block, first, last) ->
            bytes
                .asSlice(first - BlockRun.DIRECTORY_POSITION)
                .copyFrom(DiskBlock.getContent(block).asSlice(0, last - first + 1)));
    return PageDirectory.parse(object, bytes);
  }

  /**
   * Returns a verified page, which is valid until the next call.
   *
   * @param readAheadKey the last key of the pages that the caller will read next
   */
  MemorySegment readPage(SegmentVersion version, PageEntry entry, int readAheadKey)
      throws IOException {
    MemorySegment bytes = assemblePage(version, entry.firstKey(), entry.lastKey(), readAheadKey);
    Page.verify(bytes, 0, entry.length(), entry.checksum());
    return bytes.asSlice(0, entry.length());
  }

  /** Returns the chunks {@code firstKey..lastKey} as a page, or no bytes if they are empty. */
  MemorySegment assemblePage(SegmentVersion version, int firstKey, int lastKey, int readAheadKey)
      throws IOException {
    assembler.beginPage();
    visitBlocks(
        version,
        BlockRun.getFirstPosition(firstKey),
        BlockRun.getLastPosition(lastKey),
        BlockRun.getLastPosition(readAheadKey),
        (block, first, last) ->
            assembler.addBlock(
                DiskBlock.getContent(block), BlockRun.getKey(first), BlockRun.getKey(last)));
    return page.asSlice(0, assembler.finishPage(page));
  }

  private interface BlockVisitor {
    /** Receives a verified block, and the positions that the caller needs of it. */
    void visitBlock(MemorySegment block, long firstPosition, long lastPosition);
  }

  private void visitBlocks(
      SegmentVersion version,
      long firstPosition,
      long lastPosition,
      long readAheadPosition,
      BlockVisitor visitor)
      throws IOException {
    DiskObject object = store.index.findObject(ObjectId.of(version));
    for (long position = firstPosition; position <= lastPosition; ) {
      BlockRun run = object == null ? null : object.findRun(position);
      if (run == null) {
        throw new IOException("position " + position + " is not on disk");
      }
      long last = Math.min(lastPosition, run.lastPosition());
      if (run.blockCount() > 0) {
        MemorySegment block = readBlock(version, run, position, readAheadPosition);
        last = Math.min(last, DiskBlock.getLastPosition(block));
        visitor.visitBlock(block, position, last);
      }
      position = last + 1;
    }
  }

  private MemorySegment readBlock(
      SegmentVersion version, BlockRun run, long position, long readAheadPosition)
      throws IOException {
    BlockTable table = store.index.blocks;
    int number = table.findBlock(run, position);
    try {
      if (number < windowStart || number >= windowEnd) {
        int lastBlock = table.findBlock(run, Math.min(readAheadPosition, run.lastPosition()));
        int count = Math.clamp(lastBlock - number + 1L, 1, WINDOW_BLOCKS);
        clearWindow();
        store.files.readBlocks(new Transfer(number, DiskBlock.getBlocks(window, 0, count)));
        windowStart = number;
        windowEnd = number + count;
      }
      MemorySegment block = DiskBlock.getBlocks(window, number - windowStart, 1);
      DiskBlock.verifyBlock(block, number, run, position, position);
      return block;
    } catch (IOException | CorruptDataException failure) {
      store.reportDamage(version, run, failure);
      throw new IOException(failure);
    }
  }
}
