package io.roost.query.scan.plan;

import io.roost.bitmap.PageDirectory;
import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The chunk keys that a scan must evaluate, and those at which it must read each operand.
 *
 * <p>Planning is three-valued logic over all keys at once: at a key, a node is empty, full or
 * undecided. An operand is needed only where it and all its ancestors are undecided. Elsewhere its
 * content cannot affect the result, provided that its empty and full chunks are bound as such.
 */
public final class KeyPlan {
  /** Receives the cardinalities of pages that need not be read. */
  public interface StoredCountSink {
    /** Adds the count of the chunks {@code firstKey..lastKey}, or returns false. */
    boolean tryAddCount(int firstKey, int lastKey, int count);
  }

  private record PlannedNode(
      Expression.Node node, Occupancy occupancy, List<PlannedNode> children) {}

  private final List<Occupancy> operands;
  private final BitSet[] neededKeys;
  private final BitSet requestedKeys;
  private final BitSet resultKeys;

  /** Keys at which at least one leaf of the expression is needed. */
  private final BitSet readKeys = new BitSet();

  /**
   * Keys with several needed leaves, a needed BUCKET or a full operand. Elsewhere the result is the
   * needed leaf.
   */
  private final BitSet combinedKeys = new BitSet();

  public KeyPlan(Expression.Node root, List<Occupancy> operands, BitSet requestedKeys) {
    this.operands = operands;
    this.requestedKeys = requestedKeys;
    neededKeys = new BitSet[operands.size()];
    Arrays.setAll(neededKeys, _ -> new BitSet());
    operands.forEach(operand -> combinedKeys.or(operand.fullKeys()));
    PlannedNode plannedRoot = planNode(root);
    resultKeys = (BitSet) requestedKeys.clone();
    resultKeys.and(plannedRoot.occupancy().possibleKeys());
    markNeededKeys(plannedRoot, resultKeys);
  }

  /** Returns the keys at which the result may hold ids. */
  public BitSet getResultKeys() {
    return resultKeys;
  }

  /** Returns the subset of the result keys at which the operand must be read. */
  public BitSet getNeededKeys(int operandIndex) {
    return neededKeys[operandIndex];
  }

  public boolean isFull(int operandIndex, int key) {
    return operands.get(operandIndex).fullKeys().get(key);
  }

  /** Counts each page that equals the result from its stored cardinality, and drops its keys. */
  public void countStoredPages(int operandIndex, PageDirectory directory, StoredCountSink counter) {
    var keys = (BitSet) neededKeys[operandIndex].clone();
    keys.andNot(combinedKeys);
    for (int startKey = keys.nextSetBit(0); startKey >= 0; ) {
      int endKey = keys.nextClearBit(startKey);
      for (int page = directory.findCeilingPage(startKey);
          page < directory.getPageCount() && directory.getLastKey(page) < endKey;
          page++) {
        int firstKey = directory.getFirstKey(page);
        int lastKey = directory.getLastKey(page);
        if (firstKey >= startKey
            && counter.tryAddCount(firstKey, lastKey, directory.getCardinality(page))) {
          neededKeys[operandIndex].clear(firstKey, lastKey + 1);
          resultKeys.clear(firstKey, lastKey + 1);
        }
      }
      startKey = keys.nextSetBit(endKey);
    }
  }

  private PlannedNode planNode(Expression.Node node) {
    return switch (node) {
      case Expression.Operand(int index) -> new PlannedNode(node, operands.get(index), List.of());
      case BucketRange _ ->
          new PlannedNode(node, new Occupancy(requestedKeys, new BitSet()), List.of());
      case Expression.Operation(var operator, var nodes) -> {
        List<PlannedNode> children = nodes.stream().map(this::planNode).toList();
        Occupancy occupancy = children.getFirst().occupancy().copy();
        for (PlannedNode child : children.subList(1, children.size())) {
          occupancy.applyOperator(operator, child.occupancy());
        }
        yield new PlannedNode(node, occupancy, children);
      }
    };
  }

  private void markNeededKeys(PlannedNode planned, BitSet parentKeys) {
    var keys = (BitSet) planned.occupancy().possibleKeys().clone();
    keys.and(parentKeys);
    keys.andNot(planned.occupancy().fullKeys());
    planned.children().forEach(child -> markNeededKeys(child, keys));
    if (planned.node() instanceof Expression.Operand(int index)) {
      neededKeys[index].or(keys);
      keys.and(readKeys);
      combinedKeys.or(keys);
      readKeys.or(neededKeys[index]);
    } else if (planned.node() instanceof BucketRange) {
      combinedKeys.or(keys);
    }
  }
}
