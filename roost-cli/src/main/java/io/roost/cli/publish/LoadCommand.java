package io.roost.cli.publish;

import io.roost.cli.admin.AdminCommand;
import io.roost.storage.metadata.VersionRecord;
import io.roost.writer.EventTimes;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.SegmentLoader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The base of the commands that publish input files. */
abstract class LoadCommand extends AdminCommand {
  @Mixin InputFlags inputFlags = new InputFlags();

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      description =
          "The event time, such as 2027-01-31T09:30:00Z, for a segment whose policy has --event-time.")
  private @Nullable String asOf;

  /** Publishes or previews one version and prints the result. Thread-safe. */
  final void executeLoad(SegmentLoader loader, LoadRequest untimed, ProgressLine progress) {
    LoadRequest request =
        untimed.withAsOf(asOf == null ? null : EventTimes.parseTime("--as-of", asOf));
    if (!inputFlags.isDryRun) {
      VersionRecord record = loader.publishSegment(request);
      progress.printAbove(() -> printVersion(record));
      return;
    }
    LoadPreview preview = loader.previewSegment(request, false);
    Map<String, Object> fields = preview.getFields();
    progress.printAbove(() -> printRow(List.copyOf(fields.keySet()), fields.values().toArray()));
    if (preview.refusal() != null) {
      throw preview.refusal();
    }
  }
}
