package io.roost.storage.publish;

import io.roost.storage.metadata.Pointer;

/**
 * The call or request that a load comes from. Times are on the publisher's monotonic clock.
 *
 * @param arrivalNanos when it reached this machine, or would have without a stall
 * @param sentNanos a time by which it had certainly been sent
 * @param isDryRun whether the load must write nothing, not even its start version
 * @param callerCheck runs before each compare-and-swap, and throws a {@link LoadDroppedException}
 *     to drop the load
 * @param isStarted whether {@link Publisher#startLoad} has fixed the start version
 */
public record LoadOrigin(
    long arrivalNanos,
    long sentNanos,
    boolean isDryRun,
    Runnable callerCheck,
    AdditionCheck additionCheck,
    boolean isStarted) {
  /** Runs before each attempt of an addition that names no base, and throws to refuse it. */
  public interface AdditionCheck {
    /**
     * Checks the attempt on {@code base}.
     *
     * @param undoesRollback whether a rollback after its start version has undone its load id
     */
    void checkAttempt(Pointer base, boolean undoesRollback);
  }

  public LoadOrigin(long arrivalNanos, boolean isDryRun) {
    this(arrivalNanos, arrivalNanos, isDryRun, () -> {}, (_, _) -> {}, false);
  }

  public LoadOrigin withCallerCheck(Runnable value) {
    return new LoadOrigin(arrivalNanos, sentNanos, isDryRun, value, additionCheck, isStarted);
  }

  public LoadOrigin withAdditionCheck(AdditionCheck value) {
    return new LoadOrigin(arrivalNanos, sentNanos, isDryRun, callerCheck, value, isStarted);
  }

  LoadOrigin markDryRun() {
    return new LoadOrigin(arrivalNanos, sentNanos, true, callerCheck, additionCheck, isStarted);
  }

  LoadOrigin markStarted() {
    return new LoadOrigin(arrivalNanos, sentNanos, isDryRun, callerCheck, additionCheck, true);
  }
}
