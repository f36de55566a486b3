package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.bench.local.ServerSettings;
import io.roost.bench.workload.Scale;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects the servers of a benchmark on this machine. */
final class BenchServerOptions {
  private static final int S3_READS_PER_SECOND = 5_500;
  private static final int S3_WRITES_PER_SECOND = 3_500;
  private static final int PARTITIONED_READS_PER_SECOND = 20_000;
  private static final int DEFAULT_WRITER_COUNT = 2;

  @Option(names = "--readers", paramLabel = "N", description = "Number of readers.")
  private @Nullable Integer readerCount;

  @Option(names = "--memory-limit", paramLabel = "SIZE", description = "Memory of each reader.")
  private @Nullable String memoryLimit;

  @Option(names = "--cache-limit", paramLabel = "SIZE", description = "Cache of each reader.")
  private @Nullable String cacheLimit;

  @Option(
      names = "--disk-limit",
      paramLabel = "SIZE",
      description =
          "Disk cache of each reader, in a temporary directory beside the store's data, or 0 for none. Default: the scale's.")
  private @Nullable String diskLimit;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description =
          "Number of writers, or 0 to publish from the driver. Default: 2 with --server-launcher, otherwise 0.")
  private @Nullable Integer writerCount;

  @Option(
      names = "--store-reads-per-reader",
      paramLabel = "N",
      description =
          "The store throttles above N GET/s times the number of readers. Default: the scale's limit.")
  private @Nullable Integer storeReadsPerReader;

  @Option(
      names = {"--server-launcher", "--reader-launcher"},
      paramLabel = "FILE",
      description =
          "The bin/roost of another build, which then runs the readers and the writers, and loads the data. Default: this one.")
  private Path launcher = LocalCluster.findLauncher();

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description =
          "Keeps the loaded dataset for later runs. Each run works on hard links to it, in a temporary directory beside it.")
  @Nullable Path dataDirectory;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Receives the report and the logs. Default: a temporary directory.")
  private @Nullable Path outputDirectory;

  ServerSettings createSettings(Scale scale) {
    List<String> readerOptions = new ArrayList<>();
    readerOptions.add(
        "--memory-limit="
            + requireNonNullElse(memoryLimit, formatSize(scale.getReaderMemoryBytes())));
    if (cacheLimit != null) {
      readerOptions.add("--cache-limit=" + cacheLimit);
    }
    if (diskLimit == null ? scale.getReaderDiskBytes() > 0 : !diskLimit.equals("0")) {
      readerOptions.add(
          "--disk-limit=" + requireNonNullElse(diskLimit, formatSize(scale.getReaderDiskBytes())));
    }
    int readers = requireNonNullElse(readerCount, scale.getReaderCount());
    Path absoluteLauncher = launcher.toAbsolutePath().normalize();
    boolean usesWriters = ServerSettings.isAnotherBuild(absoluteLauncher);
    return new ServerSettings(
        readers,
        readerOptions,
        requireNonNullElse(writerCount, usesWriters ? DEFAULT_WRITER_COUNT : 0),
        absoluteLauncher,
        /* warmsReaders= */ scale != Scale.SMOKE,
        createStoreSettings(scale, readers));
  }

  private static String formatSize(long byteCount) {
    return (byteCount >> 20) + "MiB";
  }

  private StoreSettings createStoreSettings(Scale scale, int readers) {
    StoreSettings settings =
        scale == Scale.FULL || scale == Scale.PEAK
            ? StoreSettings.DEFAULT
                .withRateLimits(PARTITIONED_READS_PER_SECOND, 0)
                .withPrefixRateLimits(S3_READS_PER_SECOND, S3_WRITES_PER_SECOND)
            : StoreSettings.DEFAULT.withRateLimits(S3_READS_PER_SECOND, S3_WRITES_PER_SECOND);
    if (storeReadsPerReader == null) {
      return settings;
    }
    Arguments.checkRange("--store-reads-per-reader", storeReadsPerReader, 1, 1_000_000);
    return settings.withRateLimits(storeReadsPerReader * readers, settings.writesPerSecond());
  }

  Path createOutputDirectory() throws IOException {
    return outputDirectory != null ? outputDirectory : Files.createTempDirectory("roost-bench-");
  }
}
