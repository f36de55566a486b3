package io.roost.storage.metadata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.LongStream;

/**
 * The version numbers that a segment skipped after restores of the store. Any of them may have been
 * acknowledged before the restore, so none is used again.
 *
 * <p>Invariant: a gap ends directly before a {@linkplain #computeFloor floor}, which is the first
 * number of a block of {@link #BLOCK_LENGTH}. So two numbers of one block have no gap between them,
 * unless the first is in it.
 *
 * @param ranges ascending, and neither overlapping nor adjacent
 */
public record VersionGaps(List<Range> ranges) {
  public static final VersionGaps NONE = new VersionGaps(List.of());

  private static final long BLOCK_LENGTH = 1_000_000;

  /** No segment reaches this number without a gap. */
  private static final long MIN_FLOOR = BLOCK_LENGTH * BLOCK_LENGTH + 1;

  /** The period after which floors repeat while an earlier floor is ahead of the clock. */
  private static final long OFFSET_PERIOD_SECONDS = 100_000;

  /** Both bounds are inclusive. */
  public record Range(long firstVersion, long lastVersion) {}

  public VersionGaps {
    ranges = List.copyOf(ranges);
  }

  /**
   * Returns the lowest number for versions after a restore at {@code epochSecond}. It exceeds every
   * number in use before that time, also after restores that the backup does not record, and stays
   * below 2^53 until the year 2255.
   */
  public static long computeFloor(long epochSecond, long previousFloor) {
    long floor = Math.max(MIN_FLOOR, epochSecond * BLOCK_LENGTH + 1);
    // Two restores of one backup need different floors, also if its floor is ahead of the clock.
    return floor > previousFloor
        ? floor
        : previousFloor + (1 + epochSecond % OFFSET_PERIOD_SECONDS) * BLOCK_LENGTH;
  }

  /** Returns the lowest number from which no gap can precede {@code version}. */
  public static long getContiguousStart(long version) {
    return version < MIN_FLOOR ? 1 : version - (version - 1) % BLOCK_LENGTH;
  }

  /**
   * Returns false if a segment at {@code currentVersion} cannot have skipped {@code version}, which
   * is at most that, or 0 for none.
   */
  public static boolean mayBeSkipped(long version, long currentVersion) {
    return version > 0 && version < getContiguousStart(currentVersion);
  }

  public boolean containsVersion(long version) {
    return roundDown(version) != version;
  }

  /** Returns the highest number up to {@code version} that is in no gap. It may be 0. */
  public long roundDown(long version) {
    for (Range range : ranges) {
      if (range.firstVersion <= version && version <= range.lastVersion) {
        return range.firstVersion - 1;
      }
    }
    return version;
  }

  /** Returns the first number of the gap that contains {@code version}, or else {@code version}. */
  public long roundToGapStart(long version) {
    return containsVersion(version) ? roundDown(version) + 1 : version;
  }

  /** Returns the lowest number from {@code version} on that is in no gap. */
  public long roundUp(long version) {
    for (Range range : ranges) {
      if (range.firstVersion <= version && version <= range.lastVersion) {
        return range.lastVersion + 1;
      }
    }
    return version;
  }

  public long getSuccessor(long version) {
    return roundUp(version + 1);
  }

  public long getPredecessor(long version) {
    return roundDown(version - 1);
  }

  /** Returns the ascending numbers after {@code startVersion} and up to {@code lastVersion}. */
  public LongStream streamVersions(long startVersion, long lastVersion) {
    return LongStream.iterate(
        getSuccessor(startVersion), version -> version <= lastVersion, this::getSuccessor);
  }

  /** Returns the length of {@link #streamVersions}, if {@code lastVersion} is not lower. */
  public long countVersions(long startVersion, long lastVersion) {
    long count = lastVersion - startVersion;
    for (Range range : ranges) {
      count -=
          Math.max(
              0,
              Math.min(lastVersion, range.lastVersion)
                  - Math.max(startVersion, range.firstVersion - 1));
    }
    return count;
  }

  /** Returns gaps in which the successor of {@code version} is at least {@code floor}. */
  public VersionGaps withFloor(long version, long floor) {
    if (getSuccessor(version) >= floor) {
      return this;
    }
    var added = new Range(roundDown(version) + 1, roundUp(floor) - 1);
    List<Range> merged = new ArrayList<>(ranges);
    merged.removeIf(range ->
        range.firstVersion >= added.firstVersion && range.lastVersion <= added.lastVersion);
    merged.add(added);
    merged.sort(Comparator.comparingLong(Range::firstVersion));
    return new VersionGaps(merged);
  }

  /** Adds the gaps between {@code usedVersions} that were lost with a pointer and its settings. */
  public VersionGaps withInferredGaps(SortedSet<Long> usedVersions) {
    VersionGaps gaps = this;
    long previousVersion = 0;
    for (long version : usedVersions) {
      if (!gaps.containsVersion(version)) {
        gaps = gaps.withFloor(previousVersion, getContiguousStart(version));
        previousVersion = version;
      }
    }
    return gaps;
  }

  void write(RecordEncoder encoder) {
    encoder.writeVarint(ranges.size());
    for (Range range : ranges) {
      encoder.writeVarint(range.firstVersion);
      encoder.writeVarint(range.lastVersion);
    }
  }

  static VersionGaps read(RecordDecoder decoder) {
    List<Range> ranges = new ArrayList<>();
    for (int remaining = decoder.readCount(); remaining > 0; remaining--) {
      ranges.add(new Range(decoder.readVarint(), decoder.readVarint()));
    }
    return new VersionGaps(ranges);
  }
}
