package io.roost.faults.run;

import io.roost.protocol.RoostException;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Damages the catalog head, and kills or pauses collectors and rebuilds in mid-run. */
record CatalogFaults(Testbed testbed, Path logFile, SplittableRandom random) {
  private static final String HEAD_KEY = "catalog/head";
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_ATTEMPT_COUNT = 120;

  List<FaultAction> listFaults() {
    List<String> collect =
        Stream.concat(Stream.of("gc"), Testbed.COLLECTOR_OPTIONS.stream()).toList();
    List<String> rebuild = List.of("rebuild-catalog");
    return List.of(
        testbed.nameFault(
            "catalog-head-deleted",
            duration -> damageHead(() -> testbed.bucket.delete(HEAD_KEY), duration)),
        testbed.nameFault(
            "catalog-head-corrupt", duration -> damageHead(this::corruptHead, duration)),
        testbed.nameFault("collector-kill", _ -> startCommand(collect).destroyForcibly().waitFor()),
        testbed.nameFault("collector-pause", duration -> pauseCommand(collect, duration)),
        testbed.nameFault("rebuild-kill", _ -> startCommand(rebuild).destroyForcibly().waitFor()),
        testbed.nameFault("rebuild-pause", duration -> pauseCommand(rebuild, duration)));
  }

  /** Retries {@code damage}, because the store's own faults apply to the harness too. */
  private static void damageHead(Runnable damage, Duration duration) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        damage.run();
        Thread.sleep(duration);
        return;
      } catch (RoostException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Thread.sleep(500);
      }
    }
  }

  /** Adds to a byte instead of flipping a bit, so that two corruptions never cancel out. */
  private void corruptHead() {
    testbed
        .bucket
        .get(HEAD_KEY)
        .ifPresent(head -> {
          byte[] content = head.content();
          content[random.nextInt(content.length)]++;
          testbed.bucket.put(HEAD_KEY, content, WriteCondition.NONE);
        });
  }

  /** Starts a command and returns at a random point of its run. */
  private Process startCommand(List<String> arguments) throws IOException, InterruptedException {
    Process process =
        testbed
            .cluster
            .createCommand(arguments.getFirst(), arguments)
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
