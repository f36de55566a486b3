package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.SegmentIndex.NOT_FOUND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.protocol.SegmentNames;
import io.roost.protocol.placement.SegmentLoads;
import io.roost.protocol.placement.SegmentRate;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Estimates each segment's probes per second in the whole fleet. Not thread-safe.
 *
 * <p>A segment at the edge of the cache gets a probe every few seconds, and a campaign starts
 * within one. So probes are counted in windows of several lengths. The longest gives the rate, and
 * restarts from a shorter one that contradicts it.
 */
public final class RateEstimator {
  /** The heap of one segment's history and of a name of 24 characters, with room for growth. */
  static final int SEGMENT_BYTES = 136;

  private static final float[] WINDOW_SECONDS = {2, 15, 120, 900};

  // A history is a row of one array: three exponentially decayed fields per window, then four more.
  private static final int COUNT = 0;
  private static final int SPREAD_COUNT = 1;
  private static final int EXPOSURE = 2;
  private static final int WINDOW_LENGTH = 3;
  private static final int LONGEST = WINDOW_LENGTH * (WINDOW_SECONDS.length - 1);
  private static final int NEW_COUNT = LONGEST + WINDOW_LENGTH;
  private static final int NEW_SPREAD_COUNT = NEW_COUNT + 1;
  private static final int ANNOUNCED_RATE = NEW_COUNT + 2;

  /** The number of saves that had started before the segment's first probe. */
  private static final int SAVE_COUNT = NEW_COUNT + 3;

  private static final int ROW_LENGTH = SAVE_COUNT + 1;

  private static final float CONTRADICTION_FACTOR = 3;
  private static final float MIN_SIGNIFICANT_COUNT = 10;
  private static final int MAX_UNPROBED_PER_SINGLETON = 4;

  private final SegmentIndex segments;
  private final float[] emptyHistory;
  private final int maxSegmentCount;

  /** By segment index. A parameter {@code row} is the offset of a history in this array. */
  private float[] histories = new float[0];

  /** The segments with no, one, two and more probes in the longest window. */
  private final int[] segmentCounts;

  private boolean hasNewProbes;
  private boolean hasChangedSinceSave;
  private double totalRate;

  RateEstimator(long heapBytes) {
    maxSegmentCount = Math.clamp(heapBytes / SEGMENT_BYTES, 0, SegmentIndex.MAX_COUNT);
    segments = new SegmentIndex();
    emptyHistory = new float[ROW_LENGTH];
    segmentCounts = new int[4];
  }

  /**
   * Returns an estimator that continues from {@code savedRates}. It takes seconds for a million.
   *
   * @param heapBytes the heap for the rates, which limits the number of rated segments
   */
  public static RateEstimator restoreRates(long heapBytes, Stream<SegmentRate> savedRates) {
    var estimator = new RateEstimator(heapBytes);
    savedRates.forEach(estimator::restoreRate);
    return estimator;
  }

  /** Copies what the listings of rates read. */
  RateEstimator(RateEstimator original) {
    maxSegmentCount = original.maxSegmentCount;
    segments = new SegmentIndex(original.segments);
    emptyHistory = original.emptyHistory.clone();
    segmentCounts = original.segmentCounts.clone();
    histories = Arrays.copyOf(original.histories, segments.getCount() * ROW_LENGTH);
  }

  void addLoads(SegmentLoads loads) {
    loads.forEach((bytes, offset, length, probeCount, spreadCount) -> {
      hasNewProbes |= probeCount > 0;
      int row = findOrAddRow(bytes, offset, length);
      if (row >= 0) {
        histories[row + NEW_COUNT] += Math.max(0, probeCount);
        histories[row + NEW_SPREAD_COUNT] += Math.max(0, Math.min(spreadCount, probeCount));
      }
    });
  }

  /** Returns a negative number if the name is invalid or there is no room for it. */
  private int findOrAddRow(byte[] bytes, int offset, int length) {
    int index = segments.findName(bytes, offset, length);
    if (index == NOT_FOUND
        && segments.getCount() < maxSegmentCount
        && SegmentNames.isValid(new String(bytes, offset, length, US_ASCII))) {
      index = segments.addName(bytes, offset, length);
      if (index * ROW_LENGTH == histories.length) {
        histories = Arrays.copyOf(histories, (index + 1 + index / 4) * ROW_LENGTH);
      }
      System.arraycopy(emptyHistory, 0, histories, index * ROW_LENGTH, ROW_LENGTH);
    }
    return index * ROW_LENGTH;
  }

