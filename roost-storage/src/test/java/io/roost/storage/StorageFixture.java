package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** An in-memory store, a manual clock, and components that run on the calling thread. */
public abstract class StorageFixture {
  private final AtomicLong nowMillis = new AtomicLong(1_800_000_000_000L);

  protected final TimeSource time =
      new TimeSource() {
        @Override
        public long nanoTime() {
          return nowMillis.get() * 1_000_000;
        }

        @Override
        public long currentTimeMillis() {
          return nowMillis.get();
        }

        @Override
        public void sleep(Duration duration) {
          nowMillis.addAndGet(duration.toMillis());
        }
      };

  protected Duration storeClockOffset = Duration.ZERO;
  protected final InMemoryObjectStore store =
      new InMemoryObjectStore(() -> Instant.ofEpochMilli(nowMillis.get()).plus(storeClockOffset))
          .enableShortPages(1);
  protected final StorageEnvironment environment =
      new StorageEnvironment(time, new Random(1), Runnable::run, Duration.ofSeconds(30));
  protected final MetadataReader metadata = new MetadataReader(store);
  protected final Publisher publisher = new Publisher(store, environment);
  protected final GarbageCollector collector = createCollector(store);

  protected final GarbageCollector createCollector(ObjectStore target) {
    return new GarbageCollector(target, CollectorOptions.DEFAULT, environment);
  }

  /** Returns a view of the store in which {@code hook} handles the first matching request. */
  protected final ObjectStore interceptOnce(
      Operation operation, String prefix, Function<Supplier<?>, Object> hook) {
    AtomicBoolean isUsed = new AtomicBoolean();
    return interceptAll(
        operation, prefix, request -> isUsed.getAndSet(true) ? request.get() : hook.apply(request));
  }

  protected final ObjectStore interceptAll(
      Operation matched, String prefix, Function<Supplier<?>, Object> hook) {
    return new InterceptingObjectStore(store) {
      @Override
      @SuppressWarnings("unchecked") // A hook returns its request's result.
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return operation == matched && key.startsWith(prefix)
            ? (T) hook.apply(request)
            : request.get();
      }
    };
  }

  /** Returns a view in which reads of {@code damagedKey} fail until it is replaced, as on MinIO. */
  protected static ObjectStore createUnreadableView(ObjectStore target, String damagedKey) {
    var isDamaged = new AtomicBoolean(true);
    return new InterceptingObjectStore(target) {
      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        if (!key.equals(damagedKey) || !isDamaged.get() || operation == Operation.LIST) {
          return request.get();
        }
        return switch (operation) {
          case GET, GET_IF_CHANGED, GET_RANGE, OPEN_STREAM ->
              throw new StoreException(StoreException.Kind.THROTTLED, "injected SlowDownRead");
          default -> {
            T result = request.get();
            isDamaged.set(false);
            yield result;
          }
        };
      }
    };
  }

  /** Returns a view of the store whose first PUT under {@code prefix} waits for {@code action}. */
  protected final ObjectStore stallFirstPut(String prefix, Runnable action) {
    return interceptOnce(
        Operation.PUT,
        prefix,
        request -> {
          action.run();
          return request.get();
        });
  }

  /** Runs {@code load} on a new publisher, and returns its number of GETs under history/. */
  protected final int countHistoryReads(Consumer<Publisher> load) {
    var readCount = new AtomicInteger();
    load.accept(
        new Publisher(
            interceptAll(
                Operation.GET,
                "history/",
                request -> {
                  readCount.incrementAndGet();
                  return request.get();
                }),
            environment));
    return readCount.get();
  }

  /** Runs {@code count} collections, each two hours after the previous event. */
  protected final void runCollections(int count) {
    for (int index = 0; index < count; index++) {
      time.sleep(Duration.ofHours(2));
      assertThat(collector.collectGarbage().problems()).isEmpty();
    }
  }

  protected final List<String> listKeys(String prefix) {
    return store.list(prefix).stream().map(ObjectSummary::key).toList();
  }

  protected final CatalogHead readHead() {
    return metadata.readHead().orElseThrow();
  }

  /** Returns the versions that a starting reader would find in the catalog. */
  protected final Map<String, Long> readCatalog() {
    Map<String, Long> versions = new HashMap<>();
    followCatalog(new CatalogFollower(metadata), versions);
    return versions;
  }

  protected final void followCatalog(CatalogFollower follower, Map<String, Long> versions) {
    assertThat(
            follower.advance(
                readHead(), entry -> versions.merge(entry.segment(), entry.version(), Math::max)))
        .isTrue();
  }

  protected final void flipByte(String key, int index) {
    byte[] content = store.get(key).orElseThrow().content();
    content[index] ^= 1;
    store.put(key, content, WriteCondition.NONE);
  }

  protected final void assertContent(String segment, int... ids) {
    SegmentObject object =
        new ObjectLoader(store, environment)
            .loadObject(metadata.readPointer(segment).pointer().getData());
    assertThat(object.getCardinality()).isEqualTo(ids.length);
    assertThat(IntStream.of(ids)).allMatch(object::contains);
  }

  protected static void assertFails(ErrorCode expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            RoostException.class,
            error -> assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expected));
  }

  protected static Object throwTimeout() {
    throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected timeout");
  }
}
