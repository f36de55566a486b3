package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.listIds;
import static io.roost.writer.input.TestInputs.readIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests what a part's first row or schema implies for its other rows, and for other parts. */
class PartLayoutTest {
  @TempDir Path directory;

  @Test
  void headerlessPartsMustHaveOneFieldCount() throws IOException {
    Path first = Files.writeString(directory.resolve("part-00000.csv"), "Anna,1001\nBob,2002\n");
    Path second = Files.writeString(directory.resolve("part-00001.csv"), "Carl,90210,3003\n");

    assertInvalid(() -> readPaths("2", directory), "has no header and 2 csv columns, but");
    assertInvalid(() -> readPaths("2", first, second), "part-00001.csv has 3 csv columns");
  }

  @Test
  void partsThatNameTheirIdColumnMayDiffer() throws IOException {
    Files.writeString(directory.resolve("a.csv"), "name,user_id\nAnna,1001\n");
    Files.writeString(directory.resolve("b.csv"), "name,zip,user_id\nCarl,90210,3003\n");

    assertThat(readPaths("user_id", directory)).containsExactly(1001, 3003);
  }

  @Test
  void aRowCountFileIsNoPart() throws IOException {
    Files.writeString(directory.resolve("data.csv"), "user_id\n1001\n");
    Files.writeString(directory.resolve("row_count.txt"), "1\n");

    assertInvalid(() -> readPaths("user_id", directory), "row_count.txt has no header");

    Files.delete(directory.resolve("data.csv"));
    Files.write(
        directory.resolve("data.parquet"),
        IOUtils.resourceToByteArray("/parquet/nan-attribute.parquet"));
    assertInvalid(() -> readPaths(null, directory), "row_count.txt has no header");
  }

  @ParameterizedTest
  @CsvSource({"text, 1", "text, user_id", "csv, 1", "tsv, 1", "tsv, user_id"})
  void aTabBeforeALaterIdOfATableEndsAnEmptyField(String format, String column) throws IOException {
    assertInvalid(
        () -> readIds("101\n\t9001\n102\n".getBytes(UTF_8), format, column),
        "line 2: the id is empty");
    assertThat(readIds("101\n\t\n 102\t\n".getBytes(UTF_8), format, column))
        .containsExactly(101, 102);
  }

  @ParameterizedTest
  @CsvSource({"text,", "csv, user_id"})
  void aTabInAListIsPadding(String format, String column) throws IOException {
    assertThat(readIds("101\n\t102\n".getBytes(UTF_8), format, column)).containsExactly(101, 102);
  }

  @ParameterizedTest
  @CsvSource({"csv, ','", "tsv, '\t'", "text, '\t'"})
  void theFirstRowMayBeAsLongAsAnyOther(String format, String delimiter) throws IOException {
    String headerless = "5," + "x ".repeat(500_000) + "\n9,y\n";
    String names =
        IntStream.range(0, 5000).mapToObj(",feature_%06d"::formatted).collect(Collectors.joining());
    String wide = "user_id" + names + "\n5" + ",0".repeat(5000) + "\n9" + ",0".repeat(5000) + "\n";

    assertThat(readIds(headerless.replace(",", delimiter).getBytes(UTF_8), format, "1"))
        .containsExactly(5, 9);
    assertThat(readIds(wide.replace(",", delimiter).getBytes(UTF_8), format, "user_id"))
        .containsExactly(5, 9);
    assertInvalid(
        () -> readIds(("5," + "x".repeat(4 << 20)).getBytes(UTF_8), format, "1"),
        "longer than 4194303 bytes");
  }

  @Test
  void aSparkPartEndsInALineBreak() throws IOException {
    Path part = directory.resolve("part-00000-" + new UUID(0, 1) + "-c000.csv");
    Files.writeString(part, "1001\n30");
    assertInvalid(() -> readPaths(null, part), "it is cut off");

    Files.writeString(part, "1001\n3003\n");
    assertThat(readPaths(null, part)).containsExactly(1001, 3003);
  }

  @ParameterizedTest
  @CsvSource({"3006, 3", "3, 3006"})
  void aSumBesideACountIsNoId(int first, int second) {
    byte[] table = "user_id\n1001\n1002\n1003\n%d\n%d\n".formatted(first, second).getBytes(UTF_8);

    assertInvalid(() -> readIds(table, "csv", null), "3006 is the sum of the ids above it");
  }

  /** pandas wrote both files: a frame without rows, and one with NaN in its {@code attrs}. */
  @Test
  void readsAnEmptyFrameAndNanInTheMetadata() throws IOException {
    for (String name : List.of("empty-frame.parquet", "nan-attribute.parquet")) {
      Files.write(directory.resolve(name), IOUtils.resourceToByteArray("/parquet/" + name));
    }

    assertThat(readPaths(null, directory)).containsExactly(5, 9);
    assertInvalid(
        () -> readPaths("id", directory.resolve("empty-frame.parquet")), "no column 'id'");
  }

  private static long[] readPaths(String column, Path... paths) throws IOException {
    List<Input> inputs = Stream.of(paths).map(InputResolver::resolvePath).toList();
    return listIds(InputReader.readInputs(inputs, new InputOptions(null, column), _ -> {}).ids());
  }
}
