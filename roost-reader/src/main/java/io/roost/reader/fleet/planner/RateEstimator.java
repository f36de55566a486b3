package io.roost.reader.fleet.planner;

import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Estimates each segment's probes per second in the whole fleet. Not thread-safe.
 *
 * <p>A segment at the edge of the cache gets a probe every few seconds, and a campaign starts
 * within one. So probes are counted in windows of several lengths. The longest gives the rate, and
 * restarts from a shorter one that contradicts it.
 */
final class RateEstimator {
  /** The heap of one segment's history, its name, its map entry and its listed rate. */
  static final int SEGMENT_BYTES = 236;

  private static final float[] WINDOW_SECONDS = {2, 15, 120, 900};

  // A history is one array: three exponentially decayed fields per window, then four more.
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

  private static final float CONTRADICTION_FACTOR = 3;
  private static final float MIN_SIGNIFICANT_COUNT = 10;
  private static final int MAX_UNPROBED_PER_SINGLETON = 4;

  private final Map<String, float[]> histories = new HashMap<>();
  private final float[] emptyHistory = new float[SAVE_COUNT + 1];
  private final int maxSegmentCount;

  /** The segments with no, one, two and more probes in the longest window. */
  private final int[] segmentCounts = new int[4];

  private boolean hasNewProbes;
  private boolean hasChangedSinceSave;
  private double totalRate;

  RateEstimator(long heapBytes) {
    maxSegmentCount = (int) (heapBytes / SEGMENT_BYTES);
  }

  void addLoad(SegmentLoad load) {
    hasNewProbes |= load.probeCount() > 0;
    if (histories.size() < maxSegmentCount || histories.containsKey(load.segment())) {
      float[] history = histories.computeIfAbsent(load.segment(), _ -> emptyHistory.clone());
      history[NEW_COUNT] += Math.max(0, load.probeCount());
      history[NEW_SPREAD_COUNT] += Math.max(0, Math.min(load.spreadCount(), load.probeCount()));
    }
  }

  /** Continues from an earlier planner's estimate. */
  void restoreRate(SegmentRate rate) {
    float[] history = emptyHistory.clone();
    for (int window = 0; window <= LONGEST; window += WINDOW_LENGTH) {
      float exposure =
          Math.clamp(rate.exposureSeconds(), 1, WINDOW_SECONDS[window / WINDOW_LENGTH]);
      history[window + COUNT] = rate.probeRate() * exposure;
      history[window + SPREAD_COUNT] = rate.spreadRate() * exposure;
      history[window + EXPOSURE] = exposure;
      emptyHistory[window + EXPOSURE] = Math.max(emptyHistory[window + EXPOSURE], exposure);
    }
    history[ANNOUNCED_RATE] = rate.probeRate();
    history[SAVE_COUNT] = Float.NEGATIVE_INFINITY;
    if (histories.size() < maxSegmentCount) {
      histories.put(rate.segment(), history);
      totalRate += rate.probeRate();
    }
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
    advanceHistory(emptyHistory, seconds, decays);
    totalRate = 0;
    Arrays.fill(segmentCounts, 0);
    histories.forEach((segment, history) -> {
      advanceHistory(history, seconds, decays);
      restartIfContradicted(history);
      float rate = getRate(history);
      totalRate += rate;
      segmentCounts[Math.min(3, Math.round(history[LONGEST + COUNT]))]++;
      float higher = Math.max(rate, history[ANNOUNCED_RATE]);
      if (higher > 2 * Math.min(rate, history[ANNOUNCED_RATE])
          && higher * history[LONGEST + EXPOSURE] >= MIN_SIGNIFICANT_COUNT) {
        history[ANNOUNCED_RATE] = rate;
        changes.add(toRate(segment, history));
      }
    });
    if (histories.size() >= maxSegmentCount) {
      removeColdestSegments();
    }
    return changes;
  }

  double getTotalRate() {
    return totalRate;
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
    return selectRates(history -> history[SAVE_COUNT] >= emptyHistory[SAVE_COUNT] - 1);
  }

