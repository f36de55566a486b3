package io.roost.tools;

import io.roost.bench.driver.DatasetLoader;
import io.roost.bench.driver.SegmentWriter;
import io.roost.bench.workload.Dataset;
import io.roost.cli.options.StoreOptions;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "load",
    description = "Publishes one shard of a generated dataset to a running test store.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class BenchLoadCommand implements Runnable {
  @Mixin private StoreOptions store = new StoreOptions();
  @Mixin private BenchShardOptions shard = new BenchShardOptions();
  @Mixin private BenchDataOptions data = new BenchDataOptions();

  @Override
  public void run() {
    var dataset = new Dataset(data.createSettings());
    try (SegmentWriter writer = SegmentWriter.open(store.getLocation(), List.of(), null)) {
      DatasetLoader.loadShard(dataset.getSegments(), shard.getShard(), writer, System.err::println);
    }
  }
}
