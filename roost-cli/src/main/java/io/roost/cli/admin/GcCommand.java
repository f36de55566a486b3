package io.roost.cli.admin;

import io.roost.cli.options.CollectorFlags;
import io.roost.storage.TimeSource;
import io.roost.storage.gc.CollectionReport;
import io.roost.storage.gc.CollectorAction;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gc", description = "Run one garbage collection and repair the catalog.")
final class GcCommand extends AdminCommand {
  @Option(names = "--dry-run", description = "Print the actions and write nothing.")
  boolean isDryRun;

  @Mixin CollectorFlags collectorFlags = new CollectorFlags();

  @Override
  protected int executeCommand(ObjectStore store) {
    GarbageCollector collector = new GarbageCollector(store, collectorFlags.createOptions());
    CollectionReport report = isDryRun ? collector.planCollection() : collector.collectGarbage();
    int exitCode = printReport(report);
    if (isDryRun
        || report.actions().stream()
            .noneMatch(action -> action.kind() == CollectorAction.Kind.AWAIT_RETENTION)) {
      return exitCode;
    }
    printMessage(
        "Collecting again in %d s, to confirm retention times that another machine started. Interrupting is safe."
            .formatted(GarbageCollector.CONFIRMATION_DELAY.toSeconds()));
    TimeSource.SYSTEM.sleep(GarbageCollector.CONFIRMATION_DELAY);
    return printReport(collector.collectGarbage());
  }

  /** Returns the exit code for {@code report}. */
  private int printReport(CollectionReport report) {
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
