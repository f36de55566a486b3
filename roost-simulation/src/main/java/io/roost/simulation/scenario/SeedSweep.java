package io.roost.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Runs the scenarios of consecutive seeds in parallel, and summarizes each {@link Invariant}. */
public final class SeedSweep {
  private static final int MAX_LISTED_SEED_COUNT = 5;

  /** The median of fewer runs varies too much to be judged. */
  private static final int MIN_MEDIAN_RUN_COUNT = 200;

  private record Result(long seed, double value) {}

  private final Map<Invariant, List<Result>> results = new EnumMap<>(Invariant.class);

  private SeedSweep() {
    Arrays.stream(Invariant.values())
        .forEach(invariant -> results.put(invariant, new ArrayList<>()));
  }

  /** Fails with the seed in its message if the code under test throws. */
  public static SeedSweep runSeeds(long firstSeed, int seedCount, Scenario.Overrides overrides) {
    var sweep = new SeedSweep();
    var nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, seedCount)
        .parallel()
        .forEach(_ -> sweep.runSeed(nextSeed.getAndIncrement(), overrides));
    return sweep;
  }

  private void runSeed(long seed, Scenario.Overrides overrides) {
    try {
      addRun(seed, ScenarioRun.runScenario(Scenario.generate(seed, overrides), null));
    } catch (RuntimeException failure) {
      throw new IllegalStateException("seed " + seed + " failed: " + failure, failure);
    }
  }

  private synchronized void addRun(long seed, Measurements run) {
    results.forEach((invariant, list) ->
        invariant.findValue(run).ifPresent(value -> list.add(new Result(seed, value))));
  }

  /** Returns whether every required invariant holds on every seed. */
  public boolean hasPassed() {
    return Arrays.stream(Invariant.values())
        .allMatch(invariant ->
            invariant.status == Invariant.Status.EXPECTED_FAILURE
                || listViolations(invariant).isEmpty());
  }

  public String formatTable() {
    var table =
        new StringBuilder(
            "%-19s %6s %7s %7s %7s %9s  %s%n"
                .formatted(
                    "Invariant", "Limit", "Median", "p90", "Worst", "Violated", "Worst seeds"));
    results.forEach((invariant, list) -> {
      double[] values = list.stream().mapToDouble(Result::value).sorted().toArray();
      List<Result> violations = listViolations(invariant);
      if (values.length > 0) {
        table.append(
            "%-19s %6.1f %7.2f %7.2f %7.2f %4d/%-4d  %s%s%n"
                .formatted(
                    invariant,
                    invariant.limit,
                    values[values.length / 2],
                    values[values.length * 9 / 10],
                    values[values.length - 1],
                    violations.size(),
                    values.length,
                    violations.stream()
                        .limit(MAX_LISTED_SEED_COUNT)
                        .map(result -> Long.toString(result.seed()))
                        .collect(joining(" ")),
                    violations.isEmpty() || invariant.status != Invariant.Status.EXPECTED_FAILURE
                        ? ""
                        : " (expected failure)"));
      }
    });
    return table.toString();
  }

  private List<Result> listViolations(Invariant invariant) {
    List<Result> all = requireNonNull(results.get(invariant));
    List<Result> violations =
        all.stream()
            .filter(result -> result.value() > invariant.limit)
            .sorted(
                Comparator.comparingDouble(Result::value)
                    .reversed()
                    .thenComparingLong(Result::seed))
            .toList();
    boolean isMedianViolated =
        all.size() >= MIN_MEDIAN_RUN_COUNT && 2 * violations.size() > all.size();
    return invariant.status != Invariant.Status.REQUIRED_MEDIAN || isMedianViolated
        ? violations
        : List.of();
  }
}
