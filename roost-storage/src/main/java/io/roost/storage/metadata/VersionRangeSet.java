package io.roost.storage.metadata;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A set of version numbers, stored as maximal ranges. Not thread-safe. */
final class VersionRangeSet {
  /** By the first version of each range, its last. */
  private final NavigableMap<Long, Long> ranges = new TreeMap<>();

  /** Adds the numbers after {@code startVersion} and up to {@code lastVersion}. */
  void addRange(long startVersion, long lastVersion) {
    if (lastVersion <= startVersion) {
      return;
    }
    long firstVersion = findPreviousAbsent(startVersion) + 1;
    NavigableMap<Long, Long> merged = ranges.subMap(firstVersion, true, lastVersion + 1, true);
    long mergedLastVersion =
        merged.isEmpty() ? lastVersion : Math.max(lastVersion, merged.lastEntry().getValue());
    merged.clear();
    ranges.put(firstVersion, mergedLastVersion);
  }

  /** Returns the highest number up to {@code version} that the set lacks. */
  long findPreviousAbsent(long version) {
    Map.Entry<Long, Long> range = ranges.floorEntry(version);
    return range != null && range.getValue() >= version ? range.getKey() - 1 : version;
  }
}
