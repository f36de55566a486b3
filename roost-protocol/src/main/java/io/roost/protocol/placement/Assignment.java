package io.roost.protocol.placement;

import io.roost.protocol.Member;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import java.util.Collection;
import java.util.HashMap;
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

  /** Returns the serving placement for a client, without the names that it may not read. */
  public Assignment selectReadable(Principal principal) {
    if (principal.readsAllSegments()) {
      return of(epoch, serving);
    }
    var rules = new HashMap<>(serving.rules());
    rules.keySet().removeIf(segment -> !principal.hasRight(Right.READ, segment));
    return of(epoch, new Placement(serving.topology(), rules));
  }

  /** Returns the assignment without rules for members with caches of {@code cacheBytes}. */
  public static Assignment createDefault(Collection<Member> members, long cacheBytes) {
    PartitionScheme scheme = PartitionScheme.create(cacheBytes, 1 << 16);
    return of(0, new Placement(Topology.EMPTY.withMembers(members, scheme), Map.of()));
  }
}
