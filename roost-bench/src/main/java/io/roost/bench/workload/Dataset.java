package io.roost.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * The segments of a benchmark: three global ones, then the others with log-normal cardinalities.
 * The global segments and the largest cardinality keep their density in any id space. Immutable.
 */
public final class Dataset {
  /** The number of global segments, which come first in {@link #getSegments}. */
  public static final int GLOBAL_COUNT = 3;

  /** The size of the id space in which {@code high-value} has 2 billion members. */
  public static final long STANDARD_ID_COUNT = 2_621_440_000L;

  private static final long STANDARD_MAX_CARDINALITY = 2_000_000_000;
  private static final long MIN_CARDINALITY = 100;
  private static final double CARDINALITY_SIGMA = 3.2;
  private static final double EVEN_SHARE = 0.7;
  private static final double CLUSTERED_SHARE = 0.2;

  private final DatasetSettings settings;
  private final List<SyntheticSegment> segments;

  public Dataset(DatasetSettings settings) {
    this.settings = settings;
    List<SyntheticSegment> created = new ArrayList<>();
    long maxCardinality = scaleCardinality(STANDARD_MAX_CARDINALITY);
    created.add(createLargestSegment(0, "high-value"));
    created.add(createSegment(1, "eu-residents", Shape.EVEN, scaleCardinality(1_000_000_000)));
    created.add(createSegment(2, "opted-out", Shape.EVEN, scaleCardinality(50_000_000)));
    var random = new Random(Hashing.computeHash(settings.seed(), -1));
    for (int index = GLOBAL_COUNT; index < settings.segmentCount(); index++) {
      double factor = StrictMath.exp(CARDINALITY_SIGMA * random.nextGaussian());
      long cardinality =
          Math.clamp(
              (long) (settings.medianCardinality() * factor), MIN_CARDINALITY, maxCardinality);
      created.add(
          createSegment(index, "segment-" + index, chooseShape(random.nextDouble()), cardinality));
    }
    segments = List.copyOf(created);
  }

  private static Shape chooseShape(double fraction) {
    if (fraction < EVEN_SHARE) {
      return Shape.EVEN;
    }
    return fraction < EVEN_SHARE + CLUSTERED_SHARE ? Shape.CLUSTERED : Shape.RUNS;
  }

  private long scaleCardinality(long standardCardinality) {
    return standardCardinality * settings.idSpace().idCount() / STANDARD_ID_COUNT;
  }

  private SyntheticSegment createSegment(int index, String name, Shape shape, long cardinality) {
    long seed = Hashing.computeHash(settings.seed(), index);
    return new SyntheticSegment(index, name, shape, cardinality, settings.idSpace(), seed);
  }

  /** Creates an even segment as large as {@code high-value}. {@code index} selects its content. */
  public SyntheticSegment createLargestSegment(int index, String name) {
    return createSegment(index, name, Shape.EVEN, scaleCardinality(STANDARD_MAX_CARDINALITY));
  }

  public DatasetSettings getSettings() {
    return settings;
  }

  public List<SyntheticSegment> getSegments() {
    return segments;
  }

  /** Returns the segments that are not global. */
  public List<SyntheticSegment> getOtherSegments() {
    return segments.subList(GLOBAL_COUNT, segments.size());
  }

  public SyntheticSegment getHighValue() {
    return segments.get(0);
  }

  public SyntheticSegment getEuResidents() {
    return segments.get(1);
  }

  public SyntheticSegment getOptedOut() {
    return segments.get(2);
  }
}
