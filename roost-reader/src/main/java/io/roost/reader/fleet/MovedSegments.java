package io.roost.reader.fleet;

import io.roost.protocol.placement.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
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

  private final LongSupplier nanoClock;
  private final Map<String, Long> moveNanosBySegment = new HashMap<>();
  private @Nullable Placement previousTarget;

  MovedSegments(LongSupplier nanoClock) {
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
    return Set.copyOf(moveNanosBySegment.keySet());
  }
}
