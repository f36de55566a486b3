package io.roost.storage;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Restricts a client to the first store that it reaches, as the check of {@link
 * StoreLocation#openWithConnectionCheck}. After a change of DNS or of a TCP balancer, open
 * connections and new ones can reach different stores. Thread-safe.
 *
 * <p>Two keys, which exist from the first publish, tell stores apart by their ETags and times. The
 * origin key has random content. The probe key is the one that an operator deletes in a disk
 * snapshot, which keeps times.
 */
public final class StorePin {
  /**
   * A probe without a response also ends its connection, so only the origin is read for this long.
   */
  private static final Duration PROBE_PAUSE = Duration.ofMinutes(1);

  private volatile long nextProbeNanos = System.nanoTime();
  private final Map<String, String> pinnedVersionsByKey = new ConcurrentHashMap<>();
  private final CountDownLatch otherStoreLatch = new CountDownLatch(1);

  /** Throws if {@code connection} reaches another store. Returns false while a key is unpinned. */
  public boolean checkConnection(ObjectStore connection) {
    boolean hasOrigin = checkKey(connection, RestoreGuard.ORIGIN_KEY);
    if (hasOrigin && System.nanoTime() - nextProbeNanos < 0) {
      return true;
    }
    try {
      return checkKey(connection, ConditionCheckingStore.PROBE_KEY) && hasOrigin;
    } catch (RuntimeException failure) {
      // An unreadable probe key must not stop all loads.
      if (!hasOrigin || otherStoreLatch.getCount() == 0) {
        throw failure;
      }
      nextProbeNanos = System.nanoTime() + PROBE_PAUSE.toNanos();
      if (failure instanceof StoreException) {
        return true;
      }
      throw failure;
    }
  }

  /**
   * As {@link #checkConnection}, with one request, for a command. It does not tell a disk snapshot
   * apart.
   */
  public boolean checkOrigin(ObjectStore connection) {
    return checkKey(connection, RestoreGuard.ORIGIN_KEY);
  }

  /** Returns once a connection has been refused. */
  public void awaitOtherStore() throws InterruptedException {
    otherStoreLatch.await();
  }

  /** Returns whether {@code key} is pinned. */
  private boolean checkKey(ObjectStore connection, String key) {
    // Before the request, whose response may be older than the first publish.
    boolean wasPinned = pinnedVersionsByKey.containsKey(key);
    Optional<StoredObject> stored = connection.get(key);
    // The next publish replaces a corrupt origin key.
    if (!wasPinned
        && key.equals(RestoreGuard.ORIGIN_KEY)
        && stored.map(StoreIdentity::decodeNonces).filter(List::isEmpty).isPresent()) {
      return false;
    }
    String version = stored.map(object -> object.etag() + object.lastModified()).orElse(null);
    if (version == null
        ? wasPinned
        : !version.equals(pinnedVersionsByKey.computeIfAbsent(key, _ -> version))) {
      otherStoreLatch.countDown();
      throw new StoreException(
              StoreException.Kind.UNAVAILABLE, "A new connection reached another store")
          .markRetriesExhausted();
    }
    return version != null;
  }
}
