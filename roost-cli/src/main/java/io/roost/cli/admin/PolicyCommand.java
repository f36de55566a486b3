package io.roost.cli.admin;

import io.roost.cli.options.DurationConverter;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "policy", description = "Show or change the safeguards stored with a segment.")
final class PolicyCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Option(
      names = "--max-removed-share",
      paramLabel = "SHARE",
      description =
          "The largest share of ids that one version may remove, from 0 (grow-only) to 1 (no limit).")
  @Nullable Double maxRemovedShare;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Keep replaced versions at least this long, such as 7d. 0s restores the default.")
  @Nullable Duration retention;

  @Option(
      names = "--event-time",
      negatable = true,
      description = "Order the segment's loads by their --as-of, which each of them then needs.")
  @Nullable Boolean usesEventTime;

  @Option(
      names = "--update-retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Keep the ids that updates named this long. 0s keeps them for ever. A new segment has 90d.")
  @Nullable Duration updateRetention;

  @Option(
      names = "--expire-after",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "Delete the segment this long after a collection first sees its last version with any such period, unless --max-removed-share is below 1. 0s means never.")
  @Nullable Duration expireAfter;

  @Option(
      names = "--revision",
      paramLabel = "N",
      description = "The policy revision to replace. Default: the current one.")
  @Nullable Long revision;

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    try (Publisher publisher = new Publisher(store)) {
      RevisedPolicy result = publisher.readPolicy(segment);
      if (maxRemovedShare != null
          || retention != null
          || usesEventTime != null
          || updateRetention != null
          || expireAfter != null
          || revision != null) {
        result =
            publisher.updatePolicy(
                segment,
                Objects.requireNonNullElse(revision, result.revision()),
                policy ->
                    policy.withChanges(
                        maxRemovedShare, retention, usesEventTime, updateRetention, expireAfter));
      }
      printFields(result.getFields(segment));
    }
    return 0;
  }
}
