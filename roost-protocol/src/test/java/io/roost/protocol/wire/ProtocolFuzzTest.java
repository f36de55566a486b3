package io.roost.protocol.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seed inputs. With JAZZER_FUZZ=1, fuzzes the one selected method for a minute. */
class ProtocolFuzzTest {
  private static final Query QUERY = Query.withMinimumVersions("a OR b", 1, 2);
  private static final List<Request<?>> REQUESTS =
      List.of(
          Requests.createHello("token"),
          Requests.createAssignment(Assignment.EMPTY),
          Requests.STATUS,
          Requests.createContains(QUERY, 1, -1),
          Requests.createExplain(QUERY, 1),
          Requests.createCount(QUERY, List.of(IdRange.ALL)),
          Requests.createPage(QUERY, IdRange.ALL, 10, 10_000),
          Requests.createSplit(QUERY, IdRange.ALL, 4),
          Requests.createWarm(QUERY, 60));

  @MethodSource("createExpressionSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesExpressionOrRejects(byte @NotNull [] bytes) {
    try {
      Expression expression = Expression.parse(new String(bytes, UTF_8));
      assertThat(expression.getText()).isASCII();
      for (int i = 0; i < expression.getSegmentCount(); i++) {
        assertThat(expression.getSegment(i)).matches("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");
      }
      assertThat(expression.evaluate(new byte[expression.getSegmentCount()], 0)).isZero();
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      assertThat(error.getMessage()).isPrintable();
    }
  }

  /** The buffer ends with the input, so a read past the frame throws and fails the test. */
  @MethodSource("createFrameSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesRequestOrRejects(byte @NotNull [] bytes) {
    var frame = new RequestFrame();
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    try {
      while (frame.readFrom(input)) {
        frame.validatePayload();
        assertThat(readFields(frame)).isNotEmpty();
      }
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }

  @MethodSource("createFrameSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesReplyOrRejects(byte @NotNull [] bytes) {
    for (int i = 0; i <= REQUESTS.size(); i++) {
      ByteBuf payload = Unpooled.wrappedBuffer(bytes);
      try {
        Object reply =
            i < REQUESTS.size() ? REQUESTS.get(i).readReply(payload) : Requests.readError(payload);
        assertThat(reply).isNotNull();
      } catch (RuntimeException error) {
        assertThat(error).isInstanceOfAny(RoostException.class, IndexOutOfBoundsException.class);
      }
    }
  }

  private static List<Object> readFields(RequestFrame frame) {
    return switch (frame.getType()) {
      case CONTAINS, EXPLAIN ->
          List.of(frame.getExpressionText(), frame.copyVersions(), frame.copyIds());
      case COUNT -> List.of(frame.copyVersions(), frame.getRanges());
      case PAGE -> List.of(frame.getRange(), frame.getLimit(), frame.getMaxBytes());
      case SPLIT -> List.of(frame.getRange(), frame.getLimit());
      case WARM -> List.of(frame.copyVersions(), frame.getSeconds());
      default -> List.of(frame.getToken(), frame.copyPeerMessage());
    };
  }

  static Stream<byte[]> createExpressionSeeds() {
    return Stream.of("(a OR b) AND vip@12 EXCLUDING c@>=847", "a EXCLUDING b XOR c", "((a\0")
        .map(text -> text.getBytes(UTF_8));
  }

  static Stream<byte[]> createFrameSeeds() {
    return REQUESTS.stream()
        .map(request -> {
          ByteBuf output = Unpooled.buffer();
          Frames.writeRequest(output, 1, request);
          return ByteBufUtil.getBytes(output);
        });
  }
}
