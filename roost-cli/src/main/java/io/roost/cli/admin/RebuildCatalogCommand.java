package io.roost.cli.admin;

import io.roost.cli.options.StoreOptions;
import io.roost.storage.RestoreAudit;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild-catalog",
    description =
        "Rebuild the catalog from the pointers, and confirm a restore. Publishes and queries continue.")
final class RebuildCatalogCommand extends AdminCommand {
  @Option(
      names = "--restored",
      description =
          "The store was restored from a copy: skip the version numbers that it may have lost. Default: only if modification times show that.")
  boolean isRestored;

  @Override
  protected ObjectStore openStore() {
    return storeOptions.openPollingStore(StoreOptions.selectRebuildConnectionCount());
  }

  @Override
  protected int executeCommand(ObjectStore store) {
    StorageEnvironment environment = StorageEnvironment.SYSTEM;
    // A rebuild can fail until pointers are repaired, and a repair needs the confirmation.
    OptionalLong versionFloor =
        new RestoreGuard(store, environment.createRetrier()).finishRestore(isRestored, environment);
    versionFloor.ifPresent(
        floor -> printMessage("Confirmed a restore: new versions are numbered from " + floor));
    SnapshotReference snapshot = new CatalogWriter(store, environment).rebuildCatalog().snapshot();
    if (snapshot == null) {
      printMessage("error: another rebuild or a collector superseded this one; run it again");
      return 1;
    }
    printRow(List.of("snapshot", "segments"), snapshot.getKey(), snapshot.entryCount());
    versionFloor.ifPresent(floor -> auditRestore(store, floor));
    return 0;
  }

  private void auditRestore(ObjectStore store, long versionFloor) {
    printMessage("Verifying the restored segments; the store can be used meanwhile");
    StoreInspector.VerificationReport report =
        new StoreInspector(store, StorageEnvironment.SYSTEM).verifySegments(List.of());
    new RestoreAudit(store, StorageEnvironment.SYSTEM.createRetrier())
        .recordDamage(versionFloor, report.failedSegments());
    report.errors().forEach(error -> printMessage("warning: " + error));
  }
}
