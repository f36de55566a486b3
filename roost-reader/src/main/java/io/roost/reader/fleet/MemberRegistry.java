package io.roost.reader.fleet;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this reader's registration in the store and lists the others. Blocking and thread-safe. */
final class MemberRegistry {
  static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(5);
  static final Duration EXPIRY = Duration.ofMinutes(20);

  private static final Logger LOGGER = LoggerFactory.getLogger(MemberRegistry.class);

  /** Keeps a listing fast when a whole fleet has died without deregistering. */
  private static final int MAX_DELETIONS_PER_LISTING = 2;

  private final ObjectStore store;
  private final Registration self;
  private final LongSupplier nanoClock;

  // Guarded by the monitor.
  private long nextRenewalNanos;
  private boolean isDeregistered;

  MemberRegistry(ObjectStore store, Registration self, LongSupplier nanoClock) {
    this.store = store;
    this.self = self;
    this.nanoClock = nanoClock;
    this.nextRenewalNanos = nanoClock.getAsLong();
  }

  /**
   * Registers if that is due, and then lists the other readers. Because of this order, at least one
   * of two readers that start together finds the other. Expiry uses only the store's clock.
   */
  synchronized Set<Registration> listPeers() {
    renewIfDue();
    List<ObjectSummary> objects = store.list(Registration.PREFIX);
    Optional<Instant> registeredAt =
        objects.stream()
            .filter(object -> object.key().equals(self.getKey()))
            .map(ObjectSummary::lastModified)
            .findAny();
    if (registeredAt.isEmpty()) {
      renewRegistration();
    }
    return selectPeers(objects, registeredAt.map(time -> time.minus(EXPIRY)).orElse(Instant.MIN));
  }

  boolean hasRegistration(Registration peer) {
    return !peer.address().equals(self.address()) && store.get(peer.getKey()).isPresent();
  }

  synchronized void deregister() {
    isDeregistered = true;
    deleteRegistration(self);
  }

  boolean isSelf(Registration registration) {
    return registration.equals(self);
  }

  synchronized void renewIfDue() {
    if (nanoClock.getAsLong() - nextRenewalNanos >= 0) {
      renewRegistration();
    }
  }

  synchronized void renewRegistration() {
    if (!isDeregistered) {
      store.put(self.getKey(), new byte[0], WriteCondition.NONE);
      nextRenewalNanos = nanoClock.getAsLong() + RENEWAL_INTERVAL.toNanos();
    }
  }

  private Set<Registration> selectPeers(List<ObjectSummary> objects, Instant expiredBefore) {
    Set<Registration> peers = new HashSet<>();
    int deletionCount = 0;
    for (ObjectSummary object : objects) {
      Registration registration = Registration.parseKey(object.key()).orElse(null);
      if (registration == null || registration.equals(self)) {
        continue;
      }
      boolean isPredecessor = registration.address().equals(self.address());
      if (!isPredecessor && !object.lastModified().isBefore(expiredBefore)) {
        peers.add(registration);
      } else if (deletionCount++ < MAX_DELETIONS_PER_LISTING) {
        deleteRegistration(registration);
      }
    }
    return peers;
  }

  private void deleteRegistration(Registration registration) {
    try {
      store.delete(registration.getKey());
    } catch (StoreException failure) {
      LOGGER.debug("Left {} for a later listing to delete", registration.getKey(), failure);
    }
  }
}
