package io.roost.simulation.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.cache.LoadProgress;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.reader.fleet.DataPlane;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a cache in a large fleet. It reports its probes and takes time to load a new share,
 * but never misses: the real caches' misses stand for the fleet's.
 */
final class ModelledCache implements DataPlane {
  private static final double LOAD_BYTES_PER_SECOND = 256 << 20;

  private final SimulatedProcess process;
  private final long cacheBytes;
  private final Supplier<Map<List<String>, Integer>> drainForwardedCounts;
  private final Map<String, Integer> probeCounts = new HashMap<>();
  private final KeySample.Sampler rangeKeys = new KeySample.Sampler();
  private Placement target = Assignment.EMPTY.target();
  private long loadedNanos;

  ModelledCache(
      SimulatedProcess process,
      long cacheBytes,
      Supplier<Map<List<String>, Integer>> drainForwardedCounts) {
    this.process = process;
    this.cacheBytes = cacheBytes;
    this.drainForwardedCounts = drainForwardedCounts;
  }

  void recordProbe(SegmentVersion version, int id) {
    probeCounts.merge(version.segment(), 1, Integer::sum);
    if (target.locateSegment(version.segment(), version.chooseLayout()).getRule().isByRange()) {
      rangeKeys.addProbes(id >>> 16, 1);
    }
  }

  /** The share grows by what the members that leave the target held. */
  @Override
  public void setAssignment(LocalAssignment assignment) {
    int memberCount = target.topology().getMemberCount();
    target = assignment.getAssignment().target();
    int newCount = target.topology().getMemberCount();
    double newShare = memberCount == 0 ? 1 : Math.max(0, 1 - (double) newCount / memberCount);

    loadedNanos =
        Math.max(loadedNanos, process.getNanos())
            + (long) (1e9 * newShare * cacheBytes / LOAD_BYTES_PER_SECOND);
  }

  @Override
  public CompletableFuture<Void> applyRates(List<SegmentRate> rates) {
    return CompletableFuture.allOf();
  }

  @Override
  public CompletableFuture<LoadReport> drainLoad() {
    List<SegmentLoad> segments = new ArrayList<>();
    probeCounts.forEach((segment, count) -> segments.add(new SegmentLoad(segment, count, count)));
    probeCounts.clear();
    return completedFuture(
        new LoadReport(
            segments,
            drainForwardedCounts.get(),
            new CacheSample(rangeKeys.drainSample(), KeySample.EMPTY, 0)));
  }

  @Override
  public CompletableFuture<LoadProgress> measureProgress(@Nullable String segment) {
    boolean isLoading = segment == null && process.getNanos() < loadedNanos;
    return completedFuture(isLoading ? LoadProgress.UNKNOWN : new LoadProgress(0, 0, 0));
  }
}
