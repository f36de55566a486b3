package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class ContainsBodyFuzzTest {
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesOrRefuses(byte[] input) {
    try {
      assertThat(ContainsBody.parse(input).ids()).hasSizeLessThanOrEqualTo(Ids.MAX_BATCH_SIZE);
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }

  static Stream<byte[]> listSeeds() {
    return Stream.of("{\"q\":\"a\",\"ids\":[0,4294967295]}", "{\"ids\":[", "{\"q\":1}[]")
        .map(text -> text.getBytes(UTF_8));
  }
}
