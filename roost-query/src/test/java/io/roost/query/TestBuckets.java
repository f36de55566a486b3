package io.roost.query;

import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import java.util.Random;
import org.roaringbitmap.RoaringBitmap;

/** BUCKET operands for property tests. */
public final class TestBuckets {
  private TestBuckets() {}

  public static String generateOperand(long seed) {
    var random = new Random(seed);
    int first = random.nextInt(5000);
    return "BUCKET(s%d, %d, %d)".formatted(random.nextInt(3), first, random.nextInt(first, 10_000));
  }

  public static RoaringBitmap filterIds(String operand, RoaringBitmap ids) {
    Expression expression = Expression.parse("all AND " + operand);
    byte[] values = {Expression.TRUE};
    return RoaringBitmap.bitmapOf(
        ids.stream().filter(id -> expression.evaluate(values, id) == Expression.TRUE).toArray());
  }

  public static boolean isBounded(String text) {
    try {
      return Expression.parse(text).getSegmentCount() > 0;
    } catch (RoostException _) {
      return false;
    }
  }
}
