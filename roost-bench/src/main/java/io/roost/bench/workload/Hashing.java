package io.roost.bench.workload;

/** Stateless pseudo-random values, so that any part of a workload can be computed on its own. */
final class Hashing {
  private Hashing() {}

  /** Returns element {@code index} of the SplitMix64 sequence that starts at {@code seed}. */
  static long computeHash(long seed, long index) {
    long value = seed + (index + 1) * 0x9E3779B97F4A7C15L;
    value = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    value = (value ^ (value >>> 27)) * 0x94D049BB133111EBL;
    return value ^ (value >>> 31);
  }

  /** Returns a uniform value in {@code 0..bound - 1}. */
  static long computeBounded(long seed, long index, long bound) {
    return Math.unsignedMultiplyHigh(computeHash(seed, index), bound);
  }
}
