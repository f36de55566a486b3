package io.roost.cli;

import io.roost.storage.gc.CollectionReport;
import io.roost.storage.gc.CollectorAction;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "gc", description = "Run one garbage collection and repair the catalog.")
final class GcCommand extends AdminCommand {
  @Option(names = "--dry-run", description = "Print the actions and write nothing.")
  boolean isDryRun;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long replaced versions are kept, at least 10m. Default: 15m.")
  Duration retention = CollectorOptions.DEFAULT.retention();

  @Option(
      names = "--grace-period",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The age at which unpublished uploads are fenced. Default: 1h.")
  Duration gracePeriod = CollectorOptions.DEFAULT.gracePeriod();

  @Override
  int executeCommand(ObjectStore store) {
    GarbageCollector collector =
        new GarbageCollector(store, new CollectorOptions(retention, gracePeriod));
    CollectionReport report = isDryRun ? collector.planCollection() : collector.collectGarbage();
    for (CollectorAction action : report.actions()) {
      printRow(
          List.of("action", "key", "freed_bytes"),
          action.kind().name().toLowerCase(Locale.ROOT),
          action.key(),
          action.freedBytes());
    }
    report.problems().forEach(problem -> printMessage("error: " + problem));
    printMessage(
        "%s: %d actions, %d bytes freed"
            .formatted(
                isDryRun ? "Planned" : "Done", report.actions().size(), report.getFreedBytes()));
    return report.problems().isEmpty() ? 0 : 1;
  }
}
