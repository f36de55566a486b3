package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.bench.report.Formats;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.Variant;
import io.roost.protocol.Arguments;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects a benchmark dataset. The scale supplies every size that is not given. */
final class BenchDataOptions {
  @Option(
      names = "--scale",
      description = "smoke, local, rack, dense, peak-local, full or peak. Default: smoke.")
  private String scale = "smoke";

  @Option(
      names = "--variant",
      description =
          "standard, low-ids, narrow-range, hot-ids, drifting or largest-hottest. Default: standard.")
  private String variant = "standard";

  @Option(names = "--data-seed", paramLabel = "N", description = "Seed of the data. Default: 1.")
  private long dataSeed = 1;

  @Option(names = "--segments", paramLabel = "N", description = "Number of segments.")
  private @Nullable Integer segmentCount;

  @Option(
      names = "--tenants",
      paramLabel = "N",
      description = "Number of tenants, each with its own ids and segments. Default: the scale's.")
  private @Nullable Integer tenantCount;

  @Option(names = "--median-cardinality", paramLabel = "N", description = "Median segment size.")
  private @Nullable Long medianCardinality;

  @Option(names = "--first-id", paramLabel = "ID", description = "The lowest id. Default: 0.")
  private long firstId;

  @Option(names = "--id-count", paramLabel = "N", description = "Number of possible ids.")
  private @Nullable Long idCount;

  @Option(
      names = "--shrink",
      paramLabel = "FACTOR",
      description =
          "Divides the scale's id count and cardinalities. Divide the readers' caches by the same factor with --cache-limit.")
  private int shrinkFactor = 1;

  Scale getScale() {
    return Formats.parseName("--scale", Scale.class, scale);
  }

  Variant getVariant() {
    return Formats.parseName("--variant", Variant.class, variant);
  }

  long shrinkSize(long size) {
    return Math.ceilDiv(size, Arguments.checkRange("--shrink", shrinkFactor, 1, 10_000));
  }

  DatasetSettings createSettings() {
    DatasetSettings defaults = getScale().createDatasetSettings(dataSeed, getVariant());
    return new DatasetSettings(
        dataSeed,
        requireNonNullElse(segmentCount, defaults.segmentCount()),
        requireNonNullElse(medianCardinality, shrinkSize(defaults.medianCardinality())),
        new IdSpace(firstId, requireNonNullElse(idCount, shrinkSize(defaults.idSpace().idCount()))),
        requireNonNullElse(tenantCount, defaults.tenantCount()));
  }
}
