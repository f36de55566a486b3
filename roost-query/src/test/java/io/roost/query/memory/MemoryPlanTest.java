package io.roost.query.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Scanner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--memory-limit 4GiB",
        "--memory-limit=4096m",
        "--memory-limit 04G",
        "--memory-limit 4GiB --store s3://b --tls-certificate c.pem"
      })
  void leaves85PercentOfFourGibibytesToCache(String arguments) throws Exception {
    MemoryPlan plan = createLauncherPlan(arguments);
    assertThat(plan.limitBytes()).isEqualTo(4096 * MIB);
    assertThat(plan.cacheBytes()).isGreaterThan(plan.limitBytes() * 85 / 100);
  }

  @ParameterizedTest
  @CsvSource({
    "--store s3://b --endpoint http://127.0.0.1, 0",
    "--store s3://b --endpoint=http://127.0.0.1 --tls-certificate c.pem, 40",
    "--store s3://b, 36",
    "--store=s3://b --endpoint https://127.0.0.1 --tls-certificate=c.pem, 56"
  })
  void takesTlsMemoryOnlyFromCache(String arguments, long expectedMib) throws Exception {
    MemoryPlan plan = createLauncherPlan("--memory-limit 512MiB " + arguments);
    assertThat(plan.cacheBytes()).isEqualTo((190 - expectedMib) * MIB);
    assertThat(plan.heapBytes()).isEqualTo(112 * MIB);
  }

  private static MemoryPlan createLauncherPlan(String arguments) throws IOException {
    String script =
        """
        unset "${!ROOST_@}"
        source ../bin/reader-jvm-options.sh %s
        echo $memory_limit_mib $((heap_mib + tls_heap_mib)) $tls_heap_mib $network_mib
        """
            .formatted(arguments);
    var command = new ProcessBuilder("bash", "-c", script);
    command.environment().put("JAVA_HOME", System.getProperty("java.home"));
    try (var output = new Scanner(command.start().inputReader())) {
      return MemoryPlan.create(
          output.nextLong() * MIB,
          output.nextLong() * MIB,
          output.nextLong() * MIB,
          output.nextLong() * MIB,
          Long.MAX_VALUE);
    }
  }

  @Test
  void refusesHeapThatLeavesNoCache() {
    assertThatThrownBy(() -> MemoryPlan.create(512 * MIB, 400 * MIB, 12 * MIB, Long.MAX_VALUE))
        .hasMessageContainingAll("--memory-limit of 512 MiB", "heap of 400 MiB");
  }
}
