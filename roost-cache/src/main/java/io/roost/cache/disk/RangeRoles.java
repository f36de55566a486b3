package io.roost.cache.disk;

import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;

/**
 * This reader's role in each chunk key, for the segments that are placed by range without a rule.
 * It lets a sweep skip most of the catalog without allocating. Immutable.
 */
final class RangeRoles {
  private final Placement serving;
  private final Placement target;
  private final BitSet replicaKeys = new BitSet();
  private final BitSet heldKeys = new BitSet();

  RangeRoles(LocalAssignment assignment) {
    serving = assignment.getAssignment().serving();
    target = assignment.getAssignment().target();
    SegmentRoles roles = assignment.getRoles("", PartitionScheme.chooseLayout(1, 0, 0));
    for (int key = 0; key <= Character.MAX_VALUE; key = roles.getLastKey(key) + 1) {
      Role role = roles.getRole(key, key);
      replicaKeys.set(key, roles.getLastKey(key) + 1, role == Role.REPLICA);
      heldKeys.set(key, roles.getLastKey(key) + 1, role != Role.NONE);
    }
  }

  static boolean overlapsKeys(SegmentVersion version, BitSet keys) {
    int key = keys.nextSetBit(version.object().firstKey());
    return key >= 0 && key <= version.object().lastKey();
  }

  /** Returns whether these roles are those of {@code version}. */
  boolean appliesTo(SegmentVersion version) {
    return isPlacedByRange(version, serving) && isPlacedByRange(version, target);
  }

  boolean hasRole(SegmentVersion version) {
    return overlapsKeys(version, heldKeys);
  }

  /**
   * Returns the keys with another role in {@code other}, or all if it applies to other segments.
   */
  BitSet listChangedKeys(RangeRoles other) {
    var keys = (BitSet) replicaKeys.clone();
    keys.xor(other.replicaKeys);
    var changedHeldKeys = (BitSet) heldKeys.clone();
    changedHeldKeys.xor(other.heldKeys);
    keys.or(changedHeldKeys);
    for (int lastKey = 0; lastKey <= Character.MAX_VALUE; lastKey = 2 * lastKey + 1) {
      int layout = PartitionScheme.chooseLayout(1, 0, lastKey);
      if (isLocal(layout) != other.isLocal(layout)) {
        keys.set(0, Character.MAX_VALUE + 1);
      }
    }
    return keys;
  }

  private boolean isLocal(int layout) {
    return serving.topology().getScheme().isLocal(layout)
        && target.topology().getScheme().isLocal(layout);
  }

  private static boolean isPlacedByRange(SegmentVersion version, Placement placement) {
    return placement.topology().getScheme().isLocal(version.chooseLayout())
        && !placement.rules().containsKey(version.segment());
  }
}
