package io.roost.protocol.placement;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import java.util.Arrays;

/**
 * Builds the table of range slots: one row per slot, and one column per rank. Each row takes the
 * zones in turn. The first n columns give the members of a zone equal numbers of slots, for any n.
 * A member keeps its previous rows as far as that allows.
 */
final class RangeBalancer {
  /** With this many slots each, one more slot raises a member's load by at most a quarter. */
  private static final int MIN_SLOTS_PER_MEMBER = 4;

  private final Topology topology;
  private final int[][] previousRows;
  private final char[][] table;
  private final int[] slotCounts;

  RangeBalancer(Topology previous, Topology topology) {
    this.topology = topology;
    int rowCount = topology.getScheme().rangeCount();
    int memberCount = topology.getMemberCount();
    int zoneCount = topology.getZoneCount();
    int columnsPerZone = (MIN_SLOTS_PER_MEMBER * memberCount - 1) / (rowCount * zoneCount) + 1;
    table = new char[rowCount][Math.min(memberCount, Math.max(2, columnsPerZone * zoneCount))];
    slotCounts = new int[memberCount];
    previousRows = new int[rowCount][];
    for (int row = 0; row < rowCount; row++) {
      char[] indexes = previous.getRangeRow(row % previous.getScheme().rangeCount());
      previousRows[row] = new int[indexes.length];
      Arrays.setAll(
          previousRows[row], i -> topology.findMemberIndex(previous.getMember(indexes[i]).id()));
    }
  }

  char[][] createTable() {
    for (int column = 0; column < table[0].length; column++) {
      fillColumn(column);
      // Taking from the fullest members first moves no slot twice.
      for (int count = Arrays.stream(slotCounts).max().orElse(0);
          count > Arrays.stream(slotCounts).min().orElse(0) + 1;
          count--) {
        moveSlots(column, count);
      }
    }
    return table;
  }

  private void fillColumn(int column) {
    boolean[] isKept = new boolean[table.length];
    for (int row = 0; row < table.length; row++) {
      int member = column < previousRows[row].length ? previousRows[row][column] : NO_MEMBER;
      isKept[row] = member != NO_MEMBER && findEligibleMembers(row, column)[member];
      if (isKept[row]) {
        assignSlot(row, column, member);
      }
    }
    for (int row = 0; row < table.length; row++) {
      if (!isKept[row]) {
        assignSlot(row, column, chooseMember(row, column));
      }
    }
  }

  /** Moves one slot from each member that has {@code count}, where that evens the counts. */
  private void moveSlots(int column, int count) {
    for (int row = 0; row < table.length; row++) {
      if (slotCounts[table[row][column]] >= count) {
        int member = chooseMember(row, column);
        if (slotCounts[member] < count - 1) {
          slotCounts[table[row][column]]--;
          assignSlot(row, column, member);
        }
      }
    }
  }

  private void assignSlot(int row, int column, int member) {
    table[row][column] = (char) member;
    slotCounts[member]++;
  }

  /**
   * Returns the eligible member with the fewest slots. One that would displace a previous member
   * from a later column counts as fuller, since it moves a second slot.
   */
  private int chooseMember(int row, int column) {
    boolean[] isEligible = findEligibleMembers(row, column);
    int zoneCount = topology.getZoneCount();
    boolean[] isZoneTaken = new boolean[zoneCount];
    for (int later = column + 1;
        later % zoneCount != 0 && later < previousRows[row].length;
        later++) {
      if (previousRows[row][later] != NO_MEMBER) {
        isZoneTaken[topology.getZoneIndex(previousRows[row][later])] = true;
      }
    }
    int displacementCost = 1 + table.length * (column + 1) / slotCounts.length;
    int best = NO_MEMBER;
    int bestCost = Integer.MAX_VALUE;
    for (int member = 0; member < slotCounts.length; member++) {
      int cost =
          slotCounts[member] + (isZoneTaken[topology.getZoneIndex(member)] ? displacementCost : 0);
      if (isEligible[member]
          && (cost < bestCost
              || (cost == bestCost
                  && topology.computeScore(member, row) > topology.computeScore(best, row)))) {
        best = member;
        bestCost = cost;
      }
    }
    return best;
  }

  /** Marks the members that the row lacks, in the zones that its earlier columns use least. */
  private boolean[] findEligibleMembers(int row, int column) {
    boolean[] isEligible = new boolean[slotCounts.length];
    Arrays.fill(isEligible, true);
    int[] countsByZone = new int[topology.getZoneCount()];
    for (int earlier = 0; earlier < column; earlier++) {
      isEligible[table[row][earlier]] = false;
      countsByZone[topology.getZoneIndex(table[row][earlier])]++;
    }
    int minCount = Integer.MAX_VALUE;
    for (int member = 0; member < isEligible.length; member++) {
      if (isEligible[member]) {
        minCount = Math.min(minCount, countsByZone[topology.getZoneIndex(member)]);
      }
    }
    for (int member = 0; member < isEligible.length; member++) {
      isEligible[member] &= countsByZone[topology.getZoneIndex(member)] == minCount;
    }
    return isEligible;
  }
}
