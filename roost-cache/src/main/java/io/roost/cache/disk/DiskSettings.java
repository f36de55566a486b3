package io.roost.cache.disk;

import io.roost.protocol.Arguments;
import java.nio.file.Path;

/**
 * The configuration of a {@link DiskTier}.
 *
 * @param limitBytes limits the disk space of the tier's files
 * @param indexBytes limits the heap of the index, and so the number of objects
 */
public record DiskSettings(
    Path directory, long limitBytes, long writeBytesPerSecond, long indexBytes) {
  /** The memory outside the heap for 2 MiB of buffers, six threads, classes and compiled code. */
  private static final long FIXED_OFF_HEAP_BYTES = 6 << 20;

  private static final long MAX_LIMIT_BYTES = 4L << 40;

  public DiskSettings {
    Arguments.checkRange("--disk-limit in MiB", limitBytes >> 20, 1, Integer.MAX_VALUE);
    Arguments.checkRange("--disk-write-rate in MiB", writeBytesPerSecond >> 20, 1, 1 << 20);
  }

  /** Returns the largest limit whose table of blocks takes at most {@code tableBytes} of memory. */
  public static long getMaxLimitBytes(long tableBytes) {
    return Math.min(MAX_LIMIT_BYTES, tableBytes / BlockTable.BYTES_PER_BLOCK * DiskBlock.LENGTH);
  }

  public long getOffHeapBytes() {
    return FIXED_OFF_HEAP_BYTES + (long) getMaxBlockCount() * BlockTable.BYTES_PER_BLOCK;
  }

  /** At least twice what the records of a full index take. */
  long getMaxLogBytes() {
    return Math.min(limitBytes / 32, limitBytes / 256 + 3 * indexBytes);
  }

  int getMaxBlockCount() {
    return Math.toIntExact((limitBytes - getMaxLogBytes()) / DiskBlock.LENGTH);
  }
}
