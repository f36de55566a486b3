package io.roost.bench.driver;

import io.roost.protocol.Arguments;

/** One of {@code count} processes or drivers that share the loading or the checks. */
public record Shard(int index, int count) {
  public static final Shard WHOLE = new Shard(0, 1);

  public Shard {
    Arguments.checkRange("shard count", count, 1, 1_000_000);
    Arguments.checkRange("shard index", index, 0, count - 1L);
  }
}
