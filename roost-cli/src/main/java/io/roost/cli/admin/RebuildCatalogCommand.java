package io.roost.cli.admin;

import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "rebuild-catalog",
    description =
        "Rebuild the catalog from the pointers, and confirm a restore. Publishes and queries continue.")
final class RebuildCatalogCommand extends AdminCommand {
  @Override
  protected int executeCommand(ObjectStore store) {
    SnapshotReference snapshot =
        new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog().snapshot();
    if (snapshot == null) {
      printMessage("error: another rebuild or a collector superseded this one; run it again");
      return 1;
    }
    new RestoreGuard(store, StorageEnvironment.SYSTEM.createRetrier()).confirmRestore();
    printRow(List.of("snapshot", "segments"), snapshot.getKey(), snapshot.entryCount());
    return 0;
  }
}
