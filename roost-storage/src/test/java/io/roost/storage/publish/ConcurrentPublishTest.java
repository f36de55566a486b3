package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Publishes from many threads through the S3 client. With {@code -Dpublish.benchmark=true} the
 * store has its 20-80 ms latency, the sizes are realistic, and the printed timings are meaningful.
 */
class ConcurrentPublishTest {
  private static final boolean IS_BENCHMARK = Boolean.getBoolean("publish.benchmark");

  @TempDir Path directory;
  @AutoClose TestStore server;
  @AutoClose ObjectStore store;

  @BeforeEach
  void startStore() {
    server =
        TestStore.start(
            directory,
            IS_BENCHMARK
                ? StoreSettings.DEFAULT.withRateLimits(5500, 3500)
                : StoreSettings.UNLIMITED);
    store =
        StoreLocation.parse("s3://bucket", server.getEndpoint().toString())
            .withCredentials("client", "secret")
            .open(512, Duration.ofSeconds(60));
  }

  @Test
  void exactlyOneOfManyLoadsOnABaseWins() {
    try (Publisher publisher = new Publisher(store)) {
      List<Load> loads =
          Stream.generate(() -> publisher.beginLoad("vip", LoadOptions.DEFAULT)).limit(16).toList();
      Queue<ErrorCode> failures = new ConcurrentLinkedQueue<>();

      StorageEnvironment.SYSTEM.forEachInParallel(
          loads,
          loads.size(),
          load -> {
            try {
              load.publishIds(IdSet.of(1));
            } catch (RoostException failure) {
              failures.add(failure.getCode());
            }
          });

      assertThat(failures).hasSize(loads.size() - 1).containsOnly(ErrorCode.CONFLICT);
    }
  }

  @Test
  void sharedPublisherAnnouncesEverySegmentOfABulkLoad() {
    int segmentCount = Integer.getInteger("publish.segmentCount", IS_BENCHMARK ? 40_000 : 200);
    try (Publisher publisher = new Publisher(store)) {
      runLoads("shared publisher", segmentCount, () -> publisher);
    }
    assertCatalogSize(segmentCount);
  }

  @Test
  void separatePublishersLoseNoAnnouncement() {
    int publisherCount = Integer.getInteger("publish.publisherCount", IS_BENCHMARK ? 48 : 8);
    Queue<Publisher> publishers = new ConcurrentLinkedQueue<>();

    runLoads(
        "separate publishers",
        publisherCount,
        () -> {
          Publisher publisher = new Publisher(store);
          publishers.add(publisher);
          return publisher;
        });

    publishers.forEach(Publisher::close);
    assertCatalogSize(publisherCount);
  }

  private void runLoads(String name, int segmentCount, Supplier<Publisher> publishers) {
    long startNanos = System.nanoTime();
    StorageEnvironment.SYSTEM.forEachInParallel(
        IntStream.range(0, segmentCount).boxed().toList(),
        256,
        index -> publishers.get().publishSegment("segment-" + index, IdSet.of(index)));
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.printf(
        "Published %d segments (%s) in %d ms: %d catalog requests, head of %d bytes%n",
        segmentCount,
        name,
        elapsedMillis,
        server
            .getControl()
            .getStatistics()
            .filter(counter -> counter.keyPrefix().startsWith("catalog"))
            .getRequestCount(),
        store.get(CatalogHead.KEY).orElseThrow().content().length);
  }

  private void assertCatalogSize(int expectedCount) {
    CatalogTable catalog = new CatalogTable(new MetadataReader(store));
    assertThat(catalog.refreshEntries()).isPresent();
    assertThat(catalog.getEntries()).hasSize(expectedCount);
  }
}
