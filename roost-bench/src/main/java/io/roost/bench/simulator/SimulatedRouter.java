package io.roost.bench.simulator;

import io.roost.protocol.placement.SegmentPlacement;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Chooses the readers of a check as clients and peers do when all live readers are equally fast.
 */
final class SimulatedRouter {
  static final int NO_ZONE = -1;

  private final Replay replay;
  private final SimulatedFleet fleet;
  private final int zoneCount;
  private final SplittableRandom random = new SplittableRandom(0);

  SimulatedRouter(Replay replay, SimulatedFleet fleet, int zoneCount) {
    this.replay = replay;
    this.fleet = fleet;
    this.zoneCount = zoneCount;
  }

  /**
   * Sets {@code readers} to the reader of each operand, and returns the one that the client asks.
   */
  int routeCheck(SegmentVersion[] operands, int id, int[] readers) {
    SegmentPlacement[] placements = new SegmentPlacement[operands.length];
    int zone = random.nextInt(zoneCount);
    for (int i = 0; i < operands.length; i++) {
      placements[i] = locateVersion(operands[i]);
      readers[i] = chooseReader(placements[i], id, zone);
    }
    int coordinator = readers[0];
    for (int i = 1; i < operands.length; i++) {
      if (countOperands(placements, id, readers[i]) > countOperands(placements, id, coordinator)) {
        coordinator = readers[i];
      }
    }
    boolean isForwarded = false;
    for (int i = 0; i < operands.length; i++) {
      readers[i] = placements[i].isReplica(id, coordinator) ? coordinator : readers[i];
      isForwarded |= readers[i] != coordinator;
    }
    if (isForwarded) {
      fleet.recordForwardedCheck(Arrays.stream(operands).map(SegmentVersion::segment).toList());
    }
    if (replay.nowNanos >= replay.settings.getWarmUpNanos()) {
      replay.statistics.routing.recordCheck(
          coordinator, isForwarded, coordinator % zoneCount == zone);
    }
    return coordinator;
  }

  SegmentPlacement locateVersion(SegmentVersion version) {
    return fleet.getServingPlacement().locateSegment(version.segment(), version.chooseLayout());
  }

  private static int countOperands(SegmentPlacement[] placements, int id, int reader) {
    int count = 0;
    for (SegmentPlacement placement : placements) {
      count += placement.isReplica(id, reader) ? 1 : 0;
    }
    return count;
  }

  int chooseReader(SegmentPlacement placement, int id, int zone) {
    int chosen = -1;
    int inZoneCount = 0;
    for (int rank = 0;
        rank < (chosen < 0 ? placement.getChoiceCount() : placement.getReplicaCount());
        rank++) {
      int reader = placement.getChoice(id, rank);
      if (fleet.isAlive(reader)
          && (reader % zoneCount == zone ? random.nextInt(++inZoneCount) == 0 : chosen < 0)) {
        chosen = reader;
      }
    }
    return Math.max(0, chosen);
  }
}
