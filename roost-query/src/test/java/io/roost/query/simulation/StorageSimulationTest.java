package io.roost.query.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.StorageEnvironment;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The system properties {@code simulation.firstSeed} and {@code simulation.seedCount} pick seeds.
 */
class StorageSimulationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promisesHoldUnderFaults(boolean sharesClock) {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    long endSeed = firstSeed + Long.getLong("simulation.seedCount", 200);
    Map<String, Long> eventCounts = new ConcurrentSkipListMap<>();

    StorageEnvironment.SYSTEM.forEachInParallel(
        LongStream.range(firstSeed, endSeed).boxed().toList(),
        Math.min(8, Runtime.getRuntime().availableProcessors()),
        seed ->
            runSeed(seed, sharesClock)
                .forEach((event, count) -> eventCounts.merge(event, count, Long::sum)));

    System.out.printf("Simulated seeds %d to %d: %s%n", firstSeed, endSeed - 1, eventCounts);
    if (endSeed - firstSeed >= 200) {
      assertThat(eventCounts)
          .containsKeys(
              "load_won",
              "load_conflict",
              "load_outcome_unknown",
              "load_precondition_required",
              "addition_precondition_required",
              "due_mark",
              "addition_combined",
              "addition_rebased",
              "addition_conflict",
              "addition_applied_again",
              "addition_repeated_from_index",
              "addition_outcome_unknown",
              "addition_segment_not_found",
              "pipelined_batch",
              "pipelined_batch_outdated_or_failed",
              "query_resolved",
              "announce_pointer",
              "rebuild_catalog",
              "delete_expired_version",
              "delete_fenced_upload",
              "delete_snapshot",
              "trimmed_log",
              "record_evidence",
              "restart_retention",
              "store_clock_jump",
              "process_clock_jump",
              "damage_report",
              "repair_intact",
              "repair_restored",
              "repair_republished");
    }
  }

  @Test
  void seedReplaysExactly() {
    for (long seed = 0; seed < 10; seed++) {
      Simulation first = new Simulation(seed, false);
      Simulation second = new Simulation(seed, false);

      assertThat(second.runToCompletion()).as("seed %d", seed).isEqualTo(first.runToCompletion());
      assertThat(second.listObjects()).as("seed %d", seed).isEqualTo(first.listObjects());
    }
  }

  private static Map<String, Long> runSeed(long seed, boolean sharesClock) {
    try {
      return new Simulation(seed, sharesClock).runToCompletion();
    } catch (AssertionError violation) {
      throw new AssertionError(
          "%s (replay with -Dsimulation.firstSeed=%d -Dsimulation.seedCount=1)"
              .formatted(violation.getMessage(), seed),
          violation);
    }
  }
}
