package io.roost.protocol;

/** Validates ids and converts them to their internal form, an unsigned {@code int}. */
public final class Ids {
  public static final long MAX_ID = 0xFFFF_FFFFL;

  /** The largest number of ids in one membership request. */
  public static final int MAX_BATCH_SIZE = 10_000;

  private Ids() {}

  /** Parses a decimal id, or throws {@code invalid_argument} naming {@code parameter}. */
  public static int parseId(String parameter, CharSequence text) {
    return (int) Arguments.parseDecimal(parameter, text, 0, MAX_ID);
  }

  /** Narrows {@code id}, or throws {@code invalid_argument} naming {@code parameter}. */
  public static int checkId(String parameter, long id) {
    return (int) Arguments.checkRange(parameter, id, 0, MAX_ID);
  }

  /** Narrows each id, or throws {@code invalid_argument} for a bad id or too many ids. */
  public static int[] checkBatch(long[] ids) {
    checkBatchSize(ids.length);
    int[] unsignedIds = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      unsignedIds[i] = ids[i] >>> Integer.SIZE == 0 ? (int) ids[i] : checkId("id", ids[i]);
    }
    return unsignedIds;
  }

  /** Throws {@code invalid_argument} if a batch of {@code idCount} ids is too large. */
  public static void checkBatchSize(int idCount) {
    Arguments.checkRange("the number of ids", idCount, 0, MAX_BATCH_SIZE);
  }
}
