package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpressionCacheTest {
  private static final int CAPACITY_BYTES = 20_000;

  private final ExpressionCache cache = new ExpressionCache(CAPACITY_BYTES);

  @Test
  void findsAnExpressionByASliceOfAnyBuffer() {
    assertThat(cache.getExpression("..a OR b..".getBytes(UTF_8), 2, 6))
        .isSameAs(cache.getExpression("a OR bc".getBytes(UTF_8), 0, 6));
  }

  @Test
  void staysWithinItsCapacityUnderDistinctAndOversizedExpressions() {
    for (int i = 0; i < 10_000; i++) {
      String text = "segment" + i + " ".repeat(i % 1000 == 0 ? CAPACITY_BYTES : 0);
      assertThat(
              cache
                  .getExpression(text.getBytes(UTF_8), 0, text.length())
                  .getExpression()
                  .getSegment(0))
          .isEqualTo("segment" + i);
      assertThat(cache.getUsedBytes()).isBetween(0L, (long) CAPACITY_BYTES);
    }
  }
}
