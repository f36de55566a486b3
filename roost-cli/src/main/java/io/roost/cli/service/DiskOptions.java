package io.roost.cli.service;

import io.roost.cache.disk.DiskSettings;
import io.roost.cli.options.Sizes;
import io.roost.protocol.Arguments;
import io.roost.query.memory.MemoryPlan;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * The options of a reader's disk tier, which turns a store read of 20-80 ms into a local read of
 * 0.1 ms and keeps a reader's data over a restart. It is off by default only because it needs a
 * directory. Turn it on whenever the reader has an SSD. See journal/decisions/disk-tier.md.
 */
final class DiskOptions {
  private static final String DEFAULT_WRITE_RATE = "64MiB";

  /** The tier's index may take one part in this many of the heap. */
  private static final int INDEX_HEAP_DIVISOR = 16;

  /** Its table of blocks may take one part in this many of what the JVM leaves. */
  private static final int TABLE_MEMORY_DIVISOR = 5;

  @Option(
      names = "--disk-cache",
      paramLabel = "DIR",
      description =
          "Keep this reader's share of the data in a disposable directory on a local disk. Needs --disk-limit.")
  private @Nullable Path directory;

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      description = "The limit on the space that --disk-cache uses, such as 32GiB.")
  private @Nullable String limit;

  @Option(
      names = "--disk-write-rate",
      paramLabel = "SIZE",
      description =
          "The limit on writes to --disk-cache per second. Default: " + DEFAULT_WRITE_RATE + ".")
  private @Nullable String writeRate;

  /** Returns null if the tier is off. */
  @Nullable DiskSettings createSettings(MemoryPlan memory) {
    if (directory == null && limit == null && writeRate == null) {
      return null;
    }
    if (directory == null || directory.toString().isEmpty() || limit == null) {
      throw Arguments.createError("A disk cache needs both --disk-cache DIR and --disk-limit SIZE");
    }
    long limitBytes = Sizes.parseSize("--disk-limit", limit);
    long maxLimitBytes =
        DiskSettings.getMaxLimitBytes(
            (memory.limitBytes() - memory.heapBytes() - memory.runtimeBytes())
                / TABLE_MEMORY_DIVISOR);
    if (limitBytes > maxLimitBytes) {
      LoggerFactory.getLogger(DiskOptions.class)
          .warn(
              "The disk cache uses only {} GiB of --disk-limit {}, because a larger index needs a higher --memory-limit.",
              maxLimitBytes >> 30,
              limit);
    }
    return new DiskSettings(
        directory,
        Math.min(limitBytes, maxLimitBytes),
        Sizes.parseSize(
            "--disk-write-rate", Objects.requireNonNullElse(writeRate, DEFAULT_WRITE_RATE)),
        memory.heapBytes() / INDEX_HEAP_DIVISOR);
  }
}
