package io.roost.cache.disk;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The segments that wait to be loaded, as a stack of packed names for each rank, so that the
 * garbage collector does not visit each of them. Readers add a sweep's names in one order, and so
 * ask for an object at about the same time. A name may occur more than once. Not thread-safe.
 */
final class Candidates {
  /**
   * A segment whose latest version lacks bytes on disk.
   *
   * @param isNewVersion whether checks may be about to switch to it
   */
  record Candidate(int rank, String segment, boolean isNewVersion) {}

  /** A name, which has only ASCII characters, is followed by its length and by its flag. */
  private static final int TRAILER_LENGTH = 2;

  private final StringBuilder[] stacks = new StringBuilder[VersionShare.RANK_COUNT];
  private final BitSet usedRanks = new BitSet();

  /** The part of each stack that was added before {@link #markOutdated}. */
  private final int[] outdatedLengths = new int[VersionShare.RANK_COUNT];

  private int count;
  private int byteCount;

  Candidates() {
    Arrays.setAll(stacks, _ -> new StringBuilder(0));
  }

  int getCount() {
    return count;
  }

  int getByteCount() {
    return byteCount;
  }

  /** Returns 0 if there is no candidate. */
  int getHighestRank() {
    return Math.max(0, usedRanks.length() - 1);
  }

  /** Returns -1 if there is no candidate. */
  int getLowestRank() {
    return usedRanks.nextSetBit(0);
  }

  void addCandidate(Candidate candidate) {
    stacks[candidate.rank]
        .append(candidate.segment)
        .append((char) candidate.segment.length())
        .append(candidate.isNewVersion ? '1' : '0');
    usedRanks.set(candidate.rank);
    count++;
    byteCount += candidate.segment.length() + TRAILER_LENGTH;
  }

  /** Removes and returns the last candidate of {@code rank}, which must have one. */
  Candidate removeLast(int rank) {
    StringBuilder stack = stacks[rank];
    int end = stack.length();
    int start = findStart(stack, end);
    var candidate =
        new Candidate(
            rank, stack.substring(start, end - TRAILER_LENGTH), stack.charAt(end - 1) == '1');
    removeRange(rank, start, end);
    return candidate;
  }

  void removeRanksBelow(int endRank) {
    for (int rank; (rank = getLowestRank()) >= 0 && rank < endRank; ) {
      removeRange(rank, 0, stacks[rank].length());
    }
  }

  /** Marks all candidates for {@link #removeOutdated}. */
  void markOutdated() {
    Arrays.setAll(outdatedLengths, rank -> stacks[rank].length());
  }

  void removeOutdated() {
    for (int rank = 0; rank < stacks.length; rank++) {
      removeRange(rank, 0, outdatedLengths[rank]);
    }
  }

  /** The range is a prefix or a suffix of the stack. */
  private void removeRange(int rank, int start, int end) {
    StringBuilder stack = stacks[rank];
    for (int offset = end; offset > start; offset = findStart(stack, offset)) {
      count--;
    }
    byteCount -= end - start;
    stack.delete(start, end);
    outdatedLengths[rank] = Math.min(outdatedLengths[rank], start);
    usedRanks.set(rank, !stack.isEmpty());
    if (stack.length() < stack.capacity() / 4) {
      stack.trimToSize();
    }
  }

  private static int findStart(StringBuilder stack, int end) {
    return end - TRAILER_LENGTH - stack.charAt(end - TRAILER_LENGTH);
  }
}
