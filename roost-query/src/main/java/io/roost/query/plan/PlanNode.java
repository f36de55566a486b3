package io.roost.query.plan;

import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression as operands, conjunctions and exclusive disjunctions, each of which may be negated.
 * Nested conjunctions are merged, so {@code a EXCLUDING (b OR c)} has three children.
 *
 * <p>A conjunction keeps first the child that has recently decided the most ids for its cost.
 * Cardinalities cannot give that order, because a sender checks members of its audience. Any thread
 * may record outcomes without locking: the order affects only speed.
 */
public final class PlanNode {
  /** What a node computes before {@link #isNegated} applies. */
  public enum Kind {
    OPERAND,
    AND,
    XOR
  }

  private static final PlanNode[] NO_CHILDREN = {};

  /** The outcomes of about this many ids decide the order. */
  private static final float MEMORY_ID_COUNT = 256;

  /** A child passes its predecessor only at this ratio of scores, so the order seldom changes. */
  private static final float MIN_SCORE_RATIO = 1.25f;

  public final Kind kind;
  public final boolean isNegated;

  /** The index of an {@link Kind#OPERAND}: a segment's, or {@link #bucketRange}'s. */
  public final int operandIndex;

  public final @Nullable BucketRange bucketRange;

  private volatile PlanNode[] children;

  /** The ids that this node has made false per unit of cost, averaged with exponential decay. */
  private float score;

  private PlanNode(
      Kind kind,
      boolean isNegated,
      int operandIndex,
      @Nullable BucketRange bucketRange,
      PlanNode[] children) {
    this.kind = kind;
    this.isNegated = isNegated;
    this.operandIndex = operandIndex;
    this.bucketRange = bucketRange;
    this.children = children;
  }

  public static PlanNode compile(Expression expression) {
    return compileNode(expression, expression.getRoot(), false);
  }

  /** Returns the children in the order of evaluation. The caller must not modify the array. */
  public PlanNode[] getChildren() {
    return children;
  }

  /** Records that this node was false for {@code falseCount} of {@code idCount} ids. */
  public void recordOutcome(int idCount, int falseCount, long cost) {
    score += ((float) falseCount / cost - score) * idCount / (idCount + MEMORY_ID_COUNT);
  }

  /** Moves the children with better scores forward. It allocates only if the order changes. */
  public void sortChildren() {
    PlanNode[] nodes = children;
    boolean isCopy = false;
    for (int i = 1; i < nodes.length; i++) {
      for (int j = i; j > 0 && nodes[j].score > MIN_SCORE_RATIO * nodes[j - 1].score; j--) {
        nodes = isCopy ? nodes : nodes.clone();
        isCopy = true;
        PlanNode passed = nodes[j - 1];
        nodes[j - 1] = nodes[j];
        nodes[j] = passed;
      }
    }
    if (isCopy) {
      children = nodes;
    }
  }

  private static PlanNode compileNode(
      Expression expression, Expression.Node node, boolean isNegated) {
    return switch (node) {
      case Expression.Operand operand ->
          new PlanNode(Kind.OPERAND, isNegated, operand.segmentIndex(), null, NO_CHILDREN);
      case BucketRange range ->
          new PlanNode(
              Kind.OPERAND, isNegated, expression.getOperandIndex(range), range, NO_CHILDREN);
      case Expression.Operation operation ->
          switch (operation.operator()) {
            case AND -> combineOperands(expression, Kind.AND, isNegated, operation, false, false);
            case EXCLUDING ->
                combineOperands(expression, Kind.AND, isNegated, operation, false, true);
            case OR -> combineOperands(expression, Kind.AND, !isNegated, operation, true, true);
            case XOR -> combineOperands(expression, Kind.XOR, isNegated, operation, false, false);
          };
    };
  }

  private static PlanNode combineOperands(
      Expression expression,
      Kind kind,
      boolean isNegated,
      Expression.Operation operation,
      boolean negatesFirst,
      boolean negatesOthers) {
    List<PlanNode> children = new ArrayList<>();
    for (Expression.Node operand : operation.operands()) {
      PlanNode child =
          compileNode(expression, operand, children.isEmpty() ? negatesFirst : negatesOthers);
      children.addAll(
          child.kind == kind && !child.isNegated ? List.of(child.children) : List.of(child));
    }
    return new PlanNode(kind, isNegated, 0, null, children.toArray(NO_CHILDREN));
  }
}
