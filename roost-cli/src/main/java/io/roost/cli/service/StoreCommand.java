package io.roost.cli.service;

import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code roost store}. */
@Command(name = "store", description = "Run the S3-like test store until interrupted.")
final class StoreCommand implements Callable<Integer> {
  private static final int MAX_LATENCY_MILLIS = 600_000;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      required = true,
      description = "Holds the objects. Created if missing.")
  private @Nullable Path dataDirectory;

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private HostPort address = new HostPort("127.0.0.1", 9000);

  @Option(
      names = "--token",
      description =
          "The secret access key that clients must sign with. Required beyond loopback. Default: ROOST_STORE_TOKEN.")
  private @Nullable String token = System.getenv("ROOST_STORE_TOKEN");

  @Mixin private final ServerTlsOptions tlsOptions = new ServerTlsOptions();

  @Option(
      names = "--latency",
      paramLabel = "MIN[-MAX]",
      description = "Each request's latency in ms. Default: ${DEFAULT-VALUE}.")
  private String latency = "20-80";

  @Option(
      names = "--bandwidth",
      paramLabel = "MB_PER_S",
      description = "Each connection's bandwidth, or 0 for no limit. Default: ${DEFAULT-VALUE}.")
  private int megabytesPerSecond = 90;

  @Option(names = "--read-limit", paramLabel = "N", description = "Throttles above N reads/s.")
  private int readLimit;

  @Option(names = "--write-limit", paramLabel = "N", description = "Throttles above N writes/s.")
  private int writeLimit;

  @Option(
      names = "--prefix-read-limit",
      paramLabel = "N",
      description = "Throttles above N reads/s of one key prefix.")
  private int prefixReadLimit;

  @Option(
      names = "--prefix-write-limit",
      paramLabel = "N",
      description = "Throttles above N writes/s of one key prefix.")
  private int prefixWriteLimit;

  @Option(
      names = "--short-pages",
      description = "Gives listings short and empty pages, and ends some too early.")
  private boolean returnsShortPages;

  @Override
  public Integer call() throws InterruptedException {
    Path directory = Objects.requireNonNull(dataDirectory);
    try (TestStore store =
        TestStore.start(directory, createSettings(), address, token, tlsOptions.loadContext())) {
      System.err.println("The test store is listening on " + store.getEndpoint());
      // Acknowledged writes are already synced, so termination needs no shutdown hook.
      Thread.currentThread().join();
    }
    return 0;
  }

  private StoreSettings createSettings() {
    String[] bounds = latency.split("(?<=.)-", 2);
    long minMillis = Arguments.parseDecimal("--latency", bounds[0], 0, MAX_LATENCY_MILLIS);
    long maxMillis =
        Arguments.parseDecimal(
            "--latency", bounds[bounds.length - 1], minMillis, MAX_LATENCY_MILLIS);
    return (returnsShortPages ? StoreSettings.UNLIMITED.withShortPages() : StoreSettings.UNLIMITED)
        .withLatency((int) minMillis, (int) maxMillis)
        .withBandwidth(checkRate("--bandwidth", megabytesPerSecond) * 1_000_000L)
        .withRateLimits(
            checkRate("--read-limit", readLimit), checkRate("--write-limit", writeLimit))
        .withPrefixRateLimits(
            checkRate("--prefix-read-limit", prefixReadLimit),
            checkRate("--prefix-write-limit", prefixWriteLimit));
  }

  private static int checkRate(String option, int rate) {
    return (int) Arguments.checkRange(option, rate, 0, Integer.MAX_VALUE);
  }
}
