package io.roost.protocol.placement;

import static io.roost.protocol.placement.SegmentPlacement.NO_RANK;

import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What an assignment means for one reader's cache. Immutable and thread-safe. */
public final class LocalAssignment {
  /** The most replicas of a partition that fill from one other replica. */
  private static final int FILL_FANOUT = 6;

  /** Why a reader caches an id range. */
  public enum Role {
    /** It is a replica, or will be one in the target placement. */
    REPLICA,
    /** It receives the checks if the only replica fails. */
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
  private final int servingIndex;
  private final int targetIndex;
  private final Set<String> movedSegments;

  public LocalAssignment(Assignment assignment, Member self) {
    this(assignment, self, Set.of());
  }

  /**
   * Creates the view of {@code self}.
   *
   * @param movedSegments those that have just changed between placement by name and by range
   */
  public LocalAssignment(Assignment assignment, Member self, Set<String> movedSegments) {
    this.movedSegments = Set.copyOf(movedSegments);
    this.assignment = assignment;
    servingIndex = assignment.serving().topology().findMemberIndex(self);
    targetIndex = assignment.target().topology().findMemberIndex(self);
  }

  public Assignment getAssignment() {
    return assignment;
  }

  public Set<String> getMovedSegments() {
    return movedSegments;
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
    private final int layout;
    private final SegmentPlacement serving;
    private final SegmentPlacement target;

    /** The first replicas before a recent move, which still have their pages, or null. */
    private final @Nullable SegmentPlacement beforeMove;

    private SegmentRoles(String segment, int layout) {
      this.segment = segment;
      this.layout = layout;
      serving = assignment.serving().locateSegment(segment, layout);
      target = assignment.target().locateSegment(segment, layout);
      beforeMove =
          movedSegments.contains(segment) && serving.getReplicaCount() > 0
              ? new SegmentPlacement(
                  serving.getTopology(),
                  new SegmentRule(!target.getRule().isByRange(), 1),
                  segment,
                  layout)
              : null;
    }

    /** Returns the number of replicas that share each partition's checks. */
    public int getReplicaCount() {
      return Math.max(1, target.getReplicaCount());
    }

    /** Returns the last chunk key that has the same role and fill source as {@code key}. */
    public int getLastKey(int key) {
      int lastKey = Math.min(serving.getLastKey(key), target.getLastKey(key));
      return beforeMove == null ? lastKey : Math.min(lastKey, beforeMove.getLastKey(key));
    }

    /** Returns the strongest role in the chunks {@code firstKey..lastKey}. */
    public Role getRole(int firstKey, int lastKey) {
      Role role = Role.NONE;
      for (int key = firstKey; key <= lastKey; key = getLastKey(key) + 1) {
        int id = key << 16;
        if (serving.isReplica(id, servingIndex) || target.isReplica(id, targetIndex)) {
          return Role.REPLICA;
        }
        if (target.getChoiceCount() > 1 && target.getChoice(id, 1) == targetIndex) {
          role = Role.STANDBY;
        }
      }
      return role;
    }

    /** Returns the last reader to ask for the page at {@code firstKey}, or null for the store. */
    public @Nullable FillSource findPageSource(int firstKey, Predicate<Member> isResponsive) {
      int id = firstKey << 16;
      int lowerCount =
          Math.min(
              target.findRank(id, targetIndex, target.getChoiceCount()), target.getChoiceCount());
      for (int rank = 0; rank < lowerCount; rank++) {
        Member member = getMember(target, id, rank);
        if (isResponsive.test(member)) {
          return new FillSource(member, true);
        }
      }
      return findFormerHolder(id, isResponsive);
    }

    /** Returns the readers to ask, in order, for the page that starts at {@code firstKey}. */
    public List<FillSource> listPageSources(int firstKey, Predicate<Member> isResponsive) {
      return listSources(firstKey, target.getReplicaCount(), isResponsive);
    }

    /** As {@link #listPageSources}, for the directory of an object that starts at that key. */
    public List<FillSource> listDirectorySources(int firstKey, Predicate<Member> isResponsive) {
      int holderCount =
          target.getRule().isByRange()
              ? target.getTopology().getMemberCount()
              : target.getReplicaCount();
      return listSources(firstKey, holderCount, isResponsive);
    }

    /**
     * The holders form a tree by rank, and each asks its ancestors before the reader that loads.
     * Any other reader first asks a replica that is serving. The reader that held a moved segment
     * precedes them all.
     */
    private List<FillSource> listSources(
        int firstKey, int holderCount, Predicate<Member> isResponsive) {
      int id = firstKey << 16;
      List<FillSource> sources = new ArrayList<>();
      if (beforeMove != null && !beforeMove.isReplica(id, servingIndex)) {
        sources.add(new FillSource(getMember(beforeMove, id, 0), false));
      }
      FillSource last = findPageSource(firstKey, isResponsive);
      if (last == null) {
        sources.removeIf(source -> !isResponsive.test(source.member()));
        return sources;
      }
      int ownRank = target.findRank(id, targetIndex, holderCount);
      if (ownRank != NO_RANK) {
        for (int rank = (ownRank - 1) / FILL_FANOUT; rank > 0; rank = (rank - 1) / FILL_FANOUT) {
          sources.add(new FillSource(getMember(target, id, rank), false));
        }
      } else if (servingIndex != Topology.NO_MEMBER && !serving.isReplica(id, servingIndex)) {
        sources.add(new FillSource(findNearestReplica(id), false));
      }
      sources.removeIf(
          source -> source.member().equals(last.member()) || !isResponsive.test(source.member()));
      sources.add(last);
      return sources;
    }

    private Member findNearestReplica(int id) {
      String zone = serving.getTopology().getMember(servingIndex).zone();
      return IntStream.range(0, serving.getReplicaCount())
          .mapToObj(rank -> getMember(serving, id, rank))
          .filter(member -> member.zone().equals(zone))
          .findFirst()
          .orElse(getMember(serving, id, 0));
    }

    private static Member getMember(SegmentPlacement placement, int id, int rank) {
      return placement.getTopology().getMember(placement.getChoice(id, rank));
    }

    /** Finds the reader that a change of members takes the partition from. */
    private @Nullable FillSource findFormerHolder(int id, Predicate<Member> isResponsive) {
      var former = new SegmentPlacement(serving.getTopology(), target.getRule(), segment, layout);
      int holderCount = Math.min(Math.max(2, former.getReplicaCount()), former.getChoiceCount());
      int ownRank = former.findRank(id, servingIndex, holderCount);
      for (int rank = 0; rank < (ownRank == NO_RANK ? holderCount : ownRank); rank++) {
        Member member = getMember(former, id, rank);
        if (isResponsive.test(member)) {
          return new FillSource(member, false);
        }
      }
      return null;
    }
  }
}
