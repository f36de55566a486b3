package io.roost.cli.admin;

import io.roost.protocol.Arguments;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.backup.SegmentBackups;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "repair",
    description = "Repair a segment's pointer, history or object without reusing a version number.")
final class RepairCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Option(
      names = "--object",
      paramLabel = "KEY",
      description =
          "Declare the later loads lost, and give the damaged segment the ids of this object under data/; none deletes it."
              + " Default: recompute the latest version.")
  @Nullable String objectKey;

  @Option(
      names = "--from",
      paramLabel = "LOCATION",
      description = "Also use the versions and history keys that `roost backup` wrote there.")
  @Nullable String backupLocation;

  @Mixin BackupLocationOptions locationOptions = new BackupLocationOptions();

  @Override
  protected int executeCommand(ObjectStore store) {
    PointerRepairer.RepairResult result = repairSegment(store);
    Pointer pointer = result.pointer();
    SegmentVersion data = pointer.getData();
    printRow(
        List.of(
            "segment",
            "version",
            "cardinality",
            "outcome",
            "max_removed_share",
            "retention_seconds"),
        segment,
        pointer.getVersion(),
        data == null ? 0 : data.object().cardinality(),
        result.outcome().name().toLowerCase(Locale.ROOT),
        pointer.policy().maxRemovedShare(),
        pointer.policy().retention().toSeconds());
    if (!result.lostKeys().isEmpty()) {
      printMessage(
          "warning: damaged keys of the history now count as lost (%d, first %s), so loads that need them are refused, but a refused or cancelled load whose record is missing can commit; --from with a backup restores them"
              .formatted(result.lostKeys().size(), result.lostKeys().getFirst()));
    }
    if (pointer
        .policy()
        .withChanges(null, null, false, null, null)
        .equals(SegmentPolicy.STRICTEST)) {
      printMessage(
          "warning: %s has the strictest policy, which replaces a lost one; set it with `roost policy %s --max-removed-share S --retention D`, and check its other settings"
              .formatted(segment, segment));
    }
    return 0;
  }

  private PointerRepairer.RepairResult repairSegment(ObjectStore store) {
    var repairer = new PointerRepairer(store, StorageEnvironment.SYSTEM);
    if (backupLocation == null) {
      return repairer.repairPointer(segment, objectKey);
    }
    if (objectKey != null) {
      throw Arguments.createError("pass either --from or --object");
    }
    try (ObjectStore location = locationOptions.openLocation(backupLocation, storeOptions)) {
      repairer.setBackup(new SegmentBackups(location, StorageEnvironment.SYSTEM, segment));
      return repairer.repairPointer(segment, null);
    }
  }
}
