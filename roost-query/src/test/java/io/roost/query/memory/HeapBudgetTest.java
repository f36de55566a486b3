package io.roost.query.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long MIB = 1 << 20;

  /** A heap of 100 MiB leaves 64 MiB for budgets. */
  @Test
  void shrinksBudgetsInOrderAndRestoresThem() {
    var heap = new HeapBudget(100 * MIB);
    var fixedBytes = new AtomicLong();
    double[] shares = new double[2];
    heap.addFixedHolder(fixedBytes::get);
    heap.addElasticBudget(20 * MIB, 0.5, share -> shares[0] = share);
    heap.addElasticBudget(40 * MIB, 0.25, share -> shares[1] = share);

    double[][] rows = {{4, 1, 1}, {9, 0.75, 1}, {34, 0.5, 0.5}, {60, 0.5, 0.25}, {0, 1, 1}};
    for (double[] row : rows) {
      fixedBytes.set((long) (row[0] * MIB));
      assertThat(heap.updateLimits()).isEqualTo(row[0] <= 44);
      assertThat(shares).containsExactly(new double[] {row[1], row[2]}, within(1e-6));
    }
  }
}
