package io.roost.faults.model;

import java.util.Arrays;
import java.util.List;

/** The ids of one version. They are computed on demand, so the checker stores no sets. */
public sealed interface Content permits SeededContent, Content.Combined {
  /** Returns the membership of the 64 ids from {@code 64 * wordIndex}, lowest id in bit 0. */
  long getWord(int wordIndex);

  /** Returns false only if the chunk {@code key} is empty. */
  boolean coversChunk(int key);

  /** The result of {@code formula} on {@code operands}. */
  record Combined(Formula formula, List<Content> operands) implements Content {
    @Override
    public long getWord(int wordIndex) {
      long[] words = new long[operands.size()];
      Arrays.setAll(words, index -> operands.get(index).getWord(wordIndex));
      return formula.combineWords(words);
    }

    @Override
    public boolean coversChunk(int key) {
      return operands.stream().anyMatch(operand -> operand.coversChunk(key));
    }
  }
}
