package io.roost.cli.admin;

import io.roost.cli.options.LoadFlags;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = "Publish a tombstone version, so that queries on the segment fail.")
final class DeleteCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Mixin LoadFlags loadFlags = new LoadFlags();

  @Override
  protected int executeCommand(ObjectStore store) {
    try (Publisher publisher = new Publisher(store)) {
      printVersion(publisher.deleteSegment(segment, loadFlags.createLoadOptions("delete")));
    }
    return 0;
  }
}
