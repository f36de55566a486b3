package io.roost.storage;

import io.roost.storage.RestoreGuard.Marker;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exposes a restore that copies only the changed keys, and so skips {@link
 * RestoreGuard#ORIGIN_KEY}. Blocking and thread-safe.
 *
 * <p>Each store address has a key with a nonce, and a record of that nonce and the key's time.
 * Publishers replace the nonce every {@link #INTERVAL}, so such a restore writes an earlier one
 * again. No nonce is written twice, so the recorded nonce with another time is a copy. Keys that
 * are missing, corrupt or unreadable never look like a restore, and stop no load.
 */
final class RenewedMarker {
  /** A process checks this often, and renews a marker of this age. */
  static final Duration INTERVAL = Duration.ofSeconds(30);

  private static final Logger LOGGER = LoggerFactory.getLogger(RenewedMarker.class);
  static final String PREFIX = RestoreGuard.ORIGIN_KEY + "-renewals/";
  private static final String RECORD_SUFFIX = "-time";

  /** Keeps a key without a response from delaying a load in every interval. */
  private static final Duration FAILURE_INTERVAL = Duration.ofMinutes(5);

  private static final int MAX_READ_COUNT = 2;

  private final ObjectStore store;
  private final SingleFlight check = new SingleFlight();
  private volatile @Nullable Long nextCheckNanos;
  private volatile boolean wasCopy;

  RenewedMarker(ObjectStore store) {
    this.store = store;
  }

  /** Returns whether the marker was restored. It writes nothing. */
  boolean isCopy() {
    try {
      return isCopy(readObject(getKey()), readObject(getKey() + RECORD_SUFFIX));
    } catch (StoreException failure) {
      LOGGER.debug("Cannot read {}", getKey(), failure);
      return false;
    }
  }

  /** As {@link #isCopy()} once in an interval, and otherwise renews the marker if that is due. */
  boolean checkAndRenew(StorageEnvironment environment) {
    Long dueNanos = nextCheckNanos;
    if (dueNanos == null || environment.time().nanoTime() - dueNanos >= 0) {
      check.runOrJoin(() -> runCheck(environment));
    }
    return wasCopy;
  }

  /** Returns the last result of {@link #checkAndRenew}. */
  boolean wasCopy() {
    return wasCopy;
  }

  /** Accepts the present time of every address's marker. */
  void clearRecords(StoreRetrier retrier) {
    byte[] cleared = StoreIdentity.encodeNonces(Collections.nCopies(2, "0".repeat(16)));
    List<String> keys = new ArrayList<>();
    store.forEachObject(PREFIX, retrier, object -> keys.add(object.key()));
    keys.stream()
        .filter(key -> key.endsWith(RECORD_SUFFIX))
        .forEach(key -> retrier.run(() -> store.put(key, cleared, WriteCondition.NONE)));
  }

  private void runCheck(StorageEnvironment environment) {
    boolean isFirst = nextCheckNanos == null;
    var marker = new AtomicReference<Optional<StoredObject>>(Optional.empty());
    var record = new AtomicReference<Optional<StoredObject>>(Optional.empty());
    try {
      environment.runInParallel(
          () -> marker.set(readObject(getKey())),
          () -> record.set(readObject(getKey() + RECORD_SUFFIX)));
    } catch (StoreException failure) {
      LOGGER.debug("Cannot read {}", getKey(), failure);
      if (!wasCopy) {
        nextCheckNanos = environment.time().nanoTime() + FAILURE_INTERVAL.toNanos();
      }
      return;
    }
    wasCopy = isCopy(marker.get(), record.get());
    if (wasCopy) {
      return;
    }
    nextCheckNanos = environment.time().nanoTime() + INTERVAL.toNanos();
    Runnable renewal = () -> renewKeys(marker.get(), record.get(), environment);
    // A command exits after its first version, and a stream of versions must not wait.
    if (isFirst) {
      renewal.run();
    } else {
      environment.executor().execute(renewal);
    }
  }

  /** Makes one attempt, because the next check repeats it. */
  private void renewKeys(
      Optional<StoredObject> marker,
      Optional<StoredObject> record,
      StorageEnvironment environment) {
    long nowMillis = environment.time().currentTimeMillis();
    boolean isDue =
        marker
            .filter(object ->
                Math.abs(nowMillis - object.lastModified().toEpochMilli()) < INTERVAL.toMillis())
            .flatMap(RestoreGuard::decodeMarker)
            .isEmpty();
    try {
      Optional<StoredObject> current = marker;
      if (isDue) {
        String nonce = HexFormat.of().toHexDigits(environment.random().nextLong());
        WriteCondition condition =
            marker
                .map(object -> WriteCondition.ifMatch(object.etag()))
                .orElse(WriteCondition.IF_ABSENT);
        if (!store.tryPut(
            getKey(), StoreIdentity.encodeNonces(List.of(nonce)), condition, StoreRetrier.NONE)) {
          return;
        }
        current = store.get(getKey());
      }
      Optional<Marker> unrecorded =
          current
              .flatMap(RestoreGuard::decodeMarker)
              .filter(found -> !found.equals(decodeRecord(record)));
      if (unrecorded.isPresent()) {
        List<String> fields = List.of(unrecorded.get().value(), unrecorded.get().writeTime());
        store.put(
            getKey() + RECORD_SUFFIX, StoreIdentity.encodeNonces(fields), WriteCondition.NONE);
      }
    } catch (StoreException failure) {
      LOGGER.debug("Cannot renew {}", getKey(), failure);
    }
  }

  private static boolean isCopy(Optional<StoredObject> marker, Optional<StoredObject> record) {
    return marker
        .flatMap(RestoreGuard::decodeMarker)
        .filter(found -> found.isCopyOf(decodeRecord(record)))
        .isPresent();
  }

  private static @Nullable Marker decodeRecord(Optional<StoredObject> record) {
    return record
        .map(StoreIdentity::decodeNonces)
        .filter(fields -> fields.size() == 2)
        .map(fields -> new Marker(fields.getFirst(), fields.getLast()))
        .orElse(null);
  }

  private Optional<StoredObject> readObject(String key) {
    for (int count = 1; ; count++) {
      try {
        return store.get(key);
      } catch (StoreException failure) {
        if (count == MAX_READ_COUNT) {
          throw failure;
        }
      }
    }
  }

  private String getKey() {
    return PREFIX + RestoreGuard.hashAddress(store);
  }
}
