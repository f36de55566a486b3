package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.query.version.PreparedExpression;
import java.util.List;
import java.util.stream.IntStream;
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
  void risingMinimumsDoNotEvictOtherExpressions() {
    var large = new ExpressionCache(1 << 20);
    List<PreparedExpression> plain =
        IntStream.range(0, 1000).mapToObj(index -> prepare(large, "segment" + index)).toList();

    for (int version = 1; version <= 15_000; version++) {
      prepare(large, "vip EXCLUDING opted-out@>=" + version + "~00000000000000ab");
    }

    assertThat(
            plain.stream()
                .filter(cached -> cached.equals(prepare(large, cached.getExpression().getText())))
                .count())
        .isGreaterThan(900);
  }

  @Test
  void keepsAnExpressionThatIsInUseAmongOneOffExpressions() {
    PreparedExpression standing = prepare(cache, "vip EXCLUDING opted-out");

    for (int i = 0; i < 1000; i++) {
      prepare(cache, "one-off-" + i + " OR a OR b OR c OR d");
      assertThat(prepare(cache, "vip EXCLUDING opted-out")).isSameAs(standing);
    }
  }

  private static PreparedExpression prepare(ExpressionCache target, String text) {
    return target.getExpression(text.getBytes(UTF_8), 0, text.length());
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

  @Test
  void aPinnedExpressionCountsAfterItsEviction() {
    PreparedExpression pinned = prepare(cache, "vip" + " ".repeat(1000));
    cache.pinExpression(pinned, 1);
    cache.scaleCapacity(0);
    assertThat(cache.getUsedBytes()).isEqualTo(pinned.getHeapBytes());

    cache.unpinExpression(pinned);
    assertThat(cache.getUsedBytes()).isZero();
  }
}
