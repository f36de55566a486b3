package io.roost.protocol.placement;

import static io.roost.protocol.placement.Topology.NO_MEMBER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Builds the table of range slots for a scheme with local segments. Each member gets a few runs of
 * adjacent slots, because every reader of a tenant's ids holds the metadata and the small objects
 * of all its segments. See journal/decisions/tenants-by-range.md.
 *
 * <p>Each column starts from the previous table. An end of a run then moves to another member while
 * that lowers the sum of the squares of the members' loads and bytes by a minimum. In the later
 * columns the sum includes what each member would take over from each first replica and from its
 * zone, so the load of either has several successors. All weights are multiples of the mean
 * member's.
 */
final class LocalRangeBalancer {
  /** The gain of a move between neighbours whose loads and bytes differ by an eighth. */
  private static final double MIN_GAIN = 1.0 / 64;

  /** The additional gain that a move needs if it adds a run. */
  private static final double RUN_COST = 2 * MIN_GAIN;

  /** A member's slots get about this many different standbys. */
  private static final int SUCCESSOR_COUNT = 4;

  /** In a larger fleet, each run is offered to a sample of this many members. */
  private static final int MAX_CANDIDATE_COUNT = 48;

  /** Bounds the passes for one minimum gain, because the planner answers no report meanwhile. */
  private static final int MAX_VISITED_ROW_COUNT = 10_000;

  private final SplittableRandom random = new SplittableRandom(0);
  private final Topology previous;
  private final Topology topology;
  private final double[] rowLoads;
  private final double[] rowBytes;
  private final char[][] table;

  // The sums of the current column.
  private final double[] memberLoads;
  private final double[] memberBytes;
  private final Map<Integer, Double> takeoverLoads = new HashMap<>();
  private int column;

  LocalRangeBalancer(Topology previous, Topology topology, RangeLoad load) {
    this.previous = previous;
    this.topology = topology;
    rowLoads = computeWeights(load.probes());
    rowBytes = computeWeights(load.bytes());
    int memberCount = topology.getMemberCount();
    double maxShare = Arrays.stream(rowLoads).max().orElseThrow() / Math.max(1, memberCount);
    table = new char[rowLoads.length][RangeBalancer.countColumns(topology, maxShare)];
    memberLoads = new double[memberCount];
    memberBytes = new double[memberCount];
  }

  /** The share that has no lasting location counts as evenly spread. */
  private double[] computeWeights(KeyDistribution distribution) {
    PartitionScheme scheme = topology.getScheme();
    double[] weights = scheme.getSlotShares(distribution);
    double[] widths = scheme.getSlotShares(KeyDistribution.UNIFORM);
    double remainder = Math.max(0, 1 - Arrays.stream(weights).sum());
    Arrays.setAll(
        weights, row -> (weights[row] + remainder * widths[row]) * topology.getMemberCount());
    return weights;
  }

  char[][] createTable() {
    int[][] previousRows = previous.mapRows(topology);
    for (column = 0; column < table[0].length; column++) {
      Arrays.fill(memberLoads, 0);
      Arrays.fill(memberBytes, 0);
      takeoverLoads.clear();
      fillColumn(previousRows);
      // The best moves come first, so that few slots move twice.
      for (double minGain = 1; minGain >= MIN_GAIN; minGain /= 2) {
        int visitedCount = 0;
        while (visitedCount < MAX_VISITED_ROW_COUNT && moveRunEnds(minGain)) {
          visitedCount += table.length;
        }
      }
    }
    return table;
  }

  /** A row keeps the order of its previous members, so a displaced one becomes the next choice. */
  private void fillColumn(int[][] previousRows) {
    int[] keptMembers = new int[table.length];
    for (int row = 0; row < table.length; row++) {
      boolean[] isEligible = topology.findEligibleMembers(table[row], column);
      keptMembers[row] =
          Arrays.stream(previousRows[row])
              .filter(member -> member != NO_MEMBER && isEligible[member])
              .findFirst()
              .orElse(NO_MEMBER);
      if (keptMembers[row] != NO_MEMBER) {
        assignRow(row, keptMembers[row]);
      }
    }
    double remainingWeight = 0;
    for (int row = 0; row < table.length; row++) {
      double weight = (rowLoads[row] + rowBytes[row]) / 2;
      if (keptMembers[row] != NO_MEMBER) {
        remainingWeight = 0;
      } else if (remainingWeight > weight / 2 && haveSameMembers(row - 1, row, column)) {
        assignRow(row, table[row - 1][column]);
        remainingWeight -= weight;
      } else {
        assignRow(row, findLightestMember(row));
        remainingWeight = (column == 0 ? 1.0 : 1.0 / SUCCESSOR_COUNT) - weight;
      }
    }
  }

