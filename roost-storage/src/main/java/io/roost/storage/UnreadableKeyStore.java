package io.roost.storage;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Reports a key as {@code corrupt_data} if its reads fail for the retry timeout in a store that
 * returns other keys' content. That is how a store with its own checksums, such as MinIO, reports a
 * damaged disk block. Thread-safe.
 *
 * <p>It is no proof that the stored bytes are lost. So use it only to skip a key, to write the same
 * bytes again, or where an operator has requested the key's replacement.
 */
public final class UnreadableKeyStore extends InterceptingObjectStore {
  /** The keys beside a damaged one may be damaged too. */
  private static final int MAX_PROBE_COUNT = 4;

  private static final int MAX_PROBE_BYTES = 1 << 20;

  private final ObjectStore store;
  private final StoreRetrier retrier;

  /** The first failure of each unreadable key, since {@link CorruptionCheck} compares messages. */
  private final Map<String, StoreException> failuresByKey = new ConcurrentHashMap<>();

  public UnreadableKeyStore(ObjectStore store, StorageEnvironment environment) {
    super(store);
    this.store = store;
    this.retrier = environment.createRetrier();
  }

  /** The failure of a damaged block comes in the body, after {@link #openStream} has returned. */
  @Override
  public Optional<byte[]> downloadContent(String key) {
    return readKey(key, () -> store.downloadContent(key));
  }

  private <T> T readKey(String key, Supplier<T> read) {
    if (!failuresByKey.containsKey(key)) {
      try {
        return retrier.call(read);
      } catch (StoreException failure) {
        if (!failure.isTransient() || !isStoreAvailable(key)) {
          throw failure;
        }
      }
    }
    // An outage may have ended just before the probes.
    try {
      return read.get();
    } catch (StoreException failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      StoreException first = failuresByKey.computeIfAbsent(key, _ -> failure);
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "%s is unreadable, although the store answers other requests: %s"
              .formatted(key, first.getMessage()),
          first);
    }
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return switch (operation) {
      case GET, GET_IF_CHANGED, GET_RANGE, OPEN_STREAM -> readKey(key, request);
      case PUT, COMPLETE_UPLOAD, DELETE -> {
        failuresByKey.remove(key);
        yield request.get();
      }
      default -> request.get();
    };
  }

  /**
   * The listings reach every shard. Only the content of another key shows that the failure is
   * specific to {@code key}, since a fault can spare listings and missing keys.
   */
  private boolean isStoreAvailable(String key) {
    try {
      var _ = store.findObject(key, StoreRetrier.NONE);
      var _ = store.get(key + "-probe");
      return store.listFirstObjects("", "", StoreRetrier.NONE).stream()
          .filter(object -> object.length() > 0 && !object.key().equals(key))
          .filter(object -> !failuresByKey.containsKey(object.key()))
          .sorted(Comparator.comparingLong(ObjectSummary::length))
          .limit(MAX_PROBE_COUNT)
          .anyMatch(this::isReadable);
    } catch (StoreException _) {
      return false;
    }
  }

  /** A large object is read only in part. */
  private boolean isReadable(ObjectSummary object) {
    byte[] prefix = new byte[(int) Math.min(object.length(), MAX_PROBE_BYTES)];
    try {
      store.getRange(object.key(), 0, MemorySegment.ofArray(prefix));
      return true;
    } catch (StoreException _) {
      return false;
    }
  }
}
