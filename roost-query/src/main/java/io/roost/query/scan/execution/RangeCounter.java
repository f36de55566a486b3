package io.roost.query.scan.execution;

import io.roost.protocol.IdRange;
import io.roost.query.scan.plan.KeyPlan;
import java.util.List;

/** Counts the result ids in each of a list of ascending, disjoint ranges. */
final class RangeCounter implements LocalScan.ChunkVisitor, KeyPlan.StoredCountSink {
  private final List<IdRange> ranges;
  private final long[] counts;

  RangeCounter(List<IdRange> ranges) {
    this.ranges = ranges;
    this.counts = new long[ranges.size()];
  }

  @Override
  public boolean visitChunk(ResultChunk chunk) {
    int key = chunk.getKey();
    for (int i = findCeilingRange(key);
        i < counts.length && ranges.get(i).getFirstKey() <= key;
        i++) {
      counts[i] += chunk.countIds(ranges.get(i));
    }
    return true;
  }

  /** Adds the known count of the chunks {@code firstKey..lastKey} if one range covers them. */
  @Override
  public boolean tryAddCount(int firstKey, int lastKey, int count) {
    int index = findCeilingRange(firstKey);
    if (index == counts.length || !ranges.get(index).coversKeys(firstKey, lastKey)) {
      return false;
    }
    counts[index] += count;
    return true;
  }

  long[] getCounts() {
    return counts;
  }

  /** Returns the index of the first range that ends in or after the chunk {@code key}. */
  private int findCeilingRange(int key) {
    int start = 0;
    for (int length = counts.length; length > 0; length /= 2) {
      if (ranges.get(start + length / 2).getLastKey() < key) {
        start += length - length / 2;
      }
    }
    return start;
  }
}
