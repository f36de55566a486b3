package io.roost.reader.fleet;

import io.roost.protocol.placement.Placement;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the segments that have just changed between placement by name and by range, so that their
 * new replicas fill from the former ones. Not thread-safe.
 */
final class MovedSegments {
  /** Afterwards the former replicas may have evicted the pages, or lack the current version. */
  static final Duration FILL_DURATION = Duration.ofSeconds(10);

  /**
   * All copies may leave one reader, just when the segment's checks load it most. A larger move
   * reads the store, because it would occupy a link of 60 MB/s for over a second.
   */
  private static final long MAX_COPIED_BYTES = 64 << 20;

  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final LongSupplier nanoClock;
  private final Map<String, Long> moveNanosBySegment = new HashMap<>();
  private @Nullable Placement previousTarget;

  MovedSegments(
      Function<String, @Nullable SegmentVersion> findLatestVersion, LongSupplier nanoClock) {
    this.findLatestVersion = findLatestVersion;
    this.nanoClock = nanoClock;
  }

  /** Takes the planner's latest target, and returns the segments to fill from former replicas. */
  Set<String> recordPlacement(Placement target) {
    long nowNanos = nanoClock.getAsLong();
    Placement previous = previousTarget == null ? target : previousTarget;
    previousTarget = target;
    Stream.concat(previous.rules().keySet().stream(), target.rules().keySet().stream())
        .filter(name -> previous.getRule(name).isByRange() != target.getRule(name).isByRange())
        .forEach(name -> moveNanosBySegment.put(name, nowNanos));
    moveNanosBySegment.values().removeIf(nanos -> nowNanos - nanos > FILL_DURATION.toNanos());
    moveNanosBySegment.keySet().removeIf(name -> !isWithinCopyLimit(name, target));
    return Set.copyOf(moveNanosBySegment.keySet());
  }

  private boolean isWithinCopyLimit(String segment, Placement target) {
    SegmentVersion version = findLatestVersion.apply(segment);
    return version != null
        && (long) version.object().length()
                * target.locateSegment(segment, version.chooseLayout()).getReplicaCount()
            <= MAX_COPIED_BYTES;
  }
}
