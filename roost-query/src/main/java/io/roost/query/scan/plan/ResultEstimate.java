package io.roost.query.scan.plan;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Operator;
import io.roost.storage.SegmentVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog alone tells about a result, before any store read.
 *
 * @param firstKey a lower bound of the result's chunk keys
 * @param lastKey an upper bound of the result's chunk keys; below {@code firstKey} if there are
 *     none
 * @param maxCount an upper bound of the number of ids
 * @param density the expected share of ids between the bounds, if the operands are independent
 */
public record ResultEstimate(int firstKey, int lastKey, long maxCount, double density) {
  public static ResultEstimate of(ScanQuery query) {
    return estimateNode(query.expression().getRoot(), query.versions());
  }

  /** Returns the part of {@code range} that may hold result ids, or null if there is none. */
  public @Nullable IdRange clipRange(IdRange range) {
    return Math.max(firstKey, range.getFirstKey()) > Math.min(lastKey, range.getLastKey())
        ? null
        : range.clipToKeys(firstKey, lastKey);
  }

  private static ResultEstimate estimateNode(Expression.Node node, List<SegmentVersion> versions) {
    return switch (node) {
      case Expression.Operand(int index) -> {
        ObjectDescriptor object = versions.get(index).object();
        double idCount = (object.lastKey() - object.firstKey() + 1.0) * Chunks.MAX_CARDINALITY;
        yield new ResultEstimate(
            object.firstKey(),
            object.lastKey(),
            object.cardinality(),
            object.cardinality() / idCount);
      }
      case BucketRange range ->
          new ResultEstimate(0, Chunks.KEY_COUNT - 1, Ids.MAX_ID + 1, range.getShare());
      case Expression.Operation(var operator, var operands) ->
          operands.stream()
              .map(operand -> estimateNode(operand, versions))
              .reduce((left, right) -> left.applyOperator(operator, right))
              .orElseThrow();
    };
  }

  private ResultEstimate applyOperator(Operator operator, ResultEstimate right) {
    return switch (operator) {
      case AND ->
          new ResultEstimate(
              Math.max(firstKey, right.firstKey),
              Math.min(lastKey, right.lastKey),
              Math.min(maxCount, right.maxCount),
              density * right.density);
      case OR, XOR ->
          new ResultEstimate(
              Math.min(firstKey, right.firstKey),
              Math.max(lastKey, right.lastKey),
              maxCount + right.maxCount,
              density + right.density - density * right.density);
      case EXCLUDING -> this;
    };
  }
}
