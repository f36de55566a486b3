package io.roost.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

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
  private static final double TENANT_CARDINALITY_SIGMA = 2;
  private static final double EVEN_SHARE = 0.7;
  private static final double CLUSTERED_SHARE = 0.2;

  private final DatasetSettings settings;
  private final List<SyntheticSegment> segments;
  private final List<Tenant> tenants;

  public Dataset(DatasetSettings settings) {
    this.settings = settings;
    List<SyntheticSegment> created = new ArrayList<>();
    long maxCardinality = scaleCardinality(STANDARD_MAX_CARDINALITY);
    created.add(createLargestSegment(0, "high-value"));
    created.add(createSegment(1, "eu-residents", Shape.EVEN, scaleCardinality(1_000_000_000)));
    created.add(createSegment(2, "opted-out", Shape.EVEN, scaleCardinality(50_000_000)));
    var random = new Random(Hashing.computeHash(settings.seed(), -1));
    tenants = createTenants(created, random);
    for (int index = created.size(); index < settings.segmentCount(); index++) {
      double factor = StrictMath.exp(CARDINALITY_SIGMA * random.nextGaussian());
      long cardinality =
          Math.clamp(
              (long) (settings.medianCardinality() * factor), MIN_CARDINALITY, maxCardinality);
      created.add(
          createSegment(index, "segment-" + index, chooseShape(random.nextDouble()), cardinality));
    }
    segments = List.copyOf(created);
  }

  /** Divides the ids and the remaining segments by Zipf 1.0, beyond a minimum for each tenant. */
  private List<Tenant> createTenants(List<SyntheticSegment> created, Random random) {
    int tenantCount = settings.tenantCount();
    var sizes = new Zipf(tenantCount, 1);
    IdSpace[] idSpaces = divideIdSpace(sizes);
    int extraSegmentCount =
        settings.segmentCount() - GLOBAL_COUNT - tenantCount * Tenant.MIN_SEGMENT_COUNT;
    List<Tenant> result = new ArrayList<>();
    for (int rank = 0; rank < tenantCount; rank++) {
      IdSpace ids = idSpaces[rank];
      double median = (double) settings.medianCardinality() * ids.idCount() / idSpaces[0].idCount();
      List<SyntheticSegment> audiences = new ArrayList<>();
      List<SyntheticSegment> suppressionLists = new ArrayList<>();
      long segmentCount = Tenant.MIN_SEGMENT_COUNT + sizes.getPart(rank, extraSegmentCount);
      for (int number = 0; number < segmentCount; number++) {
        boolean isSuppressionList = number % Tenant.SEGMENTS_PER_SUPPRESSION_LIST == 0;
        double factor = StrictMath.exp(TENANT_CARDINALITY_SIGMA * random.nextGaussian());
        var segment =
            new SyntheticSegment(
                created.size(),
                "t" + rank + (isSuppressionList ? ".suppressed-" : ".audience-") + number,
                chooseShape(random.nextDouble()),
                Math.clamp((long) (median * factor), MIN_CARDINALITY, ids.idCount() / 2),
                ids,
                Hashing.computeHash(settings.seed(), created.size()));
        created.add(segment);
        (isSuppressionList ? suppressionLists : audiences).add(segment);
      }
      result.add(new Tenant(ids, List.copyOf(audiences), List.copyOf(suppressionLists)));
    }
    return List.copyOf(result);
  }

  /** Returns the tenants' ranges by rank. They lie end to end, in random order. */
  private IdSpace[] divideIdSpace(Zipf sizes) {
    int tenantCount = settings.tenantCount();
    List<Integer> ranks = new ArrayList<>(IntStream.range(0, tenantCount).boxed().toList());
    Collections.shuffle(ranks, new SplittableRandom(settings.seed()));
    long extraIdCount = settings.idSpace().idCount() - tenantCount * IdSpace.MIN_ID_COUNT;
    long firstId = settings.idSpace().firstId();
    var idSpaces = new IdSpace[tenantCount];
    for (int rank : ranks) {
      idSpaces[rank] =
          new IdSpace(firstId, IdSpace.MIN_ID_COUNT + sizes.getPart(rank, extraIdCount));
      firstId += idSpaces[rank].idCount();
    }
    return idSpaces;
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
    return createEvenSegment(index, name, STANDARD_MAX_CARDINALITY);
  }

  /** As above, with the density of {@code standardCardinality} in the standard id space. */
  public SyntheticSegment createEvenSegment(int index, String name, long standardCardinality) {
    return createSegment(index, name, Shape.EVEN, scaleCardinality(standardCardinality));
  }

  public DatasetSettings getSettings() {
    return settings;
  }

  public List<SyntheticSegment> getSegments() {
    return segments;
  }

  /** Returns the tenants, largest first. They own all segments but the global ones. */
  public List<Tenant> getTenants() {
    return tenants;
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
