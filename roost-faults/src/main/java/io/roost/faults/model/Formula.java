package io.roost.faults.model;

import java.util.List;
import java.util.stream.Collectors;

/** An expression's shape: its text, with a digit for each operand, and its bitwise meaning. */
public enum Formula {
  SINGLE(1, "0"),
  INTERSECTION(2, "0 AND 1"),
  UNION(2, "0 or 1"),
  DIFFERENCE(2, "0 EXCLUDING 1"),
  /** Equals operand 1 only if both mentions of operand 0 read the same version. */
  REPEATED_NAME(2, "0 XOR 1 XOR 0"),
  AUDIENCE(3, "0 AND 1 EXCLUDING 2"),
  PRECEDENCE(4, "0 OR 1 XOR 2 AND 3"),
  NESTED(4, "(0 OR 1) EXCLUDING 2 EXCLUDING 3"),
  /** No operand can be skipped. Outside a trace, it may have any number of them. */
  PARITY(4, "");

  private final int operandCount;
  private final String template;

  Formula(int operandCount, String template) {
    this.operandCount = operandCount;
    this.template = template;
  }

  public int getOperandCount() {
    return operandCount;
  }

  long combineWords(long[] words) {
    return switch (this) {
      case SINGLE -> words[0];
      case INTERSECTION -> words[0] & words[1];
      case UNION -> words[0] | words[1];
      case DIFFERENCE -> words[0] & ~words[1];
      case REPEATED_NAME -> words[1];
      case AUDIENCE -> words[0] & words[1] & ~words[2];
      case PRECEDENCE -> words[0] | (words[1] ^ (words[2] & words[3]));
      case NESTED -> (words[0] | words[1]) & ~words[2] & ~words[3];
      case PARITY -> {
        long parity = 0;
        for (long word : words) {
          parity ^= word;
        }
        yield parity;
      }
    };
  }

  String formatExpression(List<Operand> operands) {
    if (this == PARITY) {
      return operands.stream().map(Operand::formatReference).collect(Collectors.joining(" XOR "));
    }
    var text = new StringBuilder(64);
    for (int index = 0; index < template.length(); index++) {
      char symbol = template.charAt(index);
      if (Character.isDigit(symbol)) {
        text.append(operands.get(symbol - '0').formatReference());
      } else {
        text.append(symbol);
      }
    }
    return text.toString();
  }
}
