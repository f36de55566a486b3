package io.roost.cli.warmup;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import java.util.random.RandomGenerator;

/** A segment of {@code runCount} runs of {@code runLength} ids, {@code stride} ids apart. */
record SampleSegment(String name, int stride, int runLength, int runCount) {
  IdSet buildIds() {
    var builder = new IdSetBuilder();
    int[] ids = new int[runCount * runLength];
    for (int index = 0; index < ids.length; index++) {
      ids[index] = index / runLength * stride + index % runLength;
    }
    builder.addAll(ids, 0, ids.length);
    return builder.build();
  }

  /** Returns a member half of the time, and otherwise any id in or just past the segment's span. */
  long selectId(RandomGenerator random) {
    return random.nextBoolean()
        ? random.nextLong(runCount) * stride
        : random.nextLong((runCount + 1L) * stride);
  }
}
