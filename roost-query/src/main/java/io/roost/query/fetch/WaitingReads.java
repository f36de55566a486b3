package io.roost.query.fetch;

import static java.util.Objects.requireNonNull;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.StoreReadQueue.Read;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Queued reads in start order, indexed by priority and counted by rank. Not thread-safe. */
final class WaitingReads<T> {
  private final Map<Priority, NavigableSet<Read<T>>> readsByPriority =
      new EnumMap<>(Priority.class);
  private final int[] countsByRank = new int[Read.MAX_RANK + 1];

  WaitingReads() {
    for (Priority priority : Priority.values()) {
      readsByPriority.put(priority, new TreeSet<>(Read.START_ORDER));
    }
  }

  void addRead(Read<T> read) {
    getReads(read.priority).add(read);
    countsByRank[read.rank]++;
    read.container = this;
  }

  void removeRead(Read<T> read) {
    getReads(read.priority).remove(read);
    countsByRank[read.rank]--;
    read.container = null;
  }

  @Nullable Read<T> findFirst(Priority priority) {
    NavigableSet<Read<T>> reads = getReads(priority);
    return reads.isEmpty() ? null : reads.first();
  }

  /** Estimates the reads before a new one, whose priority gets one in {@code shareDivisor}. */
  int countPrecedingReads(Read<T> read, int shareDivisor) {
    int count = 0;
    for (int rank = read.rank; rank <= Read.MAX_RANK; rank++) {
      count += countsByRank[rank];
    }
    return read.priority == Priority.PREFETCH
        ? count
        : Math.min(count, shareDivisor * getReads(read.priority).size());
  }

  boolean isEmpty() {
    return readsByPriority.values().stream().allMatch(NavigableSet::isEmpty);
  }

  private NavigableSet<Read<T>> getReads(Priority priority) {
    return requireNonNull(readsByPriority.get(priority));
  }
}
