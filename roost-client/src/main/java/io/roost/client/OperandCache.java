package io.roost.client;

import io.roost.client.rpc.ReplicaSelector;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The located operands of recently routed expressions, in one placement. It is direct-mapped, so an
 * expression that is no longer used retains no old placement. Thread-safe: entries are immutable,
 * and a lost one is computed again.
 */
final class OperandCache {
  private static final int ENTRY_COUNT = 1 << 16;

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Entry(TrackedExpression tracked, int[] layouts, SegmentPlacement[] operands) {}

  final Placement placement;

  private final @Nullable Entry[] entries = new Entry[ENTRY_COUNT];

  OperandCache(Placement placement) {
    this.placement = placement;
  }

  /** Returns the operands that decide the route. The caller must not change the array. */
  SegmentPlacement[] locateOperands(TrackedExpression tracked) {
    int index = tracked.serialNumber & (ENTRY_COUNT - 1);
    Entry entry = entries[index];
    int[] layouts = tracked.getLayouts();
    if (entry == null || !entry.tracked.equals(tracked) || !Arrays.equals(layouts, entry.layouts)) {
      var operands = new SegmentPlacement[layouts.length];
      Arrays.setAll(
          operands, i -> placement.locateSegment(tracked.expression.getSegment(i), layouts[i]));
      entry = new Entry(tracked, layouts, ReplicaSelector.selectDecidingOperands(operands));
      entries[index] = entry;
    }
    return entry.operands;
  }
}
