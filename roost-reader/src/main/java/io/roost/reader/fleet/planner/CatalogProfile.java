package io.roost.reader.fleet.planner;

import static io.roost.protocol.placement.KeyDistribution.KEY_COUNT;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.PartitionScheme;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Where in the id space the catalog's segments and bytes lie. Not thread-safe. */
public final class CatalogProfile {
  private static final int BUCKET_SHIFT = 4;
  private static final int BUCKET_COUNT = KEY_COUNT >> BUCKET_SHIFT;

  // A catalog of tenants has this many segments, nearly all local, and few in any one bucket.
  private static final int MIN_SEGMENT_COUNT = 1000;
  private static final double MIN_LOCAL_SHARE = 0.9;
  private static final double MAX_BUCKET_SHARE = 0.05;

  // By the base-2 logarithm of the span, rounded up. A step is the change from the bucket before.
  private final double[][] byteSteps = new double[Short.SIZE + 1][];
  private final int[] segmentCounts = new int[Short.SIZE + 1];

  private final double[] segmentSteps = new double[BUCKET_COUNT + 1];
  private int firstKey = KEY_COUNT;
  private int lastKey;

  public void addObject(ObjectDescriptor object) {
    if (object.cardinality() == 0) {
      return;
    }
    int spanShift =
        Integer.SIZE - Integer.numberOfLeadingZeros(object.lastKey() - object.firstKey());
    if (segmentCounts[spanShift]++ == 0) {
      byteSteps[spanShift] = new double[BUCKET_COUNT + 1];
    }
    addSteps(byteSteps[spanShift], object, object.length());
    addSteps(segmentSteps, object, 1);
    firstKey = Math.min(firstKey, object.firstKey());
    lastKey = Math.max(lastKey, object.lastKey());
  }

  private static void addSteps(double[] steps, ObjectDescriptor object, double amount) {
    int start = object.firstKey() >> BUCKET_SHIFT;
    int end = (object.lastKey() >> BUCKET_SHIFT) + 1;
    steps[start] += amount / (end - start);
    steps[end] -= amount / (end - start);
  }

  /** Returns the number of chunks up to the last id of any segment. */
  int countKeys() {
    return lastKey + 1;
  }

  /** Returns {@code scheme}, with local segments if the catalog consists of tenants' segments. */
  PartitionScheme chooseLocalSpan(PartitionScheme scheme) {
    PartitionScheme localized = scheme.withLocalSpan((lastKey - firstKey + 1) / 2);
    int segmentCount = Arrays.stream(segmentCounts).sum();
    return segmentCount >= MIN_SEGMENT_COUNT
            && streamLocalSpanShifts(localized).map(shift -> segmentCounts[shift]).sum()
                >= MIN_LOCAL_SHARE * segmentCount
            && Arrays.stream(sumSteps(segmentSteps.clone()))
                .allMatch(count -> count <= MAX_BUCKET_SHARE * segmentCount)
        ? localized
        : scheme;
  }

  /** Returns the distribution of the bytes of the segments that are local in {@code scheme}. */
  KeyDistribution getLocalBytes(PartitionScheme scheme) {
    double[] steps = new double[BUCKET_COUNT];
    streamLocalSpanShifts(scheme)
        .forEach(shift -> Arrays.setAll(steps, i -> steps[i] + byteSteps[shift][i]));
    double[] bytes = Arrays.stream(sumSteps(steps)).map(count -> Math.max(1e-3, count)).toArray();
    double totalBytes = Arrays.stream(bytes).sum();
    float[] shares = new float[BUCKET_COUNT];
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      shares[bucket] = (float) (bytes[bucket] / totalBytes);
    }
    return new KeyDistribution(
        IntStream.range(0, BUCKET_COUNT).map(bucket -> bucket << BUCKET_SHIFT).toArray(), shares);
  }

  private IntStream streamLocalSpanShifts(PartitionScheme scheme) {
    return IntStream.range(0, segmentCounts.length)
        .filter(shift -> segmentCounts[shift] > 0)
        .filter(shift -> scheme.isLocal(PartitionScheme.chooseLayout(1, 0, (1 << shift) - 1)));
  }

  private static double[] sumSteps(double[] steps) {
    for (int i = 1; i < steps.length; i++) {
      steps[i] += steps[i - 1];
    }
    return steps;
  }
}
