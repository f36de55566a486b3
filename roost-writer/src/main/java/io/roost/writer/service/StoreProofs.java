package io.roost.writer.service;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves to a leader that a forwarder's writes reach the leader's store. A replica has the store id
 * and the hints of its original, but its own writes never reach it. Blocking and thread-safe.
 */
final class StoreProofs {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreProofs.class);
  private static final String PREFIX = "catalog/leaders/proofs/";
  private static final int MAX_VERIFIED_COUNT = 4096;

  private final ObjectStore store;
  private final Set<String> verifiedNonces = ConcurrentHashMap.newKeySet();

  StoreProofs(ObjectStore store) {
    this.store = store;
  }

  static String createNonce() {
    return UUID.randomUUID().toString();
  }

  /** Returns false if the store fails. */
  boolean storeProof(String nonce) {
    try {
      store.put(PREFIX + nonce, new byte[1], WriteCondition.NONE);
      return true;
    } catch (StoreException failure) {
      LOGGER.debug("Cannot write {}{}: {}", PREFIX, nonce, failure.getMessage());
      return false;
    }
  }

  /** Returns whether this store has {@code nonce}, which is false if it cannot be read. */
  boolean verifyProof(String nonce) {
    if (verifiedNonces.contains(nonce)) {
      return true;
    }
    try {
      // MinIO answers the GET of a missing key from its replica, but not a listing.
      if (!nonce.matches("[0-9a-f-]{36}")
          || store.findObject(PREFIX + nonce, StoreRetrier.NONE).isEmpty()) {
        return false;
      }
    } catch (StoreException failure) {
      LOGGER.debug("Cannot read {}{}: {}", PREFIX, nonce, failure.getMessage());
      return false;
    }
    if (verifiedNonces.size() >= MAX_VERIFIED_COUNT) {
      verifiedNonces.clear();
    }
    verifiedNonces.add(nonce);
    return true;
  }

  void deleteProof(String nonce) {
    try {
      store.delete(PREFIX + nonce);
    } catch (StoreException failure) {
      LOGGER.debug("Cannot delete {}{}: {}", PREFIX, nonce, failure.getMessage());
    }
  }
}
