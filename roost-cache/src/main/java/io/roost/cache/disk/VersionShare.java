package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.index.CachedVersion;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This reader's roles in one version, and what they are worth on disk. */
final class VersionShare {
  /** Ranks within a role. Two of them are a factor of 2 in hits per byte. */
  private static final int ROLE_RANK_COUNT = 128;

  /** The rank within a role of one hit per second and byte. */
  private static final int RANK_OF_ONE = 96;

  /** Added to every rate, so that segments without checks are ranked too, smallest first. */
  private static final double PRIOR_PROBE_RATE = 0.01;

  final SegmentVersion version;
  final ObjectId id;
  private final ObjectDescriptor object;
  private final SegmentRoles roles;
  private final int valueRank;

  VersionShare(SegmentVersion version, LocalAssignment assignment, RateTable rates) {
    this.version = version;
    id = ObjectId.of(version);
    object = version.object();
    roles = assignment.getRoles(version.segment(), version.chooseLayout());
    double hitsPerByte =
        (rates.getRate(id.segmentHash()) + PRIOR_PROBE_RATE)
            / roles
                .getTarget()
                .estimateCopyCount(object.length(), object.lastKey() - object.firstKey() + 1)
            / Math.max(DiskBlock.LENGTH, object.length());
    valueRank =
        Math.clamp(
            RANK_OF_ONE + Math.getExponent(hitsPerByte * hitsPerByte), 0, ROLE_RANK_COUNT - 1);
  }

  /**
   * Returns the order of loading and eviction. Every replica outranks every standby copy, which is
   * read only after a failure. What this reader no longer has a role in ranks last.
   */
  int getRank(Role role) {
    return switch (role) {
      case REPLICA -> 3 * ROLE_RANK_COUNT + valueRank;
      case STANDBY -> 2 * ROLE_RANK_COUNT + valueRank;
      case NONE -> valueRank;
    };
  }

  static boolean haveSameRole(int rank, int otherRank) {
    return rank / ROLE_RANK_COUNT == otherRank / ROLE_RANK_COUNT;
  }

  BlockRun rankRun(BlockRun run) {
    return run.withRank(
        getRank(
            run.holdsIds() && !CachedVersion.isReadWhole(version)
                ? getRole(BlockRun.getKey(run.firstPosition()), BlockRun.getKey(run.lastPosition()))
                : getStrongestRole()));
  }

  Role getStrongestRole() {
    return getRole(object.firstKey(), object.lastKey());
  }

  /** Returns the strongest role that lacks bytes on disk, or {@code NONE}. */
  Role findIncompleteRole(@Nullable StoredObject stored) {
    if (object.cardinality() == 0) {
      return Role.NONE;
    } else if (stored == null || !stored.holdsDirectory(object)) {
      return getStrongestRole();
    }
    Role incomplete = Role.NONE;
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

  private int getPartitionEnd(int key) {
    return Math.min(roles.getLastKey(key), object.lastKey());
  }

  private Role getRole(int firstKey, int lastKey) {
    return roles.getRole(
        Math.max(firstKey, object.firstKey()), Math.min(lastKey, object.lastKey()));
  }
}
