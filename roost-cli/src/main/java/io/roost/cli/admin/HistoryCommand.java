package io.roost.cli.admin;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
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

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    for (StoreInspector.HistoryEntry entry :
        new StoreInspector(store, StorageEnvironment.SYSTEM).readHistory(segment, limit)) {
      Map<String, Object> fields = entry.getFields();
      printRow(List.copyOf(fields.keySet()), fields.values().toArray());
    }
    return 0;
  }
}
