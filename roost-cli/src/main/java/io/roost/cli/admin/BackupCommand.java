package io.roost.cli.admin;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.backup.Backup;
import io.roost.storage.backup.DirectoryStore;
import io.roost.storage.store.ObjectStore;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Add a verified, incremental backup of the store. Loads and queries continue.")
final class BackupCommand extends AdminCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "LOCATION",
      description = "An s3:// prefix or a directory.")
  String location = "";

  @Mixin BackupLocationOptions locationOptions = new BackupLocationOptions();

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Keep the latest N complete backups, and delete the others. Default: 7.")
  int keptCount = 7;

  @Option(
      names = "--full",
      description = "Copy everything again, and share no data with earlier backups.")
  boolean isFull;

  @Override
  protected int executeCommand(ObjectStore store) {
    var options = new Backup.Options(keptCount, isFull);
    Backup.Report report;
    long writtenBytes;
    try (ObjectStore target = locationOptions.openLocation(location, storeOptions);
        var reporter = new TransferReporter(this::printMessage)) {
      if (target instanceof DirectoryStore) {
        MountTable.SYSTEM.checkMounted(Path.of(location));
      }
      report =
          Backup.createBackup(
              store, target, StorageEnvironment.SYSTEM, options, reporter.getProgress());
      writtenBytes = reporter.getProgress().getWrittenBytes();
    }
    report.warnings().forEach(warning -> printMessage("warning: " + warning));
    report.errors().forEach(error -> printMessage("error: " + error));
    printRow(
        List.of("backup", "started_at", "segments", "copied_segments", "written_bytes", "errors"),
        report.number(),
        report.startTime().toString(),
        report.segmentCount(),
        report.copiedCount(),
        writtenBytes,
        report.errors().size());
    return report.errors().isEmpty() ? 0 : 1;
  }
}
