package io.roost.faults.trace;

/**
 * A call and its response. Times are microseconds since the trace began.
 *
 * @param server a writer's name, or one of this record's constants
 */
public record Exchange(String server, long startMicros, long endMicros, Response response) {
  public static final String BALANCER = "balancer";
  public static final String PYTHON = "python";
  public static final String PUBLISH_ALL = "publish-all";

  public Outcome getOutcome() {
    return response.outcome();
  }

  /** Returns whether the caller has a result, which no retry may change. */
  public boolean isDefinite() {
    return !getOutcome().isUnknown() && !getOutcome().isRefusal();
  }

  /** Returns whether a caller's own connection to a writer ended without a response. */
  public boolean isClosedAtWriter() {
    return getOutcome() == Outcome.DISCONNECTED && server.startsWith("writer-");
  }

  /**
   * Returns whether this call can have changed the store. The balancer returns one writer's 429 or
   * 503 while the other may hold a copy.
   */
  public boolean canHaveWritten() {
    return getOutcome() == Outcome.SUCCESS
        || getOutcome().isUnknown()
        || (getOutcome().isRefusal() && server.equals(BALANCER));
  }
}
