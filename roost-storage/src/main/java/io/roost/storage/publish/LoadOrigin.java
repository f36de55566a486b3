package io.roost.storage.publish;

/**
 * The call or request that a load comes from.
 *
 * @param arrivalNanos when it reached this machine, on the publisher's monotonic clock
 * @param isDryRun whether the load must write nothing, not even its start version
 * @param callerCheck runs before each compare-and-swap, and throws a {@link LoadDroppedException}
 *     to drop the load
 * @param isStarted whether {@link Publisher#startLoad} has fixed the start version
 */
public record LoadOrigin(
    long arrivalNanos, boolean isDryRun, Runnable callerCheck, boolean isStarted) {
  public LoadOrigin(long arrivalNanos, boolean isDryRun) {
    this(arrivalNanos, isDryRun, () -> {}, false);
  }

  public LoadOrigin withCallerCheck(Runnable value) {
    return new LoadOrigin(arrivalNanos, isDryRun, value, isStarted);
  }

  LoadOrigin markDryRun() {
    return new LoadOrigin(arrivalNanos, true, callerCheck, isStarted);
  }

  LoadOrigin markStarted() {
    return new LoadOrigin(arrivalNanos, isDryRun, callerCheck, true);
  }
}
