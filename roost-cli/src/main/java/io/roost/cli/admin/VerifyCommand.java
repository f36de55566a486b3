package io.roost.cli.admin;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorePin;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "verify",
    description = "Check the catalog, pointers, history and every byte of current versions.")
final class VerifyCommand extends AdminCommand {
  @Parameters(paramLabel = "NAME", description = "The segments to check. Default: all.")
  List<String> segments = new ArrayList<>();

  @Override
  protected ObjectStore openStore() {
    return storeOptions.openStore(new StorePin().createReadCheck());
  }

  @Override
  protected int executeCommand(ObjectStore store) {
    checkNoRunningRestore(store);
    StoreInspector.VerificationReport report =
        new StoreInspector(store, StorageEnvironment.SYSTEM).verifySegments(segments);
    if (report.segmentCount() == 0 && report.errors().isEmpty()) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          store.getUrl() + " has no segments to verify; check --store and --endpoint");
    }
    report.warnings().forEach(warning -> printMessage("warning: " + warning));
    report.errors().forEach(error -> printMessage("error: " + error));
    printRow(
        List.of("segments", "verified_bytes", "errors", "warnings"),
        report.segmentCount(),
        report.byteCount(),
        report.errors().size(),
        report.warnings().size());
    return report.errors().isEmpty() ? 0 : 1;
  }
}
