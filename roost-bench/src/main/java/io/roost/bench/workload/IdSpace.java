package io.roost.bench.workload;

import io.roost.protocol.Arguments;

/** The {@code idCount} consecutive ids from {@code firstId} that a dataset uses. */
public record IdSpace(long firstId, long idCount) {
  private static final long ID_LIMIT = 1L << 32;
  static final long MIN_ID_COUNT = 1L << 16;

  public IdSpace {
    Arguments.checkRange("firstId", firstId, 0, ID_LIMIT - MIN_ID_COUNT);
    Arguments.checkRange("idCount", idCount, MIN_ID_COUNT, ID_LIMIT - firstId);
  }

  /** Returns the id at {@code fraction} of the space, where {@code 0 <= fraction <= 1}. */
  public long getIdAt(double fraction) {
    return firstId + Math.min(idCount - 1, (long) (fraction * idCount));
  }

  public boolean contains(long id) {
    return id >= firstId && id < firstId + idCount;
  }
}
