package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;

import io.roost.protocol.placement.KeyLoad;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Topology;
import io.roost.reader.fleet.planner.AssignmentPlanner.HotSegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the width of the range slots and balances them, by where readers report their probes. Not
 * thread-safe.
 */
final class RangePlanner {
  /** The busiest member's share is then known within about 5%. */
  private static final int MIN_SAMPLES_PER_MEMBER = 400;

  /** Even the coldest tier of 512 slots is then told from the hottest. */
  private static final int MIN_SAMPLE_COUNT = 4000;

  /**
   * A campaign in id order passes many slots in this time, so it does not look like a hot range.
   */
  private static final int MIN_SAMPLE_TICKS = 5 * TICKS_PER_SECOND;

  /** The period doubles with each change up to this, so that a hot range that drifts causes few. */
  private static final int MAX_SAMPLE_TICKS = 32 * MIN_SAMPLE_TICKS;

  /** Moved slots miss until their readers have learned which ids are hot, so less is tolerated. */
  private static final double MIN_IMBALANCE = 1.4;

  /** Slots move only if that divides the busiest member's load by this. */
  private static final double MIN_GAIN = 1.2;

  /** No slot should give a replica more than this share of the mean member's load. */
  private static final double MAX_SLOT_LOAD = 1.0 / 3;

  private KeyLoad currentLoad = new KeyLoad();
  private @Nullable KeyLoad previousLoad;
  private int sampleTicks;
  private int periodTicks = MIN_SAMPLE_TICKS;
  private boolean isSampleComplete = true;

  /** What the slots were last balanced by. It stays the same, so that noise moves no slot. */
  private @Nullable KeyLoad balancedLoad;

  void addSample(KeySample sample) {
    currentLoad.addSample(sample);
    isSampleComplete &= sample.probesPerKey() > 0;
  }

  void runTick() {
    sampleTicks++;
  }

  @Nullable KeyLoad getBalancedLoad() {
    return balancedLoad;
  }

  /**
   * Returns {@code topology}, or one with a better balance. Only the load that lasts for two
   * periods counts, so neither noise nor a hot range that moves on causes a change.
   *
   * @param segments those that are placed by range, highest rate first
   */
  Topology balanceSlots(Topology topology, List<HotSegment> segments, int replicaCount) {
    if (sampleTicks < periodTicks
        || currentLoad.getSampleCount()
            < Math.max(
                MIN_SAMPLE_COUNT,
                MIN_SAMPLES_PER_MEMBER * topology.getMemberCount() / replicaCount)) {
      return topology;
    }
    KeyLoad earlier = previousLoad;
    KeyLoad later = currentLoad;
    previousLoad = isSampleComplete ? later : null;
    currentLoad = new KeyLoad();
    sampleTicks = 0;
    isSampleComplete = true;
    if (earlier == null || previousLoad == null) {
      return topology;
    }
    double imbalance = later.computeLastingImbalance(topology, replicaCount, earlier);
    // A new width moves every slot, so it is the last resort.
    Topology best = topology;
    for (PartitionScheme scheme :
        List.of(topology.getScheme(), chooseScheme(topology, segments, replicaCount, earlier))) {
      if (imbalance < MIN_IMBALANCE) {
        break;
      }
      Topology candidate = topology.withLoad(scheme, earlier);
      double candidateImbalance = later.computeLastingImbalance(candidate, replicaCount, earlier);
      if (candidateImbalance * MIN_GAIN <= imbalance) {
        best = candidate;
        imbalance = candidateImbalance;
        balancedLoad = earlier;
      }
    }
    periodTicks = best.equals(topology) ? periodTicks : Math.min(MAX_SAMPLE_TICKS, 2 * periodTicks);
    return best;
  }

  /** Returns the scheme whose slots span the ids of the hottest segments once. */
  static PartitionScheme fitScheme(PartitionScheme current, List<HotSegment> segments) {
    int keyCount = countKeys(segments);
    int spannedCount = current.rangeCount() << current.getKeyShift();
    return Math.abs(keyCount - spannedCount) <= spannedCount / 10
        ? current
        : current.withSlotWidth(PartitionScheme.create(0, keyCount).getKeyShift(), keyCount);
  }

  /** Narrows the slots until a hot range covers enough of them. They then repeat along the ids. */
  private static PartitionScheme chooseScheme(
      Topology topology, List<HotSegment> segments, int replicaCount, KeyLoad load) {
    PartitionScheme scheme = fitScheme(topology.getScheme(), segments);
    double maxShare = MAX_SLOT_LOAD * replicaCount / topology.getMemberCount();
    while (scheme.getKeyShift() > 0
        && Arrays.stream(load.getSlotShares(scheme)).max().orElseThrow() > maxShare) {
      scheme = scheme.withSlotWidth(scheme.getKeyShift() - 1, countKeys(segments));
    }
    return scheme;
  }

  private static int countKeys(List<HotSegment> segments) {
    return segments.stream()
        .filter(segment -> segment.rate() >= segments.getFirst().rate() / 4)
        .mapToInt(segment -> segment.lastKey() + 1)
        .max()
        .orElseThrow();
  }
}
