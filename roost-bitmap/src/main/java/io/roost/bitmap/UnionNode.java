package io.roost.bitmap;

import java.util.List;

/** The OR, or the XOR if exclusive, of any number of nodes, accumulated in one bitmap. */
final class UnionNode extends EvaluationNode {
  private final EvaluationNode[] children;
  private final boolean exclusive;
  private final boolean hasCondition;

  /** The children that contribute to the current chunk. */
  private final EvaluationNode[] active;

  private final BitmapIntersection complements;
  private int activeCount;

  UnionNode(Scratch scratch, List<EvaluationNode> children, boolean exclusive) {
    super(scratch);
    this.children = children.toArray(EvaluationNode[]::new);
    this.active = this.children.clone();
    this.exclusive = exclusive;
    this.hasCondition = children.stream().anyMatch(ConditionNode.class::isInstance);
    this.complements = new BitmapIntersection(children.size());
  }

  @Override
  void planChunk() {
    activeCount = 0;
    long cardinalitySum = 0;
    for (EvaluationNode child : children) {
      child.planChunk();
      cardinalitySum += child.maxCardinality;
      if (child.full && !exclusive) {
        active[0] = child;
        activeCount = 1;
        break;
      }
      if (child.maxCardinality > 0) {
        active[activeCount++] = child;
      }
    }
    maxCardinality = (int) Math.min(cardinalitySum, Chunks.MAX_CARDINALITY);
    full = activeCount == 1 && active[0].full;
  }

  @Override
  int countValues() {
    if (activeCount == 1) {
      return active[0].countValues();
    }
    if (activeCount == 2
        && active[0] instanceof OperandNode left
        && active[1] instanceof OperandNode right) {
      int commonCount = PairCounts.countIntersection(left, right, scratch.getValues());
      return left.countValues() + right.countValues() - (exclusive ? 2 : 1) * commonCount;
    }
    collectComplements();
    return complements.canCount()
        ? Chunks.MAX_CARDINALITY - complements.countBits()
        : Chunks.countBits(materializeWords());
  }

  @Override
  boolean isSparse() {
    return activeCount == 1 && active[0].isSparse();
  }

  @Override
  int writeValues(char[] target) {
    return active[0].writeValues(target);
  }

  @Override
  void writeWords(long[] target) {
    collectComplements();
    int nextIndex = 0;
    if (complements.isEmpty()) {
      active[nextIndex++].writeWords(target);
    } else {
      complements.writeWords(target, true);
    }
    for (int i = nextIndex; i < activeCount; i++) {
      if (exclusive) {
        active[i].toggleIn(target);
      } else if (!BitmapIntersection.isBitmap(active[i])) {
        active[i].addTo(target);
      }
    }
  }

  /** Filters by each child in turn if one is a condition, which then tests only these values. */
  @Override
  int filterValues(char[] values, int count, boolean negated) {
    if (exclusive || !hasCondition) {
      return super.filterValues(values, count, negated);
    }
    char[] absentValues = scratch.getValues();
    System.arraycopy(values, 0, absentValues, 0, count);
    int absentCount = count;
    for (int i = 0; i < activeCount && absentCount > 0; i++) {
      absentCount = active[i].filterValues(absentValues, absentCount, true);
    }
    return Kernels.filterValuesBySubset(values, count, absentValues, absentCount, !negated);
  }

  /** Gathers the complements of an OR's bitmap containers. XOR has no such form. */
  private void collectComplements() {
    complements.clear();
    for (int i = 0; i < activeCount && !exclusive; i++) {
      complements.addNode(active[i], true);
    }
  }
}
