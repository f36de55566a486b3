package io.roost.query.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(strings = {"--memory-limit 4GiB", "--memory-limit=4096m", "--memory-limit 04G"})
  void leaves85PercentOfFourGibibytesToCache(String arguments) throws Exception {
    String script =
        "set -- "
            + arguments
            + "; source ../bin/reader-jvm-options.sh; echo $memory_limit_mib $heap_mib $network_mib";
    try (var output = new Scanner(new ProcessBuilder("bash", "-c", script).start().inputReader())) {
      var plan =
          MemoryPlan.create(
              output.nextLong() * MIB,
              output.nextLong() * MIB,
              output.nextLong() * MIB,
              Long.MAX_VALUE);
      assertThat(plan.limitBytes()).isEqualTo(4096 * MIB);
      assertThat(plan.cacheBytes()).isGreaterThan(plan.limitBytes() * 85 / 100);
    }
  }

  @Test
  void refusesHeapThatLeavesNoCache() {
    assertThatThrownBy(() -> MemoryPlan.create(512 * MIB, 400 * MIB, 12 * MIB, Long.MAX_VALUE))
        .hasMessageContainingAll("--memory-limit of 512 MiB", "heap of 400 MiB");
  }
}
