package io.roost.protocol;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * An immutable member list that ranks its members for each {@link Partitioning} slot by rendezvous
 * hashing. When a member leaves, only its own slots move, each to its next choice. Thread-safe.
 */
public final class Placement {
  /** Returned instead of a member index when no member qualifies. */
  public static final int NO_MEMBER = -1;

  private final List<Member> members;
  private final long[] seeds;
  private final int memberListHash;

  /** Owner index + 1 by slot, or 0 until first use. Racing threads store the same value. */
  private final char[] owners = new char[Partitioning.SLOT_COUNT];

  public Placement(Collection<Member> members) {
    Arguments.checkRange("the number of members", members.size(), 0, Character.MAX_VALUE);
    this.members = members.stream().sorted(Comparator.comparing(Member::id)).toList();
    this.seeds = this.members.stream().mapToLong(member -> hashText(0, member.id())).toArray();
    long hash = 0;
    for (Member member : this.members) {
      hash = hashText(hash + member.incarnation(), member.id() + " " + member.address() + " ");
    }
    this.memberListHash = (int) hash;
  }

  /** Returns the members in the order of their ids, which defines member indexes. */
  public List<Member> getMembers() {
    return members;
  }

  public Member getMember(int memberIndex) {
    return members.get(memberIndex);
  }

  public int getMemberCount() {
    return seeds.length;
  }

  /** Returns the hash of the members that replies carry, so that clients notice a change. */
  public int getMemberListHash() {
    return memberListHash;
  }

  /** Returns the index of the member with {@code memberId}, or {@link #NO_MEMBER}. */
  public int findMemberIndex(String memberId) {
    for (int i = 0; i < seeds.length; i++) {
      if (members.get(i).id().equals(memberId)) {
        return i;
      }
    }
    return NO_MEMBER;
  }

  /** Returns the index of the owner of {@code slot}, or {@link #NO_MEMBER} for an empty list. */
  public int getOwnerIndex(int slot) {
    int owner = owners[slot] - 1;
    if (owner == NO_MEMBER) {
      owner = findHighestScore(slot, memberIndex -> true);
      owners[slot] = (char) (owner + 1);
    }
    return owner;
  }

  /**
   * Returns whether {@code memberIndex}, which may be {@link #NO_MEMBER}, owns {@code slot}. It
   * stops at the first higher score, so a slot takes about ln(n) of the n scores that its owner
   * needs.
   */
  public boolean isOwner(int memberIndex, int slot) {
    if (memberIndex == NO_MEMBER) {
      return false;
    }
    if (owners[slot] == 0) {
      long score = computeScore(memberIndex, slot);
      for (int i = 0; i < seeds.length; i++) {
        if (computeScore(i, slot) > score) {
          return false;
        }
      }
    }
    return getOwnerIndex(slot) == memberIndex;
  }

  /** Returns the first choice for {@code slot} among eligible indexes, or {@link #NO_MEMBER}. */
  public int chooseMemberIndex(int slot, IntPredicate isEligible) {
    int owner = getOwnerIndex(slot);
    return owner == NO_MEMBER || isEligible.test(owner)
        ? owner
        : findHighestScore(slot, isEligible);
  }

  private int findHighestScore(int slot, IntPredicate isEligible) {
    int bestIndex = NO_MEMBER;
    long bestScore = Long.MIN_VALUE;
    for (int i = 0; i < seeds.length; i++) {
      long score = computeScore(i, slot);
      if (score >= bestScore && isEligible.test(i)) {
        bestScore = score;
        bestIndex = i;
      }
    }
    return bestIndex;
  }

  private long computeScore(int memberIndex, int slot) {
    return mixBits(seeds[memberIndex] + slot * 0x9E3779B97F4A7C15L);
  }

  private static long hashText(long seed, String text) {
    long hash = seed;
    for (int i = 0; i < text.length(); i++) {
      hash = mixBits(hash + text.charAt(i));
    }
    return hash;
  }

  /** The SplitMix64 finalizer. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
