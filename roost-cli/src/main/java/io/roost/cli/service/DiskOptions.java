package io.roost.cli.service;

import io.roost.cache.disk.DiskSettings;
import io.roost.cli.options.Sizes;
import io.roost.protocol.Arguments;
import io.roost.query.memory.MemoryPlan;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of a reader's disk tier, which turns a store read of 20-80 ms into a local read. It
 * is off by default because it needs a directory. Turn it on if the reader has a local SSD and
 * misses matter. See journal/disk-tier.md.
 */
final class DiskOptions {
  private static final String DEFAULT_WRITE_RATE = "32MiB";

  /** The tier's index may take one part in this many of the heap. */
  private static final int INDEX_HEAP_DIVISOR = 32;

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
    return new DiskSettings(
        directory,
        Sizes.parseSize("--disk-limit", limit),
        Sizes.parseSize(
            "--disk-write-rate", Objects.requireNonNullElse(writeRate, DEFAULT_WRITE_RATE)),
        memory.heapBytes() / INDEX_HEAP_DIVISOR);
  }
}
