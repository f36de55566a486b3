package io.roost.bench.driver;

import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.StorageEnvironment;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Publishes generated segments. */
public final class DatasetLoader {
  /** A larger segment is limited by CPU and memory, and a smaller one by the store's latency. */
  private static final long LARGE_CARDINALITY = 1_000_000;

  /** The number of small segments that load at once. */
  public static final int MAX_PARALLELISM = 256;

  private static final int LARGE_SEGMENTS_PER_CORE = 3;
  private static final int PROGRESS_STEP_COUNT = 5;

  private DatasetLoader() {}

  /**
   * Publishes the next version of every segment in {@code shard}. Segments are dealt to the shards
   * by size, so all get about the same work. A load that failed can be repeated.
   */
  public static void loadShard(
      List<SyntheticSegment> allSegments,
      Shard shard,
      SegmentWriter writer,
      Consumer<String> progress) {
    List<SyntheticSegment> bySize =
        allSegments.stream()
            .sorted(Comparator.comparingLong(segment -> -segment.getCardinality()))
            .toList();
    List<SyntheticSegment> segments =
        IntStream.iterate(
                shard.index(), index -> index < bySize.size(), index -> index + shard.count())
            .mapToObj(bySize::get)
            .toList();
    int largeCount =
        (int) segments.stream().filter(each -> each.getCardinality() >= LARGE_CARDINALITY).count();
    int progressStep = Math.ceilDiv(segments.size(), PROGRESS_STEP_COUNT);
    var segmentCount = new AtomicLong();
    long startNanos = System.nanoTime();
    progress.accept("Loading " + segments.size() + " segments, largest first");
    Consumer<SyntheticSegment> load =
        segment -> {
          writer.publishNextVersion(segment);
          long count = segmentCount.incrementAndGet();
          if (count % progressStep == 0 || count == largeCount || count == segments.size()) {
            int seconds = RunClock.toSecond(System.nanoTime() - startNanos);
            progress.accept("Loaded " + count + " segments in " + seconds + " s");
          }
        };
    int largeParallelism = LARGE_SEGMENTS_PER_CORE * Runtime.getRuntime().availableProcessors();
    StorageEnvironment.SYSTEM.forEachInParallel(
        segments.subList(0, largeCount), largeParallelism, load);
    StorageEnvironment.SYSTEM.forEachInParallel(
        segments.subList(largeCount, segments.size()), MAX_PARALLELISM, load);
  }
}
