package io.roost.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.reader.fleet.FleetStore;
import io.roost.reader.fleet.SavedAssignment;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The store's latency and faults. The control plane's objects are real, and kept in memory. */
public final class SimulatedStore {
  private static final long MIN_LATENCY_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(80);

  /** 90 MB/s on one connection. */
  static final long NANOS_PER_BYTE = 11;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final ObjectStore objects;
  private final BitSet disconnectedMachines = new BitSet();
  private double readsPerSecond;
  private double failureRatio;
  private long refilledNanos;
  private String decodedEtag = "";
  private Optional<SavedAssignment> decodedAssignment = Optional.empty();

  SimulatedStore(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    objects = new InMemoryObjectStore(() -> Instant.ofEpochMilli(cluster.clock.getWallMillis()));
    readsPerSecond = cluster.settings.readsPerSecond();
  }

  /** Starts or ends an outage of the store for one machine. */
  public void setDisconnected(int machineIndex, boolean isDisconnected) {
    disconnectedMachines.set(machineIndex, isDisconnected);
  }

  /**
   * Sets each reader's rate of data reads, and the share of the control plane's requests that fail.
   * Half of those fail after the store has applied them.
   */
  public void setThrottling(double readsPerSecond, double failureRatio) {
    this.readsPerSecond = readsPerSecond;
    this.failureRatio = failureRatio;
  }

  public Optional<SavedAssignment> readSavedAssignment() {
    return objects.get(SavedAssignment.KEY).flatMap(this::decodeOnce);
  }

  boolean isReachable(int machineIndex) {
    return !disconnectedMachines.get(machineIndex);
  }

  /** The readers with real caches share their part of the limit, with a burst of one second. */
  boolean tryAcceptRead() {
    int readerCount = Math.min(cluster.settings.readerCount(), cluster.settings.realCacheCount());
    long nowNanos = cluster.clock.getNanos();
    long nextNanos =
        Math.max(refilledNanos, nowNanos) + (long) (1e9 / readsPerSecond / readerCount);
    boolean isAccepted = nextNanos - nowNanos <= SECONDS.toNanos(1);
    refilledNanos = isAccepted ? nextNanos : refilledNanos;
    return isAccepted;
  }

  long sampleLatency() {
    return random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
  }

  /** A request that has been sent reaches the store even if its process exits meanwhile. */
  FleetStore openFleetStore(int machineIndex) {
    var faultyStore =
        new InterceptingObjectStore(objects) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            double draw = random.nextDouble();
            if (!isReachable(machineIndex) || draw < failureRatio / 2) {
              throw new StoreException(StoreException.Kind.THROTTLED, "refused " + key);
            }
            T result = request.get();
            if (draw < failureRatio) {
              throw new StoreException(
                  StoreException.Kind.UNAVAILABLE, "lost the reply for " + key);
            }
            return result;
          }
        };
    Executor executor = task -> cluster.clock.schedule(sampleLatency(), task);
    return new FleetStore(faultyStore, executor, executor) {
      @Override
      protected Optional<SavedAssignment> decodeSavedAssignment(StoredObject object) {
        return decodeOnce(object);
      }
    };
  }

  private Optional<SavedAssignment> decodeOnce(StoredObject object) {
    if (!object.etag().equals(decodedEtag)) {
      decodedEtag = object.etag();
      decodedAssignment =
          SavedAssignment.decode(object.content())
              .map(saved ->
                  new SavedAssignment(
                      saved.assignment(),
                      List.copyOf(saved.rateSlices()),
                      saved.keyWeights(),
                      saved.rangeLoad()));
    }
    return decodedAssignment;
  }
}
