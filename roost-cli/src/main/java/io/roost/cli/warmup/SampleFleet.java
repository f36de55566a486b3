package io.roost.cli.warmup;

import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.ReaderServer;
import io.roost.reader.ReaderSettings;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RangeResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/** Temporary readers in this process. They share no state or credential with the real reader. */
final class SampleFleet implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final MemoryPlan MEMORY =
      MemoryPlan.create(MemoryPlan.MIN_LIMIT_BYTES, 80 << 20, 12 << 20, 16 << 20)
          .withFetchBytes(12 << 20);

  private final String token = UUID.randomUUID().toString();
  private final List<ReaderServer> readers = new ArrayList<>();
  private final ObjectStore store;

  /** The readers read byte ranges from {@code rangeStore}, and all else from {@code baseStore}. */
  SampleFleet(ObjectStore baseStore, ObjectStore rangeStore) {
    store =
        new InterceptingObjectStore(baseStore) {
          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            return request.get();
          }

          @Override
          public RangeResponse openRange(String key, long offset, long length) {
            return rangeStore.openRange(key, offset, length);
          }
        };
  }

  String getToken() {
    return token;
  }

  static ReaderSettings createSettings(String token) {
    var options = new ConnectionOptions(token, null);
    return new ReaderSettings(new HostPort(HOST, 0), null, null, "", MEMORY, 1, options, null);
  }

  HostPort startReader() {
    readers.add(new ReaderServer(createSettings(token), (_, _) -> store));
    return readers.getLast().getAddress();
  }

  boolean isReady() {
    return readers.stream().allMatch(ReaderServer::isReady);
  }

  @Override
  public void close() {
    readers.forEach(ReaderServer::close);
  }
}
