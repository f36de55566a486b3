package io.roost.simulation.scenario;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.roost.cache.CacheSettings;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.fleet.planner.AssignmentPlanner;
import io.roost.simulation.cluster.ClusterSettings;
import io.roost.simulation.cluster.IdealCache;
import io.roost.simulation.cluster.SimulatedReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one run does. Readers start, checks warm the fleet, a steady period is measured,
 * the faults follow, and the fleet recovers.
 *
 * @param joinGroupSize readers start in groups of this size, each when the previous one is ready.
 *     If all start together, they do so under load.
 * @param lowestMissRatio the misses per check of one ideal cache with the fleet's capacity
 */
public record Scenario(
    ClusterSettings cluster,
    Workload workload,
    int joinGroupSize,
    int warmUpSeconds,
    List<Fault> faults,
    double lowestMissRatio) {
  /** Bounds the joins of a large fleet. */
  private static final int MAX_JOIN_GROUP_COUNT = 24;

  private static final int DEFAULT_WARM_UP_SECONDS = 30;

  private static final long MIN_CACHE_BYTES = 16 << 20;
  private static final long MAX_CACHE_BYTES = 3450L << 20;

  /** The properties that the caller fixes. The seed chooses those that are null. */
  public record Overrides(
      @Nullable Integer readerCount,
      @Nullable Integer segmentCount,
      @Nullable Integer warmUpSeconds,
      IdSkew.@Nullable Kind idSkew,
      Fault.@Nullable Kind fault,
      Fault.@Nullable Target target) {
    public static final Overrides NONE = new Overrides(null, null, null, null, null, null);
  }

  public static Scenario generate(long seed, Overrides overrides) {
    var random = new SplittableRandom(seed);
    int readerCount =
        requireNonNullElse(overrides.readerCount(), (int) sampleLogUniform(random, 2, 25));
    int segmentCount =
        requireNonNullElse(overrides.segmentCount(), (int) sampleLogUniform(random, 30, 2000));
    IdSkew.Kind skewKind =
        requireNonNullElse(overrides.idSkew(), chooseOne(random, List.of(IdSkew.Kind.values())));
    Workload workload =
        Workload.generate(
            random.split(), readerCount, segmentCount, IdSkew.generate(skewKind, random.split()));
    IdealCache idealCache = workload.createIdealCache();
    long cacheBytes =
        Math.clamp(
            idealCache.findCapacity(sampleLogUniform(random, 0.001, 0.02)) / readerCount,
            MIN_CACHE_BYTES,
            MAX_CACHE_BYTES);
    var cluster =
        new ClusterSettings(
            random.nextLong(),
            readerCount,
            readerCount >= 6 && (random.nextBoolean() || readerCount > 24) ? 3 : 1,
            ClusterSettings.DEFAULT_REAL_CACHE_COUNT,
            CacheSettings.of(cacheBytes, MemoryPlan.getCacheMetadataBytes(cacheBytes)),
            AssignmentPlanner.DEFAULT_COPY_SHARE,
            sampleLogUniform(random, 100, 400));
    int joinGroupSize =
        Math.max(
            Math.ceilDiv(readerCount, MAX_JOIN_GROUP_COUNT),
            chooseOne(random, List.of(1, random.nextInt(1, readerCount + 1), readerCount)));
    List<Fault> faults = new ArrayList<>();
    faults.add(Fault.generate(random, overrides.fault(), overrides.target(), 0));
    while (overrides.fault() == null
        && faults.size() < 4
        && random.nextInt(faults.size() == 1 ? 4 : 2) == 0) {
      faults.add(Fault.generate(random, null, null, random.nextDouble(15)));
    }
    return new Scenario(
        cluster,
        workload,
        joinGroupSize,
        requireNonNullElse(overrides.warmUpSeconds(), DEFAULT_WARM_UP_SECONDS),
        faults,
        idealCache.computeMissRate(cacheBytes * readerCount));
  }

  static <T> T chooseOne(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static double sampleLogUniform(RandomGenerator random, double min, double max) {
    return min * Math.pow(max / min, random.nextDouble());
  }

  /**
   * Returns the share of the checks that are their segment's first, if the catalog is too large for
   * the planner to rate the segments that have had no check, and otherwise 0.
   */
  double computeUnlearnableMissRatio() {
    return workload.objects().size() > SimulatedReader.MAX_RATED_SEGMENT_COUNT
        ? workload.computeFirstCheckShare(warmUpSeconds)
        : 0;
  }

  /** Returns whether there is exactly one fault, and it meets {@code condition}. */
  boolean hasOnlyFault(Predicate<Fault> condition) {
    return faults.size() == 1 && condition.test(faults.getFirst());
  }

  @Override
  public String toString() {
    return "%d readers of %d MiB and %.0f reads/s in %d zones, joining %d at a time%n%s%nFaults: %s"
        .formatted(
            cluster.readerCount(),
            cluster.cache().dataBytes() >> 20,
            cluster.readsPerSecond(),
            cluster.zoneCount(),
            joinGroupSize,
            workload,
            faults.stream().map(Fault::toString).collect(joining("; ")));
  }
}
