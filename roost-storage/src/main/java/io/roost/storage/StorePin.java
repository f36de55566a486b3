package io.roost.storage;

import static io.roost.storage.ConditionCheckingStore.PROBE_KEY;
import static io.roost.storage.RestoreGuard.ORIGIN_KEY;

import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.ConnectionCheck.KeyReader;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * Restricts clients to the first store that they reach, as their {@link ConnectionCheck}. After a
 * change of DNS or of a TCP balancer, open connections and new ones can reach different stores.
 * Thread-safe.
 *
 * <p>Two keys, which exist from the first publish, tell stores apart by their ETags and times. The
 * origin key has random content. The probe key is the one that an operator deletes in a disk
 * snapshot, which keeps times. Either key suffices while the other is unreadable.
 *
 * <p>Invariant: once a key is pinned, a connection is accepted only if it matches a pinned key and
 * contradicts none, and further keys are pinned only from such a connection.
 */
public final class StorePin {
  /** A read without a response also ends its connection, so its key is skipped for this long. */
  private static final Duration SKIP_DURATION = Duration.ofMinutes(1);

  /** The version of a missing key. */
  private static final String ABSENT = "";

  /** Tells a refusal from a failed read. */
  static final class OtherStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private record SkippedKey(String key, long endNanos) {}

  private final Map<String, String> pinnedVersionsByKey = new ConcurrentHashMap<>();
  private final CountDownLatch otherStoreLatch = new CountDownLatch(1);
  private final @Nullable KeyReader acceptedConnections;
  private volatile SkippedKey skippedKey = new SkippedKey(PROBE_KEY, System.nanoTime());
  private volatile boolean hasReadProbe;

  // Written under the monitor.
  private volatile boolean hasUnpinnedConnection;
  private volatile long generation;

  /** Creates a pin that takes any change of the keys for another store. */
  public StorePin() {
    this(null);
  }

  /** Creates a pin that accepts a changed key if {@code acceptedConnections} return it too. */
  StorePin(@Nullable KeyReader acceptedConnections) {
    this.acceptedConnections = acceptedConnections;
  }

  /** Throws if {@code connection} reaches another store. Returns false while a key is unpinned. */
  public boolean checkConnection(KeyReader connection) {
    return checkKeys(connection, /* readsBothKeys= */ true);
  }

  /**
   * As {@link #checkConnection}, with one request for all but the first connections. It does not
   * tell a disk snapshot apart that has kept its origin key.
   */
  public boolean checkOrigin(KeyReader connection) {
    return checkKeys(connection, /* readsBothKeys= */ false);
  }

  /**
   * As {@link #checkOrigin}, for a restore, which marks an empty store and then creates its origin
   * key. So an origin key that appears without that mark is another store's.
   */
  public boolean checkRestoreTarget(KeyReader connection) {
    if (hasUnpinnedConnection
        && connection.get(ORIGIN_KEY).isPresent()
        && connection
            .get(RestoreGuard.FLOOR_KEY)
            .flatMap(RestoreGuard::decodeRestoreId)
            .isEmpty()) {
      throw refuseConnection();
    }
    return checkOrigin(connection);
  }

  /**
   * As {@link #checkOrigin}, for a backup location, which has only the probe key. A location whose
   * first connection cannot read that key is not checked, since its creation can take two writes.
   */
  public boolean checkBackupLocation(KeyReader connection) {
    if (!hasUnpinnedConnection) {
      var _ =
          checkConnection(key -> key.equals(PROBE_KEY) ? connection.get(key) : Optional.empty());
    }
    return true;
  }

  /**
   * Returns {@link #checkOrigin} for a process that creates no store. Without an origin key, it
   * checks a connection again only after another has found one.
   */
  public ConnectionCheck createReadCheck() {
    return new ConnectionCheck() {
      @Override
      public boolean checkConnection(KeyReader connection) {
        var _ = checkOrigin(connection);
        return true;
      }

      @Override
      public long getGeneration() {
        return generation;
      }
    };
  }

  /** Returns once a connection has been refused. */
  public void awaitOtherStore() throws InterruptedException {
    otherStoreLatch.await();
  }

