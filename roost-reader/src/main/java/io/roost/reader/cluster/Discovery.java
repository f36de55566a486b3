package io.roost.reader.cluster;

import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background loops that keep a {@link Membership} current.
 *
 * <p>A new reader introduces itself to every registered one, which then reads its registration.
 * Periodic listings only repair lost introductions, so their interval grows with the fleet, which
 * sends about two a second in all. Probes find dead readers that no check has been routed to.
 */
final class Discovery {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private static final Logger LOGGER = LoggerFactory.getLogger(Discovery.class);
  private static final Duration TICK = Duration.ofMillis(100);
  private static final int MIN_TICKS_PER_PROBE_ROUND = 5;
  private static final int MAX_PROBES_PER_TICK = 10;
  private static final long MIN_LISTING_INTERVAL_MILLIS = 3000;
  private static final long MAX_LISTING_INTERVAL_MILLIS =
      MemberRegistry.RENEWAL_INTERVAL.toMillis();
  private static final long LISTING_INTERVAL_MILLIS_PER_PEER = 500;
  private static final long MIN_LISTING_GAP_MILLIS = 250;
  private static final long MAX_LISTING_GAP_MILLIS = 2000;
  private static final long LISTING_GAP_MILLIS_PER_PEER = 10;

  /** The burst of GETs for single registrations. One permit returns per tick. */
  private static final int MAX_READ_PERMITS = 8;

  private final Membership membership;
  private final MemberRegistry registry;
  private final Semaphore readPermits = new Semaphore(MAX_READ_PERMITS);
  private final Semaphore listingRequests = new Semaphore(0);
  private final CompletableFuture<Boolean> firstListing = new CompletableFuture<>();
  private final AtomicReference<CompletableFuture<Boolean>> nextListing =
      new AtomicReference<>(firstListing);

  Discovery(Membership membership, MemberRegistry registry) {
    this.membership = membership;
    this.registry = registry;
  }

  CompletableFuture<Boolean> getFirstListing() {
    return firstListing;
  }

  /**
   * Adds {@code peer} to the membership if it is registered. A listing costs every reader time in
   * proportion to the fleet, so it is used only when many peers arrive together or the GET fails.
   */
  CompletableFuture<Boolean> findRegistration(Registration peer) {
    if (!readPermits.tryAcquire()) {
      return requestListing();
    }
    return CompletableFuture.supplyAsync(() -> readRegistration(peer), Thread::startVirtualThread)
        .exceptionallyCompose(_ -> requestListing());
  }

  private boolean readRegistration(Registration peer) {
    boolean isRegistered = registry.hasRegistration(peer);
    if (isRegistered) {
      membership.addRegistration(peer);
    }
    return isRegistered;
  }

  /** Asks for a listing that starts after this call. The result is whether it succeeded. */
  private CompletableFuture<Boolean> requestListing() {
    CompletableFuture<Boolean> listing = nextListing.get();
    listingRequests.release();
    return listing;
  }

  /** Lists the store on request and periodically, until the thread is interrupted. */
  void runListings() throws InterruptedException {
    boolean hasSucceeded = true;
    while (true) {
      listingRequests.drainPermits();
      CompletableFuture<Boolean> listing = nextListing.getAndSet(new CompletableFuture<>());
      hasSucceeded = updateRegistrations(hasSucceeded);
      listing.complete(hasSucceeded);
      int peerCount = membership.listPeers().size();
      Thread.sleep(
          Math.clamp(
              peerCount * LISTING_GAP_MILLIS_PER_PEER,
              MIN_LISTING_GAP_MILLIS,
              MAX_LISTING_GAP_MILLIS));
      long intervalMillis =
          Math.clamp(
              peerCount * LISTING_INTERVAL_MILLIS_PER_PEER,
              MIN_LISTING_INTERVAL_MILLIS,
              MAX_LISTING_INTERVAL_MILLIS);
      var _ =
          listingRequests.tryAcquire(
              ThreadLocalRandom.current().nextLong(intervalMillis * 3 / 4, intervalMillis),
              TimeUnit.MILLISECONDS);
    }
  }

  /** Probes peers in rotation, until the thread is interrupted. */
  void runProbes() throws InterruptedException {
    Queue<Registration> round = new ArrayDeque<>();
    for (long tick = 0; ; tick++) {
      if (round.isEmpty() && tick % MIN_TICKS_PER_PROBE_ROUND == 0) {
        List<Registration> peers = new ArrayList<>(membership.listPeers());
        Collections.shuffle(peers);
        round.addAll(peers);
      }
      for (int i = 0; i < MAX_PROBES_PER_TICK && !round.isEmpty(); i++) {
        // A failure marks the endpoint unresponsive, which runTick observes.
        var _ = membership.exchangeStatus(round.remove(), STATUS_TIMEOUT);
      }
      if (readPermits.availablePermits() < MAX_READ_PERMITS) {
        readPermits.release();
      }
      membership.runTick();
      Thread.sleep(TICK);
    }
  }

  private boolean updateRegistrations(boolean warnsOnFailure) {
    try {
      membership.updateRegistrations(registry.listPeers());
      return true;
    } catch (RuntimeException failure) {
      if (warnsOnFailure && membership.getState() != MemberState.LEFT) {
        LOGGER.warn(
            "Cannot register or list readers under {}: {}",
            Registration.PREFIX,
            RoostException.from(failure).getMessage());
      }
      return false;
    }
  }
}
