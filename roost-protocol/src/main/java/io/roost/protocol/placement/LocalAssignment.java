package io.roost.protocol.placement;

import static io.roost.protocol.placement.SegmentPlacement.NO_RANK;

import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an assignment means for one reader's cache. Immutable and thread-safe. */
public final class LocalAssignment {
  /** The most replicas of a partition that fill from one other replica. */
  private static final int FILL_FANOUT = 6;

  /** Why a reader caches an id range. */
  public enum Role {
    /** It is a replica, or will be one in the target placement. */
    REPLICA,
    /** It receives the checks if the only replica fails or is slow, in either placement. */
    STANDBY,
    NONE
  }

  /**
   * A reader to fill from.
   *
   * @param mayLoad whether it should load what it lacks. Otherwise it only returns what it has
   *     cached.
   */
  public record FillSource(Member member, boolean mayLoad) {}

  private final Assignment assignment;
  private final Member self;
  private final int servingIndex;
  private final int targetIndex;
  private final Map<Long, Integer> coldOrder = new HashMap<>();

  public LocalAssignment(Assignment assignment, Member self) {
    this(assignment, self, List.of());
  }

  /**
   * Creates the view of {@code self}.
   *
   * @param coldIncarnations the members that have just started and are not warm, in the order of
   *     their arrival
   */
  public LocalAssignment(Assignment assignment, Member self, List<Long> coldIncarnations) {
    this.assignment = assignment;
    this.self = self;
    servingIndex = assignment.serving().topology().findMemberIndex(self);
    targetIndex = assignment.target().topology().findMemberIndex(self);
    coldIncarnations.forEach(incarnation -> coldOrder.put(incarnation, coldOrder.size() + 1));
  }

  public Assignment getAssignment() {
    return assignment;
  }

  /** Returns whether this reader is no member yet, or has just started and is not warm. */
  public boolean isCold() {
    return targetIndex == Topology.NO_MEMBER || isCold(self);
  }

  public boolean isMember() {
    return servingIndex != Topology.NO_MEMBER || targetIndex != Topology.NO_MEMBER;
  }

  public boolean isCold(Member member) {
    return coldOrder.containsKey(member.incarnation());
  }

  /** Returns this reader's index in the serving topology, or {@link Topology#NO_MEMBER}. */
  public int getServingIndex() {
    return servingIndex;
  }

  /** Returns this reader's roles in one segment. */
  public SegmentRoles getRoles(String segment, int layout) {
    return new SegmentRoles(segment, layout);
  }

  /** This reader's roles in the partitions of one segment. */
  public final class SegmentRoles {
    private final String segment;
    private final SegmentPlacement serving;
    private final SegmentPlacement target;

    private SegmentRoles(String segment, int layout) {
      this.segment = segment;
      serving = assignment.serving().locateSegment(segment, layout);
      target = assignment.target().locateSegment(segment, layout);
    }

    public SegmentPlacement getTarget() {
      return target;
    }

    /** Returns the last chunk key that has the same role and fill source as {@code key}. */
    public int getLastKey(int key) {
      return Math.min(serving.getLastKey(key), target.getLastKey(key));
    }

    /** Returns the strongest role in the chunks {@code firstKey..lastKey}. */
    public Role getRole(int firstKey, int lastKey) {
      Role role = Role.NONE;
      for (int key = firstKey; key <= lastKey; key = getLastKey(key) + 1) {
        int id = key << 16;
        if (serving.isReplica(id, servingIndex) || target.isReplica(id, targetIndex)) {
          return Role.REPLICA;
        }
        if (isStandby(serving, id, servingIndex) || isStandby(target, id, targetIndex)) {
          role = Role.STANDBY;
        }
      }
      return role;
    }

    private static boolean isStandby(SegmentPlacement placement, int id, int memberIndex) {
      return placement.getChoiceCount() > 1 && placement.getChoice(id, 1) == memberIndex;
    }

    /** Returns whether callers already send this reader the checks of the chunk {@code key}. */
    public boolean isServingReplica(int key) {
      return serving.isReplica(key << 16, servingIndex);
    }

