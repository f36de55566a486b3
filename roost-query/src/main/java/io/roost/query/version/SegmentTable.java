package io.roost.query.version;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.roost.protocol.SegmentNames;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A compact sorted map from segment name to catalog entry. Not thread-safe.
 *
 * <p>Rows are packed in name order into blocks of up to {@link #MAX_BLOCK_LENGTH} bytes, so that a
 * segment costs about 35 bytes, the distinct part of its name, and no object of its own.
 *
 * <p>A snapshot arrives in name order, so rows that follow all others collect in a buffer. They
 * join the last block when the buffer is full or a row is read.
 *
 * <p>Blocks beyond {@link #limitHeapRows} lie outside the heap, where the memory monitor takes
 * their space from the cache. See journal/decisions/heap-budget.md.
 *
 * <p>A row is confirmed if the catalog, as last followed, holds exactly its entry.
 */
final class SegmentTable {
  private static final int MAX_BLOCK_LENGTH = 2048;

  /** The heap of a block's map entry, key and array header. */
  private static final int BLOCK_OVERHEAD_BYTES = 96;

  /** The heap of a block's buffer object, and of a direct buffer with its cleaner. */
  private static final int HEAP_BUFFER_BYTES = 48;

  private static final int DIRECT_BUFFER_BYTES = 136;

  /** Only a collection frees a direct buffer, so a block keeps its buffer within this step. */
  private static final int DIRECT_CAPACITY_STEP = 128;

  private static final int UNCONFIRMED_MARK = 1;

  /** The running reload has not confirmed the row yet. */
  private static final int RELOAD_MARK = 2;

  /** Blocks by the lowest name that they may hold. */
  private final NavigableMap<String, ByteBuffer> blocks =
      new TreeMap<>(Map.of("", ByteBuffer.allocate(0)));

  private final ByteBuffer output = ByteBuffer.allocate(2 * MAX_BLOCK_LENGTH);
  private final ByteBuffer appendedRows = ByteBuffer.allocate(MAX_BLOCK_LENGTH);
  private String greatestName = "";
  private int liveSegmentCount;
  private int unconfirmedCount;
  private long sizeBytes;
  private long directRowBytes;
  private long bufferObjectBytes;
  private long maxHeapRowBytes = Long.MAX_VALUE;

  /** Stores later blocks outside the heap once those on it take {@code maxBytes}. */
  void limitHeapRows(long maxBytes) {
    maxHeapRowBytes = maxBytes;
  }

  /** Returns the number of segments that are not deleted. */
  int getLiveSegmentCount() {
    return liveSegmentCount;
  }

  /** Returns the bytes of the rows and of the blocks' keys, on and outside the heap. */
  long getSizeBytes() {
    return sizeBytes + appendedRows.position();
  }

  long getHeapBytes() {
    return getSizeBytes() - directRowBytes + bufferObjectBytes;
  }

  /** Returns the entry of {@code segment}, which has version 0 if the name is unknown. */
  CatalogEntry getEntry(String segment) {
    RowCodec.Cursor row = findRow(segment);
    return row != null ? row.readEntry(segment) : new CatalogEntry(segment, 0, null, 0);
  }

  /** Returns whether {@code segment} has a row that is not confirmed. */
  boolean isUnconfirmed(String segment) {
    RowCodec.Cursor row = unconfirmedCount == 0 ? null : findRow(segment);
    return row != null && (row.getMarks() & UNCONFIRMED_MARK) != 0;
  }

  /** Marks the row of {@code segment}, if there is one. */
  void setConfirmed(String segment, boolean isConfirmed) {
    RowCodec.Cursor row = findRow(segment);
    if (row != null) {
      updateMarks(row, isConfirmed ? 0 : UNCONFIRMED_MARK);
    }
  }

  /** Starts a delivery of the whole catalog. Rows keep their state until {@link #finishReload}. */
  void beginReload() {
    updateAllMarks(marks -> marks | RELOAD_MARK);
  }

  /** Leaves only those rows confirmed that were confirmed since {@link #beginReload}. */
  void finishReload() {
    updateAllMarks(marks -> marks == 0 ? 0 : UNCONFIRMED_MARK);
  }

  /** Stores {@code entry} in a confirmed row. */
  void putEntry(CatalogEntry entry) {
    String name = SegmentNames.checkName(entry.segment());
    if (followsAllRows(name)) {
      appendRow(entry);
      return;
    }
    Map.Entry<String, ByteBuffer> floor = findBlock(entry.segment());
    ByteBuffer block = floor.getValue();
    var cursor = new RowCodec.Cursor(block);
    int sharedLength = cursor.seekRow(name);
    output.clear().put(block.slice(0, cursor.getStartOffset()));
    RowCodec.writeRow(output, entry, 0, sharedLength);
    liveSegmentCount += entry.data() == null ? 0 : 1;
    if (cursor.isAtTarget()) {
      unconfirmedCount -= cursor.getMarks() & UNCONFIRMED_MARK;
      liveSegmentCount -= cursor.readEntry(name).data() == null ? 0 : 1;
    } else if (cursor.hasRow()) {
      CatalogEntry next = cursor.readEntry(cursor.readName(name));
      RowCodec.writeRow(
          output, next, cursor.getMarks(), countSharedCharacters(name, next.segment()));
    }
    putBlock(floor.getKey(), finishBlock(block, cursor.getEndOffset()));
  }

  private boolean followsAllRows(String segment) {
    return segment.compareTo(greatestName) > 0;
  }

  private void appendRow(CatalogEntry entry) {
    RowCodec.writeRow(appendedRows, entry, 0, countSharedCharacters(greatestName, entry.segment()));
    greatestName = entry.segment();
    liveSegmentCount += entry.data() == null ? 0 : 1;
    if (appendedRows.position() >= MAX_BLOCK_LENGTH / 4) {
      flushAppendedRows();
    }
  }

  private void flushAppendedRows() {
    if (appendedRows.position() > 0) {
      Map.Entry<String, ByteBuffer> last = requireNonNull(blocks.lastEntry());
      output.clear().put(last.getValue().slice());
      ByteBuffer block = finishBlock(appendedRows.flip(), 0);
      appendedRows.clear();
      putBlock(last.getKey(), block);
    }
  }

  /** Requires different names. */
  private static int countSharedCharacters(String first, String second) {
    return Arrays.mismatch(first.getBytes(US_ASCII), second.getBytes(US_ASCII));
  }

  /** Lists up to {@code limit} live segments with {@code prefix} that follow {@code startAfter}. */
  List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    String start = startAfter.compareTo(prefix) < 0 ? prefix : startAfter + '\0';
    List<SegmentVersion> page = new ArrayList<>();
    for (ByteBuffer block : blocks.tailMap(findBlock(start).getKey()).values()) {
      String name = "";
      for (var cursor = new RowCodec.Cursor(block); cursor.advanceRow(); ) {
        name = cursor.readName(name);
        if (name.compareTo(start) < 0) {
          continue;
        }
        if (!name.startsWith(prefix) || page.size() >= limit) {
          return page;
        }
        SegmentVersion data = cursor.readEntry(name).data();
        if (data != null) {
          page.add(data);
        }
      }
    }
    return page;
  }

  private RowCodec.@Nullable Cursor findRow(String segment) {
    if (followsAllRows(segment)) {
      return null;
    }
    var cursor = new RowCodec.Cursor(findBlock(segment).getValue());
    cursor.seekRow(segment);
    return cursor.isAtTarget() ? cursor : null;
  }

  private void updateAllMarks(IntUnaryOperator change) {
    flushAppendedRows();
    for (ByteBuffer block : blocks.values()) {
      for (var cursor = new RowCodec.Cursor(block); cursor.advanceRow(); ) {
        updateMarks(cursor, change.applyAsInt(cursor.getMarks()));
      }
    }
  }

  private void updateMarks(RowCodec.Cursor row, int marks) {
    unconfirmedCount += (marks & UNCONFIRMED_MARK) - (row.getMarks() & UNCONFIRMED_MARK);
    row.setMarks(marks);
  }

  private Map.Entry<String, ByteBuffer> findBlock(String segment) {
    flushAppendedRows();
    return requireNonNull(blocks.floorEntry(segment));
  }

  /** Returns the content of {@code output}, followed by {@code block} from {@code tailOffset}. */
  private ByteBuffer finishBlock(ByteBuffer block, int tailOffset) {
    return copyToHeap(output.put(block.slice(tailOffset, block.limit() - tailOffset)).flip());
  }

  private static ByteBuffer copyToHeap(ByteBuffer rows) {
    return ByteBuffer.allocate(rows.remaining()).put(rows).flip();
  }

  private void putBlock(String lowestName, ByteBuffer block) {
    if (block.limit() <= MAX_BLOCK_LENGTH) {
      storeBlock(lowestName, block);
      return;
    }
    var cursor = new RowCodec.Cursor(block);
    String name = "";
    while (cursor.getStartOffset() < block.limit() / 2) {
      cursor.advanceRow();
      name = cursor.readName(name);
    }
    CatalogEntry middle = cursor.readEntry(name);
    RowCodec.writeRow(output.clear(), middle, cursor.getMarks(), 0);
    putBlock(middle.segment(), finishBlock(block, cursor.getEndOffset()));
    putBlock(lowestName, copyToHeap(block.slice(0, cursor.getStartOffset())));
  }

  /** The last block stays on the heap, because each append replaces it. */
  private void storeBlock(String lowestName, ByteBuffer rows) {
    ByteBuffer replaced = blocks.get(lowestName);
    if (replaced == null) {
      sizeBytes += BLOCK_OVERHEAD_BYTES + lowestName.length();
    } else {
      countBlock(replaced, -1);
    }
    ByteBuffer block = rows;
    if (sizeBytes - directRowBytes >= maxHeapRowBytes && blocks.higherKey(lowestName) != null) {
      int capacity = Math.ceilDiv(rows.limit(), DIRECT_CAPACITY_STEP) * DIRECT_CAPACITY_STEP;
      boolean isReusable =
          replaced != null && replaced.isDirect() && replaced.capacity() == capacity;
      block = isReusable ? requireNonNull(replaced).clear() : ByteBuffer.allocateDirect(capacity);
      block.put(rows).flip();
    }
    blocks.put(lowestName, block);
    countBlock(block, 1);
  }

  private void countBlock(ByteBuffer block, long sign) {
    sizeBytes += sign * block.limit();
    directRowBytes += block.isDirect() ? sign * block.limit() : 0;
    bufferObjectBytes += sign * (block.isDirect() ? DIRECT_BUFFER_BYTES : HEAP_BUFFER_BYTES);
  }
}
