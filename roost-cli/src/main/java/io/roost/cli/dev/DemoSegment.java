package io.roost.cli.dev;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;

/** A sample segment: the multiples of {@code divisor}, so that every answer can be computed. */
record DemoSegment(String name, int divisor) {
  static final int ID_LIMIT = 100_000_000;

  boolean containsId(long id) {
    return id % divisor == 0;
  }

  IdSet buildIds() {
    var builder = new IdSetBuilder();
    int[] batch = new int[1 << 16];
    int id = 0;
    while (id < ID_LIMIT) {
      int idCount = 0;
      for (; idCount < batch.length && id < ID_LIMIT; id += divisor) {
        batch[idCount++] = id;
      }
      builder.addAll(batch, 0, idCount);
    }
    return builder.build();
  }
}
