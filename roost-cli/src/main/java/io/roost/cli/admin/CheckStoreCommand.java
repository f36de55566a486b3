package io.roost.cli.admin;

import io.roost.cli.options.StoreOptions;
import io.roost.protocol.Arguments;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreChecker;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code roost check-store}. */
@Command(
    name = "check-store",
    description = "Test that the store is consistent and that its conditional writes are atomic.")
final class CheckStoreCommand implements Callable<Integer> {
  @Mixin private StoreOptions storeOptions = new StoreOptions();

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "The writers that race in each round. Default: ${DEFAULT-VALUE}.")
  private int writerCount = 32;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "The races for each kind of condition. Default: ${DEFAULT-VALUE}.")
  private int roundCount = 30;

  @Override
  public Integer call() {
    Arguments.checkRange("--writers", writerCount, 2, 512);
    Arguments.checkRange("--rounds", roundCount, 1, 100_000);
    int exitCode = 0;
    try (ObjectStore store = storeOptions.getLocation().open()) {
      for (StoreChecker.Result result :
          new StoreChecker(store, writerCount, roundCount).runChecks()) {
        if (result.violation() == null) {
          System.out.println("ok      " + result.property());
        } else {
          System.out.println("FAILED  " + result.property() + ": " + result.violation());
          exitCode = 1;
        }
      }
    }
    return exitCode;
  }
}
