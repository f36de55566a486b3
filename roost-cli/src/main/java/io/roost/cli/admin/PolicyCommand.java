package io.roost.cli.admin;

import io.roost.cli.options.DurationConverter;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

  @Override
  protected int executeCommand(ObjectStore store) {
    try (Publisher publisher = new Publisher(store)) {
      Map<String, Object> fields =
          (maxRemovedShare == null && retention == null
                  ? publisher.readPolicy(segment)
                  : publisher.updatePolicy(
                      segment, policy -> policy.withChanges(maxRemovedShare, retention)))
              .getFields(segment);
      printRow(List.copyOf(fields.keySet()), fields.values().toArray());
    }
    return 0;
  }
}
