package io.roost.writer.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.writer.IdSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Builds inputs and lists sets. */
public final class TestInputs {
  private TestInputs() {}

  public static IdSource createSource(byte[] content, String format, String column) {
    return IdSource.of(
        List.of(Input.ofStream("input", new ByteArrayInputStream(content))),
        InputOptions.parse(format, column));
  }

  static long[] readIds(byte[] content, String format, String column) throws IOException {
    return listIds(createSource(content, format, column).readIds(_ -> {}).ids());
  }

  static long[] readTable(String table, String column, TextOptions options) throws IOException {
    var input =
        Input.ofStream("input", new ByteArrayInputStream(table.getBytes(StandardCharsets.UTF_8)));
    return listIds(
        InputReader.readInputs(
                List.of(input), new InputOptions(InputFormat.CSV, column, options), _ -> {})
            .ids());
  }

  public static long[] listIds(IdSet ids) throws IOException {
    LongStream.Builder listed = LongStream.builder();
    ids.writeTo(
        new ChunkSink() {
          @Override
          public void writeWords(int key, long[] words) {
            BitSet.valueOf(words).stream().forEach(value -> listed.add(((long) key << 16) + value));
          }

          @Override
          public void writeValues(int key, char[] values, int count) {
            IntStream.range(0, count)
                .forEach(index -> listed.add(((long) key << 16) + values[index]));
          }
        });
    return listed.build().toArray();
  }

  public static void assertFails(ThrowingCallable action, ErrorCode code, String message) {
    assertThatThrownBy(action)
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            RoostException.class, error -> assertThat(error.getCode()).isEqualTo(code));
  }

  static void assertInvalid(ThrowingCallable action, String message) {
    assertFails(action, ErrorCode.INVALID_ARGUMENT, message);
  }
}
