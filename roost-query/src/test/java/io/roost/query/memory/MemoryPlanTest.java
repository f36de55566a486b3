package io.roost.query.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"false, 80", "true, 79"})
  void leavesMostOfFourGibibytesToCache(boolean hasTls, int expectedPercent) {
    var plan = MemoryPlan.create(JvmLimits.create(4096 * MIB, hasTls, hasTls), Long.MAX_VALUE);
    assertThat(plan.cacheBytes()).isGreaterThan(4096 * MIB * expectedPercent / 100);
  }

  @ParameterizedTest
  @CsvSource({"false, false, 0", "false, true, 40", "true, false, 36", "true, true, 56"})
  void takesTlsMemoryOnlyFromCache(boolean hasStoreTls, boolean hasServerTls, long expectedMib) {
    var plan =
        MemoryPlan.create(JvmLimits.create(512 * MIB, hasStoreTls, hasServerTls), Long.MAX_VALUE);
    assertThat(plan.cacheBytes()).isEqualTo((208 - expectedMib) * MIB);
    assertThat(plan.heapBytes()).isEqualTo(112 * MIB);
  }

  @Test
  void takesFurtherRuntimeMemoryFromTheCacheOnlyIfNoneIsUnused() {
    MemoryPlan full = MemoryPlan.create(512 * MIB, 112 * MIB, 12 * MIB, Long.MAX_VALUE);
    MemoryPlan limited = MemoryPlan.create(512 * MIB, 112 * MIB, 12 * MIB, 16 * MIB);

    assertThat(full.addRuntimeBytes("--option", 8 * MIB).cacheBytes())
        .isEqualTo(full.cacheBytes() - 8 * MIB);
    assertThat(limited.addRuntimeBytes("--option", 8 * MIB).cacheBytes()).isEqualTo(16 * MIB);
    assertThatThrownBy(() -> full.addRuntimeBytes("--option", full.cacheBytes()))
        .hasMessageContaining("--option");
  }

  @Test
  void refusesHeapThatLeavesNoCache() {
    assertThatThrownBy(() -> MemoryPlan.create(512 * MIB, 400 * MIB, 12 * MIB, Long.MAX_VALUE))
        .hasMessageContainingAll("--memory-limit of 512 MiB", "heap of 400 MiB");
  }
}
