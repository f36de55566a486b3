package io.roost.bench.driver;

import io.roost.bench.workload.Change;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bitmap.IdSet;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.Load;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.time.Duration;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Publishes from this process. The library supplies each load's id and start version. */
public final class LibrarySegmentWriter implements SegmentWriter {
  private static final int MAX_CONNECTIONS = 512;

  /** A bulk load saturates the store's disks, so requests take far longer than usual. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  private final ObjectStore store;
  private final Publisher publisher;

  LibrarySegmentWriter(StoreLocation location) {
    this(location.open(MAX_CONNECTIONS, REQUEST_TIMEOUT));
  }

  /** Takes over {@code store}, and closes it. */
  public LibrarySegmentWriter(ObjectStore store) {
    this.store = store;
    publisher =
        new Publisher(
            store, StorageEnvironment.SYSTEM.withRetryTimeout(REQUEST_TIMEOUT.multipliedBy(3)));
  }

  @Override
  public long publishNextVersion(
      SyntheticSegment segment, boolean prefersUpdate, Runnable afterLastByte) {
    String name = segment.getName();
    if (prefersUpdate) {
      Load load = publisher.beginLoad(name, LoadOptions.DEFAULT);
      Change change = segment.getChange(load.getBaseVersion() + 1);
      if (change.isUpdate()) {
        afterLastByte.run();
        var update = IdUpdate.of(createIdSet(change.addedIds()), createIdSet(change.removedIds()));
        return load.publishUpdate(update).version();
      }
    }
    Load load = publisher.beginLoad(name, LoadOptions.DEFAULT.withAllowRemovals(true));
    return load.publishIds(new SyntheticIdSet(segment, load.getBaseVersion() + 1, afterLastByte))
        .version();
  }

  private static @Nullable IdSet createIdSet(long[] ids) {
    return ids.length == 0 ? null : IdSet.of(Arrays.stream(ids).mapToInt(id -> (int) id).toArray());
  }

  @Override
  public void close() {
    publisher.close();
    store.close();
  }
}
