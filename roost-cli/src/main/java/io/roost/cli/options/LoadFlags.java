package io.roost.cli.options;

import io.roost.protocol.Arguments;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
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
          "The version to replace; 0 means that the segment is new or deleted. Default: the start version.")
  @Nullable Long baseVersion;

  @Option(
      names = "--start-version",
      paramLabel = "N",
      description =
          "The last version that the load may undo. Unlike --base, it waives no guard. Default: the version at the command's start.")
  @Nullable Long startVersion;

  @Option(
      names = "--load-id",
      paramLabel = "ID",
      description =
          "Makes the command safe to repeat: an ID that won prints its original version. A load that can drop added ids also needs --start-version or --base.")
  @Nullable String loadId;

  @Option(names = "--note", paramLabel = "NAME=VALUE", description = "Adds a note to the history.")
  Map<String, String> notes = new LinkedHashMap<>();

  @Option(
      names = "--override-policy",
      description = "Skip the segment's limit on removed ids. The history records the override.")
  boolean overridePolicy;

  private final LoadOrigin origin = new LoadOrigin(LaunchTime.readNanos(), false);

  public LoadOptions createLoadOptions(String source) {
    // LoadOptions accepts these notes, because a writer sets them.
    for (String note : TokenNames.NOTES) {
      if (notes.containsKey(note)) {
        throw Arguments.createError("the note name " + note + " is reserved");
      }
    }
    return new LoadOptions(
        baseVersion, startVersion, loadId, source, notes, false, overridePolicy, false, origin);
  }
}
