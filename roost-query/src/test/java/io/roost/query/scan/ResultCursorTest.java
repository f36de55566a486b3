package io.roost.query.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ResultCursor;
import io.roost.storage.SegmentVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class ResultCursorTest {
  private static final Expression EXPRESSION = Expression.parse("a EXCLUDING b");
  private static final IdRange REMAINING_RANGE = new IdRange(3_000_000_000L, Ids.MAX_ID);

  private static final ScanQuery QUERY =
      new ScanQuery(
          EXPRESSION,
          List.of(createVersion("a", 12, 0x0123456789abcdefL), createVersion("b", 847, -2)),
          FakeStorage.createContext(1));

  /** What release b4ced8b encodes for {@link #QUERY} and {@link #REMAINING_RANGE}. */
  private static final String RELEASED_CURSOR =
      "AgBe0LL_____DAAAAAAAAABPAwAAAAAAAO_vzauJZ0UjHtZ0VQ";

  @Test
  void acceptsTheCursorOfThePreviousRelease() {
    var cursor = ResultCursor.decode(RELEASED_CURSOR, EXPRESSION);
    cursor.checkObjects(QUERY);
    assertThat(cursor.versions()).containsExactly(12L, 847L);
    assertThat(cursor.range()).isEqualTo(REMAINING_RANGE);
  }

  @Test
  void encodesTheCursorOfThePreviousRelease() {
    assertThat(encodeCursor(REMAINING_RANGE.from())).isEqualTo(RELEASED_CURSOR);
  }

  @Test
  void lastPageHasNoCursor() {
    assertThat(encodeCursor(ResultPage.NO_NEXT_ID)).isNull();
  }

  @Test
  void rejectsACursorWithoutAnObjectDigest() {
    assertThatThrownBy(
            () -> ResultCursor.decode("AQBe0LL_____DAAAAAAAAABPAwAAAAAAAAyK6uM", EXPRESSION))
        .hasMessageContaining("cursor must be");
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
    return ResultCursor.encodeNext(
        QUERY, IdRange.ALL, new ResultPage(ByteBuffer.allocate(0), nextId));
  }

  private static SegmentVersion createVersion(String segment, long version, long nonce) {
    return new SegmentVersion(
        segment, version, 0, nonce, new ObjectDescriptor(100, 0, 0, 0, 1, 0, 0));
  }
}
