package io.roost.protocol;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The set operators, in descending order of precedence. */
public enum Operator {
  AND,
  XOR,
  OR,
  /** The first operand minus each of the others. */
  EXCLUDING;

  private static final Operator[] VALUES = values();

  static @Nullable Operator findKeyword(String word) {
    for (Operator operator : VALUES) {
      if (AsciiString.contentEqualsIgnoreCase(operator.name(), word)) {
        return operator;
      }
    }
    return null;
  }
}
