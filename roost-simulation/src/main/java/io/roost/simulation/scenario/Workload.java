package io.roost.simulation.scenario;

import io.roost.cache.CacheSettings;
import io.roost.simulation.cluster.IdealCache;
import io.roost.simulation.cluster.ModelObject;
import io.roost.simulation.cluster.SimulatedCatalog;
import io.roost.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Segments and their checks. A few large global segments come first, and the others follow in the
 * order of their Zipf rates. Every operand of a check is probed, so the lowest possible number of
 * misses is exact.
 *
 * @param keyCount the number of chunks that the ids span
 * @param objects by segment index
 * @param globalShare the share of the checks that test one global segment
 * @param expressionShare the share that tests another segment and the first two global ones
 */
public record Workload(
    int keyCount,
    List<ModelObject> objects,
    int globalCount,
    double globalShare,
    double expressionShare,
    double zipfExponent,
    IdSkew idSkew,
    int checksPerSecond) {
  /** Segments share this many objects, so that a million of them take little time and memory. */
  private static final int SIZE_CLASS_COUNT = 24;

  private static final int MAX_EXPRESSION_GLOBAL_COUNT = 2;

  /** Returns a workload whose size suits {@code readerCount} readers. */
  static Workload generate(
      RandomGenerator random, int readerCount, int segmentCount, IdSkew idSkew) {
    int keyCount =
        (int) Scenario.sampleLogUniform(random, Math.min(30_000, 500 * readerCount), 40_000);
    long idCount = (long) keyCount << 16;
    int globalCount = random.nextInt(1, 5);
    List<ModelObject> objects = new ArrayList<>();
    for (int i = 0; i < globalCount; i++) {
      double density = Scenario.sampleLogUniform(random, 0.01, 0.7);
      objects.add(ModelObject.createUniform((long) (density * idCount), keyCount));
    }
    double medianCardinality = Scenario.sampleLogUniform(random, 3000, 100_000);
    double sigma = random.nextDouble(1, 2.5);
    List<ModelObject> sizeClasses = new ArrayList<>();
    for (int i = 0; i < SIZE_CLASS_COUNT; i++) {
      double cardinality = medianCardinality * Math.exp(sigma * random.nextGaussian());
      sizeClasses.add(
          ModelObject.createUniform(Math.clamp((long) cardinality, 100, idCount / 20), keyCount));
    }
    while (objects.size() < globalCount + segmentCount) {
      objects.add(sizeClasses.get(random.nextInt(SIZE_CLASS_COUNT)));
    }
    double globalShare = random.nextDouble(0.1, 0.7);
    return new Workload(
        keyCount,
        objects,
        globalCount,
        globalShare,
        random.nextBoolean() ? 0 : random.nextDouble(1 - globalShare),
        random.nextDouble(0.7, 1.3),
        idSkew,
        (int) (random.nextDouble(600, 1200) + 60 * readerCount));
  }

  SimulatedCatalog createCatalog() {
    return new SimulatedCatalog(
        IntStream.range(0, objects.size()).mapToObj(i -> "segment-" + i).toList(), objects);
  }

  /** Returns the pages with their probes per check. */
  IdealCache createIdealCache() {
    var cache = new IdealCache();
    CacheSettings settings = CacheSettings.of(0, 0);
    double[] sums = sumZipfShares();
    for (int i = 0; i < objects.size(); i++) {
      double share =
          i < globalCount
              ? globalShare / globalCount + (i < MAX_EXPRESSION_GLOBAL_COUNT ? expressionShare : 0)
              : (1 - globalShare) * (sums[i - globalCount + 1] - sums[i - globalCount]);
      ModelObject object = objects.get(i);
      for (int page = 0; page < object.directory.getPageCount(); page++) {
        double pageShare =
            idSkew.getShareBelow((object.directory.getLastKey(page) + 1.0) / keyCount)
                - idSkew.getShareBelow((double) object.directory.getFirstKey(page) / keyCount);
        cache.addPage(share * Math.max(0, pageShare), object.getCachedLength(settings, page));
      }
    }
    return cache;
  }

  /** Returns the share of the checks after {@code seconds} that are their segment's first. */
  double computeFirstCheckShare(double seconds) {
    double[] sums = sumZipfShares();
    return IntStream.range(1, sums.length)
        .mapToDouble(rank -> (1 - globalShare) * (sums[rank] - sums[rank - 1]))
        .map(share -> share * Math.exp(-share * checksPerSecond * seconds))
        .sum();
  }

  /** Returns a task that sends one random check to {@code cluster}. */
  Runnable createCheckSender(SimulatedCluster cluster, RandomGenerator random) {
    double[] sums = sumZipfShares();
    int maxOperandCount = 1 + Math.min(globalCount, MAX_EXPRESSION_GLOBAL_COUNT);
    return () -> {
      double draw = random.nextDouble();
      int[] operands = new int[draw > 1 - expressionShare ? maxOperandCount : 1];
      Arrays.setAll(operands, i -> i - 1);
      if (draw < globalShare) {
        operands[0] = random.nextInt(globalCount);
      } else {
        int found = Arrays.binarySearch(sums, random.nextDouble());
        operands[0] = globalCount + (found < 0 ? -found - 2 : found);
      }
      long id = (long) (Math.max(0, idSkew.samplePosition(random)) * keyCount * 0x1p16);
      cluster.runCheck(operands, (int) id, _ -> false);
    };
  }

  /** Returns the share of the other segments before each index, from 0 to 1. */
  private double[] sumZipfShares() {
    double[] sums = new double[objects.size() - globalCount + 1];
    for (int rank = 1; rank < sums.length; rank++) {
      sums[rank] = sums[rank - 1] + Math.pow(rank, -zipfExponent);
    }
    double total = sums[sums.length - 1];
    return Arrays.stream(sums).map(sum -> sum / total).toArray();
  }

  @Override
  public String toString() {
    return "%d segments (%d global) in %d chunks, Zipf %.1f, %s, %d checks/s (%.0f%% expressions)"
        .formatted(
            objects.size(),
            globalCount,
            keyCount,
            zipfExponent,
            idSkew,
            checksPerSecond,
            100 * expressionShare);
  }
}
