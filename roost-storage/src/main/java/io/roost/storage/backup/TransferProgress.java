package io.roost.storage.backup;

import java.util.concurrent.atomic.AtomicLong;

/** The counters of a backup or restore, which another thread may read while it runs. */
public final class TransferProgress {
  final AtomicLong segmentCount = new AtomicLong();
  final AtomicLong finishedCount = new AtomicLong();
  final AtomicLong writtenBytes = new AtomicLong();

  /** Returns 0 until the segments have been listed. */
  public long getSegmentCount() {
    return segmentCount.get();
  }

  public long getFinishedCount() {
    return finishedCount.get();
  }

  public long getWrittenBytes() {
    return writtenBytes.get();
  }
}
