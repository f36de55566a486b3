package io.roost.storage;

import io.roost.bitmap.SetExpression;
import io.roost.bitmap.SetOperator;
import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;

/** Converts parsed expressions to the input of the bitmap evaluator. */
public final class SetExpressions {
  private SetExpressions() {}

  public static SetExpression convertNode(Expression.Node node) {
    return switch (node) {
      case Expression.Operand(int index) -> new SetExpression.Operand(index);
      case BucketRange range -> new SetExpression.Condition(range::matchId);
      case Expression.Operation(var operator, var operands) ->
          new SetExpression.Operation(
              SetOperator.valueOf(operator.name()),
              operands.stream().map(SetExpressions::convertNode).toList());
    };
  }
}
