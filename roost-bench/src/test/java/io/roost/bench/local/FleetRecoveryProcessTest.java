package io.roost.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bench.driver.LocalProcesses;
import io.roost.bench.driver.Zones;
import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.TenantTraffic;
import io.roost.bench.workload.Variant;
import io.roost.bench.workload.Workload;
import io.roost.client.RoostClient;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Restarts all readers on the few cores of {@code ROOST_TEST_READER_CORES}, under a share of the
 * load that they carried there when warm. {@code .ci/checks/recovery} runs it on other cores. See
 * journal/decisions/recovery-check.md.
 */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_READER_CORES", matches = ".+")
@Timeout(600)
class FleetRecoveryProcessTest {
  private static final int READER_COUNT = 3;
  private static final int TENANT_COUNT = 5;

  /** Only seconds with answers and without a failure count, so a slow machine warms for longer. */
  private static final int CALIBRATION_SECONDS = 15;

  /** Of the warm fleet's capacity. The remainder is the margin for other users of the cores. */
  private static final double LOAD_SHARE = 1.0 / 3;

  /** A fleet carries the load once this many consecutive seconds have no failed or late call. */
  private static final int STABLE_SECONDS = 5;

  private static final int TIMEOUT_SECONDS = 120;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void restartedFleetCarriesItsLoadAgain() throws Exception {
    TenantTraffic traffic = createTraffic();
    List<String> options = List.of("--memory-limit=512MiB", "--disk-limit=256MiB");
    var servers =
        new ServerSettings(READER_COUNT, options, 0, createLauncher(), true, StoreSettings.DEFAULT);
    try (var local = new LocalFleet(servers, null, directory, IO::println)) {
      local.startStore(traffic.getDataset());
      LocalProcesses processes = local.startServers(new Zones(1));
      List<ManagedProcess> readers = processes.readers();
      try (RoostClient client =
              local.getAddresses(processes, List.of()).createClientBuilder().connect();
          var load = new VerifiedLoad(client, traffic)) {
        long rate = Math.round(LOAD_SHARE * measureCapacity(load));
        load.setRate(rate);
        waitUntilLoadIsCarried("Warm", load, rate, readers);

        readers.parallelStream().forEach(ManagedProcess::stop);
        readers.forEach(ManagedProcess::start);

        waitUntilLoadIsCarried("Restarted", load, rate, readers);
      }
    }
  }

  private static TenantTraffic createTraffic() {
    DatasetSettings smoke = Scale.SMOKE.createDatasetSettings(1, Variant.STANDARD);
    var dataset =
        new DatasetSettings(
            1, smoke.segmentCount(), smoke.medianCardinality(), smoke.idSpace(), TENANT_COUNT);
    return new TenantTraffic(
        new Dataset(dataset),
        Scale.SMOKE.createTrafficSettings(1, Workload.TENANTS, Variant.STANDARD),
        0,
        TIMEOUT_SECONDS);
  }

  /** Returns a launcher that pins readers. {@code ROOST_TEST_LAUNCHER} selects another build. */
  private Path createLauncher() throws IOException {
    String script =
        """
        #!/bin/sh
        if [ "$1" = reader ]; then taskset -cp '%s' $$ >/dev/null; fi
        exec '%s' "$@"
        """
            .formatted(
                System.getenv("ROOST_TEST_READER_CORES"),
                Objects.toString(
                    System.getenv("ROOST_TEST_LAUNCHER"), LocalCluster.findLauncher().toString()));
    return Files.setPosixFilePermissions(
        Files.writeString(directory.resolve("roost"), script),
        PosixFilePermissions.fromString("rwx------"));
  }

  /** Warms the fleet with all the load that it takes, and returns its best second's calls. */
  private static long measureCapacity(VerifiedLoad load) throws InterruptedException {
    long capacity = 0;
    for (int second = 1, warmSeconds = 0; warmSeconds < CALIBRATION_SECONDS; second++) {
      VerifiedLoad.Sample sample = load.measureSecond();
      System.out.printf("Calibration, second %d: %s%n", second, sample);
      capacity = Math.max(capacity, sample.answerRate());
      warmSeconds += sample.answerRate() > 0 && sample.failureRate() == 0 ? 1 : 0;
      assertThat(second).as("seconds of the first warm-up").isLessThan(TIMEOUT_SECONDS);
    }
    return capacity;
  }

  private static void waitUntilLoadIsCarried(
      String phase, VerifiedLoad load, long rate, List<ManagedProcess> readers)
      throws InterruptedException {
    for (int second = 1, stableSeconds = 0; ; second++) {
      VerifiedLoad.Sample sample = load.measureSecond();
      System.out.printf("%s at %d calls/s, second %d: %s%n", phase, rate, second, sample);
      assertThat(readers).allMatch(ManagedProcess::isAlive, "is running");
      boolean isCarried = sample.failureRate() == 0 && sample.answerRate() >= 0.9 * rate;
      stableSeconds = isCarried ? stableSeconds + 1 : 0;
      if (stableSeconds >= STABLE_SECONDS && readers.stream().allMatch(ManagedProcess::isReady)) {
        return;
      }
      assertThat(second)
          .as("%s readers must be ready and carry %d calls/s, but got %s", phase, rate, sample)
          .isLessThan(TIMEOUT_SECONDS);
    }
  }
}
