package io.roost.bench.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Computes the expected answer of a count. It counts each intersection once, on version 1, and
 * corrects the result for the ids that later versions change. Thread-safe.
 */
public final class CountOracle {
  private static final Comparator<SyntheticSegment> CHEAPEST_FIRST =
      Comparator.<SyntheticSegment>comparingLong(SyntheticSegment::getCardinality)
          .thenComparing(SyntheticSegment::getName);

  private final Map<List<SyntheticSegment>, Long> intersectionCounts = new ConcurrentHashMap<>();

  /** Returns the cardinality of {@code query} on {@code versions}, one per operand. */
  public long computeCount(Query query, long[] versions) {
    if (query.isUnion()) {
      return countUnion(query, versions);
    }
    List<SyntheticSegment> operands = query.operands();
    long count = countIntersection(operands);
    if (query.excludedCount() == 1) {
      count = countIntersection(operands.subList(0, operands.size() - 1)) - count;
    }
    long[] initialVersions = new long[operands.size()];
    Arrays.fill(initialVersions, 1);
    return count
        + IntStream.range(0, operands.size())
            .mapToObj(index -> operands.get(index).getChangedIds(versions[index]))
            .flatMapToLong(Arrays::stream)
            .distinct()
            .map(id ->
                Boolean.compare(query.contains(versions, id), query.contains(initialVersions, id)))
            .sum();
  }

  private static long countUnion(Query query, long[] versions) {
    var result = new RoaringBitmap();
    for (int index = 0; index < versions.length; index++) {
      RoaringBitmap operand =
          RoaringBitmaps.createBitmap(query.operands().get(index), versions[index]);
      if (query.isExcluded(index)) {
        result.andNot(operand);
      } else {
        result.or(operand);
      }
    }
    return result.getLongCardinality();
  }

  /** Counts outside the map's locks, which would block the threads that count other operands. */
  private long countIntersection(List<SyntheticSegment> operands) {
    List<SyntheticSegment> sorted = operands.stream().sorted(CHEAPEST_FIRST).toList();
    Long knownCount = intersectionCounts.get(sorted);
    if (knownCount != null) {
      return knownCount;
    }
    var counter = new IntersectionCounter(sorted.subList(1, sorted.size()));
    sorted.getFirst().visitChunks(1, counter);
    intersectionCounts.put(sorted, counter.count);
    return counter.count;
  }

  /** Counts the visited ids that version 1 of every filter contains. */
  private static final class IntersectionCounter implements ChunkVisitor {
    private final List<SyntheticSegment> filters;
    private final boolean allFiltersDense;
    private final long[] filterWords = new long[WORDS_PER_CHUNK];
    private long count;

    IntersectionCounter(List<SyntheticSegment> filters) {
      this.filters = filters;
      allFiltersDense = filters.stream().allMatch(SyntheticSegment::isDense);
    }

    @Override
    public void visitValues(int key, char[] values, int valueCount) {
      for (int index = 0; index < valueCount; index++) {
        countId(key, values[index]);
      }
    }

    @Override
    public void visitWords(int key, long[] words) {
      if (allFiltersDense) {
        for (SyntheticSegment filter : filters) {
          filter.fillChunk(key, filterWords);
          Arrays.setAll(words, index -> words[index] & filterWords[index]);
        }
        count += Arrays.stream(words).map(Long::bitCount).sum();
        return;
      }
      for (int index = 0; index < WORDS_PER_CHUNK; index++) {
        for (long word = words[index]; word != 0; word &= word - 1) {
          countId(key, index * Long.SIZE + Long.numberOfTrailingZeros(word));
        }
      }
    }

    private void countId(int key, int value) {
      for (SyntheticSegment filter : filters) {
        if (!filter.contains(1, ((long) key << 16) | value)) {
          return;
        }
      }
      count++;
    }
  }
}
