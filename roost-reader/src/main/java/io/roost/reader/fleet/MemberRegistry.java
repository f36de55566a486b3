package io.roost.reader.fleet;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this reader's registration in the store and deletes obsolete ones. Blocking and
 * thread-safe.
 */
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
   * Deletes expired registrations, by the store's clock, and those of earlier processes at this
   * reader's address. Restores this reader's own registration if it is missing.
   */
  synchronized void deleteObsoleteRegistrations() {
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
    Instant expiredBefore = registeredAt.map(time -> time.minus(EXPIRY)).orElse(Instant.MIN);
    objects.stream()
        .flatMap(object -> parseIfObsolete(object, expiredBefore).stream())
        .limit(MAX_DELETIONS_PER_LISTING)
        .forEach(this::deleteRegistration);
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

  private Optional<Registration> parseIfObsolete(ObjectSummary object, Instant expiredBefore) {
    boolean isExpired = object.lastModified().isBefore(expiredBefore);
    return Registration.parseKey(object.key())
        .filter(other -> !isSelf(other) && (isExpired || other.address().equals(self.address())));
  }

  private void deleteRegistration(Registration registration) {
    try {
      store.delete(registration.getKey());
    } catch (StoreException failure) {
      LOGGER.debug("Left {} for a later listing to delete", registration.getKey(), failure);
    }
  }
}
