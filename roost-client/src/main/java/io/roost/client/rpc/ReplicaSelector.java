package io.roost.client.rpc;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import io.roost.protocol.Member;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses among the members of one topology. Immutable and thread-safe.
 *
 * <p>The preferred replica is, in this order: not suspected, holding the most operands, not slow,
 * in the caller's zone, and with the fewest requests in flight. A hash of the id breaks ties, so
 * that operands with the same replicas are requested from the same one, in one packet.
 */
public final class ReplicaSelector {
  /** Of a partition with more replicas than this, a random sample is compared. */
  private static final int MAX_CANDIDATE_COUNT = 12;

  /** Selection is quadratic in the operand count, and gains little from more. */
  private static final int MAX_DECIDING_OPERAND_COUNT = 8;

  // A candidate's cost is one number. These are the positions of its fields above the tie-breaker.
  private static final int PENDING_SHIFT = 16;
  private static final int OTHER_ZONE_SHIFT = 32;
  private static final int EXCESS_MILLIS_SHIFT = 33;
  private static final int MISSING_OPERANDS_SHIFT = 48;
  private static final int SUSPECTED_SHIFT = 61;
  private static final int MAX_PENDING_COUNT = 0xFFFF;
  private static final long INELIGIBLE = Long.MAX_VALUE;

  /** The readers that an attempt may go to. */
  public enum Scope {
    REPLICAS,
    /** The replicas, or the only replica and its standby. */
    COPIES,
    /** Also the later choices, which may have to read the store. */
    ALL
  }

  private final Topology topology;
  private final Endpoint[] endpoints;
  private final boolean[] isInOtherZone;
  private final boolean isReader;
  private final int selfIndex;
  private final long seed;

  private ReplicaSelector(
      Topology topology,
      Function<Member, Endpoint> pool,
      String zone,
      @Nullable Member self,
      long seed) {
    this.seed = seed;
    this.topology = topology;
    endpoints = topology.getMembers().stream().map(pool).toArray(Endpoint[]::new);
    isInOtherZone = new boolean[endpoints.length];
    for (int i = 0; i < endpoints.length; i++) {
      isInOtherZone[i] = !zone.isEmpty() && !zone.equals(topology.getMember(i).zone());
    }
    isReader = self != null;
    selfIndex = self == null ? NO_MEMBER : topology.findMemberIndex(self);
  }

  /** Returns a client's selector. An empty {@code zone} prefers none. */
  public static ReplicaSelector forClient(
      Topology topology, Function<Member, Endpoint> pool, String zone, long randomSeed) {
    return new ReplicaSelector(topology, pool, zone, null, randomSeed);
  }

  /** Returns a reader's selector, which never chooses {@code self} or a later choice than it. */
  public static ReplicaSelector forReader(
      Topology topology, Function<Member, Endpoint> pool, Member self) {
    return new ReplicaSelector(topology, pool, self.zone(), self, self.incarnation());
  }

  public Topology getTopology() {
    return topology;
  }

  public Endpoint getEndpoint(int memberIndex) {
    return endpoints[memberIndex];
  }

  /** Returns whether this reader is a replica of {@code id}, or no earlier choice is responsive. */
  public boolean isActingReplica(SegmentPlacement segment, int id) {
    return segment.isReplica(id, selfIndex) || findFirstChoice(segment, id, List.of()) == null;
  }

  /**
   * Returns the best responsive reader for {@code id} that is not in {@code excluded}, or null.
   *
   * @param operands at least one segment, located in this selector's topology
   */
  public @Nullable Endpoint selectEndpoint(
      SegmentPlacement[] operands, int id, Scope scope, List<Endpoint> excluded, long nowNanos) {
    if (endpoints.length == 0) {
      return null;
    }
    SegmentPlacement primary = choosePrimaryOperand(operands, id);
    int replicaCount = primary.getReplicaCount();
    if (replicaCount == 1) {
      int member = primary.getChoice(id, 0);
      Endpoint replica = endpoints[member];
      if (member != selfIndex
          && isEligible(replica, excluded)
          && !replica.getFailureDetector().isSuspected(nowNanos)) {
        return replica;
      }
    }
    boolean isSampled = replicaCount > MAX_CANDIDATE_COUNT;
    var random = new SplittableRandom(seed + id);
    Endpoint best = null;
    long bestCost = INELIGIBLE;
    int preferredCount = 0;
    for (int i = 0; i < Math.min(replicaCount, MAX_CANDIDATE_COUNT) && preferredCount < 2; i++) {
      int rank = isSampled ? random.nextInt(replicaCount) : i;
      int member = replicaCount == endpoints.length ? rank : primary.getChoice(id, rank);
      long cost =
          computeCost(
                  member, countMissingOperands(operands, primary, id, member), excluded, nowNanos)
              | random.nextInt(1 << PENDING_SHIFT);
      if (cost < bestCost) {
        best = endpoints[member];
        bestCost = cost;
      }
      preferredCount += isSampled && cost < 1L << OTHER_ZONE_SHIFT ? 1 : 0;
    }
    if (bestCost >= 1L << SUSPECTED_SHIFT
        && scope != Scope.REPLICAS
        && isStandbyEligible(primary, id, nowNanos)) {
      int standby = primary.getChoice(id, 1);
      if (computeCost(standby, operands.length, excluded, nowNanos) < bestCost) {
        return endpoints[standby];
      }
    }
    return best == null && scope == Scope.ALL ? findFirstChoice(primary, id, excluded) : best;
  }

