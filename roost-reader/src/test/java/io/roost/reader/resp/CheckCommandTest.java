package io.roost.reader.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CheckCommandTest {
  @ParameterizedTest
  @MethodSource("listCommands")
  void acceptsOnlyCompleteCommands(String text) {
    byte[] bytes = addPadding(text);
    assertThat(compareParsers(bytes, text.length())).isTrue();
    for (int limit = 0; limit < text.length(); limit++) {
      byte[] prefix = Arrays.copyOf(bytes, limit + CheckCommand.PADDING_BYTES);
      assertThat(new CheckCommand().parse(prefix, 0, limit)).isFalse();
    }
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void agreesWithGeneralParserAfterAnyByteChanges(String text) {
    for (int index = 0; index < text.length(); index++) {
      byte[] bytes = addPadding(text);
      for (int value = 0; value < 256; value++) {
        bytes[index] = (byte) value;
        compareParsers(bytes, text.length());
      }
    }
  }

  @Test
  void idsOfABatchParseAlikeWithAndWithoutPadding() {
    List<String> fields =
        List.of("SMISMEMBER", "a", "0", "4294967295", "12345", "000000000007", "89", "WITHTAGS");
    byte[] bytes =
        ("*8\r\n" + fields.stream().map(CheckCommandTest::encodeField).collect(joining()))
            .getBytes(UTF_8);
    byte[] padded = Arrays.copyOf(bytes, bytes.length + CheckCommand.PADDING_BYTES);
    var command = new RespCommand();
    for (int limit = 0; limit < bytes.length; limit++) {
      assertThat(command.parse(padded, 0, limit)).isFalse();
    }
    assertThat(command.parse(padded, 0, bytes.length)).isTrue();
    assertThat(IntStream.range(0, 8).mapToObj(command::getString)).isEqualTo(fields);
    assertThat(IntStream.range(2, 7).map(command::getId)).containsExactly(0, -1, 12345, 7, 89);
  }

  static Stream<String> listCommands() {
    List<String> ids =
        IntStream.rangeClosed(1, 10).mapToObj(length -> "4294967295".substring(0, length)).toList();
    return Stream.of("GETBIT", "getbit", "SisMember")
        .flatMap(
            name -> Stream.of("7", "a AND b1234").map(key -> encodeField(name) + encodeField(key)))
        .flatMap(fields -> ids.stream().map(id -> "*3\r\n" + fields + encodeField(id)));
  }

  /** Returns whether {@link CheckCommand} accepts the input, and if so verifies its result. */
  static boolean compareParsers(byte[] paddedBytes, int limit) {
    var check = new CheckCommand();
    if (!check.parse(paddedBytes, 0, limit)) {
      return false;
    }
    var expected = new RespCommand();
    // Without padding, RespCommand shares no code with CheckCommand.
    assertThat(expected.parse(Arrays.copyOf(paddedBytes, limit), 0, limit)).isTrue();
    assertThat(expected.getArgumentCount()).isEqualTo(3);
    assertThat(expected.getKeyword(0)).isIn("GETBIT", "SISMEMBER");
    assertThat(check.getKeyOffset()).isEqualTo(expected.getOffset(1));
    assertThat(check.getKeyLength()).isEqualTo(expected.getLength(1));
    assertThat(check.getId()).isEqualTo(expected.getId(2));
    assertThat(check.getEnd()).isEqualTo(expected.getEnd());
    return true;
  }

  private static String encodeField(String value) {
    return "$" + value.length() + "\r\n" + value + "\r\n";
  }

  private static byte[] addPadding(String text) {
    return Arrays.copyOf(text.getBytes(ISO_8859_1), text.length() + CheckCommand.PADDING_BYTES);
  }
}
