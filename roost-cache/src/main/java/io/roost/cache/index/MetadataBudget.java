package io.roost.cache.index;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that version records and cached directories share. Thread-safe.
 *
 * <p>A miss needs a record whatever the budget, so its directory read reserves one. Whole tables,
 * imported pages and cached directories are optional, and get only what is left.
 */
public final class MetadataBudget {
  /** A version's record with the table entries of one miss. */
  private static final int MIN_RECORD_BYTES = 1024;

  /** One part in this many of the budget may hold whole directories. */
  private static final int DIRECTORY_DIVISOR = 10;

  private volatile long limitBytes;
  private final AtomicLong recordBytes = new AtomicLong();
  private volatile long directoryBytes;
  private volatile long reservedBytes;

  public MetadataBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getUsedBytes() {
    return recordBytes.get() + directoryBytes;
  }

  /** Returns whether the records exceed {@code share} of what the directories leave. */
  public boolean isAboveShare(double share) {
    return recordBytes.get() > share * (limitBytes - directoryBytes);
  }

  /** Returns the size that the cached directories may have now. */
  public long getDirectoryLimitBytes() {
    return Math.clamp(getFreeBytes() + directoryBytes, 0, limitBytes / DIRECTORY_DIVISOR);
  }

  public void setDirectoryBytes(long byteCount) {
    directoryBytes = byteCount;
  }

  public void setDirectoryReadCount(long readCount) {
    // One more record is for the directory that has just arrived, or that was cached.
    reservedBytes = (readCount + 1) * MIN_RECORD_BYTES;
  }

  long getFreeBytes() {
    return limitBytes - getUsedBytes() - reservedBytes;
  }

  void addRecordBytes(long byteCount) {
    recordBytes.addAndGet(byteCount);
  }
}
