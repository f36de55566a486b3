package io.roost.bench.catalog;

import io.netty.channel.EventLoopGroup;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.ReaderStatus;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.SnapshotEncoder;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.UploadStream;
import io.roost.storage.store.WriteCondition;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Starts readers together on a generated catalog, and reports their start-up time, memory and idle
 * store requests. The segments have catalog entries only, so they cannot be queried.
 */
public record CatalogBenchmark(int segmentCount, int readerCount, String memoryLimit) {
  private static final Duration IDLE_DURATION = Duration.ofSeconds(20);
  private static final Duration AGREEMENT_TIMEOUT = Duration.ofMinutes(2);

  public CatalogBenchmark {
    Arguments.checkRange("--segments", segmentCount, 0, 100_000_000);
    Arguments.checkRange("--readers", readerCount, 1, 1000);
  }

  public void runBenchmark(LocalCluster cluster, Path dataDirectory, PrintStream output)
      throws InterruptedException {
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("bench-catalog", 1);
    try (var pool = new ConnectionPool(eventLoops, new ConnectionOptions("", null))) {
      URI endpoint = cluster.startStore(dataDirectory, LocalCluster.ANY_PORT, List.of()).getUri();
      try (ObjectStore store =
          StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
              .withCredentials("bench", LocalCluster.SECRET_KEY)
              .open()) {
        writeCatalog(store);
      }
      long startNanos = System.nanoTime();
      List<ManagedProcess> readers =
          cluster.startReaders(readerCount, List.of("--memory-limit", memoryLimit));
      output.printf(
          "All readers ready: %.1f s after launch%n", (System.nanoTime() - startNanos) / 1e9);
      waitForFullMemberLists(pool, readers);
      output.printf(
          "All member lists complete: %.1f s after launch%n",
          (System.nanoTime() - startNanos) / 1e9);
      reportIdleRequests(endpoint, output);
      List<ReaderStatus> statuses = askReaders(pool, readers, Requests.STATUS);
      output.printf(
          "Fewest segments loaded: %d%nLargest resident memory: %d MiB%n",
          statuses.stream().mapToLong(ReaderStatus::segmentCount).min().orElseThrow(),
          statuses.stream().mapToLong(ReaderStatus::residentBytes).max().orElseThrow() >> 20);
    } finally {
      var _ = eventLoops.shutdownGracefully();
    }
  }

  private void writeCatalog(ObjectStore store) {
    SplittableRandom random = new SplittableRandom(1);
    var snapshot = new SnapshotReference(1, 0, random.nextLong(), 0, segmentCount);
    try (var upload =
        new UploadStream(store, snapshot.getKey(), StorageEnvironment.SYSTEM.createRetrier())) {
      SnapshotEncoder encoder = new SnapshotEncoder(snapshot.nonce(), upload::write);
      for (int i = 0; i < segmentCount; i++) {
        String name = "audience-%09d".formatted(i);
        var object = new ObjectDescriptor(16_064, 16_016, 32, random.nextInt(), 2000, 0, 39_999);
        encoder.addEntry(
            new CatalogEntry(
                name,
                1,
                new SegmentVersion(name, 1, 0, random.nextLong(), object),
                random.nextLong()));
      }
      encoder.finish();
      upload.complete();
    }
    CatalogHead head =
        CatalogHead.createRebuilding(snapshot.incarnation(), 0).withSnapshot(snapshot);
    store.put(CatalogHead.KEY, head.encode(), WriteCondition.IF_ABSENT);
  }

  private void waitForFullMemberLists(ConnectionPool pool, List<ManagedProcess> readers)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + AGREEMENT_TIMEOUT.toNanos();
    while (!askReaders(pool, readers, Requests.createAssignment(Assignment.EMPTY)).stream()
        .allMatch(assignment -> assignment.serving().topology().getMemberCount() == readerCount)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "member lists are incomplete after " + AGREEMENT_TIMEOUT.toSeconds() + " s");
      }
      Thread.sleep(100);
    }
  }

  private void reportIdleRequests(URI endpoint, PrintStream output) throws InterruptedException {
    StoreControlClient control = new StoreControlClient(endpoint);
    StoreStatistics before = control.getStatistics();
    Thread.sleep(IDLE_DURATION);
    StoreStatistics idle = control.getStatistics().subtract(before);
    double readerSeconds = (double) readerCount * IDLE_DURATION.toSeconds();
    output.printf(
        "Store requests per idle reader: %.2f/s, of which membership %.2f/s%n",
        idle.getRequestCount() / readerSeconds,
        idle.filterByKeyPrefix("members/").getRequestCount() / readerSeconds);
  }

  private static <T> List<T> askReaders(
      ConnectionPool pool, List<ManagedProcess> readers, Request<T> request) {
    return readers.stream()
        .map(reader ->
            pool.getEndpoint(HostPort.parse(reader.getAddress()))
                .send(request, AGREEMENT_TIMEOUT)
                .join())
        .toList();
  }
}
