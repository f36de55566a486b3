package io.roost.bench.micro;

import io.roost.bitmap.IdSetBuilder;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;

/** Builds a set from 2^28 (268 million) random ids, in a 1 GiB heap. Includes generating them. */
@State(Scope.Benchmark)
@Fork(value = 1, jvmArgs = "-Xmx1g")
public class BuilderBenchmark extends BenchmarkDefaults {
  private static final int ID_COUNT = 1 << 28;

  @Param("8")
  public int threadCount;

  @Param({"8192", "65536"})
  public int batchSize;

  /** Ids lie below 2 to this power. */
  @Param({"26", "32"})
  public int idBits;

  @Benchmark
  public long buildSet() {
    var builder = new IdSetBuilder();
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      IntStream.range(0, threadCount)
          .mapToObj(seed -> CompletableFuture.runAsync(() -> addRandomIds(builder, seed), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return builder.build().getCardinality();
  }

  private void addRandomIds(IdSetBuilder builder, int seed) {
    var random = new SplittableRandom(seed);
    int[] batch = new int[batchSize];
    for (int addedCount = 0; addedCount < ID_COUNT / threadCount; addedCount += batchSize) {
      for (int i = 0; i < batch.length; i++) {
        batch[i] = random.nextInt() >>> (Integer.SIZE - idBits);
      }
      builder.addAll(batch, 0, batchSize);
    }
  }
}
