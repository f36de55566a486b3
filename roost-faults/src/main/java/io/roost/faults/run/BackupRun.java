package io.roost.faults.run;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.devstore.cluster.TemporaryCluster;
import io.roost.faults.load.Commands;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import io.roost.faults.update.UpdateLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Runs {@code roost backup} to one directory while loads and faults continue, and kills some runs.
 * Each result is restored into a new store without faults, verified and read.
 */
record BackupRun(Testbed testbed, SplittableRandom random) {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  /** A complete backup with such lines exits with 1. */
  private static final Pattern DAMAGE_ERROR = Pattern.compile("error: segment (\\S+):");

  void startBackups(TaskGroup tasks) {
    tasks.startTask(
        "backups",
        () -> {
          while (!tasks.awaitStop(INTERVAL)) {
            boolean isKilled = random.nextInt(3) == 0;
            runBackup(isKilled ? Duration.ofMillis(random.nextInt(1000, 6000)) : Commands.TIMEOUT);
          }
        });
  }

  /** Call it after the faults have ended, so that a short run has a complete backup too. */
  void runLastBackup() throws IOException, InterruptedException {
    runBackup(Commands.TIMEOUT);
  }

  private Path getBackupDirectory() {
    return testbed.commands.scratchDirectory().resolve("backup").toAbsolutePath();
  }

  private void runBackup(Duration killDelay) throws IOException, InterruptedException {
    long startMicros = testbed.trace.getTimeMicros();
    Response response =
        testbed.commands.runCommand(List.of("backup", "--to=" + getBackupDirectory()), killDelay);
    Set<String> damagedSegments =
        DAMAGE_ERROR
            .matcher(response.outcome() == Outcome.MALFORMED ? response.message() : "")
            .results()
            .map(match -> match.group(1))
            .collect(Collectors.toSet());
    testbed.trace.writeEvent(
        new Event.Backup(
            startMicros,
            testbed.trace.getTimeMicros(),
            damagedSegments.isEmpty() ? response : Response.ofSuccess(List.of(), 0),
            damagedSegments));
    try (var target =
        new TemporaryCluster(
            "restore-",
            testbed.commands.scratchDirectory(),
            testbed.store.getLogFile().resolveSibling("restore"))) {
      testbed.trace.writeEvent(restoreBackup(target));
    }
  }

  private Event.Restore restoreBackup(TemporaryCluster target)
      throws IOException, InterruptedException {
    long startMicros = testbed.trace.getTimeMicros();
    LocalCluster cluster = target.services;
    cluster.setEnvironment("ROOST_JAVA_OPTS", Testbed.COMMAND_JVM_OPTIONS);
    cluster.startStore(
        target.directory.resolve("data"), LocalCluster.ANY_PORT, List.of("--latency=0"));
    var commands = new Commands(cluster, target.directory);
    Response response =
        commands.runCommand(List.of("restore", "--from=" + getBackupDirectory()), Commands.TIMEOUT);
    if (response.outcome() != Outcome.SUCCESS) {
      return new Event.Restore(startMicros, response, null, List.of(), List.of());
    }
    ManagedProcess reader =
        cluster.launchReader(
            LocalCluster.ANY_PORT, List.of("--memory-limit=" + Testbed.MEMORY_LIMIT_MIB + "MiB"));
    Response verification = commands.runCommand(List.of("verify"), Commands.TIMEOUT);
    reader.waitUntilReady();
    List<Response> exports = new ArrayList<>();
    for (Segment segment : Segment.ALL) {
      exports.add(QueryLoad.exportWithoutTrace(reader.getUri(), segment));
    }
    return new Event.Restore(
        startMicros, response, verification, exports, UpdateLoad.readCurrentVersions(reader));
  }
}
