package io.roost.query.scan.plan;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.PageDirectory;
import io.roost.protocol.Operator;
import java.util.BitSet;

/**
 * What is known about a set's chunks without reading them. Any other chunk is empty.
 *
 * @param possibleKeys the chunks that may hold ids
 * @param fullKeys the chunks that are known to hold all 65,536 ids
 */
public record Occupancy(BitSet possibleKeys, BitSet fullKeys) {
  /**
   * Returns what the directory tells about the chunks from the first to the last of {@code keys}.
   */
  public static Occupancy of(PageDirectory directory, BitSet keys) {
    var occupancy = new Occupancy(new BitSet(keys.length()), new BitSet());
    for (int page = directory.findCeilingPage(keys.nextSetBit(0));
        page < directory.getPageCount() && directory.getFirstKey(page) < keys.length();
        page++) {
      int firstKey = directory.getFirstKey(page);
      int endKey = directory.getLastKey(page) + 1;
      occupancy.possibleKeys.set(firstKey, endKey);
      if (directory.getCardinality(page) == (long) (endKey - firstKey) * Chunks.MAX_CARDINALITY) {
        occupancy.fullKeys.set(firstKey, endKey);
      }
    }
    return occupancy;
  }

  Occupancy copy() {
    return new Occupancy((BitSet) possibleKeys.clone(), (BitSet) fullKeys.clone());
  }

  public void setCardinality(int key, int cardinality) {
    possibleKeys.set(key, cardinality > 0);
    fullKeys.set(key, cardinality == Chunks.MAX_CARDINALITY);
  }

  /** Replaces this with the occupancy of {@code this operator right}. */
  void applyOperator(Operator operator, Occupancy right) {
    switch (operator) {
      case AND -> {
        possibleKeys.and(right.possibleKeys);
        fullKeys.and(right.fullKeys);
      }
      case OR -> {
        possibleKeys.or(right.possibleKeys);
        fullKeys.or(right.fullKeys);
      }
      case EXCLUDING -> {
        possibleKeys.andNot(right.fullKeys);
        fullKeys.andNot(right.possibleKeys);
      }
      case XOR -> {
        Occupancy intersection = copy();
        intersection.applyOperator(Operator.AND, right);
        applyOperator(Operator.OR, right);
        applyOperator(Operator.EXCLUDING, intersection);
      }
    }
  }
}
