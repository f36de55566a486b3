package io.roost.bench.driver;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Publishes generated segments. */
public final class DatasetLoader {
  /** A larger segment is limited by CPU and memory, and a smaller one by the store's latency. */
  private static final long LARGE_CARDINALITY = 1_000_000;

  private static final int SMALL_SEGMENT_PARALLELISM = 256;
  private static final int LARGE_SEGMENTS_PER_CORE = 3;
  private static final int PROGRESS_STEP_COUNT = 5;
  private static final int MAX_CONNECTIONS = 512;

  /** A bulk load saturates the store's disks, so requests take far longer than usual. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  private static final StorageEnvironment ENVIRONMENT =
      StorageEnvironment.SYSTEM.withRetryTimeout(REQUEST_TIMEOUT.multipliedBy(3));

  private DatasetLoader() {}

  /**
   * Publishes the next version of every segment in {@code shard}. Segments are dealt to the shards
   * by size, so all get about the same work. A load that failed can be repeated.
   */
  public static void loadShard(
      Dataset dataset, Shard shard, StoreLocation location, Consumer<String> progress) {
    List<SyntheticSegment> bySize =
        dataset.getSegments().stream()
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
    var byteCount = new AtomicLong();
    long startNanos = System.nanoTime();
    progress.accept("Loading " + segments.size() + " segments, largest first");
    try (ObjectStore store = location.open(MAX_CONNECTIONS, REQUEST_TIMEOUT);
        var publisher = new Publisher(store, ENVIRONMENT)) {
      Consumer<SyntheticSegment> load =
          segment -> {
            byteCount.addAndGet(publishNextVersion(publisher, segment, () -> {}).object().length());
            long count = segmentCount.incrementAndGet();
            if (count % progressStep == 0 || count == largeCount || count == segments.size()) {
              progress.accept(
                  "Loaded %s segments, %s MiB, in %s s"
                      .formatted(
                          count,
                          byteCount.get() >> 20,
                          RunClock.toSecond(System.nanoTime() - startNanos)));
            }
          };
      int largeParallelism = LARGE_SEGMENTS_PER_CORE * Runtime.getRuntime().availableProcessors();
      ENVIRONMENT.forEachInParallel(segments.subList(0, largeCount), largeParallelism, load);
      ENVIRONMENT.forEachInParallel(
          segments.subList(largeCount, segments.size()), SMALL_SEGMENT_PARALLELISM, load);
    }
  }

  /** Publishes the content that the oracle expects under the version number that the load gets. */
  static SegmentVersion publishNextVersion(
      Publisher publisher, SyntheticSegment segment, Runnable afterLastChunk) {
    Load load = publisher.beginLoad(segment.getName(), LoadOptions.DEFAULT);
    var content = new SyntheticIdSet(segment, load.getBaseVersion() + 1, afterLastChunk);
    return Objects.requireNonNull(load.publishIds(content).data());
  }
}
