package io.roost.cli.warmup;

import io.roost.cli.Main;
import io.roost.devstore.Polling;
import io.roost.devstore.TestStore;
import io.roost.reader.ReaderServer;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.file.PathUtils;

/**
 * The run from which {@code bin/roost} creates the ahead-of-time cache of {@code roost reader}: the
 * warm-up, and the start of a reader on a temporary test store.
 */
final class ReaderTraining {
  private static final int START_COUNT = 6;

  private ReaderTraining() {}

  static void main() throws IOException, InterruptedException, ExecutionException {
    Main.createCommandLine("reader").parseArgs("reader", "--listen=127.0.0.1:0");
    System.setProperty("aws.accessKeyId", "training");
    System.setProperty("aws.secretAccessKey", "training");
    Path directory = Files.createTempDirectory("roost-training-");
    // The cache keeps profiles only of the methods that become hot in this run.
    new ReaderWarmUp(directory.resolve("disks"))
        .runRounds(START_COUNT * ReaderWarmUp.TRAINING_ROUNDS_PER_START);
    try (TestStore store = TestStore.start(directory.resolve("store"));
        var reader =
            new ReaderServer(
                SampleFleet.createSettings("training", ""),
                StoreLocation.parse("s3://training", store.getEndpoint().toString())
                    ::openForPolling)) {
      Polling.waitUntil(reader::isReady);
      URI metrics = URI.create("http://" + reader.getAddress() + "/metrics");
      metrics.toURL().openConnection(Proxy.NO_PROXY).getInputStream().close();
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }
}
