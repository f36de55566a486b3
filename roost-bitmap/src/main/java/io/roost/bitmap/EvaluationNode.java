package io.roost.bitmap;

import org.jspecify.annotations.Nullable;

/**
 * A node of a compiled expression.
 *
 * <p>{@link #planChunk} runs first for each chunk and reads only cardinalities. The other methods
 * may then be called only if {@link #maxCardinality} is above zero.
 *
 * <p>Invariant: nodes of equal depth share one {@link Scratch}. A node's content stays there only
 * until the call that produced it returns to the parent's loop, and only one node per depth is
 * active at a time. The methods here go through the scratch words; {@link OperandNode} overrides
 * them to read its container in place.
 */
abstract sealed class EvaluationNode
    permits OperandNode, ConditionNode, IntersectionNode, UnionNode {
  static final class Scratch {
    // Allocated on first use, because a count of a few chunks needs few of them or none.
    private long @Nullable [] words;
    private char @Nullable [] values;

    long[] getWords() {
      if (words == null) {
        words = new long[Chunks.WORD_COUNT];
      }
      return words;
    }

    char[] getValues() {
      if (values == null) {
        values = new char[Chunks.MAX_ARRAY_CARDINALITY];
      }
      return values;
    }
  }

  final Scratch scratch;

  /** An upper bound of the node's cardinality in the current chunk. */
  int maxCardinality;

  /** Whether cardinalities alone prove that the node holds the whole chunk. */
  boolean full;

  EvaluationNode(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Sets {@link #maxCardinality} and {@link #full} from the bound operands. */
  abstract void planChunk();

  /** Overwrites {@code target} with the node's content. */
  abstract void writeWords(long[] target);

  abstract int countValues();

  /** Returns whether the content is a subset of one array container. */
  abstract boolean isSparse();

  /** Writes a sparse node's ascending values to {@code target} and returns their number. */
  abstract int writeValues(char[] target);

  final long[] materializeWords() {
    writeWords(scratch.getWords());
    return scratch.getWords();
  }

  void addTo(long[] target) {
    long[] words = materializeWords();
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      target[i] |= words[i];
    }
  }

  void toggleIn(long[] target) {
    long[] words = materializeWords();
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      target[i] ^= words[i];
    }
  }

  /** Keeps the bits of {@code target} that are in this node, or those that are not if negated. */
  void filterWords(long[] target, boolean negated) {
    long[] words = materializeWords();
    long mask = Kernels.getNegationMask(negated);
    for (int i = 0; i < Chunks.WORD_COUNT; i++) {
      target[i] &= words[i] ^ mask;
    }
  }

  /** As {@link #filterWords} for ascending values, compacted in place. Returns their new count. */
  int filterValues(char[] values, int count, boolean negated) {
    return Kernels.filterValues(values, count, materializeWords(), negated);
  }
}
