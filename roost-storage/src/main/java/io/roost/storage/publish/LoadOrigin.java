package io.roost.storage.publish;

/**
 * The call or request that a load comes from.
 *
 * @param arrivalNanos when it reached this machine, on the publisher's monotonic clock
 * @param isDryRun whether the load must write nothing, not even its start version
 * @param callerCheck runs before each compare-and-swap, and throws a {@link LoadDroppedException}
 *     to drop the load
 * @param replayCheck drops an addition likewise, before it is applied again because of a rollback
 *     that follows its start version
 * @param isStarted whether {@link Publisher#startLoad} has fixed the start version
 */
public record LoadOrigin(
    long arrivalNanos,
    boolean isDryRun,
    Runnable callerCheck,
    Runnable replayCheck,
    boolean isStarted) {
  public LoadOrigin(long arrivalNanos, boolean isDryRun) {
    this(arrivalNanos, isDryRun, () -> {}, () -> {}, false);
  }

  public LoadOrigin withCallerCheck(Runnable value) {
    return new LoadOrigin(arrivalNanos, isDryRun, value, replayCheck, isStarted);
  }

  public LoadOrigin withReplayCheck(Runnable value) {
    return new LoadOrigin(arrivalNanos, isDryRun, callerCheck, value, isStarted);
  }

  LoadOrigin markDryRun() {
    return new LoadOrigin(arrivalNanos, true, callerCheck, replayCheck, isStarted);
  }

  LoadOrigin markStarted() {
    return new LoadOrigin(arrivalNanos, isDryRun, callerCheck, replayCheck, true);
  }
}
