package io.roost.tools;

import io.roost.cli.options.DurationConverter;
import io.roost.faults.check.Report;
import io.roost.faults.check.TraceChecker;
import io.roost.faults.run.FaultRun;
import io.roost.faults.run.StressRun;
import io.roost.faults.trace.Trace;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "fault-test",
    description = "Run a local cluster under load and faults, and check every response.")
final class FaultTestCommand implements Callable<Integer> {
  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "mixed (default), writes, outage, lossy, fleet or stress.")
  private FaultRun.Scenario scenario = FaultRun.Scenario.MIXED;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description =
          "How long to inject faults. Each fault is injected at least once. Default: 60s.")
  private Duration duration = Duration.ofMinutes(1);

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Checks per second. Default: ${DEFAULT-VALUE}.")
  private int checksPerSecond = 10_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the data, the queries and the faults. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--tls",
      description = "Use TLS on every connection to the store, readers and writers.")
  private boolean usesTls;

  @Option(
      names = "--python",
      paramLabel = "FILE",
      defaultValue = "${env:ROOST_PYTHON:-python3}",
      description =
          "A Python interpreter with httpx, for mixed and writes. Default: ROOST_PYTHON or python3.")
  private String python = "";

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "A new directory for the trace, logs and report. Default: a temporary one.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--check",
      paramLabel = "DIR",
      description = "Check the trace of an earlier run, and start no cluster.")
  private @Nullable Path traceDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (traceDirectory != null && !Files.isDirectory(traceDirectory)) {
      throw Arguments.createError("--check must name a directory, got " + traceDirectory);
    }
    Trace trace = new Trace(traceDirectory == null ? selectOutputDirectory() : traceDirectory);
    Report report = traceDirectory == null ? runScenario(trace) : TraceChecker.checkTrace(trace);
    System.out.print(report.formatText());
    Files.writeString(trace.directory().resolve("report.txt"), report.formatText());
    return report.getViolatedPromises().isEmpty() ? 0 : 1;
  }

  private Path selectOutputDirectory() throws IOException {
    Arguments.checkRange("--rate", checksPerSecond, 100, 1_000_000);
    Arguments.checkRange("--duration in seconds", duration.toSeconds(), 1, 86_400);
    if (outputDirectory != null && Files.exists(outputDirectory)) {
      throw Arguments.createError("--output-directory already exists: " + outputDirectory);
    }
    return outputDirectory == null
        ? Files.createTempDirectory("roost-faults-")
        : Files.createDirectories(outputDirectory);
  }

  private Report runScenario(Trace trace) throws IOException, InterruptedException {
    var settings =
        new FaultRun.Settings(scenario, seed, duration, checksPerSecond, usesTls, python);
    System.err.println("Recording " + settings + " in " + trace.directory());
    // An interrupted run must not leave a paused command behind.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    if (scenario == FaultRun.Scenario.STRESS) {
      return new StressRun(settings).runScenario(trace.directory());
    }
    FaultRun.recordTrace(settings, trace);
    return TraceChecker.checkTrace(trace);
  }
}
