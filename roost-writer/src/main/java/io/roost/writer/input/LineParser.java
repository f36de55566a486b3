package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.List;

/** Parses blocks of whole lines with one id each. Not thread-safe. */
final class LineParser {
  /** The bytes that must be addressable after a block's end. Their content does not matter. */
  static final int PADDING_LENGTH = 2 * Long.BYTES;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] POWERS_OF_TEN = {1, 10, 100, 1000};

  private final TableLayout layout;
  private final long headerId;
  private final IdCollector collector;
  private int[] ids = new int[0];
  private int idCount;
  private int skippedLineCount;

  LineParser(TableLayout layout, IdCollector collector) {
    this.layout = layout;
    this.headerId = layout.findHeaderId();
    this.collector = collector;
  }

  /** Returns the number of lines of the last block, or of those before its invalid line. */
  int getLineCount() {
    return idCount + skippedLineCount;
  }

  /** Parses {@code length} bytes, the last of which is a line feed. */
  void parseBlock(byte[] block, int length) {
    if (ids.length < length / 2) {
      ids = new int[Math.min(length, block.length / 2)];
    }
    idCount = 0;
    skippedLineCount = 0;
    int offset = parsePlainLines(block, 0, length);
    while (offset < length) {
      offset = parsePlainLines(block, parseAnyLine(block, offset), length);
    }
  }

  /** Returns a view of the ids of the last block. */
  IntBuffer getIds() {
    return IntBuffer.wrap(ids, 0, idCount);
  }

  /** Passes the ids of the last block to the collector. */
  void flushIds() {
    collector.addIds(ids, idCount);
  }

  /**
   * Parses lines of only digits, eight bytes at a time. Returns the offset of the first other line.
   */
  private int parsePlainLines(byte[] block, int start, int length) {
    int[] output = ids;
    int count = idCount;
    int offset = start;
    while (offset < length) {
      long word = (long) LONG_VIEW.get(block, offset);
      int digitCount = countLeadingDigits(word);
      long value = convertDigits(word, digitCount);
      if (digitCount == Long.BYTES) {
        long nextWord = (long) LONG_VIEW.get(block, offset + Long.BYTES);
        int extraCount = Math.min(countLeadingDigits(nextWord), POWERS_OF_TEN.length - 1);
        value = value * POWERS_OF_TEN[extraCount] + convertDigits(nextWord, extraCount);
        digitCount += extraCount;
      }
      int end = offset + digitCount;
      if (block[end] == '\r') {
        end++;
      }
      if (block[end] != '\n' || digitCount == 0 || value > Ids.MAX_ID || value == headerId) {
        break;
      }
      output[count++] = (int) value;
      offset = end + 1;
    }
    idCount = count;
    return offset;
  }

  private int parseAnyLine(byte[] block, int start) {
    int end = start;
    while (block[end] != '\n' && block[end] != '\r') {
      end++;
    }
    String text = new String(block, start, end - start, UTF_8);
    String line = Fields.trimSpaces(text);
    if (layout.delimiter() == '\t' && text.lastIndexOf('\t', text.indexOf(line) - 1) >= 0) {
      throw Arguments.createError(
          "the id is empty, and a tab starts a second field that the first row lacks: "
              + Arguments.quoteValue(text));
    }
    String value = Fields.unquote(line);
    long id = Fields.findId(value);
    if (id != Fields.NO_ID) {
      if (id == headerId && layout.isRepeatedHeader(List.of(value))) {
        throw Arguments.createError(Header.AMBIGUOUS_REPEAT);
      }
      ids[idCount++] = (int) id;
    } else if (line.isEmpty() || layout.isRepeatedHeader(List.of(value))) {
      skippedLineCount++;
    } else {
      throw Arguments.createError(Fields.describeInvalidLine(value));
    }
    return end + (block[end] == '\r' && block[end + 1] == '\n' ? 2 : 1);
  }

  /** Only a byte that is no digit carries or borrows, so the first flagged byte is exact. */
  private static int countLeadingDigits(long word) {
    long flags =
        ((word + 0x4646464646464646L) | (word - 0x3030303030303030L)) & 0x8080808080808080L;
    return Long.numberOfTrailingZeros(flags) >>> 3;
  }

  /** Returns the value of the first 0 to 8 digits, by combining pairs of 1, 2 and 4 digits. */
  private static long convertDigits(long word, int digitCount) {
    int halfShift = 4 * (Long.BYTES - digitCount); // A single shift by 64 would shift by 0.
    long digits = (word << halfShift << halfShift) & 0x0F0F0F0F0F0F0F0FL;
    long pairs = ((digits * ((10 << 8) | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    long quads = ((pairs * ((100 << 16) | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quads * ((10_000L << 32) | 1)) >>> 32;
  }
}
