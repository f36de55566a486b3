package io.roost.bench.workload;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The difference between a version and the one before it. At least one array has an id.
 *
 * @param addedIds ids that the earlier version lacks
 * @param removedIds ids that the earlier version holds
 */
@SuppressWarnings("ArrayRecordComponent")
public record Change(long[] addedIds, long[] removedIds) {
  /** Returns whether it only adds or only removes ids. */
  public boolean isUpdate() {
    return addedIds.length == 0 || removedIds.length == 0;
  }

  /** Returns the added and the removed ids. */
  public long[] getIds() {
    return LongStream.concat(Arrays.stream(addedIds), Arrays.stream(removedIds)).toArray();
  }
}
