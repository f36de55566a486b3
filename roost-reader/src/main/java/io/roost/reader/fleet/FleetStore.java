package io.roost.reader.fleet;

import static java.util.concurrent.CompletableFuture.runAsync;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.toSet;

import io.roost.protocol.placement.SegmentRate;
import io.roost.reader.fleet.planner.RateEstimator;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.RewritableKey;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The control plane's objects in the store, under {@code members/}. Thread-safe; never blocks. */
public class FleetStore {
  static final Duration REGISTRATION_EXPIRY = Duration.ofMinutes(20);

  /** Keeps a listing fast when a whole fleet has died without deregistering. */
  private static final int MAX_DELETIONS_PER_LISTING = 2;

  private final ObjectStore store;
  private final RewritableKey leaseKey;
  private final RewritableKey assignmentKey;
  private final Executor executor;
  private final Executor lookupExecutor;

  /** A listing that was queued before the drain ended must not restore this registration. */
  private volatile @Nullable Registration deletedRegistration;

  /**
   * Both executors run blocking requests.
   *
   * @param lookupExecutor for the requests that peers cause, which can be many
   */
  public FleetStore(ObjectStore store, Executor executor, Executor lookupExecutor) {
    this.store = store;
    leaseKey = new RewritableKey(store, PlannerLease.KEY);
    assignmentKey = new RewritableKey(store, SavedAssignment.KEY);
    this.executor = executor;
    this.lookupExecutor = lookupExecutor;
  }

  CompletableFuture<Optional<SavedAssignment>> readSavedAssignment() {
    return supplyAsync(
        () -> assignmentKey.readObject().flatMap(this::decodeSavedAssignment), executor);
  }

  /** Decoding the rates may take seconds, so it runs on the executor. */
  CompletableFuture<RateEstimator> restoreRates(Optional<SavedAssignment> saved, long heapBytes) {
    Stream<SegmentRate> rates =
        saved.stream().flatMap(found -> found.rateSlices().stream()).flatMap(List::stream);
    return supplyAsync(() -> RateEstimator.restoreRates(heapBytes, rates), executor);
  }

  /** A simulation of a large fleet overrides this, so that its readers share one copy. */
  protected Optional<SavedAssignment> decodeSavedAssignment(StoredObject object) {
    return SavedAssignment.decode(object.content());
  }

  /** {@code saved} may take seconds, so it runs on the executor. */
  CompletableFuture<?> saveAssignment(Supplier<SavedAssignment> saved) {
    return runAsync(
        () -> store.put(SavedAssignment.KEY, saved.get().encode(), WriteCondition.NONE), executor);
  }

  CompletableFuture<PlannerLease> readLease() {
    return supplyAsync(() -> PlannerLease.parse(leaseKey.readObject()), executor);
  }

  CompletableFuture<Void> writeLease(PlannerLease lease) {
    return runAsync(() -> store.put(PlannerLease.KEY, lease.encode(), lease.condition()), executor);
  }

  CompletableFuture<?> addRegistration(Registration self) {
    return runAsync(() -> store.put(self.getKey(), new byte[0], WriteCondition.NONE), executor);
  }

  CompletableFuture<?> deleteRegistration(Registration self) {
    deletedRegistration = self;
    return runAsync(() -> store.delete(self.getKey()), executor);
  }

  /** Returns a test that is false for the processes that have exited after a drain. Never fails. */
  CompletableFuture<Predicate<Registration>> readRegistrations() {
    return supplyAsync(
            () ->
                store.list(Registration.PREFIX).stream()
                    .flatMap(object -> Registration.parseKey(object.key()).stream())
                    .collect(toSet()),
            executor)
        .handle((registrations, failure) -> failure == null ? registrations::contains : _ -> true);
  }

  CompletableFuture<Boolean> hasRegistration(Registration peer) {
    return supplyAsync(() -> store.get(peer.getKey()).isPresent(), lookupExecutor);
  }

  /**
   * Deletes expired registrations, by the store's clock, and those of earlier processes at the
   * address of {@code self}. Restores the registration of {@code self} if it is missing.
   */
  CompletableFuture<?> deleteObsoleteRegistrations(Registration self) {
    return runAsync(() -> deleteObsolete(self, store.list(Registration.PREFIX)), executor);
  }

  private void deleteObsolete(Registration self, List<ObjectSummary> objects) {
    Optional<Instant> registeredAt =
        objects.stream()
            .filter(object -> object.key().equals(self.getKey()))
            .map(ObjectSummary::lastModified)
            .findAny();
    if (registeredAt.isEmpty() && !self.equals(deletedRegistration)) {
      store.put(self.getKey(), new byte[0], WriteCondition.NONE);
    }
    Instant expiredBefore =
        registeredAt.map(time -> time.minus(REGISTRATION_EXPIRY)).orElse(Instant.MIN);
    objects.stream()
        .flatMap(object ->
            Registration.parseKey(object.key()).stream()
                .filter(other -> !other.equals(self))
                .filter(other ->
                    object.lastModified().isBefore(expiredBefore)
                        || other.address().equals(self.address())))
        .limit(MAX_DELETIONS_PER_LISTING)
        .forEach(obsolete -> store.delete(obsolete.getKey()));
  }
}
