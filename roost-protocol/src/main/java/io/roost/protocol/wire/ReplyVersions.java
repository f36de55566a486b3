package io.roost.protocol.wire;

/** The version that a query read of each segment, by the expression's segment index. */
public interface ReplyVersions {
  int getSegmentCount();

  long getVersionNumber(int segmentIndex);

  /** Returns the version's {@link io.roost.protocol.Partitioning} layout. */
  int getLayout(int segmentIndex);

  /** Returns the version numbers in a new array. */
  default long[] toVersionNumbers() {
    long[] numbers = new long[getSegmentCount()];
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = getVersionNumber(i);
    }
    return numbers;
  }
}
