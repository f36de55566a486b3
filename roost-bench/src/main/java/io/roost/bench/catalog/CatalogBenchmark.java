package io.roost.bench.catalog;

import io.roost.bitmap.IdSet;
import io.roost.query.version.VersionResolver;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.VirtualThreads;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.gc.CollectionReport;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Publishes to a large catalog at a fixed rate, collects the replaced versions, and rebuilds it.
 * Everything runs in one process on a {@link DelayedStore}, so it counts round trips and memory,
 * but not the CPU time of HTTP. Each phase throws if its result is wrong.
 */
public final class CatalogBenchmark {
  private static final int CONNECTION_COUNT = 512;
  private static final Duration WARM_UP = Duration.ofSeconds(5);

  /** The seconds from a version's scheduled start to its acknowledgement, and on to the reader. */
  private record Latency(double acknowledgement, double freshness) {}

  private final int segmentCount;
  private final Consumer<String> output;

  /** Added to the clocks of the store and the collector, so that retention times end. */
  private final AtomicLong skippedMillis = new AtomicLong();

  private final ObjectStore store =
      new InMemoryObjectStore(() -> Instant.now().plusMillis(skippedMillis.get()));

  /** Those after version 1. */
  private final Map<String, Long> versions = new ConcurrentHashMap<>();

  /** Fills the store. */
  public CatalogBenchmark(int segmentCount, Consumer<String> output) {
    this.segmentCount = segmentCount;
    this.output = output;
    VersionRecord template;
    try (var publisher = new Publisher(new InMemoryObjectStore())) {
      template = publisher.publishSegment("template", IdSet.of(1));
    }
    new CatalogWriter(store, StorageEnvironment.SYSTEM)
        .createCatalog(
            IntStream.range(0, segmentCount)
                .parallel()
                .mapToObj(index -> createSegment(getName(index), template))
                .toList(),
            () -> true);
  }

  private static String getName(int index) {
    return "tenant-%05d.audience-%03d".formatted(index / 500, index % 500);
  }

  private CatalogEntry createSegment(String name, VersionRecord template) {
    var key = new ObjectKey(name, 1, 0, name.hashCode());
    SegmentVersion data = ObjectUploader.uploadObject(store, StoreRetrier.NONE, key, IdSet.of(1));
    var record = new VersionRecord(name, 1, data, "seed", Instant.now(), "", template.notes());
    Pointer pointer = Pointer.createInitial(name).withVersion(record);
    String etag = store.put(Pointer.getKey(name), pointer.encode(), WriteCondition.NONE);
    var evidence = new EvidenceWriter(store, StorageEnvironment.SYSTEM);
    evidence.recordSettings(pointer);
    evidence.recordCurrentVersion(pointer);
    return new StoredPointer(pointer, etag).toCatalogEntry();
  }

  /** Replaces {@code rate} segments a second, which are all different while there are enough. */
  public void publishVersions(int writerCount, int rate, Duration duration) {
    List<Publisher> writers =
        Stream.generate(() -> new Publisher(new DelayedStore(store, CONNECTION_COUNT)))
            .limit(writerCount)
            .toList();
    var readerStore = new DelayedStore(store, CONNECTION_COUNT);
    List<CompletableFuture<Latency>> results = new ArrayList<>();
    try (var reader =
        new VersionResolver(
            readerStore,
            new MetadataReader(readerStore),
            _ -> {},
            TimeSource.SYSTEM,
            VirtualThreads::startThread)) {
      reader.start();
      // Like a writer that has been running, each has read the whole catalog.
      writers.parallelStream()
          .forEach(writer -> {
            writer.pollCatalog();
            List.of("a", "b").forEach(writer::readPointer);
          });
      while (!reader.isReady()) {
        TimeSource.SYSTEM.sleep(Duration.ofMillis(20));
      }
      readerStore.readBytes.reset();
      long startNanos = System.nanoTime();
      long seconds = WARM_UP.plus(duration).toSeconds();
      for (int count = 0; count < rate * seconds; count++) {
        long scheduledNanos = startNanos + count * 1_000_000_000L / rate;
        Publisher writer = writers.get(count % writerCount);
        String name = getName((int) (count * 1_000_000_007L % segmentCount));
        TimeSource.SYSTEM.sleep(Duration.ofNanos(scheduledNanos - System.nanoTime()));
        results.add(
            CompletableFuture.supplyAsync(
                () -> publishVersion(writer, reader, name, scheduledNanos),
                VirtualThreads::startThread));
      }
      List<Latency> latencies =
          results.stream().map(CompletableFuture::join).toList().stream()
              .skip(rate * WARM_UP.toSeconds())
              .toList();
      output.accept(
          "Acknowledged: " + formatQuantiles(latencies.stream().map(Latency::acknowledgement)));
      output.accept(
          "Then on the reader: %s, from %d kB/s"
              .formatted(
                  formatQuantiles(latencies.stream().map(Latency::freshness)),
                  readerStore.readBytes.sum() / 1000 / seconds));
    }
    writers.forEach(Publisher::close);
  }

