package io.roost.cli.options;

import io.roost.storage.gc.CollectorOptions;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The mixin of the commands that collect garbage. */
public final class CollectorFlags {
  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long replaced versions are kept, at least 10m. Default: 15m.")
  private Duration retention = CollectorOptions.DEFAULT.retention();

  @Option(
      names = "--grace-period",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The age at which unpublished uploads are fenced. Default: 1h.")
  private Duration gracePeriod = CollectorOptions.DEFAULT.gracePeriod();

  public CollectorOptions createOptions() {
    return new CollectorOptions(retention, gracePeriod);
  }
}