  /**
   * Returns at least one of {@code operands}, without those that do not narrow the choice. Every
   * reader holds an operand with as many replicas. Operands by range rank the readers alike, so the
   * one with the fewest replicas stands for all, and is repeated until it outnumbers those by name.
   * See journal/decisions/replaced-audiences.md.
   */
  public static SegmentPlacement[] selectDecidingOperands(SegmentPlacement[] operands) {
    List<SegmentPlacement> deciding = new ArrayList<>();
    SegmentPlacement byRange = null;
    int byRangeCount = 0;
    for (SegmentPlacement operand : operands) {
      if (operand.getReplicaCount() == operand.getTopology().getMemberCount()) {
        continue;
      }
      if (operand.getRule().isByRange()) {
        byRangeCount++;
        if (byRange == null || operand.getReplicaCount() < byRange.getReplicaCount()) {
          byRange = operand;
        }
      } else if (deciding.size() < MAX_DECIDING_OPERAND_COUNT) {
        deciding.add(operand);
      }
    }
    if (byRange != null) {
      deciding.addAll(Collections.nCopies(Math.min(byRangeCount, deciding.size() + 1), byRange));
    }
    return deciding.isEmpty()
        ? new SegmentPlacement[] {operands[0]}
        : deciding.toArray(new SegmentPlacement[0]);
  }

  /**
   * Returns the members that {@link #selectEndpoint} compares for {@code id}, with what it knows of
   * them from the placement. A reader that it selects for one id suits all ids with an equal list.
   */
  public static List<Integer> listCandidates(SegmentPlacement[] operands, int id) {
    SegmentPlacement primary = choosePrimaryOperand(operands, id);
    int memberCount = primary.getTopology().getMemberCount();
    if (primary.getReplicaCount() == memberCount) {
      return List.of();
    }
    if (primary.getReplicaCount() == 1) {
      return List.of(NO_MEMBER, primary.getChoice(id, 0), primary.getChoice(id, 1));
    }
    return IntStream.range(0, primary.getReplicaCount())
        .map(rank -> primary.getChoice(id, rank))
        .mapToObj(
            member -> member + memberCount * countMissingOperands(operands, primary, id, member))
        .sorted()
        .toList();
  }

  /**
   * A standby forwards a client's request that it cannot answer, but must load the page for a
   * reader's. So one late response is not enough evidence for a reader.
   */
  private boolean isStandbyEligible(SegmentPlacement segment, int id, long nowNanos) {
    FailureDetector replica = endpoints[segment.getChoice(id, 0)].getFailureDetector();
    return segment.getReplicaCount() == 1
        && endpoints.length > 1
        && (!isReader || replica.getExcessLatencyNanos(nowNanos) > 0);
  }

  /** Follows the ranks alone, so that all callers agree on the reader that acts as the replica. */
  private @Nullable Endpoint findFirstChoice(
      SegmentPlacement segment, int id, List<Endpoint> excluded) {
    for (int rank = 0; rank < segment.getChoiceCount(); rank++) {
      int member = segment.getChoice(id, rank);
      if (member == selfIndex) {
        return null;
      }
      if (isEligible(endpoints[member], excluded)) {
        return endpoints[member];
      }
    }
    return null;
  }

  /** Returns whether {@code endpoint} is responsive and not in {@code excluded}. */
  public static boolean isEligible(Endpoint endpoint, List<Endpoint> excluded) {
    return endpoint.getFailureDetector().isResponsive() && !excluded.contains(endpoint);
  }

  private long computeCost(int member, int missingCount, List<Endpoint> excluded, long nowNanos) {
    Endpoint endpoint = endpoints[member];
    if (member == selfIndex || !isEligible(endpoint, excluded)) {
      return INELIGIBLE;
    }
    FailureDetector detector = endpoint.getFailureDetector();
    long excessMillis = (detector.getExcessLatencyNanos(nowNanos) + 999_999) / 1_000_000;
    return (detector.isSuspected(nowNanos) ? 1L << SUSPECTED_SHIFT : 0)
        | ((long) missingCount << MISSING_OPERANDS_SHIFT)
        | (excessMillis << EXCESS_MILLIS_SHIFT)
        | (isInOtherZone[member] ? 1L << OTHER_ZONE_SHIFT : 0)
        | ((long) Math.min(endpoint.getPendingCount(), MAX_PENDING_COUNT) << PENDING_SHIFT);
  }

  /** Returns the operand whose first replica holds the most others, with the fewest replicas. */
  private static SegmentPlacement choosePrimaryOperand(SegmentPlacement[] operands, int id) {
    SegmentPlacement best = operands[0];
    if (operands.length == 1) {
      return best;
    }
    long bestCost = Long.MAX_VALUE;
    for (SegmentPlacement operand : operands) {
      long missingCount = countMissingOperands(operands, operand, id, operand.getChoice(id, 0));
      long cost = (missingCount << Integer.SIZE) | operand.getReplicaCount();
      if (cost < bestCost) {
        best = operand;
        bestCost = cost;
      }
    }
    return best;
  }

  private static int countMissingOperands(
      SegmentPlacement[] operands, SegmentPlacement held, int id, int member) {
    int missingCount = 0;
    for (SegmentPlacement operand : operands) {
      missingCount += operand.equals(held) || operand.isReplica(id, member) ? 0 : 1;
    }
    return missingCount;
  }
}
