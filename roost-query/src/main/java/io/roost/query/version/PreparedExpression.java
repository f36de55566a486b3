package io.roost.query.version;

import io.roost.protocol.Expression;
import io.roost.protocol.Principal;
import io.roost.query.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** A parsed expression that remembers its last resolution for the next request. Thread-safe. */
public final class PreparedExpression {
  private final Expression expression;
  private final PlanNode plan;

  volatile @Nullable ResolvedVersions lastResolution;

  /** The last restricted principal that may read the operands. A lost update costs one check. */
  private @Nullable Principal lastReader;

  public PreparedExpression(Expression expression) {
    this.expression = expression;
    this.plan = PlanNode.compile(expression);
  }

  /** Returns this, or throws {@code permission_denied} unless {@code principal} may read it. */
  public PreparedExpression authorizeRead(Principal principal) {
    if (!principal.readsAllSegments() && !principal.equals(lastReader)) {
      principal.checkRead(expression);
      lastReader = principal;
    }
    return this;
  }

  public Expression getExpression() {
    return expression;
  }

  public PlanNode getPlan() {
    return plan;
  }
}
