package io.roost.cache.index;

import io.roost.bitmap.InvertedIds;

/**
 * The version that a replaced version has passed its pages to, and that now answers for it.
 *
 * <p>Invariant: a key is added only once its page in {@code version} has been derived with {@code
 * ids} and verified. So in that chunk the versions differ in exactly {@code ids}, whatever else the
 * change set claims. Keys are never removed, so an unsynchronized read can only cause a miss.
 */
public final class Successor {
  public final CachedVersion version;
  public final InvertedIds ids;
  private final long[] verifiedKeys = new long[(PageTable.MAX_KEY + 1) / Long.SIZE];

  public Successor(CachedVersion version, InvertedIds ids) {
    this.version = version;
    this.ids = ids;
  }

  /** One thread at a time may call this. */
  public void addVerifiedKeys(int firstKey, int lastKey) {
    for (int key = firstKey; key <= lastKey; key++) {
      verifiedKeys[key >>> 6] |= 1L << key;
    }
  }

  public boolean isVerified(int key) {
    return ((verifiedKeys[key >>> 6] >>> key) & 1) != 0;
  }

  int getHeapBytes() {
    return verifiedKeys.length * Long.BYTES + ids.getCount() * Integer.BYTES;
  }
}
