package io.roost.bench.report;

/** An event that is counted over the whole run, warm-up included. */
public enum Outcome {
  /** An answer differs from the oracle's on the versions that it names. */
  WRONG_ANSWER(true),
  /** An answer names a version that was replaced over 2 s before the request was sent. */
  STALE_ANSWER(true),
  FAILED_PUBLISH(true),
  /** A count failed after the warm-up. */
  FAILED_COUNT(true),
  /** A reader's peak resident memory is above its limit. */
  MEMORY_LIMIT_EXCEEDED(true),
  /** A scenario or another task of the driver failed, or a reader exited unexpectedly. */
  FAILED_TASK(true),
  /**
   * Overloaded readers shed counts first, and a cold fleet at the full rate is overloaded. A fault
   * that stops every reader starts another warm-up.
   */
  FAILED_WARM_UP_COUNT(false),
  /** A call failed. It is one check, or a batch. */
  FAILED_CALL(false),
  /** An echo got no reply, and counts as infinitely slow. */
  FAILED_ECHO(false),
  /** A reader answered a probe of a changed id. */
  ANSWERED_PROBE(false),
  /** A probe of a changed id failed, as expected while a scenario has stopped that reader. */
  FAILED_PROBE(false),
  /** A reader's metrics or the store's counters could not be read. */
  FAILED_SAMPLE(false);

  private final boolean disqualifying;

  Outcome(boolean disqualifying) {
    this.disqualifying = disqualifying;
  }

  boolean isDisqualifying() {
    return disqualifying;
  }
}
