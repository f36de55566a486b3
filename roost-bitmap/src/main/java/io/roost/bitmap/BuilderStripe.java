package io.roost.bitmap;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The 256 chunks of an {@link IdSetBuilder} whose keys share a low byte. The caller holds this
 * object's monitor.
 *
 * <p>Applying shuffled ids one by one costs a TLB miss and a cache miss each. So ids wait in a
 * buffer, which is then sorted by chunk: a visit to a chunk applies about 128 ids.
 */
final class BuilderStripe {
  static final int STRIPE_COUNT = 256;

  private static final int CHUNKS_PER_STRIPE = Chunks.KEY_COUNT / STRIPE_COUNT;

  /** 32 MiB for all stripes together. */
  private static final int MAX_PENDING_COUNT = 1 << 15;

  /** Sorting fewer ids by chunk costs more than it saves. */
  private static final int MIN_SORT_COUNT = 64;

  private static final int[] NO_IDS = {};

  private final @Nullable MutableChunk[] chunks;
  private final int stripeIndex;
  private int[] pendingIds = NO_IDS;
  private int pendingCount;

  /** Creates a stripe that uses only its own elements of the builder's {@code chunks}. */
  BuilderStripe(@Nullable MutableChunk[] chunks, int stripeIndex) {
    this.chunks = chunks;
    this.stripeIndex = stripeIndex;
  }

  static int getStripe(int key) {
    return key & (STRIPE_COUNT - 1);
  }

  void addIds(int[] ids, int start, int end) {
    int next = start;
    while (next < end) {
      if (pendingCount == MAX_PENDING_COUNT) {
        flushIds();
      }
      int count = Math.min(end - next, MAX_PENDING_COUNT - pendingCount);
      if (pendingCount + count > pendingIds.length) {
        int capacity = Math.clamp(2L * pendingIds.length, pendingCount + count, MAX_PENDING_COUNT);
        pendingIds = Arrays.copyOf(pendingIds, capacity);
      }
      System.arraycopy(ids, next, pendingIds, pendingCount, count);
      pendingCount += count;
      next += count;
    }
  }

  MutableChunk flushAndGetChunk(int key) {
    flushIds();
    return getOrCreateChunk(key);
  }

  /** Applies the pending ids, releases their buffer and returns the stripe's cardinality. */
  long normalizeChunks(long[] scratchWords) {
    flushIds();
    pendingIds = NO_IDS;
    long cardinality = 0;
    for (int key = stripeIndex; key < Chunks.KEY_COUNT; key += STRIPE_COUNT) {
      MutableChunk chunk = chunks[key];
      if (chunk != null) {
        cardinality += chunk.normalizeValues(scratchWords);
      }
    }
    return cardinality;
  }

  private MutableChunk getOrCreateChunk(int key) {
    MutableChunk chunk = chunks[key];
    if (chunk == null) {
      chunk = new MutableChunk();
      chunks[key] = chunk;
    }
    return chunk;
  }

  private void flushIds() {
    char[] values = new char[pendingCount];
    if (pendingCount >= MIN_SORT_COUNT) {
      sortAndApplyIds(values);
    } else {
      for (int i = 0; i < pendingCount; i++) {
        values[i] = (char) pendingIds[i];
        getOrCreateChunk(pendingIds[i] >>> 16).addValues(values, i, i + 1);
      }
    }
    pendingCount = 0;
  }

  private void sortAndApplyIds(char[] values) {
    int[] bounds = computeBucketBounds(pendingIds, 0, pendingCount, 24);
    for (int i = 0; i < values.length; i++) {
      int id = pendingIds[i];
      values[bounds[(id >>> 24) + 1]++] = (char) id;
    }
    for (int bucket = 0; bucket < CHUNKS_PER_STRIPE; bucket++) {
      if (bounds[bucket] < bounds[bucket + 1]) {
        getOrCreateChunk(bucket * STRIPE_COUNT + stripeIndex)
            .addValues(values, bounds[bucket], bounds[bucket + 1]);
      }
    }
  }

  /**
   * Prepares a counting sort by the byte at bit {@code shift}. Element {@code b + 1} of the result
   * is the write index of bucket {@code b}. Once every id is written, bucket {@code b} spans from
   * element {@code b} to element {@code b + 1}.
   */
  static int[] computeBucketBounds(int[] ids, int start, int end, int shift) {
    int[] bounds = new int[(1 << Byte.SIZE) + 2];
    for (int i = start; i < end; i++) {
      bounds[((ids[i] >>> shift) & 0xFF) + 2]++;
    }
    for (int i = 1; i < bounds.length; i++) {
      bounds[i] += bounds[i - 1];
    }
    return bounds;
  }
}
