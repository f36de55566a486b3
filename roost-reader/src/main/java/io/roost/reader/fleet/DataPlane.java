package io.roost.reader.fleet;

import io.roost.cache.LoadProgress;
import io.roost.cache.SegmentCache;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.SegmentRate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parts of a reader that follow the control plane. Thread-safe; no method blocks. */
public interface DataPlane {
  void setAssignment(LocalAssignment assignment);

  /** Makes the cache load the reader's share of these segments, by hits per byte. */
  CompletableFuture<Void> applyRates(List<SegmentRate> rates);

  /** Tells the cache how the probes of a segment are spread over its ids. */
  default void setKeyWeights(KeyDistribution weights) {}

  /** Returns the traffic since the previous call. */
  CompletableFuture<LoadReport> drainLoad();

  /** See {@link SegmentCache#measureProgress}. */
  CompletableFuture<LoadProgress> measureProgress(@Nullable String segment);

  /** Returns the reads per second to which throttling has limited this reader, or infinity. */
  default double getReadLimit() {
    return Double.POSITIVE_INFINITY;
  }

  default void scaleReadLimit(double factor) {}

  /**
   * {@code drainForwardedCounts} supplies {@link LoadReport#forwardedCounts}. The reader is not
   * warm before {@code warmUp} has ended.
   */
  static DataPlane of(
      SegmentCache cache,
      Catalog catalog,
      Future<?> warmUp,
      BooleanSupplier hasCheckBacklog,
      Supplier<Map<List<String>, Integer>> drainForwardedCounts,
      DoubleSupplier readLimit,
      DoubleConsumer scaleReadLimit) {
    return new DataPlane() {
      @Override
      public double getReadLimit() {
        return readLimit.getAsDouble();
      }

      @Override
      public void scaleReadLimit(double factor) {
        scaleReadLimit.accept(factor);
      }

      @Override
      public void setAssignment(LocalAssignment assignment) {
        cache.setAssignment(assignment);
      }

      @Override
      public CompletableFuture<Void> applyRates(List<SegmentRate> rates) {
        return cache.applyRates(rates, catalog::findLatestVersion);
      }

      @Override
      public void setKeyWeights(KeyDistribution weights) {
        cache.setKeyWeights(weights);
      }

      @Override
      public CompletableFuture<LoadReport> drainLoad() {
        return cache
            .drainLoad()
            .thenCombine(
                cache.drainSample(),
                (segments, sample) -> new LoadReport(segments, drainForwardedCounts.get(), sample));
      }

      @Override
      public CompletableFuture<LoadProgress> measureProgress(@Nullable String segment) {
        // In a cold start the present replicas are no warmer than the next ones, so a new rule
        // should serve at once. Until then both would load its segment, and checks be forwarded.
        if (segment != null
            && hasCheckBacklog.getAsBoolean()
            && cache.getStatistics().evictionCount() == 0) {
          return CompletableFuture.completedFuture(new LoadProgress(0, 0, 0));
        }
        return warmUp.isDone()
            ? cache.measureProgress(segment)
            : CompletableFuture.completedFuture(LoadProgress.UNKNOWN);
      }
    };
  }
}