    /** Returns the readers to ask, in order, for the page that starts at {@code firstKey}. */
    public List<FillSource> listPageSources(int firstKey, Predicate<Member> isResponsive) {
      return listSources(firstKey, target.getReplicaCount(), isResponsive);
    }

    /** As {@link #listPageSources}, for the directory of an object with these chunk keys. */
    public List<FillSource> listDirectorySources(
        int firstKey, int lastKey, Predicate<Member> isResponsive) {
      if (target.isLocal()) {
        // By name, because a tenant's thousands of objects all start at the same key.
        int offset = Math.floorMod(Topology.mixBits(segment.hashCode()), lastKey - firstKey + 1);
        return listPageSources(firstKey + offset, isResponsive);
      }

      int holderCount =
          target.getRule().isByRange()
              ? target.getTopology().getMemberCount()
              : target.getReplicaCount();
      return listSources(firstKey, holderCount, isResponsive);
    }

    /**
     * The holders form a tree by rank, and each asks its ancestors. A reader that does not serve
     * the partition then asks one that does. The loader comes last, unless it is this reader.
     */
    private List<FillSource> listSources(
        int firstKey, int holderCount, Predicate<Member> isReachable) {
      Predicate<Member> isResponsive = member -> !member.isAbsent() && isReachable.test(member);
      int id = firstKey << 16;
      Member loader = findLoader(id, isResponsive);
      List<Member> holders = new ArrayList<>();
      int ownRank = loader == null ? NO_RANK : target.findRank(id, targetIndex, holderCount);
      if (ownRank != NO_RANK) {
        for (int rank = (ownRank - 1) / FILL_FANOUT; rank > 0; rank = (rank - 1) / FILL_FANOUT) {
          holders.add(getMember(target, id, rank));
        }
      }
      if (!serving.isReplica(id, servingIndex)) {
        findServingHolder(id, isResponsive).ifPresent(holders::add);
      }
      return Stream.concat(
              holders.stream()
                  .filter(member -> !member.equals(loader) && isResponsive.test(member))
                  .distinct()
                  .map(member -> new FillSource(member, false)),
              Stream.ofNullable(loader).map(member -> new FillSource(member, true)))
          .toList();
    }

    /**
     * Returns the one reader that reads the partition from the store, or null for this one. That is
     * the first warm replica, or else the cold one that arrived first, so a reader that starts
     * never repeats another's reads. Without a responsive replica, it is the next responsive
     * choice.
     */
    private @Nullable Member findLoader(int id, Predicate<Member> isResponsive) {
      Member loader = null;
      int bestOrder = Integer.MAX_VALUE;
      for (int rank = 0; rank < target.getChoiceCount() && bestOrder > 0; rank++) {
        if (rank >= target.getReplicaCount() && bestOrder < Integer.MAX_VALUE) {
          break;
        }
        Member member = getMember(target, id, rank);
        int order = coldOrder.getOrDefault(member.incarnation(), 0);
        boolean isSelf = target.getChoice(id, rank) == targetIndex;
        if (order < bestOrder && (isSelf || isResponsive.test(member))) {
          loader = isSelf ? null : member;
          bestOrder = order;
        }
      }
      return loader;
    }

    /** Prefers a replica in this reader's zone. After an only replica comes its standby. */
    private Optional<Member> findServingHolder(int id, Predicate<Member> isResponsive) {
      int replicaCount = serving.getReplicaCount();
      IntStream nearRanks =
          IntStream.range(0, replicaCount)
              .filter(rank -> getMember(serving, id, rank).zone().equals(self.zone()));
      int holderCount = Math.min(Math.max(2, replicaCount), serving.getChoiceCount());
      return IntStream.concat(nearRanks, IntStream.range(0, holderCount))
          .filter(rank -> serving.getChoice(id, rank) != servingIndex)
          .mapToObj(rank -> getMember(serving, id, rank))
          .filter(isResponsive)
          .findFirst();
    }

    private static Member getMember(SegmentPlacement placement, int id, int rank) {
      return placement.getTopology().getMember(placement.getChoice(id, rank));
    }
  }
}
