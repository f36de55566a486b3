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
 */
public record BucketRange(int key0, int key1, int key2, int key3, int first, int last)
    implements Expression.Node {
  public static final int BUCKET_COUNT = 10_000;

  private static final int MULTIPLIER = 0x21f0_aaad;

  static BucketRange create(String salt, int first, int last) {
    try {
      var keys =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(salt.getBytes(US_ASCII)));
      return new BucketRange(
          keys.getInt(), keys.getInt(), keys.getInt(), keys.getInt(), first, last);
    } catch (NoSuchAlgorithmException impossible) {
      throw new AssertionError(impossible);
    }
  }

  public boolean contains(int id) {
    int hash = mixBits(mixBits(mixBits(mixBits(id, key0), key1), key2), key3);
    int bucket = (int) ((Integer.toUnsignedLong(hash) * BUCKET_COUNT) >>> Integer.SIZE);
    return ((bucket - first) | (last - bucket)) >= 0;
  }

  /** Returns the expected share of any set's ids that lie in the range. */
  public double getShare() {
    return (last - first + 1.0) / BUCKET_COUNT;
  }

  private static int mixBits(int value, int key) {
    return (value ^ (value >>> 16) ^ key) * MULTIPLIER;
  }
}
