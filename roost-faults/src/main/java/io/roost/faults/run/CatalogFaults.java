package io.roost.faults.run;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the catalog head, and kills or pauses collectors and rebuilds in mid-run. */
record CatalogFaults(Testbed testbed, Path logFile, SplittableRandom random) {
  static final String HEAD_KEY = "catalog/head";
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(20);

  List<FaultAction> listFaults() {
    List<String> collect =
        Stream.concat(Stream.of("gc"), Testbed.COLLECTOR_OPTIONS.stream()).toList();
    List<String> rebuild = List.of("rebuild-catalog");
    return List.of(
        testbed.nameFault(
            "catalog-head-deleted",
            duration -> damageHead(() -> testbed.backups.deleteObject(HEAD_KEY), duration)),
        testbed.nameFault(
            "catalog-head-corrupt",
            duration ->
                damageHead(() -> testbed.backups.corruptObject(HEAD_KEY, random), duration)),
        testbed.nameFault("collector-kill", _ -> startCommand(collect).destroyForcibly().waitFor()),
        testbed.nameFault("collector-pause", duration -> pauseCommand(collect, duration)),
        testbed.nameFault("rebuild-kill", _ -> startCommand(rebuild).destroyForcibly().waitFor()),
        testbed.nameFault("rebuild-pause", duration -> pauseCommand(rebuild, duration)));
  }

  private static void damageHead(Runnable damage, Duration duration) throws InterruptedException {
    damage.run();
    Thread.sleep(duration);
  }

  /** Starts a command and returns at a random point of its run. */
  private Process startCommand(List<String> arguments) throws IOException, InterruptedException {
    Process process =
        testbed
            .clocks
            .overrideClock(
                testbed.cluster.createCommand(arguments.getFirst(), arguments),
                Testbed.COLLECTOR_CLOCK)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    process.waitFor(Duration.ofMillis(random.nextInt(800, 4000)));
    return process;
  }

  private void pauseCommand(List<String> arguments, Duration duration)
      throws IOException, InterruptedException {
    Process process = startCommand(arguments);
    try {
      sendSignal(process, "STOP");
      Thread.sleep(duration.multipliedBy(4));
      sendSignal(process, "CONT");
      process.waitFor(COMMAND_TIMEOUT);
    } finally {
      process.destroyForcibly();
    }
  }

  private static void sendSignal(Process process, String signal)
      throws IOException, InterruptedException {
    if (process.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()).start().waitFor();
    }
  }
}