  private Latency publishVersion(
      Publisher writer, VersionResolver reader, String name, long scheduledNanos) {
    long base = versions.getOrDefault(name, 1L);
    LoadOptions options =
        LoadOptions.DEFAULT.withLoadId("load-" + scheduledNanos).withStartVersion(base);
    long version = writer.publishSegment(name, IdSet.of(1, (int) base + 1), options).version();
    long acknowledgedNanos = System.nanoTime();
    versions.put(name, version);
    while (Objects.requireNonNull(reader.findLatestVersion(name)).version() < version) {
      TimeSource.SYSTEM.sleep(Duration.ofMillis(50));
    }
    return new Latency(
        (acknowledgedNanos - scheduledNanos) / 1e9, (System.nanoTime() - acknowledgedNanos) / 1e9);
  }

  private static String formatQuantiles(Stream<Double> values) {
    List<Double> sorted = values.sorted().toList();
    return "p50 %.2f s, p99 %.2f s, max %.2f s"
        .formatted(
            sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100), sorted.getLast());
  }

  /** Runs the three collections that mark, delete and forget the replaced versions. */
  public void collectGarbage() {
    long baseBytes = measureLiveBytes();
    var liveBytes = new AtomicLong();
    var connection =
        new DelayedStore(store, CONNECTION_COUNT) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            // A collection sends this request last, while it still holds its listings.
            if (operation == Operation.LIST_UPLOADS && skippedMillis.get() == 0) {
              liveBytes.set(measureLiveBytes() - baseBytes);
            }
            return super.intercept(operation, key, request);
          }
        };
    var collector = new GarbageCollector(connection, CollectorOptions.DEFAULT, createEnvironment());
    for (int index = 1; index <= 3; index++) {
      connection.requestCount.reset();
      long startNanos = System.nanoTime();
      CollectionReport report = collector.collectGarbage();
      checkResult(report.problems().isEmpty(), "collection problems: " + report.problems());
      output.accept(
          "Collection %d: %s, %,d actions"
              .formatted(index, formatCost(startNanos, connection), report.actions().size()));
      skippedMillis.addAndGet(CollectorOptions.DEFAULT.retention().plusMinutes(1).toMillis());
    }
    output.accept("The collector's live heap: %,d MB".formatted(liveBytes.get() / 1_000_000));
    checkResult(store.list(ObjectKey.PREFIX).size() == segmentCount, "replaced objects remain");
  }

  /** Deletes the catalog's head, and builds the catalog again from the pointers. */
  public void rebuildCatalog() {
    store.delete(CatalogHead.KEY);
    var connection = new DelayedStore(store, CatalogTable.SCAN_CONNECTION_COUNT);
    long startNanos = System.nanoTime();
    var _ = new CatalogWriter(connection, StorageEnvironment.SYSTEM).rebuildCatalog();
    output.accept("Rebuild: " + formatCost(startNanos, connection));
    var catalog = new CatalogTable(new MetadataReader(store));
    checkResult(
        catalog.refreshEntries().isPresent()
            && IntStream.range(0, segmentCount)
                .mapToObj(CatalogBenchmark::getName)
                .allMatch(name -> catalog.getVersion(name) == versions.getOrDefault(name, 1L)),
        "the rebuilt catalog has a wrong version");
  }

  private StorageEnvironment createEnvironment() {
    var time =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return System.nanoTime() + skippedMillis.get() * 1_000_000;
          }

          @Override
          public long currentTimeMillis() {
            return System.currentTimeMillis() + skippedMillis.get();
          }

          @Override
          public void sleep(Duration duration) {
            TimeSource.SYSTEM.sleep(duration);
          }
        };
    StorageEnvironment system = StorageEnvironment.SYSTEM;
    return new StorageEnvironment(time, system.random(), system.executor(), system.retryTimeout());
  }

  private static String formatCost(long startNanos, DelayedStore connection) {
    return "%.0f s, %,d requests"
        .formatted((System.nanoTime() - startNanos) / 1e9, connection.requestCount.sum());
  }

  private static long measureLiveBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static void checkResult(boolean isExpected, String message) {
    if (!isExpected) {
      throw new IllegalStateException(message);
    }
  }
}
