package io.roost.bitmap;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A leaf that tests each id, so its cost follows the operands' ids and not the chunk's 65,536.
 *
 * <p>As a filter it tests the remaining ids. Elsewhere it tests those of all operands and omits the
 * others, which cannot be in the result.
 */
final class ConditionNode extends EvaluationNode {
  /** The current chunk's first id and the union of its operands, which is computed on demand. */
  static final class Candidates {
    private final BoundContainer[] containers;
    private long[] words = {};
    private boolean isComputed;
    private int firstId;

    Candidates(BoundContainer[] containers) {
      this.containers = containers;
    }

    void startChunk(int key) {
      firstId = key << Character.SIZE;
      isComputed = false;
    }

    private void copyWords(long[] target) {
      if (!isComputed) {
        words = words.length == 0 ? new long[Chunks.WORD_COUNT] : words;
        Arrays.fill(words, 0);
        for (BoundContainer operand : containers) {
          if (operand.cardinality > 0) {
            Containers.setBits(
                operand.memory, operand.offset, operand.type, operand.cardinality, words);
          }
        }
        isComputed = true;
      }
      System.arraycopy(words, 0, target, 0, Chunks.WORD_COUNT);
    }
  }

  private final IntPredicate predicate;
  private final Candidates candidates;

  ConditionNode(Scratch scratch, IntPredicate predicate, Candidates candidates) {
    super(scratch);
    this.predicate = predicate;
    this.candidates = candidates;
  }

  @Override
  void planChunk() {
    maxCardinality = Chunks.MAX_CARDINALITY;
  }

  @Override
  void writeWords(long[] target) {
    candidates.copyWords(target);
    filterWords(target, false);
  }

  @Override
  int countValues() {
    return Chunks.countBits(materializeWords());
  }

  @Override
  boolean isSparse() {
    return false;
  }

  @Override
  int writeValues(char[] target) {
    throw new IllegalStateException("a condition is never sparse");
  }

  @Override
  void filterWords(long[] target, boolean negated) {
    long negationMask = Kernels.getNegationMask(negated);
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      int firstId = candidates.firstId + i * Long.SIZE;
      long accepted = 0;
      for (long word = target[i]; word != 0; word &= word - 1) {
        int bit = Long.numberOfTrailingZeros(word);
        accepted |= (predicate.test(firstId + bit) ? 1L : 0L) << bit;
      }
      target[i] &= accepted ^ negationMask;
    }
  }

  @Override
  int filterValues(char[] values, int count, boolean negated) {
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      values[keptCount] = values[i];
      keptCount += predicate.test(candidates.firstId + values[i]) != negated ? 1 : 0;
    }
    return keptCount;
  }
}