  /** Returns the rates of at least {@code minRate}, highest first. */
  List<SegmentRate> listRates(double minRate) {
    return selectRates(history -> getRate(history) >= minRate);
  }

  private List<SegmentRate> selectRates(Predicate<float[]> historyFilter) {
    return histories.entrySet().stream()
        .filter(entry -> historyFilter.test(entry.getValue()))
        .map(entry -> toRate(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingDouble(SegmentRate::probeRate).reversed())
        .toList();
  }

  /**
   * Returns the Good-Turing rate of each of {@code segments} that has had no probe: together they
   * have the rate of the segments with one probe. The list is empty unless such a segment is likely
   * to be probed soon, as in a young fleet whose traffic reaches most of the catalog.
   */
  List<SegmentRate> listUnprobedRates(Stream<String> segments) {
    long singletonCount = segmentCounts[1];
    if (singletonCount < MIN_SIGNIFICANT_COUNT) {
      return List.of();
    }
    long maxCount =
        Math.min(
            MAX_UNPROBED_PER_SINGLETON * singletonCount, (long) maxSegmentCount - histories.size());
    List<String> unprobed =
        segments.filter(segment -> !histories.containsKey(segment)).limit(maxCount + 1).toList();
    float exposure = Math.max(1, emptyHistory[LONGEST + EXPOSURE]);
    float rate = Math.min(1, (float) singletonCount / unprobed.size()) / exposure;
    return unprobed.size() > maxCount
        ? List.of()
        : unprobed.stream().map(segment -> new SegmentRate(segment, rate, rate, exposure)).toList();
  }

  private static void advanceHistory(float[] history, float seconds, float[] decays) {
    for (int window = 0; window <= LONGEST; window += WINDOW_LENGTH) {
      float decay = decays[window / WINDOW_LENGTH];
      history[window + COUNT] = decayCount(history[window + COUNT], decay) + history[NEW_COUNT];
      history[window + SPREAD_COUNT] =
          decayCount(history[window + SPREAD_COUNT], decay) + history[NEW_SPREAD_COUNT];
      history[window + EXPOSURE] = history[window + EXPOSURE] * decay + seconds;
    }
    history[NEW_COUNT] = 0;
    history[NEW_SPREAD_COUNT] = 0;
  }

  /** Rounds a negligible count to zero, because arithmetic on subnormal numbers is slow. */
  private static float decayCount(float count, float decay) {
    return count < 1e-3f ? 0 : count * decay;
  }

  private static void restartIfContradicted(float[] history) {
    for (int window = 0; window < LONGEST; window += WINDOW_LENGTH) {
      float expectedCount = getRate(history) * history[window + EXPOSURE];
      float lower = Math.min(expectedCount, history[window + COUNT]);
      float higher = Math.max(expectedCount, history[window + COUNT]);
      if (higher > CONTRADICTION_FACTOR * (lower + 2)) {
        for (int longer = window + WINDOW_LENGTH; longer <= LONGEST; longer += WINDOW_LENGTH) {
          System.arraycopy(history, window, history, longer, WINDOW_LENGTH);
        }
        return;
      }
    }
  }

  private void removeColdestSegments() {
    double[] rates = histories.values().stream().mapToDouble(RateEstimator::getRate).toArray();
    Arrays.sort(rates);
    histories.values().removeIf(history -> getRate(history) <= rates[rates.length / 10]);
  }

  private static float getRate(float[] history) {
    return history[LONGEST + COUNT] / Math.max(1, history[LONGEST + EXPOSURE]);
  }

  /** A single probe gets the Good-Turing rate, which is low if few segments get a second one. */
  private SegmentRate toRate(String segment, float[] history) {
    float factor =
        history[LONGEST + COUNT] < 1.5f
            ? Math.min(1, (2f * segmentCounts[2] + 1) / (segmentCounts[1] + 1))
            : 1;
    float exposure = Math.max(1, history[LONGEST + EXPOSURE]);
    return new SegmentRate(
        segment,
        factor * getRate(history),
        factor * history[LONGEST + SPREAD_COUNT] / exposure,
        exposure);
  }
}
