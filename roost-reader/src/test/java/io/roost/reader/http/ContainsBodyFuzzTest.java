package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class ContainsBodyFuzzTest {
  private final BatchBodyParser parser = new BatchBodyParser();

  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesOrRefuses(byte[] input) {
    byte[] padded = Arrays.copyOf(input, input.length + ReceivedRequest.PADDING_BYTES);
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    String actual =
        describeOutcome(() -> {
          String expression = parser.parseBody(new ReceivedRequest(head, padded, input.length));
          return new ContainsBody(expression, Arrays.copyOf(parser.getIds(), parser.getIdCount()));
        });
    assertThat(actual).isEqualTo(describeOutcome(() -> ContainsBody.parse(input)));
  }

  @Test
  void agreesWithJacksonOnEditedBodies() {
    List<String> tokens =
        List.of(
            "0",
            "7",
            "42949",
            "4294967295",
            "4294967296",
            ",",
            " ",
            "\n",
            "\f",
            "[",
            "]",
            "[1]",
            "\"",
            "-",
            ".",
            "e",
            "/",
            ":",
            "\\",
            "\u00ba",
            "\ufeff",
            "\0");
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      long id = random.nextLong(1L << 32) >> random.nextInt(32);
      var body =
          new StringBuilder(
              (trial % 2 == 0 ? "{\"q\":\"a\",\"ids\":[%d, 1]}" : "{\"ids\":[1,%d],\"q\":\"a\"}")
                  .formatted(id));
      for (int edit = random.nextInt(3); edit > 0; edit--) {
        body.insert(random.nextInt(body.length() + 1), tokens.get(random.nextInt(tokens.size())));
      }
      parsesOrRefuses(body.toString().getBytes(trial % 100 == 0 ? UTF_16LE : UTF_8));
    }
  }

  private static String describeOutcome(Supplier<ContainsBody> parse) {
    try {
      ContainsBody body = parse.get();
      assertThat(body.ids()).hasSizeLessThanOrEqualTo(Ids.MAX_BATCH_SIZE);
      return body.expression() + Arrays.toString(body.ids());
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      return error.toString();
    }
  }

  static Stream<byte[]> listSeeds() {
    return Stream.of(
            "",
            "1]",
            "{\"q\":\"a\",\"ids\":[" + "1,".repeat(10_000) + "1]}",
            "{\"q\":\"a\",\"ids\":[0,4294967295]}",
            "{\"ids\":[",
            "{\"q\":1}[]")
        .map(text -> text.getBytes(UTF_8));
  }
}
