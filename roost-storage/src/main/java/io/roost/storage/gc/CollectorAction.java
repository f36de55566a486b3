package io.roost.storage.gc;

import io.roost.storage.store.ObjectSummary;

/**
 * One write of a collection.
 *
 * @param key the object that is written or deleted; for an action on a whole segment, the pointer
 * @param freedBytes the length of a deleted object
 */
public record CollectorAction(Kind kind, String key, long freedBytes) {
  /** What is done and why. */
  public enum Kind {
    REBUILD_CATALOG,
    COMPACT_CATALOG,
    RECORD_EVIDENCE,
    ANNOUNCE_POINTER,
    START_RETENTION,
    RESTART_RETENTION,
    /** No write: a deletion waits until monotonic clocks have measured the retention time. */
    AWAIT_RETENTION,
    FENCE_UPLOADS,
    FENCE_SNAPSHOTS,
    ABORT_UPLOAD,
    DELETE_EXPIRED_VERSION,
    DELETE_LOSING_UPLOAD,
    DELETE_FENCED_UPLOAD,
    /** One action for all the objects that a segment's update retention ends. */
    DELETE_UPDATE_IDS,
    EXPIRE_SEGMENT,
    DELETE_CHANGE_SET,
    DELETE_SNAPSHOT,
    DELETE_HINT,
    DELETE_MARK
  }

  CollectorAction(Kind kind, String key) {
    this(kind, key, 0);
  }

  CollectorAction(Kind kind, ObjectSummary deleted) {
    this(kind, deleted.key(), deleted.length());
  }
}
