package io.roost.bench.workload;

/**
 * One send. An ordered campaign passes through its whole audience at constant speed, so it skips
 * members when the audience is larger than its number of checks.
 *
 * @param sequence the number of earlier campaigns in the same lane
 */
public record Campaign(Query query, boolean ordered, long startNanos, long endNanos, int sequence) {
  public SyntheticSegment getAudience() {
    return query.operands().getFirst();
  }

  /** Returns the elapsed fraction of the campaign at {@code timeNanos}. */
  public double getProgress(long timeNanos) {
    return (double) (timeNanos - startNanos) / (endNanos - startNanos);
  }
}
