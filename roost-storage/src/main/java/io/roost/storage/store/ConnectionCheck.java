package io.roost.storage.store;

import java.util.Optional;

/**
 * Decides whether a connection to the store may carry requests. Implementations are thread-safe.
 *
 * <p>Not checked are the shards of a test store, Outposts aliases, connections to an HTTP proxy,
 * and those of a server without keep-alive.
 */
public interface ConnectionCheck {
  /** Reads small objects, as {@link ObjectStore#get} does. */
  interface KeyReader {
    Optional<StoredObject> get(String key);
  }

  /**
   * Throws to refuse the connection, and returns false to run again before its next request. Up to
   * two reads of {@code connection}, on the calling thread, have a request timeout of their own.
   */
  boolean checkConnection(KeyReader connection);

  /** Returns a non-negative number whose change requires a new check of every connection. */
  default long getGeneration() {
    return 0;
  }

  /**
   * Returns whether a polling client checks the connection of a ranged read only if the range is
   * not found. That suffices for a caller that verifies the bytes.
   */
  default boolean defersRangeChecks() {
    return false;
  }
}
