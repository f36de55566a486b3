package io.roost.cli.admin;

import io.roost.protocol.Ids;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Show a segment's versions, newest first.")
final class HistoryCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show at most N versions. Default: all.")
  int limit = Integer.MAX_VALUE;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "Show only the updates that named this id, and the versions that are no updates.")
  @Nullable String id;

  /** In a new JVM, the SDK's CPU time for thousands of small reads exceeds the store's latency. */
  @Override
  protected ObjectStore openStore() {
    return storeOptions.openPollingStore(StoreLocation.DEFAULT_MAX_CONNECTIONS);
  }

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    if (id != null) {
      printIdHistory(
          IdHistory.readPage(
              store,
              StorageEnvironment.SYSTEM,
              segment,
              Ids.parseId("--id", id),
              limit,
              Long.MAX_VALUE));
      return 0;
    }
    for (StoreInspector.HistoryEntry entry :
        new StoreInspector(store, StorageEnvironment.SYSTEM).readHistory(segment, limit)) {
      printFields(entry.getFields());
    }
    return 0;
  }

  /** JSON output is one object, as over HTTP, so that it has the first version. */
  private void printIdHistory(IdHistory history) {
    if (isJson) {
      printFields(history.getFields());
    } else {
      history.entries().forEach(entry -> printFields(entry.getFields()));
      printMessage("The record starts at version " + history.firstVersion());
    }
  }
}
