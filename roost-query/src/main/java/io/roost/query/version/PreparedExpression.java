package io.roost.query.version;

import io.roost.protocol.Expression;
import io.roost.query.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** A parsed expression that remembers its last resolution for the next request. Thread-safe. */
public final class PreparedExpression {
  private final Expression expression;
  private final PlanNode plan;

  volatile @Nullable ResolvedVersions lastResolution;

  public PreparedExpression(Expression expression) {
    this.expression = expression;
    this.plan = PlanNode.compile(expression);
  }

  public Expression getExpression() {
    return expression;
  }

  public PlanNode getPlan() {
    return plan;
  }
}
