package io.roost.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.scan.result.ResultCursor;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class ResultCursorTest {
  private static final Expression EXPRESSION = Expression.parse("a EXCLUDING b");
  private static final IdRange REMAINING_RANGE = new IdRange(3_000_000_000L, Ids.MAX_ID);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsVersionsAndRemainingRange(boolean hasDigest) {
    var cursor = ResultCursor.decode(encodeCursor(REMAINING_RANGE.from(), hasDigest), EXPRESSION);
    assertThat(cursor.versions()).containsExactly(1L, 2L);
    assertThat(cursor.range()).isEqualTo(REMAINING_RANGE);
    assertThat(cursor.objectDigest().isPresent()).isEqualTo(hasDigest);
    assertThat(encodeCursor(ResultPage.NO_NEXT_ID)).isNull();
  }

  @Test
  void rejectsAnotherExpression() {
    assertThatThrownBy(
            () -> ResultCursor.decode(encodeCursor(5), Expression.parse("b EXCLUDING a")))
        .hasMessageContaining("same expression");
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void decodesOrRejects(@NotNull String cursor) {
    try {
      assertThat(ResultCursor.decode(cursor, EXPRESSION).versions())
          .hasSize(2)
          .allMatch(version -> version > 0);
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }

  static Stream<String> createSeeds() {
    return Stream.of("", "%%", encodeCursor(5), encodeCursor(5).substring(4));
  }

  private static String encodeCursor(long nextId) {
    return encodeCursor(nextId, true);
  }

  private static String encodeCursor(long nextId, boolean hasDigest) {
    var storage = new FakeStorage();
    storage.addSegment("a", RoaringBitmap.bitmapOf(1));
    storage.addSegment("b", RoaringBitmap.bitmapOf(2));
    var page = new ResultPage(ByteBuffer.allocate(0), nextId);
    return ResultCursor.encodeNext(
        storage.createQuery(EXPRESSION.getText()), IdRange.ALL, page, hasDigest);
  }
}
