package io.roost.query.version;

import io.roost.protocol.Expression;
import org.jspecify.annotations.Nullable;

/** A parsed expression that remembers its last resolution for the next request. Thread-safe. */
public final class PreparedExpression {
  private final Expression expression;
  private final boolean isSingleOperand;

  volatile @Nullable ResolvedVersions lastResolution;

  public PreparedExpression(Expression expression) {
    this.expression = expression;
    this.isSingleOperand = expression.getRoot() instanceof Expression.Operand;
  }

  public Expression getExpression() {
    return expression;
  }

  /** Returns whether the expression is one segment without an operator. */
  public boolean isSingleOperand() {
    return isSingleOperand;
  }
}
