package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;

import io.netty.handler.ssl.SslContext;
import io.roost.bitmap.IdSet;
import io.roost.cache.disk.DiskSettings;
import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.query.memory.MemoryPlan;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Readers in this process, on loopback sockets, over one in-memory store. */
final class ReaderFleet implements AutoCloseable {
  static final String AUDIENCE = "even AND triple EXCLUDING opted-out";
  static final int ID_LIMIT = 3_000_000;

  /** The multiples of 6 below {@link #ID_LIMIT}, except 6 and 12. */
  static final long AUDIENCE_SIZE = ID_LIMIT / 6 - 2;

  private static final long MIB = 1 << 20;
  static final MemoryPlan MEMORY = MemoryPlan.create(512 * MIB, 80 * MIB, 12 * MIB, 16 * MIB);

  private final AtomicLong storeClockOffsetSeconds = new AtomicLong();
  final InMemoryObjectStore store =
      new InMemoryObjectStore(() -> Instant.now().plusSeconds(storeClockOffsetSeconds.get()));
  private final List<ReaderServer> readers = new ArrayList<>();

  /** Runs with the key before each store request of a reader. It may block or throw. */
  volatile Consumer<String> storeHook = _ -> {};

  /** The disk cache of the readers that start from now on, or null. */
  DiskSettings diskSettings;

  /** The warm-up of the readers that start from now on. */
  CompletableFuture<Void> warmUp = CompletableFuture.allOf();

  ReaderFleet() {
    publish("even", IntStream.range(0, ID_LIMIT / 2).map(index -> 2 * index).toArray());
    publish("triple", IntStream.range(0, ID_LIMIT / 3).map(index -> 3 * index).toArray());
    publish("opted-out", 6, 12, -1);
  }

  static long[] listAudience() {
    return LongStream.range(0, ID_LIMIT).filter(id -> id % 6 == 0 && id != 6 && id != 12).toArray();
  }

  void publish(String segment, int... ids) {
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment(segment, IdSet.of(ids));
    }
  }

  void delete(String segment) {
    try (var publisher = new Publisher(store)) {
      publisher.deleteSegment(segment, LoadOptions.DEFAULT);
    }
  }

  /** Advances the store's and the collector's clocks, collects, and returns the freed bytes. */
  long collectGarbageAfter(Duration elapsed) {
    storeClockOffsetSeconds.addAndGet(elapsed.toSeconds());
    TimeSource time =
        new TimeSource() {
          @Override
          public long nanoTime() {
            return System.nanoTime() + Duration.ofSeconds(storeClockOffsetSeconds.get()).toNanos();
          }

          @Override
          public long currentTimeMillis() {
            return store.getStoreTime().toEpochMilli();
          }

          @Override
          public void sleep(Duration duration) {
            SYSTEM.sleep(duration);
          }
        };
    var environment =
        new StorageEnvironment(
            time, StorageEnvironment.SYSTEM.random(), Runnable::run, Duration.ZERO);
    return new GarbageCollector(store, CollectorOptions.DEFAULT, environment)
        .collectGarbage()
        .getFreedBytes();
  }

  ReaderServer startReader() {
    return startReader(new ConnectionOptions("", null), null);
  }

  ReaderServer startReader(ConnectionOptions peerOptions, SslContext tlsContext) {
    return startReader(createSettings(peerOptions, tlsContext));
  }

  ReaderServer startReader(ReaderSettings settings) {
    ReaderServer reader = createReader(settings);
    waitUntil(reader::isReady);
    return reader;
  }

  /** Makes each reader serve alone, without a planner. */
  void denyFleetObjects() {
    storeHook =
        key -> {
          if (key.startsWith("members/")) {
            throw new StoreException(
                StoreException.Kind.REJECTED, "access to " + key + " is denied");
          }
        };
  }

  static ReaderSettings createSettings(ConnectionOptions peerOptions, SslContext tlsContext) {
    return new ReaderSettings(
        new HostPort("127.0.0.1", 0), null, null, "", MEMORY, 1, peerOptions, tlsContext);
  }

  /** Starts a reader without waiting until it is ready. */
  ReaderServer createReader(ReaderSettings settings) {
    return createReader(settings, key -> storeHook.accept(key));
  }

  /** As above, with a {@code hook} that replaces {@link #storeHook}. */
  ReaderServer createReader(ReaderSettings settings, Consumer<String> hook) {
    var reader =
        new ReaderServer(
            settings,
            diskSettings,
            (_, _, _) ->
                new InterceptingObjectStore(store) {
                  @Override
                  protected <T> T intercept(
                      InterceptingObjectStore.Operation operation,
                      String key,
                      Supplier<T> request) {
                    hook.accept(key);
                    return request.get();
                  }
                },
            warmUp);
    readers.add(reader);
    return reader;
  }

  /**
   * A reader lists a ready peer only after its next report, and a client adopts any reader's list.
   */
  static void waitForMemberCount(ReaderServer reader, int expectedCount) {
    waitUntil(() -> {
      try (var client = RoostClient.builder(reader.getAddress().toString()).connect()) {
        return client.getReaders().size() == expectedCount;
      }
    });
  }

  /** Waits until each of {@code readers} has exactly these readers as its members. */
  static void waitForMembers(List<ReaderServer> readers) {
    List<Member> expected = readers.stream().map(reader -> reader.getFleet().getSelf()).toList();
    for (ReaderServer reader : readers) {
      waitUntil(() -> {
        List<Member> members = reader.getFleet().getMembers();
        return members.size() == expected.size() && members.containsAll(expected);
      });
    }
  }

  @Override
  public void close() {
    readers.forEach(ReaderServer::close);
  }
}
