package io.roost.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** .ci/checks/simulation runs many more seeds. */
final class FleetSimulationTest {
  @ParameterizedTest
  @EnumSource(Fault.Kind.class)
  void requiredInvariantsHold(Fault.Kind fault) {
    SeedSweep sweep =
        SeedSweep.runSeeds(
            1, 1, new Scenario.Overrides(6, 100, null, null, fault, Fault.Target.ALL));
    assertThat(sweep.hasPassed()).as(sweep.formatTable()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 30})
  void aSeedReplaysTheSameRun(int readerCount) {
    var overrides =
        new Scenario.Overrides(readerCount, 100, null, null, Fault.Kind.KILL, Fault.Target.ZONE);
    assertThat(recordTimeline(7, overrides))
        .hasSizeGreaterThan(80)
        .isEqualTo(recordTimeline(7, overrides));
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureNoCheckFailsWhileAReaderDrainsIntoACacheThatIsTooSmall() {
    var overrides =
        new Scenario.Overrides(2, null, null, null, Fault.Kind.TERMINATE, Fault.Target.ONE);
    Measurements run = ScenarioRun.runScenario(Scenario.generate(46, overrides), null);

    assertThat(run.steady().failedCount + run.recovered().failedCount).isZero();
    assertThatThrownBy(() -> assertThat(run.disturbed().failedCount).isZero())
        .isInstanceOf(AssertionError.class);
  }

  private static List<String> recordTimeline(long seed, Scenario.Overrides overrides) {
    List<String> lines = new ArrayList<>();
    Measurements run = ScenarioRun.runScenario(Scenario.generate(seed, overrides), lines::add);
    lines.add(run.toString());
    return lines;
  }
}
