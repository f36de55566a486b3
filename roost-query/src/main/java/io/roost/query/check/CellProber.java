package io.roost.query.check;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.BatchProber;
import io.roost.cache.SegmentCache;
import io.roost.protocol.BucketRange;
import io.roost.query.plan.PlanNode;
import io.roost.query.version.ResolvedVersions;
import io.roost.storage.SegmentVersion;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Fills missing cells from the local cache: one operand at a time, and only for the rows that the
 * operands before it have left undecided. One thread owns an instance.
 *
 * <p>The cache's probe results have the same encoding as the truth values of expressions.
 */
final class CellProber {
  /** Fewer ids are probed one by one, which needs no buffers. */
  static final int MIN_STAGED_ID_COUNT = 4;

  static final int MAX_WORD_COUNT = BatchProber.MAX_ID_COUNT / Long.SIZE;

  /** All threads share a plan, so checks of few ids update it only once in this many. */
  private static final int OBSERVATION_ID_COUNT = 16;

  /** This many hashes of a BUCKET operand cost as much as the cheapest probe. */
  private static final int HASHES_PER_PROBE = 8;

  private static final VarHandle RESULT_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Buffers(BatchProber prober, int[] ids, byte[] results) {}

  private final SegmentCache cache;
  private @Nullable Buffers buffers;

  /** The undecided rows at each depth of the plan, {@link #wordCount} words for each. */
  private long[] rowStack = new long[4];

  private int unobservedIdCount;

  // The state of the current call.
  private int idOffset;
  private int firstWord;
  private int wordCount;
  private boolean isBatch;
  private boolean isObserving;
  private long totalCost;

  CellProber(SegmentCache cache) {
    this.cache = cache;
  }

  BatchProber getProber() {
    return getBuffers().prober;
  }

  /**
   * Probes the rows of {@code firstWord..endWord - 1}, whose ids start at {@code ids[idOffset]}
   * with row 0.
   *
   * @param isBatch false if each id is a check of its own
   */
  void probeCells(
      PlanNode root,
      ResolvedVersions versions,
      int[] ids,
      int idOffset,
      OperandCells cells,
      int startWord,
      int endWord,
      boolean isBatch) {
    this.idOffset = idOffset;
    this.isBatch = isBatch;
    for (firstWord = startWord; firstWord < endWord; firstWord += wordCount) {
      wordCount = Math.min(endWord - firstWord, MAX_WORD_COUNT);
      reserveStack(wordCount);
      int rowCount = 0;
      for (int i = 0; i < wordCount; i++) {
        rowStack[i] = cells.getRows(firstWord + i);
        rowCount += Long.bitCount(rowStack[i]);
      }
      unobservedIdCount += rowCount;
      isObserving = unobservedIdCount >= OBSERVATION_ID_COUNT;
      unobservedIdCount = isObserving ? 0 : unobservedIdCount;
      probeNode(root, versions, ids, cells, 0, rowCount);
    }
  }

  /** Probes the {@code rowCount} rows at {@code stackOffset}, which it leaves unchanged. */
  private void probeNode(
      PlanNode node,
      ResolvedVersions versions,
      int[] ids,
      OperandCells cells,
      int stackOffset,
      int rowCount) {
    if (node.bucketRange != null) {
      computeBuckets(node.bucketRange, node.operandIndex, ids, cells, stackOffset);
      totalCost += isObserving ? Math.ceilDiv(rowCount, HASHES_PER_PROBE) : 0;
      return;
    }
    if (node.kind == PlanNode.Kind.OPERAND) {
      SegmentVersion version = versions.getVersion(node.operandIndex);
      int probeCount =
          rowCount < MIN_STAGED_ID_COUNT
              ? probeSingly(version, node.operandIndex, ids, cells, stackOffset)
              : probeTogether(version, node.operandIndex, ids, cells, stackOffset);
      totalCost += isObserving ? (long) probeCount * getProbeCost(version.object()) : 0;
      return;
    }
    int childOffset = stackOffset + wordCount;
    reserveStack(childOffset + wordCount);
    for (int i = 0; i < wordCount; i++) {
      rowStack[childOffset + i] = rowStack[stackOffset + i];
    }
    PlanNode[] children = node.getChildren();
    for (int i = 0; i < children.length && rowCount > 0; i++) {
      long startCost = totalCost;
      probeNode(children[i], versions, ids, cells, childOffset, rowCount);
      if (node.kind == PlanNode.Kind.AND) {
        int remainingCount = removeFalseRows(children[i], cells, childOffset);
        if (totalCost > startCost) {
          children[i].recordOutcome(rowCount, rowCount - remainingCount, totalCost - startCost);
        }
        rowCount = remainingCount;
      }
    }
    if (isObserving) {
      node.sortChildren();
    }
  }

