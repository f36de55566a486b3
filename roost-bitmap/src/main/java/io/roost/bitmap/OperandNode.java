package io.roost.bitmap;

import java.lang.foreign.MemorySegment;

/** A leaf of a compiled expression. Picks the kernel for its container's type and size. */
final class OperandNode extends EvaluationNode {
  // Approximate costs, in units of setting one bit.
  private static final int SEARCH_COST = 24;
  private static final int CLEAR_WORDS_COST = 96;
  private static final int RUN_COST = 4;

  final BoundContainer container;

  OperandNode(Scratch scratch, BoundContainer container) {
    super(scratch);
    this.container = container;
  }

  @Override
  void planChunk() {
    maxCardinality = container.cardinality;
    full = maxCardinality == Chunks.MAX_CARDINALITY;
  }

  @Override
  int countValues() {
    return container.cardinality;
  }

  @Override
  boolean isSparse() {
    return container.type == ContainerType.ARRAY;
  }

  @Override
  int writeValues(char[] target) {
    MemorySegment.copy(
        container.memory, LittleEndian.U16, container.offset, target, 0, container.cardinality);
    return container.cardinality;
  }

  @Override
  void writeWords(long[] target) {
    Containers.decodeWords(
        container.memory, container.offset, container.type, container.cardinality, target);
  }

  @Override
  void addTo(long[] target) {
    Containers.setBits(
        container.memory, container.offset, container.type, container.cardinality, target);
  }

  @Override
  void toggleIn(long[] target) {
    switch (container.type) {
      case ARRAY -> Kernels.toggleArray(target, container);
      case BITMAP -> Kernels.toggleBitmap(target, container);
      case RUN -> super.toggleIn(target);
    }
  }

  @Override
  void filterWords(long[] target, boolean negated) {
    if (container.type == ContainerType.BITMAP) {
      Kernels.filterWordsByBitmap(target, container, Kernels.getNegationMask(negated));
    } else if (container.type == ContainerType.ARRAY && negated) {
      Kernels.clearArray(target, container);
    } else {
      super.filterWords(target, negated);
    }
  }

  @Override
  int filterValues(char[] values, int count, boolean negated) {
    if (container.type == ContainerType.BITMAP) {
      return Kernels.filterValuesByBitmap(values, count, container, negated);
    }
    return count * SEARCH_COST < estimateDecodeCost()
        ? Kernels.filterValuesBySearch(values, count, container, negated)
        : super.filterValues(values, count, negated);
  }

  private int estimateDecodeCost() {
    if (container.type == ContainerType.ARRAY) {
      return CLEAR_WORDS_COST + container.cardinality;
    }
    int runCount = Containers.getRunCount(container.memory, container.offset);
    return CLEAR_WORDS_COST + RUN_COST * runCount + container.cardinality / Long.SIZE;
  }
}
