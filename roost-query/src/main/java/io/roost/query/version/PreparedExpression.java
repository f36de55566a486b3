package io.roost.query.version;

import io.roost.protocol.Expression;
import io.roost.protocol.Principal;
import io.roost.query.plan.PlanNode;
import org.jspecify.annotations.Nullable;

/** A parsed expression that remembers its last resolution for the next request. Thread-safe. */
public final class PreparedExpression {
  /** The estimated heap of an instance with its resolution, and of each operand in it. */
  private static final int BASE_BYTES = 200;

  private static final int OPERAND_BYTES = 240;

  /** The estimated heap of an expression of one name. */
  public static final int MIN_HEAP_BYTES = BASE_BYTES + OPERAND_BYTES;

  private final Expression expression;
  private final int heapBytes;
  private final PlanNode plan;

  volatile @Nullable ResolvedVersions lastResolution;

  /** The last restricted principal that may read the operands. A lost update costs one check. */
  private @Nullable Principal lastReader;

  public PreparedExpression(Expression expression) {
    this.expression = expression;
    this.plan = PlanNode.compile(expression);
    this.heapBytes = estimateHeapBytes(expression);
  }

  /** Returns the heap of {@code expression} with its plan, a resolution and a cache entry. */
  public static int estimateHeapBytes(Expression expression) {
    return BASE_BYTES
        + 3 * expression.getText().length()
        + OPERAND_BYTES * countOperands(expression.getRoot());
  }

  private static int countOperands(Expression.Node node) {
    return node instanceof Expression.Operation operation
        ? operation.operands().stream().mapToInt(PreparedExpression::countOperands).sum()
        : 1;
  }

  public int getHeapBytes() {
    return heapBytes;
  }

  /** Returns whether {@link #getHeapBytes} covers {@code versions}. */
  public boolean isLastResolution(ResolvedVersions versions) {
    return versions.equals(lastResolution);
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