  private void computeBuckets(
      BucketRange range, int operandIndex, int[] ids, OperandCells cells, int stackOffset) {
    for (int i = 0, word = firstWord; i < wordCount; i++, word++) {
      long missingRows = rowStack[stackOffset + i] & cells.getMissingRows(operandIndex, word);
      long trueRows = 0;
      for (long rows = missingRows; rows != 0; rows &= rows - 1) {
        int bit = Long.numberOfTrailingZeros(rows);
        trueRows |= (long) range.matchId(ids[idOffset + word * Long.SIZE + bit]) << bit;
      }
      cells.setCells(operandIndex, word, missingRows, trueRows);
    }
  }

  /** Returns the number of remaining rows. */
  private int removeFalseRows(PlanNode node, OperandCells cells, int stackOffset) {
    int rowCount = 0;
    for (int i = 0; i < wordCount; i++) {
      rowStack[stackOffset + i] &= ~cells.findFalseRows(node, firstWord + i);
      rowCount += Long.bitCount(rowStack[stackOffset + i]);
    }
    return rowCount;
  }

  /** Returns the number of probes. */
  private int probeSingly(
      SegmentVersion version, int segmentIndex, int[] ids, OperandCells cells, int stackOffset) {
    int count = 0;
    for (int i = 0, word = firstWord; i < wordCount; i++, word++) {
      long rows = rowStack[stackOffset + i] & cells.getMissingRows(segmentIndex, word);
      for (; rows != 0; rows &= rows - 1, count++) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
        cells.setCell(segmentIndex, row, cache.probe(version, ids[idOffset + row]));
      }
    }
    return count;
  }

  /** Returns the number of probes. */
  private int probeTogether(
      SegmentVersion version, int segmentIndex, int[] ids, OperandCells cells, int stackOffset) {
    Buffers scratch = getBuffers();
    int count = 0;
    for (int i = 0, word = firstWord; i < wordCount; i++, word++) {
      long rows = rowStack[stackOffset + i] & cells.getMissingRows(segmentIndex, word);
      count = gatherIds(ids, idOffset + word * Long.SIZE, rows, scratch.ids, count);
    }
    if (count == 0) {
      return 0;
    }
    scratch.prober.probeIds(version, scratch.ids, count, scratch.results, isBatch);
    for (int i = 0, word = firstWord, index = 0; i < wordCount; i++, word++) {
      long rows = rowStack[stackOffset + i] & cells.getMissingRows(segmentIndex, word);
      long presentBits = 0;
      long missBits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += Long.BYTES) {
        long bytes = (long) RESULT_WORDS.get(scratch.results, index + bit);
        presentBits |= packLowestBits(bytes) << bit;
        missBits |= packLowestBits(bytes >>> 1) << bit;
      }
      index += Long.bitCount(rows);
      cells.setCells(
          segmentIndex, word, Long.expand(~missBits, rows), Long.expand(presentBits, rows));
    }
    return count;
  }

  /**
   * Appends the ids of {@code rows} to the {@code count} in {@code result}, and returns the sum.
   */
  private static int gatherIds(int[] ids, int offset, long rows, int[] result, int count) {
    if (rows == -1) {
      System.arraycopy(ids, offset, result, count, Long.SIZE);
      return count + Long.SIZE;
    }
    for (; rows != 0; rows &= rows - 1) {
      result[count++] = ids[offset + Long.numberOfTrailingZeros(rows)];
    }
    return count;
  }

  /** Returns the lowest bit of each of eight bytes. */
  private static long packLowestBits(long bytes) {
    return ((bytes & 0x0101_0101_0101_0101L) * 0x0102_0408_1020_4080L) >>> 56;
  }

  /** A probe of a bitmap reads one cache line, and any other at least two. */
  private static int getProbeCost(ObjectDescriptor object) {
    long keySpan = object.lastKey() - object.firstKey() + 1L;
    return 2L * object.length() > keySpan * Chunks.BITMAP_LENGTH ? 1 : 2;
  }

  private void reserveStack(int length) {
    if (rowStack.length < length) {
      rowStack = Arrays.copyOf(rowStack, 2 * length);
    }
  }

  private Buffers getBuffers() {
    if (buffers == null) {
      buffers =
          new Buffers(
              cache.createProber(),
              new int[BatchProber.MAX_ID_COUNT],
              new byte[BatchProber.MAX_ID_COUNT + Long.SIZE]);
    }
    return requireNonNull(buffers);
  }
}
