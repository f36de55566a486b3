package io.roost.cli.publish;

import io.roost.cli.admin.AdminCommand;
import io.roost.storage.metadata.VersionRecord;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.SegmentLoader;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Mixin;

/** The base of the commands that publish input files. */
abstract class LoadCommand extends AdminCommand {
  @Mixin InputFlags inputFlags = new InputFlags();

  /** Publishes or previews one version and prints the result. Thread-safe. */
  final void executeLoad(SegmentLoader loader, LoadRequest request, ProgressLine progress) {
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
