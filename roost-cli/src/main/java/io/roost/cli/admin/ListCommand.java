package io.roost.cli.admin;

import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorePin;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the segments of a store.")
final class ListCommand extends AdminCommand {
  @Option(
      names = "--prefix",
      paramLabel = "PREFIX",
      description = "List only names with this prefix.")
  String prefix = "";

  @Option(names = "--include-deleted", description = "List deleted segments too.")
  boolean includeDeleted;

  @Override
  protected ObjectStore openStore() {
    return storeOptions.openStore(new StorePin().createReadCheck());
  }

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    for (CatalogEntry entry : new StoreInspector(store, StorageEnvironment.SYSTEM).listSegments()) {
      SegmentVersion data = entry.data();
      if (entry.segment().startsWith(prefix) && (data != null || includeDeleted)) {
        printRow(
            List.of("segment", "version", TAG_COLUMN, "cardinality", "bytes", "deleted"),
            entry.segment(),
            entry.version(),
            TaggedVersion.formatTag(entry.getTag()),
            data == null ? 0 : data.object().cardinality(),
            data == null ? 0 : data.object().length(),
            data == null);
      }
    }
    return 0;
  }
}
