package io.roost.bitmap;

/** The encodings of a chunk's 16-bit values. Their bytes equal those of portable Roaring. */
public enum ContainerType {
  /** At most 4,096 ascending values. */
  ARRAY,
  /** 65,536 bits, of which more than 4,096 are set. */
  BITMAP,
  /** A run count, then the first value and the length minus one of each run. */
  RUN;

  /** Returns the shortest encoding. {@link #RUN} loses ties. */
  static ContainerType chooseType(int cardinality, int runCount) {
    ContainerType plain = of(false, cardinality);
    return RUN.getLength(cardinality, runCount) < plain.getLength(cardinality, runCount)
        ? RUN
        : plain;
  }

  static ContainerType of(boolean runFlag, int cardinality) {
    if (runFlag) {
      return RUN;
    }
    return cardinality > Chunks.MAX_ARRAY_CARDINALITY ? BITMAP : ARRAY;
  }

  /** Returns the container's size in bytes. */
  int getLength(int cardinality, int runCount) {
    return switch (this) {
      case ARRAY -> 2 * cardinality;
      case BITMAP -> Chunks.BITMAP_LENGTH;
      case RUN -> 2 + 4 * runCount;
    };
  }
}
