package io.roost.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The operand {@code BUCKET(salt, first, last)}: the ids in the buckets {@code first..last}.
 *
 * <p>The hash must never change, because users reproduce it with the SQL in docs/querying.md. Each
 * round has its own 32-bit key from the salt's SHA-256, which makes different salts independent.
 * The multiplier is below 2^31, so that SQL's signed 64-bit product cannot overflow.
 *
 * @param minHash the lowest unsigned hash of the first bucket
 * @param maxHash the highest of the last
 */
public record BucketRange(int key0, int key1, int key2, int key3, int minHash, int maxHash)
    implements Expression.Node {
  public static final int BUCKET_COUNT = 10_000;

  private static final int MULTIPLIER = 0x21f0_aaad;

  static BucketRange create(String salt, int first, int last) {
    try {
      var keys =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(salt.getBytes(US_ASCII)));
      return new BucketRange(
          keys.getInt(),
          keys.getInt(),
          keys.getInt(),
          keys.getInt(),
          getMinHash(first),
          getMinHash(last + 1) - 1);
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** Returns 1 if the range holds {@code id}, or else 0. It has no branch, so loops vectorize. */
  public int matchId(int id) {
    int offset = mixBits(mixBits(mixBits(mixBits(id, key0), key1), key2), key3) - minHash;
    int width = maxHash - minHash;
    // The sign bit is set unless the unsigned subtraction width - offset borrows.
    return ((width | ~offset) & ((width ^ offset) | ~(width - offset))) >>> 31;
  }

  /** Returns the expected share of any set's ids that lie in the range. */
  public double getShare() {
    return (Integer.toUnsignedLong(maxHash - minHash) + 1) / 0x1p32;
  }

  /** Inverts {@code bucket = hash * BUCKET_COUNT >>> 32}. */
  private static int getMinHash(int bucket) {
    return (int) ((((long) bucket << Integer.SIZE) + BUCKET_COUNT - 1) / BUCKET_COUNT);
  }

  private static int mixBits(int value, int key) {
    return (value ^ (value >>> 16) ^ key) * MULTIPLIER;
  }
}
