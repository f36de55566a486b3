package io.roost.protocol.placement;

import io.roost.protocol.Member;
import java.util.Collection;
import java.util.Map;

/**
 * What the planner publishes.
 *
 * @param epoch rises whenever {@code serving} changes, and wraps around. Replies carry it.
 * @param serving where callers send their requests
 * @param target what readers load. It becomes {@code serving} once they have.
 * @param standbyShare the share of a full cache that a reader may spend on standby copies
 */
public record Assignment(int epoch, Placement serving, Placement target, float standbyShare) {
  public static final Assignment EMPTY = of(0, new Placement(Topology.EMPTY, Map.of()));

  /** Returns an assignment with no pending change and no standby copies. */
  public static Assignment of(int epoch, Placement placement) {
    return new Assignment(epoch, placement, placement, 0);
  }

  /** Returns the assignment without rules for members with caches of {@code cacheBytes}. */
  public static Assignment createDefault(Collection<Member> members, long cacheBytes) {
    PartitionScheme scheme = PartitionScheme.create(cacheBytes, 1 << 16);
    return of(0, new Placement(Topology.EMPTY.withMembers(members, scheme), Map.of()));
  }
}
