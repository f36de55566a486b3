package io.roost.tools;

import io.roost.bench.report.LatencyPlot;
import io.roost.bench.report.ResultFiles;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import io.roost.bench.report.TextReport;
import io.roost.bench.report.Window;
import io.roost.bench.report.WindowTable;
import io.roost.bench.simulator.MissRatioBound;
import io.roost.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "report",
    description = "Merges the results of a run's drivers and prints the figures.")
final class BenchReportCommand implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One result file per driver.")
  private List<Path> resultFiles = new ArrayList<>();

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description = "Receives the report, timeline and plot. Default: ${DEFAULT-VALUE}.")
  private Path outputDirectory = Path.of("bench-report");

  @Option(
      names = "--window",
      paramLabel = "NAME@START+SECONDS",
      description =
          "Marks a fault, which the report compares with the seconds before and after it. Repeatable.")
  private List<String> windows = new ArrayList<>();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "Reports only the start of the measured period. Counts, publishes and the verdict still cover the whole run.")
  private @Nullable Integer measuredSeconds;

  @Override
  public Integer call() throws IOException {
    RunResult merged =
        RunResult.mergeShards(
            resultFiles.stream().map(ResultFiles::readResult).toList(),
            windows.stream().map(Window::parse).toList());
    return writeReport(
        measuredSeconds == null ? merged : merged.truncateMeasuredPeriod(measuredSeconds),
        outputDirectory);
  }

  /** Prints the summary, writes every form of {@code result} and returns the exit code. */
  static int writeReport(RunResult result, Path directory) throws IOException {
    Files.createDirectories(directory);
    ResultFiles.writeResult(result, directory.resolve("run.json.gz"));
    ResultFiles.writeTimeline(result, directory.resolve("timeline.csv"));
    Files.writeString(directory.resolve("latency.svg"), LatencyPlot.renderSvg(result));
    String summary = TextReport.formatSummary(result, computeLowestMissRatio(result));
    Files.writeString(
        directory.resolve("report.txt"), summary + "\n" + WindowTable.formatAllWindows(result));
    System.out.print(summary);
    System.err.println("The report, timeline and plot are in " + directory);
    return result.findDisqualifications().isEmpty() ? 0 : 1;
  }

  private static OptionalDouble computeLowestMissRatio(RunResult result) {
    long cacheBytes = result.getFleetCacheBytes();
    RunSettings settings = result.settings();
    return cacheBytes == 0 || settings.traffic().workload() == Workload.TENANTS
        ? OptionalDouble.empty()
        : OptionalDouble.of(
            MissRatioBound.computeBound(
                settings.createTraffic(),
                cacheBytes,
                TimeUnit.SECONDS.toNanos(settings.warmUpSeconds()),
                TimeUnit.SECONDS.toNanos(settings.countSeconds())));
  }
}
