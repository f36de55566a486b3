package io.roost.storage.catalog;

import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.CatalogTail;
import io.roost.storage.metadata.ChangeLog;
import io.roost.storage.metadata.ChangeLog.Change;
import io.roost.storage.metadata.SnapshotReference;
import java.util.List;

/**
 * Bounds the head and its tail, which every reader fetches after every change. These decisions use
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

  /** Keeps the changes of this second and the last, which span at least two poll intervals. */
  static CatalogTail createTail(CatalogHead head, long epochSecond) {
    ChangeLog log = head.log();
    long oldCount =
        log.changes().stream().takeWhile(change -> change.epochSecond() < epochSecond - 1).count();
    long baseSequence =
        Math.min(log.baseSequence() + oldCount, log.getSequence() - MIN_KEPT_CHANGE_COUNT);
    return new CatalogTail(head.incarnation(), log.withBaseSequence(baseSequence));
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
