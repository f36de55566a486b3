package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.readIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class InputFuzzTest {
  private static final String SPACES = "[\\t\\x1A\\uFEFF\\p{Z}]*+";
  private static final String NUMBER =
      "(?![1-9]\\d{0,2}\\.\\d{3}(?![\\dEe]))(?<number>\\d{1,40}(\\.\\d{1,40})?([Ee][+-]?\\d{1,3})?|\\d+)";
  private static final String FORMULA = "=(?<quotes>\"\"?)(?<digits>\\d+)\\k<quotes>";
  private static final Pattern LINE =
      Pattern.compile(
          String.join(SPACES, "", "(?:(\"?)", "(" + NUMBER + "|" + FORMULA + ")", "\\1", ")?"));

  /** Text must agree with a regular expression. The other formats must load or be refused. */
  @MethodSource("listSeeds")
  @FuzzTest(maxDuration = "1m")
  void readsOrRefuses(byte[] input) throws IOException {
    checkText(ByteBuffer.allocate(input.length + 2).put("0\n".getBytes(UTF_8)).put(input).array());
    for (String column : Arrays.asList(null, "id", "2")) {
      try {
        assertThat(readIds(input, "csv", column)).isSorted();
      } catch (RoostException error) {
        assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        if (error.getCause() != null) {
          assertThat(error.getCause())
              .isInstanceOfAny(IOException.class, UncheckedIOException.class);
        }
      }
    }
  }

  private static void checkText(byte[] text) throws IOException {
    List<Long> expected = new ArrayList<>();
    List<String> lines = new String(text, UTF_8).lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      Matcher matcher = LINE.matcher(lines.get(index));
      long id = matcher.matches() ? convertNumber(matcher) : -1;
      if (id < 0 || id > Ids.MAX_ID) {
        assertInvalid(() -> readIds(text, "text", null), "line " + (index + 1) + ": ");
        return;
      }
      expected.add(id);
    }
    assertThat(readIds(text, "text", null))
        .containsExactly(expected.stream().mapToLong(id -> id).sorted().distinct().toArray());
  }

  private static long convertNumber(Matcher line) {
    String digits = Objects.requireNonNullElse(line.group("digits"), "0");
    var number = new BigDecimal(Objects.requireNonNullElse(line.group("number"), digits));
    try {
      return number.scale() < 0 ? -1 : number.longValueExact();
    } catch (ArithmeticException _) {
      return -1;
    }
  }

  static Stream<byte[]> listSeeds() {
    return Stream.of(
            "1\r\n4294967295\n \"12345678\"\r",
            "4294967296",
            "1.0\n1.1e+01\n=\"07\"\n1.000",
            "n,id\n\"a\n\",1\n",
            "sep=;\nid;\n1;")
        .map(text -> text.getBytes(UTF_8));
  }
}
