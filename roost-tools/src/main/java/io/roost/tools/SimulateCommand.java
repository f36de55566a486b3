package io.roost.tools;

import static java.util.Objects.requireNonNullElse;

import io.roost.protocol.Arguments;
import io.roost.simulation.cluster.SimulatedCluster;
import io.roost.simulation.scenario.Fault;
import io.roost.simulation.scenario.IdSkew;
import io.roost.simulation.scenario.Invariant;
import io.roost.simulation.scenario.Measurements;
import io.roost.simulation.scenario.Scenario;
import io.roost.simulation.scenario.ScenarioRun;
import io.roost.simulation.scenario.SeedSweep;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

@Command(
    description =
        "Run generated workloads and faults on a fleet in virtual time, and check its invariants.",
    sortOptions = false)
final class SimulateCommand implements Callable<Integer> {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects everything that no other option fixes. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--seeds",
      paramLabel = "COUNT",
      description =
          "Run this many seeds from --seed on, and print a summary instead of a timeline.")
  private @Nullable Integer seedCount;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description = "Number of readers. Default: 2 to 24.")
  private @Nullable Integer readerCount;

  @Option(
      names = "--segments",
      paramLabel = "N",
      description = "Number of segments. Default: 30 to 2,000.")
  private @Nullable Integer segmentCount;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description = "Checks before the steady period. Default: 30.")
  private @Nullable Integer warmUpSeconds;

  @Option(names = "--ids", paramLabel = "SKEW", description = "uniform, recent or band.")
  private IdSkew.@Nullable Kind idSkew;

  @Option(
      names = "--fault",
      converter = FaultConverter.class,
      paramLabel = "KIND",
      description =
          "The only fault: terminate, kill, replace, rolling-restart, split, pause, throttle, outage or loss.")
  private Fault.@Nullable Kind fault;

  @Option(
      names = "--target",
      paramLabel = "READERS",
      description = "The first fault's readers: one, planner, zone or all.")
  private Fault.@Nullable Target target;

  @Override
  public Integer call() {
    Arguments.checkRange("--seeds", requireNonNullElse(seedCount, 1), 1, 1_000_000);
    Arguments.checkRange("--readers", requireNonNullElse(readerCount, 2), 2, 10_000);
    Arguments.checkRange("--segments", requireNonNullElse(segmentCount, 1), 1, 10_000_000);
    Arguments.checkRange("--warm-up", requireNonNullElse(warmUpSeconds, 0), 0, 3600);
    var overrides =
        new Scenario.Overrides(readerCount, segmentCount, warmUpSeconds, idSkew, fault, target);
    SimulatedCluster.disableLogging();
    if (seedCount != null) {
      SeedSweep sweep = SeedSweep.runSeeds(seed, seedCount, overrides);
      System.out.print(sweep.formatTable());
      return sweep.hasPassed() ? 0 : 1;
    }
    Scenario scenario = Scenario.generate(seed, overrides);
    System.out.println(scenario);
    Measurements run = ScenarioRun.runScenario(scenario, System.out::println);
    System.out.println(run);
    int exitCode = 0;
    for (Invariant invariant : Invariant.values()) {
      if (invariant.isViolated(run)) {
        boolean isRequired = invariant.status == Invariant.Status.REQUIRED;
        System.out.printf(
            "%s %s: %.2f %s; the limit is %.1f%n",
            isRequired ? "VIOLATED" : "Expected failure",
            invariant,
            invariant.findValue(run).orElseThrow(),
            invariant.description,
            invariant.limit);
        exitCode = isRequired ? 1 : exitCode;
      }
    }
    return exitCode;
  }

  /** Accepts the names that a timeline prints, which have hyphens. */
  static final class FaultConverter implements ITypeConverter<Fault.Kind> {
    @Override
    public Fault.Kind convert(String name) {
      return Fault.Kind.valueOf(name.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
  }
}
