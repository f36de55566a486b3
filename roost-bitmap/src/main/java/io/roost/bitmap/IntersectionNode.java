package io.roost.bitmap;

import java.util.List;
import java.util.stream.Stream;

/**
 * The ids that are in every included node and in no excluded one: a flattened chain of AND and
 * EXCLUDING.
 *
 * <p>In each chunk the smallest included node is the source, and every other node that can remove
 * an id is a filter. A sparse source is filtered as a list of values, any other as bitmap words.
 */
final class IntersectionNode extends EvaluationNode {
  /** Searching a larger array for each value is faster than visiting all of it. */
  private static final int MAX_ARRAY_RATIO = 24;

  /** The included nodes, then the excluded ones. */
  private final EvaluationNode[] children;

  private final int includedCount;

  /** Indexes into {@link #children} for the current chunk: the source, then the filters. */
  private final int[] steps;

  private final BitmapIntersection bitmaps;
  private int stepCount;

  IntersectionNode(Scratch scratch, List<EvaluationNode> included, List<EvaluationNode> excluded) {
    super(scratch);
    children = Stream.concat(included.stream(), excluded.stream()).toArray(EvaluationNode[]::new);
    includedCount = included.size();
    steps = new int[children.length];
    bitmaps = new BitmapIntersection(children.length);
  }

  @Override
  void planChunk() {
    maxCardinality = 0;
    full = false;
    int sourceIndex = 0;
    for (int i = 0; i < children.length; i++) {
      EvaluationNode child = children[i];
      child.planChunk();
      if (i < includedCount ? child.maxCardinality == 0 : child.full) {
        return;
      }
      if (i < includedCount && child.maxCardinality < children[sourceIndex].maxCardinality) {
        sourceIndex = i;
      }
    }
    steps[0] = sourceIndex;
    stepCount = 1;
    for (int i = 0; i < children.length; i++) {
      EvaluationNode child = children[i];
      if (i != sourceIndex && (i < includedCount ? !child.full : child.maxCardinality > 0)) {
        steps[stepCount++] = i;
      }
    }
    maxCardinality = getNode(0).maxCardinality;
    full = stepCount == 1 && getNode(0).full;
  }

  @Override
  int countValues() {
    if (stepCount == 1) {
      return getNode(0).countValues();
    }
    if (stepCount == 2
        && getNode(0) instanceof OperandNode source
        && getNode(1) instanceof OperandNode filter) {
      int commonCount = PairCounts.countIntersection(source, filter, scratch.getValues());
      return isNegated(1) ? source.countValues() - commonCount : commonCount;
    }
    if (isSparse() && !excludesManyArrays()) {
      return writeValues(scratch.getValues());
    }
    collectBitmaps();
    return bitmaps.canCount() ? bitmaps.countBits() : Chunks.countBits(materializeWords());
  }

  @Override
  boolean isSparse() {
    return getNode(0).isSparse();
  }

  @Override
  int writeValues(char[] target) {
    int count = getNode(0).writeValues(target);
    for (int step = 1; step < stepCount && count > 0; step++) {
      count = getNode(step).filterValues(target, count, isNegated(step));
    }
    return count;
  }

  @Override
  void writeWords(long[] target) {
    collectBitmaps();
    int nextStep = 0;
    if (bitmaps.isEmpty()) {
      getNode(nextStep++).writeWords(target);
    } else {
      bitmaps.writeWords(target, false);
    }
    for (int step = nextStep; step < stepCount; step++) {
      if (!BitmapIntersection.isBitmap(getNode(step))) {
        getNode(step).filterWords(target, isNegated(step));
      }
    }
  }

  /**
   * Returns whether all filters are excluded arrays of about the source's size. They remove few
   * values, so clearing their bits beats one pass over the values for each.
   */
  private boolean excludesManyArrays() {
    int maxFilterCardinality = MAX_ARRAY_RATIO * maxCardinality;
    for (int step = 1; step < stepCount; step++) {
      if (!isNegated(step)
          || !getNode(step).isSparse()
          || getNode(step).maxCardinality > maxFilterCardinality) {
        return false;
      }
    }
    return true;
  }

  private void collectBitmaps() {
    bitmaps.clear();
    for (int step = 0; step < stepCount; step++) {
      bitmaps.addNode(getNode(step), isNegated(step));
    }
  }

  private EvaluationNode getNode(int step) {
    return children[steps[step]];
  }

  private boolean isNegated(int step) {
    return steps[step] >= includedCount;
  }
}
