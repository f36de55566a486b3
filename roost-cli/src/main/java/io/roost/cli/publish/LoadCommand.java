package io.roost.cli.publish;

import io.roost.cli.admin.AdminCommand;
import io.roost.storage.metadata.VersionRecord;
import io.roost.writer.EventTimes;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.SegmentLoader;
import java.time.Instant;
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
          "The event time, such as 2027-01-31T09:30:00Z, for a segment whose policy has --event-time. For an export, pass the time up to which it has every event: the start of its snapshot minus the greatest delivery delay.")
  private @Nullable String asOf;

  final @Nullable Instant parseAsOf() {
    return asOf == null ? null : EventTimes.parseTime("--as-of", asOf);
  }

  /** Publishes or previews one version and prints the result. Thread-safe. */
  final void executeLoad(SegmentLoader loader, LoadRequest untimed, ProgressLine progress) {
    LoadRequest request = untimed.withAsOf(parseAsOf());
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
