package io.roost.bitmap;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * A leaf that tests each id, so its cost follows the operands' ids and not the chunk's 65,536.
 *
 * <p>As a filter it tests the remaining ids. Elsewhere it tests those of all operands and omits the
 * others, which cannot be in the result.
 */
final class ConditionNode extends EvaluationNode {
  /** From this many ids, testing the whole chunk in vectors beats testing each id. */
  private static final int MIN_DENSE_COUNT = 2048;

  private static final int[] OFFSETS =
      IntStream.range(0, 2 * Chunks.WORD_COUNT).map(i -> i * Integer.SIZE).toArray();

  /** The current chunk's first id and the union of its operands, which is computed on demand. */
  static final class Candidates {
    private final BoundContainer[] containers;
    private final long[] words = new long[Chunks.WORD_COUNT];
    private final int[] matches = new int[OFFSETS.length];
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

  private final IntUnaryOperator predicate;
  private final Candidates candidates;

  ConditionNode(Scratch scratch, IntUnaryOperator predicate, Candidates candidates) {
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
    if (Chunks.countBits(target) >= MIN_DENSE_COUNT) {
      int[] matches = matchAllIds();
      for (int i = 0; i < Chunks.WORD_COUNT; i++) {
        long word = Integer.toUnsignedLong(matches[2 * i]) | ((long) matches[2 * i + 1] << 32);
        target[i] &= word ^ negationMask;
      }
      return;
    }
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      int firstId = candidates.firstId + i * Long.SIZE;
      long matches = 0;
      for (long word = target[i]; word != 0; word &= word - 1) {
        int bit = Long.numberOfTrailingZeros(word);
        matches |= (long) predicate.applyAsInt(firstId + bit) << bit;
      }
      target[i] &= matches ^ negationMask;
    }
  }

  /** Returns the chunk's bitmap as ints. Each pass computes one bit of all, which vectorizes. */
  private int[] matchAllIds() {
    int[] matches = candidates.matches;
    Arrays.fill(matches, 0);
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      matchIds(predicate, candidates.firstId + bit, bit, matches);
    }
    return matches;
  }

  private static void matchIds(IntUnaryOperator predicate, int firstId, int bit, int[] matches) {
    for (int i = 0; i < OFFSETS.length; i++) {
      matches[i] |= predicate.applyAsInt(firstId + OFFSETS[i]) << bit;
    }
  }

  @Override
  int filterValues(char[] values, int count, boolean negated) {
    int negation = negated ? 1 : 0;
    int keptCount = 0;
    for (int start = 0; start < count; start += OFFSETS.length) {
      int length = Math.min(count - start, OFFSETS.length);
      int[] matches = candidates.matches;
      for (int i = 0; i < length; i++) {
        matches[i] = candidates.firstId + values[start + i];
      }
      for (int i = 0; i < length; i++) {
        matches[i] = predicate.applyAsInt(matches[i]) ^ negation;
      }
      for (int i = 0; i < length; i++) {
        values[keptCount] = values[start + i];
        keptCount += matches[i];
      }
    }
    return keptCount;
  }
}
