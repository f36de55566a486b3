package io.roost.query.check;

import static java.util.stream.Collectors.toMap;

import io.roost.protocol.Expression;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the checks of several segments that needed a peer, so that the planner can give them
 * common replicas. Thread-safe; a check that races with {@link #drainCounts} may be lost.
 */
final class ForwardedCounts {
  static final int MAX_REPORTED_COUNT = 64;
  private static final int MAX_TRACKED_COUNT = 512;
  private static final int MAX_SEGMENT_COUNT = 16;

  private volatile Map<List<String>, Integer> counts = new ConcurrentHashMap<>();

  void recordCheck(Expression expression) {
    if (expression.getSegmentCount() < 2 || expression.getSegmentCount() > MAX_SEGMENT_COUNT) {
      return;
    }
    String[] names = new String[expression.getSegmentCount()];
    Arrays.setAll(names, expression::getSegment);
    List<String> key = List.of(names);
    Map<List<String>, Integer> current = counts;
    if (current.size() < MAX_TRACKED_COUNT || current.containsKey(key)) {
      current.merge(key, 1, Integer::sum);
    }
  }

  Map<List<String>, Integer> drainCounts() {
    Map<List<String>, Integer> drained = counts;
    counts = new ConcurrentHashMap<>();
    return drained.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_REPORTED_COUNT)
        .collect(toMap(Map.Entry::getKey, Map.Entry::getValue));
  }
}
