package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stream with one id per line on several threads.
 *
 * <p>Invariant: blocks are taken in stream order under this object's monitor and end at a line
 * break, never between CR and LF. Every block that was taken is parsed. So the first invalid line
 * and its number are known when all workers have stopped, whichever worker failed first.
 */
final class LineReader {
  /** Also the length of the first block, which keeps small files cheap. */
  static final int MAX_LINE_LENGTH = 64 << 10;

  /** About {@link IdSetBuilder#BATCH_SIZE} ids of ten digits. */
  private static final int BLOCK_LENGTH = 640 << 10;

  private static final class Block {
    int length;
    int lineCount;
    @Nullable RoostException error;

    // Only set if the part may have a total. The id 0 is left out.
    long idSum;
    int idCount;
    long previousId;
    long lastId;

    /** Stops once {@link #idSum} is too large to consist of ids, their sum and their count. */
    void sumIds(IntBuffer ids) {
      while (ids.hasRemaining() && idSum <= 3 * Ids.MAX_ID) {
        long id = Integer.toUnsignedLong(ids.get());
        idSum += id;
        idCount += id == 0 ? 0 : 1;
        previousId = id == 0 ? previousId : lastId;
        lastId = id == 0 ? lastId : id;
      }
    }
  }

  private final InputStream input;
  private final boolean canHaveTotal;
  private final List<Block> blocks = new ArrayList<>();
  private byte[] partialLine = new byte[0];
  private boolean isAtEnd;

  private LineReader(InputStream input, boolean canHaveTotal) {
    this.input = input;
    this.canHaveTotal = canHaveTotal;
  }

  /** Reads the remainder of {@code rows}, whose {@code layout} has one column. */
  static void readIds(
      RowBuffer rows, TableLayout layout, boolean canHaveTotal, IdCollector collector) {
    long lineNumber = rows.getLineNumber(0);
    var reader = new LineReader(rows.getRemainingInput(), canHaveTotal);
    BlockWorkers.processAll(() -> reader.new LineWorker(new LineParser(layout, collector)));
    for (Block block : reader.blocks) {
      lineNumber += block.lineCount;
      if (block.error != null) {
        throw InputErrors.createLineError(rows.getName(), lineNumber, block.error.getMessage());
      }
    }
    reader.checkSum(rows.getName());
  }

  /** Throws if the ids end in their sum, or in their sum and count in either order. */
  private void checkSum(String name) {
    long idSum = 0;
    long idCount = 0;
    long previousId = 0;
    long lastId = 0;
    for (Block block : blocks) {
      idSum += block.idSum;
      idCount += block.idCount;
      if (block.idCount > 0) {
        previousId = block.idCount == 1 ? lastId : block.previousId;
        lastId = block.lastId;
      }
    }
    checkTotal(name, lastId, idSum - lastId, idCount - 1);
    if (Math.min(previousId, lastId) == idCount - 2) {
      checkTotal(name, Math.max(previousId, lastId), idSum - previousId - lastId, idCount - 2);
    }
  }

  /** Throws if {@code id} is the sum of the earlier ids, and is unlikely to be by chance. */
  private static void checkTotal(String name, long id, long idSum, long idCount) {
    if (id == idSum
        && id >= ColumnTotal.MIN_UNLABELLED_SUM
        && idCount >= ColumnTotal.MIN_UNLABELLED_ID_COUNT) {
      throw Arguments.createError(
          "%s: the last row may be a total, since %d is the sum of the ids above it; remove the row or, if it is data, pass --no-totals"
              .formatted(name, id));
    }
  }

  private synchronized @Nullable Block readBlock(LineWorker worker) throws IOException {
    if (isAtEnd) {
      return null;
    }
    int capacity = blocks.isEmpty() ? MAX_LINE_LENGTH : BLOCK_LENGTH;
    byte[] buffer = worker.getBuffer(capacity + LineParser.PADDING_LENGTH);
    System.arraycopy(partialLine, 0, buffer, 0, partialLine.length);
    isAtEnd = true; // Remains set if the read fails.
    int length =
        partialLine.length
            + input.readNBytes(buffer, partialLine.length, capacity - partialLine.length);
    var block = new Block();
    blocks.add(block);
    int lastIndex = length < capacity ? length : findLastLineBreak(buffer, length);
    if (length - lastIndex > MAX_LINE_LENGTH) {
      // The parser reports this line as an invalid id, with its number.
      buffer[length - 2] = '?';
      lastIndex = length - 1;
    } else if (length == capacity) {
      partialLine = Arrays.copyOfRange(buffer, lastIndex + 1, length);
      isAtEnd = false;
    }
    buffer[lastIndex] = '\n';
    block.length = lastIndex + 1;
    return block;
  }

  private static int findLastLineBreak(byte[] buffer, int length) {
    int index = buffer[length - 1] == '\r' ? length - 2 : length - 1;
    while (index >= 0 && buffer[index] != '\n' && buffer[index] != '\r') {
      index--;
    }
    return index;
  }

  private final class LineWorker implements BlockWorkers.Worker {
    private final LineParser parser;
    private byte[] buffer = new byte[0];

    LineWorker(LineParser parser) {
      this.parser = parser;
    }

    byte[] getBuffer(int length) {
      if (buffer.length < length) {
        buffer = new byte[length];
      }
      return buffer;
    }

    @Override
    public boolean processBlock() throws IOException {
      Block block = readBlock(this);
      if (block == null) {
        return false;
      }
      try {
        parser.parseBlock(buffer, block.length);
      } catch (RoostException error) {
        block.error = error;
        return false;
      } finally {
        block.lineCount = parser.getLineCount();
      }
      if (canHaveTotal) {
        block.sumIds(parser.getIds());
      }
      parser.flushIds();
      return true;
    }
  }
}
