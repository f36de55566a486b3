package io.roost.protocol.wire;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;

/** The version that a query read of each segment, by the expression's segment index. */
public interface ReplyVersions {
  int getSegmentCount();

  long getVersionNumber(int segmentIndex);

  /** Returns the version's {@link io.roost.protocol.placement.PartitionScheme} layout. */
  int getLayout(int segmentIndex);

  /** Returns the version's {@link TaggedVersion#tag}, if the request asked for tags. */
  long getTag(int segmentIndex);

  /** Throws {@code corrupt_data} if {@code segment} was read from another object. */
  default void checkTag(int segmentIndex, String segment, long expectedTag) {
    if (getTag(segmentIndex) != expectedTag) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "version %d of segment %s names two objects: the query began on %016x, but a reader has %016x"
              .formatted(
                  getVersionNumber(segmentIndex), segment, expectedTag, getTag(segmentIndex)));
    }
  }

  /** Returns the version numbers in a new array. */
  default long[] toVersionNumbers() {
    long[] numbers = new long[getSegmentCount()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = getVersionNumber(i);
    }
    return numbers;
  }
}
