package io.roost.tools;

import io.roost.bench.driver.Shard;
import picocli.CommandLine.Option;

/** The mixin that selects this process's share of a benchmark. */
final class BenchShardOptions {
  @Option(names = "--shard", paramLabel = "INDEX", description = "This shard, from 0. Default: 0.")
  private int index;

  @Option(names = "--shards", paramLabel = "N", description = "Number of shards. Default: 1.")
  private int count = 1;

  Shard getShard() {
    return new Shard(index, count);
  }
}
