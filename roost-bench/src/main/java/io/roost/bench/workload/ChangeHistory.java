package io.roost.bench.workload;

import io.roost.protocol.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The changes that lead from version 1 of a segment to each later version. They are generated on
 * demand from a seed, in version order, so every process computes the same ones. Half only add ids,
 * a fifth only remove ids, and the rest do both. No id changes twice. Thread-safe.
 */
final class ChangeHistory {
  /** Bounds the work for an answer that names a version that was never published. */
  private static final long MAX_VERSION = 100_000;

  private static final int MAX_IDS_PER_DIRECTION = 8;
  private static final int MAX_SAMPLE_COUNT = 1_000;
  private static final double ADDITION_SHARE = 0.5;
  private static final double REMOVAL_SHARE = 0.2;

  private final SyntheticSegment segment;
  private final long seed;
  private final Map<Long, Integer> versionsByChangedId = new ConcurrentHashMap<>();

  /** The change of version {@code index + 2}. Guarded by {@code this}. */
  private final List<Change> changes = new ArrayList<>();

  private volatile int latestVersion = 1;

  ChangeHistory(SyntheticSegment segment, long seed) {
    this.segment = segment;
    this.seed = seed;
  }

  /** Returns whether {@code id} has the opposite membership in {@code version} and in version 1. */
  boolean isInverted(long version, long id) {
    if (version > latestVersion) {
      generateChanges(version);
    }
    Integer changeVersion = versionsByChangedId.get(id);
    return changeVersion != null && changeVersion <= version;
  }

  synchronized Change getChange(long version) {
    generateChanges(version);
    return changes.get((int) version - 2);
  }

  private synchronized void generateChanges(long lastVersion) {
    Arguments.checkRange("version of " + segment, lastVersion, 2, MAX_VERSION);
    while (latestVersion < lastVersion) {
      int version = latestVersion + 1;
      changes.add(generateChange(version));
      latestVersion = version;
    }
  }

  /** A version adds ids if it finds none to remove. The lowest member stays, so none is empty. */
  private Change generateChange(int version) {
    var random = new SplittableRandom(Hashing.computeHash(seed, version));
    double choice = random.nextDouble();
    long[] removedIds =
        choice < ADDITION_SHARE || segment.getCardinality() == 1
            ? new long[0]
            : claimIds(
                random.longs(MAX_SAMPLE_COUNT, 1, segment.getCardinality()).map(segment::getMember),
                version);
    if (removedIds.length > 0 && choice < ADDITION_SHARE + REMOVAL_SHARE) {
      return new Change(new long[0], removedIds);
    }
    LongStream nonMembers =
        random
            .doubles(MAX_SAMPLE_COUNT)
            .mapToLong(segment.getIdSpace()::getIdAt)
            .filter(id -> !segment.contains(1, id));
    return new Change(claimIds(nonMembers, version), removedIds);
  }

  private long[] claimIds(LongStream candidates, int version) {
    return candidates
        .filter(id -> versionsByChangedId.putIfAbsent(id, version) == null)
        .limit(MAX_IDS_PER_DIRECTION)
        .toArray();
  }
}
