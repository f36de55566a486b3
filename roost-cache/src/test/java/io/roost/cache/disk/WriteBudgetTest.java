package io.roost.cache.disk;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WriteBudgetTest {
  private static final int STANDBY_RANK = VersionShare.MIN_REPLICA_RANK - 1;

  private long nowNanos;
  private final WriteBudget budget = new WriteBudget(64 << 20, () -> nowNanos);

  @Test
  void slowsOnlyDataWithoutChecksAndOnlyWhileProbesAreSlow() {
    assertThat(countMebibytes(STANDBY_RANK, 1)).isBetween(318, 322);
    assertThat(countMebibytes(STANDBY_RANK, 11)).isBetween(38, 42);
    assertThat(countMebibytes(VersionShare.MIN_REPLICA_RANK, 11)).isBetween(38, 42);
    assertThat(countMebibytes(VersionShare.MIN_REPLICA_RANK + 1, 11)).isGreaterThanOrEqualTo(640);
    assertThat(countMebibytes(VersionShare.MIN_REPLICA_RANK, 1)).isGreaterThanOrEqualTo(570);
  }

  /** Returns what may be written in 10 s, in which each probe takes {@code probeMillis}. */
  private int countMebibytes(int rank, int probeMillis) {
    int count = 0;
    for (int millis = 0; millis < 10_000; millis++, nowNanos += 1_000_000) {
      budget.recordProbeTime(probeMillis * 1_000_000L);
      for (; budget.allowsRead(rank); count++) {
        budget.chargeBlocks((1 << 20) / DiskBlock.LENGTH, rank);
      }
    }
    return count;
  }
}
