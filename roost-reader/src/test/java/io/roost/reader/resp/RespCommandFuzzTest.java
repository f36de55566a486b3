package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RespCommandFuzzTest {
  /** Input is refused, incomplete, or a command whose every proper prefix is incomplete. */
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesOrRefuses(byte[] input) {
    CheckCommandTest.compareParsers(
        Arrays.copyOf(input, input.length + CheckCommand.PADDING_BYTES), input.length);
    var command = new RespCommand();
    try {
      if (!command.parse(input, 0, input.length)) {
        return;
      }
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      return;
    }
    for (int limit = 0; limit < command.getEnd(); limit++) {
      assertThat(new RespCommand().parse(input, 0, limit)).isFalse();
    }
    int lastIndex = command.getArgumentCount() - 1;
    assertThat(describeOutcome(() -> command.getId(lastIndex)))
        .isEqualTo(describeOutcome(() -> Ids.parseId("id", command.getString(lastIndex))));
  }

  static Stream<byte[]> listSeeds() {
    return Stream.of(
            "*3\r\n$6\r\nGETBIT\r\n$1\r\na\r\n$12\r\n004294967295\r\n",
            "\r\n*1\r\n$0\r\n\r\n",
            "*3\r\n$9\r\nSISMEMBER\r\n$1\r\na\r\n$10\r\n4294967295\r\n",
            "*-1\r\n",
            "*1\r\n$2147483648\r\n")
        .map(text -> text.getBytes(UTF_8));
  }

  private static String describeOutcome(Supplier<Integer> parser) {
    try {
      return parser.get().toString();
    } catch (RoostException error) {
      return error.getMessage();
    }
  }
}
