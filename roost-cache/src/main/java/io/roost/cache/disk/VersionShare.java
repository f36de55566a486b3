package io.roost.cache.disk;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.index.CachedVersion;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This reader's roles in one version, and what they are worth on disk. */
final class VersionShare {
  /** Two ranks are a factor of 2 in hits per byte. Data without a role has the lower half. */
  private static final int HALF_RANK_COUNT = 128;

  static final int RANK_COUNT = 2 * HALF_RANK_COUNT;

  /** The rank within a half of one hit per second and byte. */
  private static final int RANK_OF_ONE = 96;

  /** A standby copy is read only after a failure, and counts as this many times fewer hits. */
  private static final int STANDBY_DISCOUNT = 16;

  /**
   * Added to a replica's hits per second and byte, because a campaign may start on any segment. It
   * exceeds the value of any standby copy without checks.
   */
  private static final double PRIOR_REPLICA_VALUE = 1.0 / (4 << 20);

  /** Every replica has at least this rank. */
  static final int MIN_REPLICA_RANK = HALF_RANK_COUNT + convertToRank(PRIOR_REPLICA_VALUE);

  /** A shorter object frees too little to be worth more entries in the index. */
  private static final int MIN_DIVIDED_LENGTH = 3 * DiskBlock.LENGTH;

  /** Added to every rate, so that segments without checks are ranked too, smallest first. */
  private static final double PRIOR_PROBE_RATE = 0.01;

  final SegmentVersion version;
  final ObjectId id;
  private final ObjectDescriptor object;
  private final SegmentRoles roles;
  private final double hitRate;
  private final double hitsPerByte;

  VersionShare(SegmentVersion version, LocalAssignment assignment, RateTable rates) {
    this.version = version;
    id = ObjectId.of(version);
    object = version.object();
    roles = assignment.getRoles(version.segment(), version.chooseLayout());
    double copyCount =
        roles
            .getTarget()
            .estimateCopyCount(object.length(), object.lastKey() - object.firstKey() + 1);
    double probeRate = rates.getRate(id.segmentHash());
    hitRate = probeRate / copyCount;
    hitsPerByte =
        (probeRate + PRIOR_PROBE_RATE) / copyCount / Math.max(DiskBlock.LENGTH, object.length());
  }

  /** Returns the order of eviction. */
  int getRank(Role role) {
    return switch (role) {
      case REPLICA -> HALF_RANK_COUNT + convertToRank(hitsPerByte + PRIOR_REPLICA_VALUE);
      case STANDBY -> HALF_RANK_COUNT + convertToRank(hitsPerByte / STANDBY_DISCOUNT);
      case NONE -> convertToRank(hitsPerByte);
    };
  }

  /**
   * Returns the order of loading, which is at least {@link #getRank}. A small object costs one
   * request at any length, so its measured hits count as if it had one block.
   */
  int getLoadRank(Role role) {
    int rank = getRank(role);
    return role == Role.REPLICA && isSmall()
        ? Math.max(rank, HALF_RANK_COUNT + convertToRank(hitRate / DiskBlock.LENGTH))
        : rank;
  }

  /** Returns whether this reader reads the directory from the store for the others. */
  boolean isLoader() {
    return roles.listDirectorySources(object.firstKey(), object.lastKey(), _ -> true).isEmpty();
  }

  /** Returns whether the object is read and written whole. */
  boolean isSmall() {
    return CachedVersion.isReadWhole(version);
  }

  /**
   * Returns whether a disk that is nearly full keeps only the blocks in which this reader has a
   * role. It can then no longer restore the pages, which memory needs of a small object with many
   * checks.
   */
  boolean isDivisible() {
    return isSmall()
        && object.length() >= MIN_DIVIDED_LENGTH
        && getRank(Role.STANDBY) < MIN_REPLICA_RANK;
  }

  /** Adds {@code run} with its rank to {@code parts}, divided by role if space is scarce. */
  void rankRun(BlockRun run, BlockTable table, boolean isSpaceScarce, List<BlockRun> parts) {
    if (!isSpaceScarce || !run.holdsIds() || !isDivisible()) {
      parts.add(run.withRank(getRank(getRoleOfPositions(run.firstPosition(), run.lastPosition()))));
      return;
    }
    long partStart = run.firstPosition();
    Role partRole = null;
    for (long position = partStart, last; position <= run.lastPosition(); position = last + 1) {
      last = table.getLastPosition(run, position);
      Role role = getRoleOfPositions(position, last);
      if (partRole != null && role != partRole) {
        parts.add(table.clipRun(run, partStart, position - 1).withRank(getRank(partRole)));
        partStart = position;
      }
      partRole = role;
    }
    parts.add(
        table.clipRun(run, partStart, Long.MAX_VALUE).withRank(getRank(requireNonNull(partRole))));
  }

  /** Returns the role for which the positions of a block or a run are kept. */
  Role getRoleOfPositions(long firstPosition, long lastPosition) {
    boolean isKeptWhole = isSmall() && !isDivisible();
    return firstPosition < BlockRun.DIRECTORY_POSITION && !isKeptWhole
        ? getRole(BlockRun.getKey(firstPosition), BlockRun.getKey(lastPosition))
        : getDirectoryRole();
  }

  private Role getDirectoryRole() {
    return isDivisible() ? getWeakestRole() : getStrongestRole();
  }

  private Role getStrongestRole() {
    return getRole(object.firstKey(), object.lastKey());
  }

  /** Returns the strongest role that lacks bytes on disk, or {@code NONE}. */
  Role findIncompleteRole(@Nullable DiskObject stored) {
    if (object.cardinality() == 0) {
      return Role.NONE;
    } else if (stored == null) {
      return getStrongestRole();
    }
    Role incomplete = stored.holdsDirectory(object) ? Role.NONE : getDirectoryRole();
    for (int key = object.firstKey(); key <= object.lastKey(); key = roles.getLastKey(key) + 1) {
      Role role = roles.getRole(key, key);
      if (role.compareTo(incomplete) < 0 && !stored.holdsKeys(key, getPartitionEnd(key))) {
        incomplete = role;
      }
    }
    return incomplete;
  }

  /** Returns the chunk keys in which this reader has {@code weakestRole} or a stronger one. */
  BitSet listKeys(Role weakestRole) {
    var keys = new BitSet();
    for (int key = object.firstKey(); key <= object.lastKey(); key = roles.getLastKey(key) + 1) {
      if (roles.getRole(key, key).compareTo(weakestRole) <= 0) {
        keys.set(key, getPartitionEnd(key) + 1);
      }
    }
    return keys;
  }

  private Role getWeakestRole() {
    Role weakest = Role.REPLICA;
    for (int key = object.firstKey(); key <= object.lastKey(); key = roles.getLastKey(key) + 1) {
      Role role = roles.getRole(key, key);
      weakest = role.compareTo(weakest) > 0 ? role : weakest;
    }
    return weakest;
  }

  private static int convertToRank(double value) {
    return Math.clamp(RANK_OF_ONE + (long) Math.getExponent(value * value), 0, HALF_RANK_COUNT - 1);
  }

  private int getPartitionEnd(int key) {
    return Math.min(roles.getLastKey(key), object.lastKey());
  }

  /** Returns the strongest role in the chunks {@code firstKey..lastKey}. */
  Role getRole(int firstKey, int lastKey) {
    return roles.getRole(
        Math.max(firstKey, object.firstKey()), Math.min(lastKey, object.lastKey()));
  }
}
