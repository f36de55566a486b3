package io.roost.protocol.placement;

import static io.roost.protocol.placement.SegmentPlacement.NO_RANK;

import io.roost.protocol.Member;
import java.util.function.Predicate;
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
   * @param mayLoad whether it should load what it lacks. Otherwise it is a former replica, which
   *     would ask the caller in turn, so it only returns what it has cached.
   */
  public record FillSource(Member member, boolean mayLoad) {}

  private final Assignment assignment;
  private final int servingIndex;
  private final int targetIndex;

  public LocalAssignment(Assignment assignment, Member self) {
    this.assignment = assignment;
    servingIndex = assignment.serving().topology().findMemberIndex(self);
    targetIndex = assignment.target().topology().findMemberIndex(self);
  }

  public Assignment getAssignment() {
    return assignment;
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

    private SegmentRoles(String segment, int layout) {
      this.segment = segment;
      this.layout = layout;
      serving = assignment.serving().locateSegment(segment, layout);
      target = assignment.target().locateSegment(segment, layout);
    }

    /** Returns the number of replicas that share each partition's checks. */
    public int getReplicaCount() {
      return Math.max(1, target.getReplicaCount());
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
        if (target.getChoiceCount() > 1 && target.getChoice(id, 1) == targetIndex) {
          role = Role.STANDBY;
        }
      }
      return role;
    }

    /** Returns where to read the page that starts at {@code firstKey}, or null for the store. */
    public @Nullable FillSource findPageSource(int firstKey, Predicate<Member> isResponsive) {
      return findSource(firstKey << 16, target.getReplicaCount(), isResponsive);
    }

    /** As {@link #findPageSource}, for the directory of an object that starts at that key. */
    public @Nullable FillSource findDirectorySource(int firstKey, Predicate<Member> isResponsive) {
      int holderCount =
          target.getRule().isByRange()
              ? target.getTopology().getMemberCount()
              : target.getReplicaCount();
      return findSource(firstKey << 16, holderCount, isResponsive);
    }

    /** The holders form a tree by rank. A source that may load always has a lower rank. */
    private @Nullable FillSource findSource(
        int id, int holderCount, Predicate<Member> isResponsive) {
      int rankCount = Math.max(holderCount, target.getChoiceCount());
      int ownRank = target.findRank(id, targetIndex, rankCount);
      int lowerCount = Math.min(ownRank, rankCount);
      int parentRank = ownRank < holderCount ? (ownRank - 1) / FILL_FANOUT : 0;
      for (int i = 0; i < lowerCount; i++) {
        Member member =
            target.getTopology().getMember(target.getChoice(id, (parentRank + i) % lowerCount));
        if (isResponsive.test(member)) {
          return new FillSource(member, true);
        }
      }
      return findFormerHolder(id, isResponsive);
    }

    /**
     * Finds the reader that a change of members takes the partition from. A change of the rule
     * reads the store instead, because the whole segment would leave a single reader at once.
     */
    private @Nullable FillSource findFormerHolder(int id, Predicate<Member> isResponsive) {
      var former = new SegmentPlacement(serving.getTopology(), target.getRule(), segment, layout);
      int holderCount = Math.min(Math.max(2, former.getReplicaCount()), former.getChoiceCount());
      int ownRank = former.findRank(id, servingIndex, holderCount);
      for (int rank = 0; rank < (ownRank == NO_RANK ? holderCount : ownRank); rank++) {
        Member member = former.getTopology().getMember(former.getChoice(id, rank));
        if (isResponsive.test(member)) {
          return new FillSource(member, false);
        }
      }
      return null;
    }
  }
}
