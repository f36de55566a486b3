package io.roost.cli.warmup;

import io.roost.cache.disk.DiskSettings;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.ReaderServer;
import io.roost.reader.ReaderSettings;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.RangeResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Temporary readers in this process. They share no state or credential with the real reader. */
final class SampleFleet implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final MemoryPlan MEMORY =
      MemoryPlan.create(MemoryPlan.MIN_LIMIT_BYTES, 80 << 20, 12 << 20, 16 << 20)
          .withFetchBytes(12 << 20);

  private static final long DISK_BYTES = 64 << 20;
  private static final long DISK_INDEX_BYTES = 4 << 20;

  private final String token = UUID.randomUUID().toString();
  private final List<ReaderServer> readers = new ArrayList<>();
  private final ObjectStore store;
  private final @Nullable Path diskDirectory;

  /**
   * The readers read byte ranges from {@code rangeStore}, and all else from {@code baseStore}. They
   * have disk caches below {@code diskDirectory}, unless it is null.
   */
  SampleFleet(ObjectStore baseStore, ObjectStore rangeStore, @Nullable Path diskDirectory) {
    this.diskDirectory = diskDirectory;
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

  static ReaderSettings createSettings(String id, String token) {
    var options = new ConnectionOptions(token, null);
    return new ReaderSettings(new HostPort(HOST, 0), null, id, "", MEMORY, 1, options, null);
  }

  HostPort startReader() {
    String id = "sample-" + readers.size();
    DiskSettings disk =
        diskDirectory == null
            ? null
            : new DiskSettings(diskDirectory.resolve(id), DISK_BYTES, DISK_BYTES, DISK_INDEX_BYTES);
    readers.add(new ReaderServer(createSettings(id, token), disk, (_, _, _) -> store));
    return readers.getLast().getAddress();
  }

  boolean isReady() {
    return readers.stream().allMatch(ReaderServer::isReady);
  }

  /** The next readers get their ids and disks. */
  void stopReaders() {
    readers.forEach(ReaderServer::close);
    readers.clear();
  }

  @Override
  public void close() {
    stopReaders();
  }
}
