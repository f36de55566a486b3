package io.roost.protocol.placement;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Builds the table of range slots: one row per slot, and one column per rank. Each row takes the
 * zones in turn. A member keeps its previous rows as far as the balance allows.
 *
 * <p>Rows whose loads are within a factor of two form a tier. The first n columns of the hottest t
 * tiers give the members of a zone equal numbers of slots, for any n and t. That evens the load,
 * and also the bytes that are worth caching, wherever the edge of the cache lies. Equal loads alone
 * would leave one member with the few hottest slots and another with all the rest.
 */
final class RangeBalancer {
  /** With this many slots each, one more slot raises a member's load by at most a quarter. */
  private static final int MIN_SLOTS_PER_MEMBER = 4;

  private static final int TIER_COUNT = 8;

  private final Topology topology;
  private final int[][] previousRows;
  private final char[][] table;
  private final double[] rowShares;

  /** The rows of each tier. They are scattered over the id range, and so are those that move. */
  private final int[][] tierRows;

  private final int[] rowTiers;

  /** By tier and member, the slots in that tier and the hotter ones. */
  private final int[][] slotCounts;

  private final double[] memberShares;

  RangeBalancer(Topology previous, Topology topology, double[] rowShares) {
    this.rowShares = rowShares;
    this.topology = topology;
    int rowCount = topology.getScheme().rangeCount();
    int memberCount = topology.getMemberCount();
    int zoneCount = topology.getZoneCount();
    int columnsPerZone = (MIN_SLOTS_PER_MEMBER * memberCount - 1) / (rowCount * zoneCount) + 1;
    table = new char[rowCount][Math.min(memberCount, Math.max(2, columnsPerZone * zoneCount))];
    double maxShare = Arrays.stream(rowShares).max().orElseThrow();
    rowTiers =
        Arrays.stream(rowShares)
            .mapToInt(share ->
                share == maxShare
                    ? 0
                    : Math.min(TIER_COUNT - 1, Math.getExponent(maxShare / share)))
            .toArray();
    tierRows = new int[TIER_COUNT][];
    Arrays.setAll(
        tierRows,
        tier ->
            IntStream.range(0, rowCount)
                .filter(row -> rowTiers[row] == tier)
                .mapToLong(row -> Integer.toUnsignedLong(Integer.reverse(row)))
                .sorted()
                .mapToInt(reversed -> Integer.reverse((int) reversed))
                .toArray());
    slotCounts = new int[TIER_COUNT][memberCount];
    memberShares = new double[memberCount];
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
      for (int tier = 0; tier < TIER_COUNT; tier++) {
        fillColumn(column, tier);
        // Taking from the fullest members first moves no slot twice.
        for (int count = Arrays.stream(slotCounts[tier]).max().orElse(0);
            count > Arrays.stream(slotCounts[tier]).min().orElse(0) + 1;
            count--) {
          moveSlots(column, tier, count);
        }
      }
    }
    return table;
  }

  private void fillColumn(int column, int tier) {
    List<Integer> vacantRows = new ArrayList<>();
    for (int row : tierRows[tier]) {
      int member = column < previousRows[row].length ? previousRows[row][column] : NO_MEMBER;
      if (member != NO_MEMBER && findEligibleMembers(row, column)[member]) {
        assignSlot(row, column, member);
      } else {
        vacantRows.add(row);
      }
    }
    // In ascending order, the members of a new table take turns within any range of ids.
    vacantRows.stream().sorted().forEach(row -> assignSlot(row, column, chooseMember(row, column)));
  }

  /** Moves one slot from each member that has {@code count}, where that evens the counts. */
  private void moveSlots(int column, int tier, int count) {
    for (int row : tierRows[tier]) {
      if (slotCounts[tier][table[row][column]] >= count) {
        int member = chooseMember(row, column);
        if (slotCounts[tier][member] < count - 1) {
          countSlot(row, table[row][column], -1);
          assignSlot(row, column, member);
        }
      }
    }
  }

  private void assignSlot(int row, int column, int member) {
    table[row][column] = (char) member;
    countSlot(row, member, 1);
  }

  private void countSlot(int row, int member, int change) {
    memberShares[member] += change * rowShares[row];
    for (int tier = rowTiers[row]; tier < TIER_COUNT; tier++) {
      slotCounts[tier][member] += change;
    }
  }

  /**
   * Returns the eligible member with the fewest slots, and then the least load. One that would
   * displace a previous member from a later column counts as fuller, since it moves a second slot.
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
    int[] counts = slotCounts[rowTiers[row]];
    int displacementCost = 1 + table.length * (column + 1) / counts.length;
    int best = NO_MEMBER;
    int bestCost = Integer.MAX_VALUE;
    for (int member = 0; member < counts.length; member++) {
      int cost =
          counts[member] + (isZoneTaken[topology.getZoneIndex(member)] ? displacementCost : 0);
      if (isEligible[member]
          && (cost < bestCost || (cost == bestCost && winsTie(member, best, row)))) {
        best = member;
        bestCost = cost;
      }
    }
    return best;
  }

  private boolean winsTie(int member, int other, int row) {
    return memberShares[member] != memberShares[other]
        ? memberShares[member] < memberShares[other]
        : topology.computeScore(member, row) > topology.computeScore(other, row);
  }

  /** Marks the members that the row lacks, in the zones that its earlier columns use least. */
  private boolean[] findEligibleMembers(int row, int column) {
    boolean[] isEligible = new boolean[memberShares.length];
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