  /** Continues from an earlier planner's estimate. */
  private void restoreRate(SegmentRate rate) {
    byte[] name = rate.segment().getBytes(US_ASCII);
    int row = findOrAddRow(name, 0, name.length);
    if (row < 0) {
      return;
    }
    for (int window = 0; window <= LONGEST; window += WINDOW_LENGTH) {
      float exposure =
          Math.clamp(rate.exposureSeconds(), 1, WINDOW_SECONDS[window / WINDOW_LENGTH]);
      histories[row + window + COUNT] = rate.probeRate() * exposure;
      histories[row + window + SPREAD_COUNT] = rate.spreadRate() * exposure;
      histories[row + window + EXPOSURE] = exposure;
      emptyHistory[window + EXPOSURE] = Math.max(emptyHistory[window + EXPOSURE], exposure);
    }
    histories[row + ANNOUNCED_RATE] = rate.probeRate();
    histories[row + SAVE_COUNT] = Float.NEGATIVE_INFINITY;
    totalRate += rate.probeRate();
  }

  /**
   * Ends an interval, and returns the rates that have changed by a factor of two. An interval with
   * no probe at all does not count, so that an outage erases no history.
   */
  List<SegmentRate> endInterval(float seconds) {
    List<SegmentRate> changes = new ArrayList<>();
    if (!hasNewProbes) {
      return changes;
    }
    hasNewProbes = false;
    hasChangedSinceSave = true;
    float[] decays = new float[WINDOW_SECONDS.length];
    for (int i = 0; i < decays.length; i++) {
      decays[i] = (float) Math.exp(-seconds / WINDOW_SECONDS[i]);
    }
    advanceHistory(emptyHistory, 0, seconds, decays);
    totalRate = 0;
    Arrays.fill(segmentCounts, 0);
    for (int row = 0; row < segments.getCount() * ROW_LENGTH; row += ROW_LENGTH) {
      advanceHistory(histories, row, seconds, decays);
      restartIfContradicted(row);
      float rate = getRate(row);
      totalRate += rate;
      segmentCounts[Math.min(3, Math.round(histories[row + LONGEST + COUNT]))]++;
      float higher = Math.max(rate, histories[row + ANNOUNCED_RATE]);
      if (higher > 2 * Math.min(rate, histories[row + ANNOUNCED_RATE])
          && higher * histories[row + LONGEST + EXPOSURE] >= MIN_SIGNIFICANT_COUNT) {
        histories[row + ANNOUNCED_RATE] = rate;
        changes.add(toRate(row));
      }
    }
    if (segments.getCount() >= maxSegmentCount) {
      removeColdestSegments();
    }
    return changes;
  }

  double getTotalRate() {
    return totalRate;
  }

  /** Returns the time that the estimates cover, including that of restored ones. */
  float getExposureSeconds() {
    return emptyHistory[LONGEST + EXPOSURE];
  }

  boolean hasChangedSinceSave() {
    return hasChangedSinceSave;
  }

  void recordSaveStart() {
    emptyHistory[SAVE_COUNT]++;
    hasChangedSinceSave = false;
  }

  /** Returns the rates, highest first, of the segments that the last complete save may lack. */
  List<SegmentRate> listUnsavedRates() {
    return selectRates(row -> histories[row + SAVE_COUNT] >= emptyHistory[SAVE_COUNT] - 1);
  }

  /** Returns the rates of at least {@code minRate}, highest first. */
  List<SegmentRate> listRates(double minRate) {
    return selectRates(row -> getRate(row) >= minRate);
  }

  /**
   * Returns the rates of the probed segments, highest first, and then {@link #listUnprobedRates}.
   * It is a view, because the rates as objects would double the heap of this copy.
   */
  List<SegmentRate> listRatesToSave(Stream<String> names) {
    long[] sortKeys =
        streamRows()
            .filter(row -> getRate(row) > 0)
            .mapToLong(row -> ((long) -Float.floatToIntBits(toRate(row).probeRate()) << 32) | row)
            .sorted()
            .toArray();
    List<SegmentRate> unprobed = listUnprobedRates(names);
    return new AbstractList<>() {
      @Override
      public SegmentRate get(int index) {
        return index < sortKeys.length
            ? toRate((int) sortKeys[index])
            : unprobed.get(index - sortKeys.length);
      }

      @Override
      public int size() {
        return sortKeys.length + unprobed.size();
      }
    };
  }