  private boolean checkKeys(KeyReader connection, boolean readsBothKeys) {
    // Before the requests, whose responses may be older than the first publish.
    Map<String, String> pinnedBefore = Map.copyOf(pinnedVersionsByKey);
    Map<String, String> versionsByKey = new HashMap<>();
    StoreException firstFailure = null;
    String failedKey = PROBE_KEY;
    for (String key : listUnskippedKeys()) {
      try {
        versionsByKey.put(key, readVersion(connection, key, pinnedBefore.containsKey(key)));
      } catch (StoreException failure) {
        if (firstFailure == null) {
          firstFailure = failure;
          failedKey = key;
        }
        continue;
      }
      String version = Objects.requireNonNull(versionsByKey.get(key));
      if (!version.equals(pinnedBefore.getOrDefault(key, version))) {
        adoptVersionOrRefuse(key, version);
      }
      hasReadProbe |= key.equals(PROBE_KEY);
      boolean isDecided =
          version.equals(ABSENT)
              ? pinnedBefore.isEmpty()
              : pinnedBefore.containsKey(key) && hasReadProbe;
      if (isDecided && !readsBothKeys) {
        break;
      }
    }
    if (firstFailure != null) {
      // Credentials may be denied both keys, and allowed all that their process needs.
      boolean isUnidentified =
          pinnedBefore.isEmpty()
              ? versionsByKey.isEmpty() && firstFailure.isTransient()
              : Collections.disjoint(pinnedBefore.keySet(), versionsByKey.keySet());
      if (isUnidentified || failedKey.equals(PROBE_KEY)) {
        skippedKey = new SkippedKey(failedKey, System.nanoTime() + SKIP_DURATION.toNanos());
      }
      if (isUnidentified) {
        throw firstFailure;
      }
    }
    boolean isComplete =
        readsBothKeys
            ? !versionsByKey.containsValue(ABSENT)
            : !ABSENT.equals(versionsByKey.get(ORIGIN_KEY));
    versionsByKey.values().removeIf(ABSENT::equals);
    return pinVersions(versionsByKey) && isComplete;
  }

  /** The only pinned key is never skipped. */
  private List<String> listUnskippedKeys() {
    SkippedKey skipped = skippedKey;
    String otherKey = skipped.key.equals(PROBE_KEY) ? ORIGIN_KEY : PROBE_KEY;
    return System.nanoTime() - skipped.endNanos < 0
            && (pinnedVersionsByKey.isEmpty() || pinnedVersionsByKey.containsKey(otherKey))
        ? List.of(otherKey)
        : List.of(ORIGIN_KEY, PROBE_KEY);
  }

  /** Returns false if the connection must be checked against keys that were pinned meanwhile. */
  private synchronized boolean pinVersions(Map<String, String> versionsByKey) {
    versionsByKey.forEach((key, version) -> {
      if (!version.equals(pinnedVersionsByKey.getOrDefault(key, version))) {
        throw refuseConnection();
      }
    });
    if (pinnedVersionsByKey.isEmpty() && versionsByKey.isEmpty()) {
      hasUnpinnedConnection = true;
      return true;
    }
    if (!pinnedVersionsByKey.isEmpty()
        && Collections.disjoint(pinnedVersionsByKey.keySet(), versionsByKey.keySet())) {
      generation++;
      return false;
    }
    pinnedVersionsByKey.putAll(versionsByKey);
    if (hasUnpinnedConnection) {
      hasUnpinnedConnection = false;
      generation++;
    }
    return true;
  }

  private void adoptVersionOrRefuse(String key, String version) {
    if (acceptedConnections == null
        || !version.equals(readVersion(acceptedConnections, key, true))) {
      throw refuseConnection();
    }
    synchronized (this) {
      pinnedVersionsByKey.compute(key, (_, _) -> version.equals(ABSENT) ? null : version);
    }
  }

  private static String readVersion(KeyReader connection, String key, boolean isPinned) {
    Optional<StoredObject> stored = connection.get(key);
    // The next publish replaces a corrupt origin key.
    if (!isPinned && key.equals(ORIGIN_KEY)) {
      stored = stored.filter(object -> !StoreIdentity.decodeNonces(object).isEmpty());
    }
    return stored.map(object -> object.etag() + object.lastModified()).orElse(ABSENT);
  }

  private StoreException refuseConnection() {
    otherStoreLatch.countDown();
    return createRefusal();
  }

  static StoreException createRefusal() {
    return new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "A new connection reached another store",
            new OtherStoreException())
        .markRetriesExhausted();
  }
}
