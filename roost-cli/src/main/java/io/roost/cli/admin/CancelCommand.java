package io.roost.cli.admin;

import io.roost.protocol.TaggedVersion;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = "Settle a load: print its version, or else ensure that it never publishes one.")
final class CancelCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Parameters(index = "1", paramLabel = "LOAD_ID", description = "The load's id.")
  String loadId = "";

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    try (Publisher publisher = new Publisher(store)) {
      publisher
          .cancelLoad(segment, loadId)
          .ifPresentOrElse(
              record ->
                  printRow(
                      List.of("segment", "cancelled", "version", TAG_COLUMN, "cardinality"),
                      segment,
                      false,
                      record.version(),
                      TaggedVersion.formatTag(record.getTag()),
                      record.getCardinality()),
              () -> printRow(List.of("segment", "cancelled"), segment, true));
    }
    return 0;
  }
}
