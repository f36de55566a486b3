package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.query.memory.HeapBudget;
import io.roost.query.memory.JvmLimits;
import io.roost.query.memory.MemoryPlan;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import org.junit.jupiter.api.Test;

class FullCatalogHeapTest {
  private static final long MIB = 1 << 20;

  /** The sizes are those of journal/decisions/heap-budget.md. */
  @Test
  void aPlannerWithAFullCatalogAndAllConnectionsLeavesTheCollectorAQuarterOfItsHeap() {
    MemoryPlan plan = MemoryPlan.create(JvmLimits.create(512 * MIB, false, false), Long.MAX_VALUE);
    var catalog = new KnownVersions((long) (0.35 * (double) plan.heapBytes()));
    catalog.allowOffHeapBytes(plan.getCatalogOffHeapBytes());
    var object = new ObjectDescriptor(60, 20, 16, 0, 2, 0, 15);
    for (int index = 0; index < 990_000; index++) {
      String name = "audience-" + (100_000_000 + index);
      catalog.mergeCatalogEntry(
          new CatalogEntry(name, 1, new SegmentVersion(name, 1, 0, index, object), 0));
    }
    assertThat(catalog.getSegmentCount()).isEqualTo(990_000);

    long runtimeAndRateBytes = (11 + 11) * MIB;
    long fixedBytes = catalog.getHeapBytes() + plan.getConnectionHeapBytes();
    long elasticBytes = 70 * MIB;
    double[] share = new double[1];
    var heap = new HeapBudget(plan.heapBytes());
    heap.addFixedHolder(() -> fixedBytes + 11 * MIB);
    heap.addElasticBudget(elasticBytes, 16.0 / 70, newShare -> share[0] = newShare);
    heap.updateLimits();
    assertThat(runtimeAndRateBytes + fixedBytes + share[0] * elasticBytes)
        .isLessThan(0.751 * plan.heapBytes());
  }
}
