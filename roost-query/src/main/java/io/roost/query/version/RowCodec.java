package io.roost.query.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import java.nio.ByteBuffer;

/**
 * The in-memory rows of a {@link SegmentTable} block.
 *
 * <p>A row starts with three lengths of one byte each: the prefix that its name shares with the
 * previous row's, the rest of the name, and the fields. One byte of marks, the rest of the name and
 * the fields follow. The only field of a tombstone is its version.
 */
final class RowCodec {
  static final int MAX_ROW_LENGTH = 256;

  private static final int MARKS_OFFSET = 3;
  private static final int HEADER_LENGTH = 4;

  private RowCodec() {}

  /** Visits the rows of a block in name order. */
  static final class Cursor {
    private final ByteBuffer block;
    private int startOffset;
    private int fieldsOffset;
    private int endOffset;
    private boolean isAtTarget;

    Cursor(ByteBuffer block) {
      this.block = block;
    }

    /** Moves to the next row, and returns whether there is one. */
    boolean advanceRow() {
      startOffset = endOffset;
      if (!hasRow()) {
        return false;
      }
      fieldsOffset = startOffset + HEADER_LENGTH + Byte.toUnsignedInt(block.get(startOffset + 1));
      endOffset = fieldsOffset + block.get(startOffset + 2);
      return true;
    }

    /**
     * Moves to the first row whose name is not below {@code target}. A row that shares more with
     * its predecessor than {@code target} does is below it too, so few names are compared.
     *
     * @return the length of the prefix that {@code target} shares with the row before that
     */
    int seekRow(String target) {
      int sharedLength = 0;
      while (advanceRow() && getSharedLength() >= sharedLength) {
        if (getSharedLength() > sharedLength) {
          continue;
        }
        int index = sharedLength;
        int offset = startOffset + HEADER_LENGTH;
        for (; offset < fieldsOffset && index < target.length(); offset++, index++) {
          if (block.get(offset) != target.charAt(index)) {
            break;
          }
        }
        isAtTarget = offset == fieldsOffset && index == target.length();
        if (index == target.length()
            || (offset < fieldsOffset && block.get(offset) > target.charAt(index))) {
          break;
        }
        sharedLength = index;
      }
      return sharedLength;
    }

    boolean hasRow() {
      return startOffset < block.limit();
    }

    /** Returns whether {@link #seekRow} has found a row with the name of its target. */
    boolean isAtTarget() {
      return isAtTarget;
    }

    /** Returns the row's name, given that of the row before or the target of {@link #seekRow}. */
    String readName(String previousName) {
      int suffixOffset = startOffset + HEADER_LENGTH;
      byte[] suffix = new byte[fieldsOffset - suffixOffset];
      block.get(suffixOffset, suffix);
      return previousName.substring(0, getSharedLength()) + new String(suffix, US_ASCII);
    }

    private int getSharedLength() {
      return Byte.toUnsignedInt(block.get(startOffset));
    }

    int getMarks() {
      return block.get(startOffset + MARKS_OFFSET);
    }

    /** Changes the block in place. */
    void setMarks(int marks) {
      block.put(startOffset + MARKS_OFFSET, (byte) marks);
    }

    int getStartOffset() {
      return startOffset;
    }

    int getEndOffset() {
      return endOffset;
    }

    /** Decodes the row, whose name the caller knows to be {@code segment}. */
    CatalogEntry readEntry(String segment) {
      ByteBuffer fields = block.slice(fieldsOffset, endOffset - fieldsOffset);
      long version = readVarint(fields);
      if (!fields.hasRemaining()) {
        return new CatalogEntry(segment, version, null, 0);
      }
      var object =
          new ObjectDescriptor(
              (int) readVarint(fields),
              (int) readVarint(fields),
              (int) readVarint(fields),
              fields.getInt(),
              readVarint(fields),
              fields.getChar(),
              fields.getChar());
      var data = new SegmentVersion(segment, version, readVarint(fields), fields.getLong(), object);
      return new CatalogEntry(segment, version, data, 0);
    }
  }

  static void writeRow(ByteBuffer output, CatalogEntry entry, int marks, int sharedLength) {
    byte[] suffix = entry.segment().substring(sharedLength).getBytes(US_ASCII);
    int startOffset = output.position();
    output.put((byte) sharedLength).put((byte) suffix.length).put((byte) 0);
    output.put((byte) marks).put(suffix);
    int fieldsOffset = output.position();
    writeVarint(output, entry.version());
    SegmentVersion data = entry.data();
    if (data != null) {
      ObjectDescriptor object = data.object();
      writeVarint(output, object.length());
      writeVarint(output, object.directoryOffset());
      writeVarint(output, object.directoryLength());
      output.putInt(object.directoryChecksum());
      writeVarint(output, object.cardinality());
      output.putChar((char) object.firstKey()).putChar((char) object.lastKey());
      writeVarint(output, data.epoch());
      output.putLong(data.nonce());
    }
    output.put(startOffset + 2, (byte) (output.position() - fieldsOffset));
  }

  private static void writeVarint(ByteBuffer output, long value) {
    long remaining = value;
    for (; remaining >>> 7 != 0; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining);
  }

  private static long readVarint(ByteBuffer input) {
    byte lowBits = input.get();
    return lowBits >= 0 ? lowBits : (lowBits & 0x7F) | (readVarint(input) << 7);
  }
}
