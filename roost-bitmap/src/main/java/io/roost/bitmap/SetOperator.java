package io.roost.bitmap;

/** An operator over one or more sets. */
public enum SetOperator {
  AND,
  OR,
  /** The ids that are in an odd number of the operands. */
  XOR,
  /** The first operand without the ids of any later one. */
  EXCLUDING
}
