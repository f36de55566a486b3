package io.roost.cli.options;

import io.roost.storage.publish.LoadOptions;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin of every command that publishes one version. */
public final class LoadFlags {
  @Option(
      names = "--base",
      paramLabel = "N",
      description =
          "The version to replace; 0 means that the segment is new or deleted. Default: the current version.")
  @Nullable Long baseVersion;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description = "Makes the command safe to repeat: an ID that won prints its original version.")
  @Nullable String loadId;

  @Option(names = "--note", paramLabel = "NAME=VALUE", description = "Adds a note to the history.")
  Map<String, String> notes = new LinkedHashMap<>();

  @Option(
      names = "--override-policy",
      description = "Skip the segment's limit on removed ids. The history records the override.")
  boolean overridePolicy;

  public LoadOptions createLoadOptions(String source) {
    return new LoadOptions(baseVersion, null, loadId, source, notes, false, overridePolicy, false);
  }
}
