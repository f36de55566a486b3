package io.roost.cli.admin;

import io.roost.bitmap.SegmentObject;
import io.roost.cli.options.LoadFlags;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.InputResolver;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "rollback", description = "Publish a copy of a retained version as a new version.")
final class RollbackCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "NAME", description = "The segment.")
  String segment = "";

  @Parameters(index = "1", paramLabel = "VERSION", description = "The version to copy.")
  long version;

  @Option(
      names = "--ids",
      paramLabel = "INPUT",
      description =
          "The ids of VERSION, if a restore has lost its object. They must match its checksum.")
  @Nullable String input;

  @Mixin LoadFlags loadFlags = new LoadFlags();

  @Override
  protected int executeCommand(ObjectStore store) {
    try (Publisher publisher = new Publisher(store)) {
      LoadOptions options = loadFlags.createLoadOptions("rollback");
      if (input == null) {
        printVersion(publisher.rollBackSegment(segment, version, options));
      } else {
        // The read may be slow, and must not move the start.
        LoadOptions started = publisher.startRemoval(segment, options);
        SegmentObject ids = readIds(input);
        printVersion(
            publisher.publishAfterUpdates(
                segment, started, load -> load.publishRollback(version, ids)));
      }
    }
    return 0;
  }

  private SegmentObject readIds(String argument) {
    try (var resolver = new InputResolver(storeOptions.getLocation(), false)) {
      return IdUpdate.encodeIds(
          InputReader.readInputs(
                  List.of(resolver.resolveInput(argument)), InputOptions.DEFAULT, _ -> {})
              .ids());
    }
  }
}
