package io.roost.bench.catalog;

import io.roost.storage.TimeSource;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** One process's view of a store with 20-80 ms a request and 90 MB/s a connection. */
class DelayedStore extends InterceptingObjectStore {
  private static final int NANOS_PER_BYTE = 11;

  final LongAdder requestCount = new LongAdder();
  final LongAdder readBytes = new LongAdder();
  private final Semaphore connections;

  DelayedStore(ObjectStore store, int connectionCount) {
    super(store);
    this.connections = new Semaphore(connectionCount, true);
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    TimeSource.SYSTEM.sleep(Duration.ofNanos((long) content.length * NANOS_PER_BYTE));
    return super.put(key, content, condition);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    long halfLatencyNanos = ThreadLocalRandom.current().nextLong(10_000_000, 40_000_000);
    long length = 0;
    requestCount.increment();
    connections.acquireUninterruptibly();
    try {
      TimeSource.SYSTEM.sleep(Duration.ofNanos(halfLatencyNanos));
      T result = request.get();
      Object body = result instanceof Optional<?> optional ? optional.orElse(null) : result;
      length = body instanceof StoredObject object ? object.content().length : 0;
      readBytes.add(length);
      return result;
    } finally {
      TimeSource.SYSTEM.sleep(Duration.ofNanos(halfLatencyNanos + length * NANOS_PER_BYTE));
      connections.release();
    }
  }
}
