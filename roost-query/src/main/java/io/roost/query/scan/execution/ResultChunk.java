package io.roost.query.scan.execution;

import io.roost.bitmap.ChunkEvaluator;
import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.query.scan.plan.KeyPlan;
import io.roost.storage.SetExpressions;
import java.io.IOException;
import java.util.Arrays;

/** The result of an expression at one chunk key. It is evaluated on demand and reused. */
public final class ResultChunk {
  private final ChunkEvaluator evaluator;
  private final int operandCount;

  // Allocated on first use, because a count of whole chunks needs neither.
  private long[] words = {};
  private long[] mask = {};

  private int key;

  ResultChunk(Expression expression) {
    operandCount = expression.getSegmentCount();
    evaluator = new ChunkEvaluator(SetExpressions.convertNode(expression.getRoot()), operandCount);
  }

  /** Binds the operands to {@code stream}, which is positioned at {@code newKey}. */
  void bindOperands(int newKey, KeyPlan plan, OperandStream stream) {
    key = newKey;
    evaluator.setKey(key);
    for (int i = 0; i < operandCount; i++) {
      if (plan.isFull(i, key)) {
        evaluator.setFullOperand(i);
      } else {
        stream.getCursor(i).bindChunk(evaluator, i);
      }
    }
  }

  public int getKey() {
    return key;
  }

  /** Counts the ids in {@code range}, which must overlap this chunk. */
  int countIds(IdRange range) {
    return range.coversKeys(key, key) ? evaluator.count() : Chunks.countBits(evaluateWords(range));
  }

  /** Writes the ids in {@code range}, which must overlap this chunk, unless there are none. */
  public void writeIds(IdRange range, ChunkSink sink) throws IOException {
    if (range.coversKeys(key, key)) {
      evaluator.writeResult(key, sink);
    } else if (Chunks.countBits(evaluateWords(range)) > 0) {
      sink.writeWords(key, words);
    }
  }

  /** Returns the ids in {@code range} as bitmap words, which the next call overwrites. */
  public long[] evaluateWords(IdRange range) {
    if (words.length == 0) {
      words = new long[Chunks.WORD_COUNT];
      mask = new long[Chunks.WORD_COUNT];
    }
    evaluator.evaluate(words);
    IdRange clipped = range.clipToKeys(key, key);
    Arrays.fill(mask, 0);
    Chunks.setRange(mask, (int) clipped.from() & 0xFFFF, (int) clipped.to() & 0xFFFF);
    for (int i = 0; i < words.length; i++) {
      words[i] &= mask[i];
    }
    return words;
  }

  /** Returns the position of the set bit that has {@code rank} set bits before it. */
  public static int selectBit(long[] words, int rank) {
    int wordIndex = 0;
    int remaining = rank;
    while (remaining >= Long.bitCount(words[wordIndex])) {
      remaining -= Long.bitCount(words[wordIndex++]);
    }
    long bit = Long.expand(1L << remaining, words[wordIndex]);
    return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bit);
  }
}
