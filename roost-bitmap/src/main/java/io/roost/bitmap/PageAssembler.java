package io.roost.bitmap;

import static io.roost.bitmap.BlockEncoder.BLOCK_FIELDS;
import static io.roost.bitmap.BlockEncoder.ENTRY_FIELDS;
import static io.roost.bitmap.BlockEncoder.PAGE_HEADER_FIELDS;
import static io.roost.bitmap.LittleEndian.U16;
import static io.roost.bitmap.LittleEndian.U32;

import java.lang.foreign.MemorySegment;

/**
 * Restores a page from the {@link Block}s that hold its chunks. The caller must verify the result.
 * Not thread-safe. Like the {@link BlockEncoder}, it works on arrays of 16-bit fields.
 */
public final class PageAssembler {
  private final char[] blockEntries = new char[BLOCK_FIELDS];

  /** The page's index, with locations that count from its first container. */
  private final char[] entries = new char[Page.MAX_CHUNK_COUNT * ENTRY_FIELDS];

  private final MemorySegment containers = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
  private int entryEnd;
  private int containersLength;

  public void beginPage() {
    entryEnd = 0;
    containersLength = 0;
  }

  /**
   * Adds what the next block holds of the chunks {@code firstKey..lastKey}.
   *
   * @throws RuntimeException if the result exceeds one page
   */
  public void addBlock(MemorySegment block, int firstKey, int lastKey) {
    int start = Block.findFloorChunk(block, firstKey - 1) + 1;
    int end = Block.findFloorChunk(block, lastKey) + 1;
    int offset = Block.getContainerOffset(block, start);
    int length = Block.getContainerOffset(block, end) - offset;
    // A container that continues from the last block has its entry already.
    int entryCount =
        end - start - (start < end && Block.getSkippedLength(block, start) > 0 ? 1 : 0);
    MemorySegment.copy(
        block, U16, Block.getEntryOffset(end - 1), blockEntries, 0, entryCount * ENTRY_FIELDS);
    for (int field = (entryCount - 1) * ENTRY_FIELDS; field >= 0; field -= ENTRY_FIELDS) {
      entries[entryEnd++] = blockEntries[field];
      entries[entryEnd++] = blockEntries[field + 1];
      entries[entryEnd++] = (char) (blockEntries[field + 2] - offset + containersLength);
    }
    MemorySegment.copy(block, offset, containers, containersLength, length);
    containersLength += length;
  }

  /**
   * Writes the page to {@code output}, which holds {@link Page#MAX_LENGTH} bytes, and returns its
   * length, or 0 if it has no ids.
   *
   * @throws RuntimeException if the result exceeds one page
   */
  public int finishPage(MemorySegment output) {
    if (entryEnd == 0) {
      return 0;
    }
    int containersOffset = (PAGE_HEADER_FIELDS + entryEnd) * Character.BYTES;
    for (int field = 2; field < entryEnd; field += ENTRY_FIELDS) {
      entries[field] = (char) (entries[field] + containersOffset);
    }
    int end = containersOffset + containersLength;
    int length = (end + Page.ALIGNMENT - 1) & -Page.ALIGNMENT;
    output.set(U16, 0, (char) (entryEnd / ENTRY_FIELDS));
    output.set(U16, Page.LAST_KEY_FIELD, entries[entryEnd - ENTRY_FIELDS]);
    output.set(U32, Page.LENGTH_FIELD, length);
    MemorySegment.copy(entries, 0, output, U16, Page.HEADER_LENGTH, entryEnd);
    MemorySegment.copy(containers, 0, output, containersOffset, containersLength);
    output.asSlice(end, (long) length - end).fill((byte) 0);
    return length;
  }
}
