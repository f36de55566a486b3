package io.roost.simulation.cluster;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.reader.fleet.Registration;
import io.roost.reader.fleet.Scheduler;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links between machines. Readers have the machine indexes from 0, and one client for each zone
 * follows them.
 */
public final class SimulatedNetwork {
  private static final long MIN_DELAY_NANOS = 100_000;
  private static final long MAX_DELAY_NANOS = 2_000_000;

  /** TCP sends a lost packet again after this time, which doubles with each loss. */
  private static final long RETRANSMISSION_NANOS = 200_000_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final BitSet isolatedMachines = new BitSet();
  private double lossRatio;

  SimulatedNetwork(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** Moves a machine to the second side of a split, or back. Both sides reach the store. */
  public void setIsolated(int machineIndex, boolean isIsolated) {
    isolatedMachines.set(machineIndex, isIsolated);
  }

  /** Sets the share of the control plane's packets that are lost, below 1. */
  public void setLossRatio(double newValue) {
    lossRatio = newValue;
  }

  static HostPort getAddress(int machineIndex) {
    return new HostPort("localhost", machineIndex + 1);
  }

  /** Returns the named process if it would answer the machine {@code sourceIndex} now. */
  @Nullable SimulatedReader findResponder(int sourceIndex, Registration target) {
    SimulatedReader reader = findProcess(target);
    return reader != null && reader.process.isRunning() && isConnected(sourceIndex, target)
        ? reader
        : null;
  }

  /** Runs {@code handler} on the target, and completes the result on the process {@code caller}. */
  <T> CompletableFuture<T> sendRequest(
      Scheduler caller,
      int sourceIndex,
      Registration target,
      Duration timeout,
      Function<SimulatedReader, CompletableFuture<T>> handler) {
    var result = new CompletableFuture<T>();
    Runnable fail =
        () -> {
          if (!result.isDone()) {
            result.completeExceptionally(
                new RoostException(
                    ErrorCode.READER_UNAVAILABLE,
                    "reader " + target.address() + " did not answer"));
          }
        };
    SimulatedReader reader = findProcess(target);
    boolean isConnected = isConnected(sourceIndex, target);
    // A machine refuses a connection at once if the process is gone.
    caller.schedule(reader == null && isConnected ? sampleDelay() : timeout.toNanos(), fail);
    if (reader != null && isConnected) {
      reader.process.schedule(
          sampleDelay(),
          () -> {
            var _ =
                handler
                    .apply(reader)
                    .whenComplete((reply, failure) -> {
                      if (isConnected(sourceIndex, target)) {
                        caller.schedule(sampleDelay(), () -> complete(result, reply, failure));
                      }
                    });
          });
    }
    return result;
  }

  private static <T> void complete(
      CompletableFuture<T> result, T reply, @Nullable Throwable failure) {
    if (failure == null) {
      result.complete(reply);
    } else {
      result.completeExceptionally(failure);
    }
  }

  private @Nullable SimulatedReader findProcess(Registration target) {
    SimulatedReader reader = cluster.findReader(target.address().port() - 1);
    return reader != null
            && (target.incarnation() == Member.ANY_INCARNATION
                || target.incarnation() == reader.getDriver().getSelf().incarnation())
        ? reader
        : null;
  }

  private boolean isConnected(int sourceIndex, Registration target) {
    return isolatedMachines.get(sourceIndex) == isolatedMachines.get(target.address().port() - 1);
  }

  long sampleDelay() {
    long delayNanos = random.nextLong(MIN_DELAY_NANOS, MAX_DELAY_NANOS);
    for (int lossCount = 0; lossCount < 8 && random.nextDouble() < lossRatio; lossCount++) {
      delayNanos += RETRANSMISSION_NANOS << lossCount;
    }
    return delayNanos;
  }
}
