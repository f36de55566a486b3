package io.roost.protocol.placement;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Builds the table of range slots of a scheme without local segments: one row per slot, and one
 * column per rank. Each row takes the zones in turn. A member keeps its previous rows as far as the
 * balance allows.
 *
 * <p>Rows whose loads are within a factor of two form a tier. The first n columns of the hottest t
 * tiers give the members of a zone equal weights, for any n and t. That evens the load, and also
 * the bytes that are worth caching, wherever the edge of the cache lies. Equal loads alone would
 * leave one member with the few hottest slots and another with all the rest.
 */
public final class RangeBalancer {
  /** With this many slots each, one more slot raises a member's load by at most a quarter. */
  public static final int MIN_SLOTS_PER_MEMBER = 4;

  private static final int MAX_COLUMNS_PER_ZONE = 8;
  private static final int TIER_COUNT = 8;

  private final Topology topology;
  private final int[][] previousRows;
  private final char[][] table;

  /** About 1, with load as a tie-breaker. */
  private final double[] rowWeights;

  private final int[] rowTiers;

  /** By tier and member, the weight of its slots in that tier and the hotter ones. */
  private final double[][] weights;

  RangeBalancer(Topology previous, Topology topology, KeyDistribution load) {
    this.topology = topology;
    int rowCount = topology.getScheme().getSlotCount();
    double[] shares =
        load.equals(KeyDistribution.UNIFORM)
            ? new double[rowCount]
            : topology.getScheme().getSlotShares(load);
    double maxShare = Math.max(1.0 / rowCount, Arrays.stream(shares).max().orElseThrow());
    rowWeights = Arrays.stream(shares).map(share -> 1 + 0.1 * share / maxShare).toArray();
    rowTiers =
        Arrays.stream(shares)
            .mapToInt(share -> Math.min(TIER_COUNT - 1, Math.getExponent(maxShare / share)))
            .toArray();
    table = new char[rowCount][countColumns(topology, maxShare)];
    weights = new double[TIER_COUNT][topology.getMemberCount()];
    int[][] rows = previous.mapRows(topology);
    previousRows = new int[rowCount][table[0].length];
    for (int row = 0; row < rowCount; row++) {
      int[] indexes = rows[row];
      Arrays.setAll(previousRows[row], i -> i < indexes.length ? indexes[i] : NO_MEMBER);
    }
  }

  /** Returns the replicas that a slot with {@code maxShare} of the load may need. */
  static int countColumns(Topology topology, double maxShare) {
    int memberCount = topology.getMemberCount();
    int zoneCount = topology.getZoneCount();
    double neededCount = Math.ceil(MIN_SLOTS_PER_MEMBER * memberCount * maxShare / zoneCount);
    return Math.min(
        memberCount, Math.max(2, (int) (Math.min(MAX_COLUMNS_PER_ZONE, neededCount) * zoneCount)));
  }

  char[][] createTable() {
    for (int column = 0; column < table[0].length; column++) {
      for (int tier = 0; tier < TIER_COUNT; tier++) {
        int selectedTier = tier;
        int[] rows =
            IntStream.range(0, table.length).filter(row -> rowTiers[row] == selectedTier).toArray();
        fillColumn(rows, column);
        moveSlots(rows, column, weights[tier]);
      }
    }
    return table;
  }

  /** The rows are ascending, so the members of a new table take turns within any range of ids. */
  private void fillColumn(int[] rows, int column) {
    IntStream.Builder vacantRows = IntStream.builder();
    for (int row : rows) {
      int member = previousRows[row][column];
      if (member != NO_MEMBER && topology.findEligibleMembers(table[row], column)[member]) {
        assignSlot(row, column, member);
      } else {
        vacantRows.add(row);
      }
    }
    vacantRows.build().forEach(row -> assignSlot(row, column, chooseMember(row, column)));
  }

  /** Takes from the heaviest members first, so no slot moves twice, and from all over the ids. */
  private void moveSlots(int[] rows, int column, double[] memberWeights) {
    Integer[] scattered = Arrays.stream(rows).boxed().toArray(Integer[]::new);
    Arrays.sort(scattered, Comparator.comparingInt(row -> Integer.reverse(row) >>> 1));
    double step = Arrays.stream(rows).mapToDouble(row -> rowWeights[row]).min().orElse(1e9);
    for (double limit = Arrays.stream(memberWeights).max().orElse(0) - step / 2;
        limit > Arrays.stream(memberWeights).min().orElse(0) + step;
        limit -= step) {
      for (int row : scattered) {
        int holder = table[row][column];
        int member = memberWeights[holder] > limit ? chooseMember(row, column) : holder;
        if (memberWeights[holder] - memberWeights[member] > 1.5 * rowWeights[row]) {
          addWeight(row, holder, -rowWeights[row]);
          assignSlot(row, column, member);
        }
      }
    }
  }

  /** A member of another zone takes that zone's turn, so the two change their ranks. */
  private void assignSlot(int row, int column, int member) {
    int displaced = findDisplacedColumn(row, column, member);
    if (displaced > column) {
      previousRows[row][displaced] = previousRows[row][column];
    }
    previousRows[row][column] = member;
    table[row][column] = (char) member;
    addWeight(row, member, rowWeights[row]);
  }

  private void addWeight(int row, int member, double weight) {
    for (int tier = rowTiers[row]; tier < TIER_COUNT; tier++) {
      weights[tier][member] += weight;
    }
  }

  /** Returns the later column whose member cannot stay if {@code member} takes {@code column}. */
  private int findDisplacedColumn(int row, int column, int member) {
    int[] members = previousRows[row];
    for (int later = column + 1;
        later % topology.getZoneCount() != 0 && later < members.length;
        later++) {
      if (members[later] != NO_MEMBER
          && topology.getZoneIndex(members[later]) == topology.getZoneIndex(member)) {
        return later;
      }
    }
    return column;
  }

  /** Returns the lightest eligible member. One that displaces another counts as heavier. */
  private int chooseMember(int row, int column) {
    boolean[] isEligible = topology.findEligibleMembers(table[row], column);
    int best = NO_MEMBER;
    double bestCost = Double.POSITIVE_INFINITY;
    for (int member = 0; member < isEligible.length; member++) {
      int displaced = findDisplacedColumn(row, column, member);
      boolean movesTwo = displaced > column && previousRows[row][displaced] != member;
      // The hash breaks ties, so that the rows of one member have different standbys.
      double tieBreaker = topology.computeScore(member, row) * 0x1p-73;
      double cost =
          weights[rowTiers[row]][member] + rowWeights[row] * ((movesTwo ? 1 : 0) - tieBreaker);
      if (isEligible[member] && cost < bestCost) {
        best = member;
        bestCost = cost;
      }
    }
    return best;
  }
}
