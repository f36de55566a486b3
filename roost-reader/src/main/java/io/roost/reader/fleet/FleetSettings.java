package io.roost.reader.fleet;

import io.roost.protocol.Member;
import io.roost.reader.fleet.planner.AssignmentPlanner;
import java.security.SecureRandom;

/**
 * What one reader's control plane is configured with.
 *
 * @param self its incarnation is also the seed of the state machines' random choices
 * @param rateHeapBytes the planner's heap for rates, which limits the number of rated segments
 * @param copyShare the share of the fleet's cache that copies may take
 */
public record FleetSettings(Member self, long cacheBytes, long rateHeapBytes, double copyShare) {
  /**
   * Set in every incarnation, or readers of release b4ced8b issue cursors of an obsolete format.
   */
  private static final long INCARNATION_TOP_BIT = 1L << 63;

  /** The rates may take one part in this many of the heap. */
  private static final int HEAP_DIVISOR = 10;

  /** Returns the settings of a new process with the id, address and zone of {@code identity}. */
  public static FleetSettings create(Member identity, long cacheBytes) {
    long incarnation = new SecureRandom().nextLong() | INCARNATION_TOP_BIT;
    return new FleetSettings(
        new Member(identity.id(), identity.address(), incarnation, identity.zone()),
        cacheBytes,
        Runtime.getRuntime().maxMemory() / HEAP_DIVISOR,
        AssignmentPlanner.DEFAULT_COPY_SHARE);
  }
}
