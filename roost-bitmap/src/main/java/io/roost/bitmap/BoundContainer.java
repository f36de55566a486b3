package io.roost.bitmap;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The container that an operand has in the current chunk. Cardinality 0 means that it has none. */
final class BoundContainer {
  /** Off-heap like real pages, so that the kernels see one class of memory segment. */
  private static final MemorySegment FULL_RUN =
      Arena.global().allocateFrom(LittleEndian.U16, (char) 1, (char) 0, Character.MAX_VALUE);

  MemorySegment memory = FULL_RUN;
  long offset;
  ContainerType type = ContainerType.RUN;
  int cardinality;

  void bindChunk(MemorySegment pageMemory, long pageOffset, int chunkIndex) {
    memory = pageMemory;
    offset = Page.getContainerOffset(pageMemory, pageOffset, chunkIndex);
    type = Page.getType(pageMemory, pageOffset, chunkIndex);
    cardinality = Page.getCardinality(pageMemory, pageOffset, chunkIndex);
  }

  /** Returns the smallest value, or 0 for a bitmap. */
  int getLowerBound() {
    return switch (type) {
      case ARRAY -> Containers.getValue(memory, offset, 0);
      case BITMAP -> 0;
      case RUN -> Containers.getRunFirst(memory, offset, 0);
    };
  }

  /** Returns the largest value, or 65,535 for a bitmap. */
  int getUpperBound() {
    return switch (type) {
      case ARRAY -> Containers.getValue(memory, offset, cardinality - 1);
      case BITMAP -> Character.MAX_VALUE;
      case RUN -> Containers.getRunLast(memory, offset, Containers.getRunCount(memory, offset) - 1);
    };
  }

  void bindEmpty() {
    cardinality = 0;
  }

  void bindFull() {
    memory = FULL_RUN;
    offset = 0;
    type = ContainerType.RUN;
    cardinality = Chunks.MAX_CARDINALITY;
  }
}
