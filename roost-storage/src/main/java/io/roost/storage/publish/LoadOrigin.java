package io.roost.storage.publish;

/**
 * The call or request that a load comes from.
 *
 * @param arrivalNanos when it reached this machine, on the publisher's monotonic clock
 * @param isDryRun whether the load must write nothing, not even its start version
 * @param callerCheck runs before each compare-and-swap, or before the upload of a combined version,
 *     and throws a {@link LoadDroppedException} to drop this attempt
 * @param replayCheck as {@code callerCheck}, for an addition that a rollback after its start undid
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

  LoadOrigin markDryRun() {
    return new LoadOrigin(arrivalNanos, true, callerCheck, replayCheck, isStarted);
  }

  LoadOrigin markStarted() {
    return new LoadOrigin(arrivalNanos, isDryRun, callerCheck, replayCheck, true);
  }
}