  private List<SegmentRate> selectRates(IntPredicate rowFilter) {
    return streamRows()
        .filter(rowFilter)
        .mapToObj(this::toRate)
        .sorted(Comparator.comparingDouble(SegmentRate::probeRate).reversed())
        .toList();
  }

  private IntStream streamRows() {
    return IntStream.range(0, segments.getCount()).map(index -> index * ROW_LENGTH);
  }

  /**
   * Returns the Good-Turing rate of each of {@code names} that has had no probe: together they have
   * the rate of the segments with one probe. The list is empty unless such a segment is likely to
   * be probed soon, as in a young fleet whose traffic reaches most of the catalog.
   */
  List<SegmentRate> listUnprobedRates(Stream<String> names) {
    long singletonCount = segmentCounts[1];
    if (singletonCount < MIN_SIGNIFICANT_COUNT) {
      return List.of();
    }
    long maxCount =
        Math.min(
            MAX_UNPROBED_PER_SINGLETON * singletonCount,
            (long) maxSegmentCount - segments.getCount());
    List<String> unprobed =
        names
            .filter(
                name -> segments.findName(name.getBytes(US_ASCII), 0, name.length()) == NOT_FOUND)
            .limit(maxCount + 1)
            .toList();
    float exposure = Math.max(1, getExposureSeconds());
    float rate = Math.min(1, (float) singletonCount / unprobed.size()) / exposure;
    return unprobed.size() > maxCount
        ? List.of()
        : unprobed.stream().map(segment -> new SegmentRate(segment, rate, rate, exposure)).toList();
  }

  private static void advanceHistory(float[] fields, int row, float seconds, float[] decays) {
    for (int i = 0, window = row; i < decays.length; i++, window += WINDOW_LENGTH) {
      fields[window + COUNT] =
          decayCount(fields[window + COUNT], decays[i]) + fields[row + NEW_COUNT];
      fields[window + SPREAD_COUNT] =
          decayCount(fields[window + SPREAD_COUNT], decays[i]) + fields[row + NEW_SPREAD_COUNT];
      fields[window + EXPOSURE] = fields[window + EXPOSURE] * decays[i] + seconds;
    }
    fields[row + NEW_COUNT] = 0;
    fields[row + NEW_SPREAD_COUNT] = 0;
  }

  /** Rounds a negligible count to zero, because arithmetic on subnormal numbers is slow. */
  private static float decayCount(float count, float decay) {
    return count < 1e-3f ? 0 : count * decay;
  }

  private void restartIfContradicted(int row) {
    float rate = getRate(row);
    for (int window = row; window < row + LONGEST; window += WINDOW_LENGTH) {
      float expectedCount = rate * histories[window + EXPOSURE];
      float lower = Math.min(expectedCount, histories[window + COUNT]);
      float higher = Math.max(expectedCount, histories[window + COUNT]);
      if (higher > CONTRADICTION_FACTOR * (lower + 2)) {
        for (int longer = window + WINDOW_LENGTH;
            longer <= row + LONGEST;
            longer += WINDOW_LENGTH) {
          System.arraycopy(histories, window, histories, longer, WINDOW_LENGTH);
        }
        return;
      }
    }
  }

  private void removeColdestSegments() {
    double[] rates = streamRows().mapToDouble(this::getRate).sorted().toArray();
    int[] indexes =
        IntStream.range(0, rates.length)
            .filter(index -> getRate(index * ROW_LENGTH) > rates[rates.length / 10])
            .toArray();
    for (int i = 0; i < indexes.length; i++) {
      System.arraycopy(histories, indexes[i] * ROW_LENGTH, histories, i * ROW_LENGTH, ROW_LENGTH);
    }
    segments.retainNames(indexes);
  }

  private float getRate(int row) {
    return histories[row + LONGEST + COUNT] / Math.max(1, histories[row + LONGEST + EXPOSURE]);
  }

  /** A single probe gets the Good-Turing rate, which is low if few segments get a second one. */
  private SegmentRate toRate(int row) {
    float factor =
        histories[row + LONGEST + COUNT] < 1.5f
            ? Math.min(1, (2f * segmentCounts[2] + 1) / (segmentCounts[1] + 1))
            : 1;
    float exposure = Math.max(1, histories[row + LONGEST + EXPOSURE]);
    return new SegmentRate(
        segments.getName(row / ROW_LENGTH),
        factor * getRate(row),
        factor * histories[row + LONGEST + SPREAD_COUNT] / exposure,
        exposure);
  }
}