  private int findLightestMember(int row) {
    boolean[] isEligible = topology.findEligibleMembers(table[row], column);
    int best = NO_MEMBER;
    double bestWeight = Double.POSITIVE_INFINITY;
    for (int member = 0; member < isEligible.length; member++) {
      double weight = memberLoads[member] + memberBytes[member] + getTakeoverLoad(row, member);
      if (isEligible[member] && weight < bestWeight) {
        best = member;
        bestWeight = weight;
      }
    }
    return best;
  }

  /** Makes the best move of each run if it gains {@code minGain}, and returns whether any did. */
  private boolean moveRunEnds(double minGain) {
    boolean hasMoved = false;
    for (int first = 0, last; first < table.length; first = last + 1) {
      last = first;
      while (last + 1 < table.length && haveSameMembers(first, last + 1, column + 1)) {
        last++;
      }
      int[] candidates = listCandidates(first);
      Move fromFirst = findBestMove(first, last, 1, candidates);
      Move fromLast = findBestMove(last, first, -1, candidates);
      Move move = fromFirst.gain >= fromLast.gain ? fromFirst : fromLast;
      for (int row = move.firstRow; move.gain >= minGain && row <= move.lastRow; row++) {
        addWeights(row, -1);
        assignRow(row, move.member);
        hasMoved = true;
      }
    }
    return hasMoved;
  }

  private int[] listCandidates(int row) {
    int memberCount = memberLoads.length;
    boolean[] isEligible = topology.findEligibleMembers(table[row], column);
    return (memberCount <= MAX_CANDIDATE_COUNT
            ? IntStream.range(0, memberCount)
            : random.ints(MAX_CANDIDATE_COUNT, 0, memberCount))
        .filter(member -> isEligible[member] && member != table[row][column])
        .toArray();
  }

  private record Move(int firstRow, int lastRow, int member, double gain) {}

  /** Compares the parts of a run that start at its row {@code start}. */
  private Move findBestMove(int start, int end, int step, int[] candidates) {
    int holder = table[start][column];
    double holderTakeover = getTakeoverLoad(start, holder);
    var best = new Move(start, start, holder, 0);
    for (int member : candidates) {
      double takeoverExcess = holderTakeover - getTakeoverLoad(start, member);
      double load = 0;
      double bytes = 0;
      for (int row = start; row != end + step; row += step) {
        load += rowLoads[row];
        bytes += rowBytes[row];
        boolean addsRun = row != end && !hasMember(start - step, member);
        double gain =
            computeGain(load, memberLoads[holder] - memberLoads[member])
                + computeGain(bytes, memberBytes[holder] - memberBytes[member])
                + (column == 0 ? 0 : 2 * computeGain(load, takeoverExcess))
                - (addsRun ? RUN_COST : 0);
        if (gain > best.gain) {
          best = new Move(Math.min(start, row), Math.max(start, row), member, gain);
        }
      }
    }
    return best;
  }

  /** Returns the fall of two squares if {@code weight} moves to the one that is less by excess. */
  private static double computeGain(double weight, double excess) {
    return 2 * weight * (excess - weight);
  }

  private boolean hasMember(int row, int member) {
    return row >= 0 && row < table.length && table[row][column] == member;
  }

  private boolean haveSameMembers(int row, int otherRow, int columnCount) {
    return Arrays.equals(table[row], 0, columnCount, table[otherRow], 0, columnCount);
  }

  /** Returns the mean of what the member takes over from the row's first replica and its zone. */
  private double getTakeoverLoad(int row, int member) {
    return column == 0
        ? 0
        : (takeoverLoads.getOrDefault(getReplicaKey(row, member), 0.0)
                + takeoverLoads.getOrDefault(getZoneKey(row, member), 0.0))
            / 2;
  }

  private int getReplicaKey(int row, int member) {
    return table[row][0] * memberLoads.length + member;
  }

  private int getZoneKey(int row, int member) {
    return ~(topology.getZoneIndex(table[row][0]) * memberLoads.length + member);
  }

  private void assignRow(int row, int member) {
    table[row][column] = (char) member;
    addWeights(row, 1);
  }

  private void addWeights(int row, int sign) {
    int member = table[row][column];
    memberLoads[member] += sign * rowLoads[row];
    memberBytes[member] += sign * rowBytes[row];
    takeoverLoads.merge(getReplicaKey(row, member), sign * rowLoads[row], Double::sum);
    takeoverLoads.merge(getZoneKey(row, member), sign * rowLoads[row], Double::sum);
  }
}
