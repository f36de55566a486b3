package io.roost.faults.trace;

/**
 * A request to replace a segment's policy.
 *
 * @param revision the revision that it replaces, or {@link Update#NO_VERSION}
 */
public record PolicyChange(String segment, String id, long revision, Policy policy) {
  /**
   * A policy's values.
   *
   * @param isGrowOnly whether {@code max_removed_share} is 0 instead of 1
   * @param retentionSeconds identifies the change that wrote the policy
   */
  public record Policy(boolean isGrowOnly, long retentionSeconds) {}
}
