package io.roost.tools;

import io.roost.bench.local.LocalBenchmark;
import io.roost.bench.report.RunResult;
import io.roost.bench.report.RunSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a whole benchmark on this machine. Its subcommands run the parts on separate machines. */
@Command(
    description =
        "Starts a test store and readers, loads generated data, sends verified traffic and prints the figures. Exits with 1 if the run is invalid.",
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      BenchLoadCommand.class,
      BenchEchoCommand.class,
      BenchDriveCommand.class,
      BenchReportCommand.class,
      BenchValkeyCommand.class
    })
final class BenchCommand implements Callable<Integer> {
  @Mixin private BenchRunOptions run = new BenchRunOptions();

  @Mixin private BenchServerOptions servers = new BenchServerOptions();

  @Override
  public Integer call() throws IOException {
    RunSettings settings = run.createSettings(1);
    var benchmark =
        new LocalBenchmark(
            settings,
            run.parseScenarios(settings),
            servers.createSettings(run.data.getScale()),
            System.err::println);
    Path output = servers.createOutputDirectory();
    RunResult result = benchmark.runBenchmark(servers.dataDirectory, output);
    return BenchReportCommand.writeReport(result, output);
  }
}
