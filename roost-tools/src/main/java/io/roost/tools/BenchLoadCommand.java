package io.roost.tools;

import io.roost.bench.driver.DatasetLoader;
import io.roost.bench.workload.Dataset;
import io.roost.cli.options.StoreOptions;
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
    DatasetLoader.loadShard(
        new Dataset(data.createSettings()),
        shard.getShard(),
        store.getLocation(),
        System.err::println);
  }
}
