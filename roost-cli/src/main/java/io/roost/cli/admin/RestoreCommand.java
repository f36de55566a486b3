package io.roost.cli.admin;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorePin;
import io.roost.storage.backup.Restore;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Restore a backup to an empty prefix, and print where each segment's replay starts. Run it again to resume.")
final class RestoreCommand extends AdminCommand {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "LOCATION",
      description = "The s3:// prefix or directory that `roost backup` wrote.")
  String location = "";

  @Mixin BackupLocationOptions locationOptions = new BackupLocationOptions();

  @Option(
      names = "--backup",
      paramLabel = "N",
      description = "The number of the backup. Default: the latest complete one.")
  @Nullable Long number;

  @Option(
      names = "--skip-damaged",
      description = "Finish without the segments that are damaged in the backup.")
  boolean skipsDamaged;

  @Override
  protected ObjectStore openStore() {
    return storeOptions.openStore(new StorePin()::checkRestoreTarget);
  }

  @Override
  protected int executeCommand(ObjectStore store) {
    Restore.Report report;
    try (ObjectStore source = locationOptions.openLocation(location, storeOptions);
        var reporter = new TransferReporter(this::printMessage)) {
      report =
          Restore.restoreBackup(
              store,
              source,
              StorageEnvironment.SYSTEM,
              new Restore.Options(number, skipsDamaged),
              reporter.getProgress());
    }
    for (Restore.RestoredSegment segment : report.segments()) {
      printRow(
          List.of(
              "segment",
              "version",
              "cardinality",
              "last_load_id",
              "replay_from",
              "expire_after_seconds"),
          segment.segment(),
          segment.version(),
          segment.cardinality(),
          segment.lastLoadId(),
          segment.replayFrom().toString(),
          segment.expireAfter().toSeconds());
    }
    long expiringCount =
        report.segments().stream().filter(segment -> segment.expireAfter().isPositive()).count();
    if (expiringCount > 0) {
      printMessage(
          "warning: %d segments have expire_after_seconds and may have expired since the backup; the replay must delete those"
              .formatted(expiringCount));
    }
    report.warnings().forEach(warning -> printMessage("warning: " + warning));
    report
        .omittedSegments()
        .forEach(segment ->
            printMessage(
                "warning: segment %s is not restored, because the backup has no intact or readable copy of it; try `roost repair %s --from LOCATION`, or else load it again"
                    .formatted(segment, segment)));
    printMessage(
        "Restored backup %d of %s. New versions are numbered from %d. Before you send, replay the loads after each segment's version; see docs/backup.md."
            .formatted(report.number(), report.startTime(), report.versionFloor()));
    return 0;
  }
}
