package io.roost.bench.workload;

import java.util.SplittableRandom;

/**
 * A set with an exact cardinality over consecutive positions, with constant-time membership and
 * selection and no storage. Products of a position and a cardinality fit 64 unsigned bits.
 */
sealed interface Pattern {
  /** A pattern with at least one member in this many positions is generated word by word. */
  int DENSE_POSITIONS_PER_MEMBER = 16;

  boolean contains(long position);

  /** Returns the position of the member that has {@code rank} members before it. */
  long selectPosition(long rank);

  /** Spreads {@code cardinality} members evenly over {@code length}, a multiple of 64. */
  static Pattern createEven(long seed, long cardinality, long length) {
    return cardinality * DENSE_POSITIONS_PER_MEMBER >= length
        ? new Dense(seed, cardinality, length / Long.SIZE)
        : new Sparse(seed, cardinality, length);
  }

  private static long divideRoundingUp(long dividend, long divisor) {
    return Long.divideUnsigned(dividend + divisor - 1, divisor);
  }

  /** A pattern that yields 64 positions at a time. */
  sealed interface WordPattern extends Pattern {
    long getWord(long wordIndex);

    @Override
    default boolean contains(long position) {
      return ((getWord(position >>> 6) >>> position) & 1) != 0;
    }
  }

  /** One member at a random position in each of {@code cardinality} equal strata. */
  record Sparse(long seed, long cardinality, long length) implements Pattern {
    @Override
    public boolean contains(long position) {
      return selectPosition(Long.divideUnsigned(position * cardinality, length)) == position;
    }

    @Override
    public long selectPosition(long rank) {
      long start = divideRoundingUp(rank * length, cardinality);
      long end = divideRoundingUp((rank + 1) * length, cardinality);
      return start + Hashing.computeBounded(seed, rank, end - start);
    }
  }

  /** Each word holds its equal share of the members, at random bits. */
  record Dense(long seed, long cardinality, long wordCount) implements WordPattern {
    private static final int WORDS_PER_BIT_COUNT = 1024;
    private static final long[] RANDOM_WORDS = createRandomWords();

    private static long[] createRandomWords() {
      var random = new SplittableRandom(0);
      long[] words = new long[(Long.SIZE + 1) * WORDS_PER_BIT_COUNT];
      for (int index = WORDS_PER_BIT_COUNT; index < words.length; index++) {
        long sparser = words[index - WORDS_PER_BIT_COUNT];
        words[index] =
            sparser | Long.expand(1L << random.nextInt(Long.bitCount(~sparser)), ~sparser);
      }
      return words;
    }

    private long countMembersBefore(long wordIndex) {
      return wordIndex * cardinality / wordCount;
    }

    @Override
    public long getWord(long wordIndex) {
      int bitCount = (int) (countMembersBefore(wordIndex + 1) - countMembersBefore(wordIndex));
      long hash = Hashing.computeHash(seed, wordIndex);
      int index = bitCount * WORDS_PER_BIT_COUNT + ((int) hash & (WORDS_PER_BIT_COUNT - 1));
      return Long.rotateLeft(RANDOM_WORDS[index], (int) (hash >>> 58));
    }

    @Override
    public long selectPosition(long rank) {
      long wordIndex = divideRoundingUp((rank + 1) * wordCount, cardinality) - 1;
      long bit = Long.expand(1L << (rank - countMembersBefore(wordIndex)), getWord(wordIndex));
      return wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bit);
    }
  }

  /** Every position below {@code cardinality}. */
  record Full(long cardinality) implements WordPattern {
    @Override
    public long getWord(long wordIndex) {
      long remaining = Math.max(0, cardinality - wordIndex * Long.SIZE);
      return remaining >= Long.SIZE ? -1L : (1L << remaining) - 1;
    }

    @Override
    public long selectPosition(long rank) {
      return rank;
    }
  }
}
