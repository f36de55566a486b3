package io.roost.cli.admin;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Locale;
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
    for (StoreInspector.HistoryEntry entry :
        new StoreInspector(store, StorageEnvironment.SYSTEM).readHistory(segment, limit)) {
      VersionRecord record = entry.record();
      printRow(
          List.of("version", "state", "cardinality", "published_at", "load_id", "source", "notes"),
          record.version(),
          entry.state().name().toLowerCase(Locale.ROOT),
          record.getCardinality(),
          record.publishedAt().toString(),
          record.loadId(),
          record.source(),
          record.notes());
    }
    return 0;
  }
}
