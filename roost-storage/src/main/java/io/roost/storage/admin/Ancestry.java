package io.roost.storage.admin;

import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The versions from which a segment's current one derives. Thread-safe; it makes no requests. */
final class Ancestry {
  /** The records that are not plain loads on their predecessor. */
  private final NavigableMap<Long, VersionRecord> records = new ConcurrentSkipListMap<>();

  /** Every record of the history must be added. A later one replaces that of the same version. */
  void addRecord(VersionRecord record) {
    if (!isLoad(record) || VersionKind.ROLLBACK.matchesRecord(record)) {
      records.put(record.version(), record);
    } else {
      records.remove(record.version());
    }
  }

  /**
   * Returns whether a load that counts as applied follows one whose load id is forgotten. A replay
   * of both would apply only the earlier one.
   */
  boolean hasLoadAfterGap(Pointer pointer) {
    boolean hasLaterLoad = false;
    long version = pointer.getVersion();
    for (var entry = records.floorEntry(version);
        entry != null;
        entry = records.floorEntry(version)) {
      VersionRecord record = entry.getValue();
      hasLaterLoad |= record.version() < version || isLoad(record);
      if (record.isReconstructed() && !record.isSkipped()) {
        return hasLaterLoad;
      }
      version =
          VersionKind.findRollbackTarget(record)
              .orElse(pointer.gaps().getPredecessor(record.version()));
    }
    return false;
  }

  private static boolean isLoad(VersionRecord record) {
    return !record.isReconstructed() && !record.isRepair();
  }
}
