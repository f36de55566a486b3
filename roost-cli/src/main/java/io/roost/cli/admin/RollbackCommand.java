package io.roost.cli.admin;

import io.roost.cli.options.LoadFlags;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", description = "Publish a copy of a retained version as a new version.")
final class RollbackCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Parameters(index = "1", paramLabel = "VERSION", description = "The version to copy.")
  long version;

  @Mixin LoadFlags loadFlags = new LoadFlags();

  @Override
  protected int executeCommand(ObjectStore store) {
    try (Publisher publisher = new Publisher(store)) {
      printVersion(
          publisher.rollBackSegment(segment, version, loadFlags.createLoadOptions("rollback")));
    }
    return 0;
  }
}
