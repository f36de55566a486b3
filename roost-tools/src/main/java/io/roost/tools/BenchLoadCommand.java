package io.roost.tools;

import io.roost.bench.driver.StagedSegmentWriter;
import io.roost.bench.workload.Dataset;
import io.roost.cli.options.StoreOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "load",
    description = "Loads one shard of a generated dataset into a running, empty test store.",
    sortOptions = false,
    abbreviateSynopsis = true)
final class BenchLoadCommand implements Runnable {
  @Mixin private StoreOptions store = new StoreOptions();
  @Mixin private BenchShardOptions shard = new BenchShardOptions();
  @Mixin private BenchDataOptions data = new BenchDataOptions();

  @Override
  public void run() {
    var dataset = new Dataset(data.createSettings());
    StagedSegmentWriter.loadShard(
        store.getLocation(), dataset.getSegments(), shard.getShard(), System.err::println);
  }
}
