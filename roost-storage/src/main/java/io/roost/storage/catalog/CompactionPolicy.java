package io.roost.storage.catalog;

import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.ChangeLog;
import io.roost.storage.metadata.ChangeLog.Change;
import io.roost.storage.metadata.SnapshotReference;
import java.util.List;

/**
 * Keeps the head small, since every reader fetches it after every change. These decisions use
 * unsynchronized wall clocks and affect only cost, never correctness.
 */
final class CompactionPolicy {
  /** At 600 publishes an hour, a reader can miss six minutes without reading the snapshot. */
  private static final int MIN_KEPT_CHANGE_COUNT = 64;

  /** Ten poll intervals, so that a bulk load sends no polling reader to the snapshot. */
  private static final int MIN_KEPT_SECONDS = 5;

  /** Bounds the head if an announcer's clock is ahead. */
  private static final int MAX_KEPT_CHANGE_COUNT = 16_384;

  private static final int STEADY_CHANGE_COUNT = 128;
  private static final int STEADY_AGE_SECONDS = 60;
  private static final int BULK_CHANGE_COUNT = 2048;

  /** Bounds the entries that a bulk load rewrites per announcement. */
  private static final int MAX_WRITE_AMPLIFICATION = 64;

  private CompactionPolicy() {}

  /** Returns whether the changes since the snapshot, if there is one, justify a new snapshot. */
  static boolean isSnapshotDue(CatalogHead head, long epochSecond) {
    SnapshotReference snapshot = head.snapshot();
    if (snapshot == null) {
      return false;
    }
    List<Change> changes = head.log().getChangesAfter(snapshot.sequence());
    long ageSeconds = changes.isEmpty() ? 0 : epochSecond - changes.getFirst().epochSecond();

    return changes.size()
        >= (ageSeconds >= STEADY_AGE_SECONDS
            ? STEADY_CHANGE_COUNT
            : Math.max(BULK_CHANGE_COUNT, snapshot.entryCount() / MAX_WRITE_AMPLIFICATION));
  }

  /** Drops the old changes that the snapshot covers. */
  static CatalogHead trimLog(CatalogHead head, long epochSecond) {
    SnapshotReference snapshot = head.snapshot();
    if (snapshot == null) {
      return head;
    }
    ChangeLog log = head.log();
    long baseSequence = log.baseSequence();
    for (Change change : log.changes()) {
      long keptCount = log.getSequence() - baseSequence;
      boolean isRecent = epochSecond - change.epochSecond() <= MIN_KEPT_SECONDS;
      if (baseSequence == snapshot.sequence()
          || keptCount <= (isRecent ? MAX_KEPT_CHANGE_COUNT : MIN_KEPT_CHANGE_COUNT)) {
        break;
      }
      baseSequence++;
    }
    return head.withLog(log.withBaseSequence(baseSequence));
  }
}
