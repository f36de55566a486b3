package io.roost.cache.disk;

import io.roost.protocol.Arguments;
import java.nio.file.Path;

/**
 * The configuration of a {@link DiskTier}.
 *
 * @param limitBytes limits the disk space of the tier's files
 * @param indexBytes limits the heap of the index, and so the number of files
 */
public record DiskSettings(
    Path directory, long limitBytes, long writeBytesPerSecond, long indexBytes) {
  public DiskSettings {
    Arguments.checkRange("--disk-limit in MiB", limitBytes >> 20, 1, Integer.MAX_VALUE);
    Arguments.checkRange("--disk-write-rate in MiB", writeBytesPerSecond >> 20, 1, 1 << 20);
  }
}
