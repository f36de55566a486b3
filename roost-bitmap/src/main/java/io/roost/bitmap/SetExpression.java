package io.roost.bitmap;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** A set expression over numbered operands, the input of {@link ChunkEvaluator}. */
public sealed interface SetExpression {
  /** The operand {@code index}, which may appear several times in one expression. */
  record Operand(int index) implements SetExpression {}

  /**
   * The ids that {@code predicate} maps to 1 and not to 0. The result must be a subset of the
   * operands' union.
   */
  record Condition(IntUnaryOperator predicate) implements SetExpression {}

  /** An operator applied to at least one subexpression. */
  record Operation(SetOperator operator, List<SetExpression> operands) implements SetExpression {
    public Operation {
      operands = List.copyOf(operands);
      if (operands.isEmpty()) {
        throw new IllegalArgumentException("operands of " + operator + " must not be empty");
      }
    }

    public Operation(SetOperator operator, SetExpression... operands) {
      this(operator, List.of(operands));
    }
  }
}
