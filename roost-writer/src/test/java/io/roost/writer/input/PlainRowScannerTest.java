package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainRowScannerTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int CASE_COUNT = Integer.getInteger("caseCount", 500);
  private static final String PLAIN_ROWS = "\"a,\"\"b\"\"\",1,x\r\n,\"02\",\"\"\né,4294967295,\n";
  private static final List<String> INSERTIONS =
      List.of(
          "",
          "\"",
          "\"\"",
          ",",
          "\n",
          "\r",
          "\r\n",
          " ",
          "\t",
          "0",
          "6",
          "-",
          "\\",
          "18446744073709551617");

  @Test
  void stopsBeforeTheFirstRowThatIsNotPlain() throws IOException {
    String remainingRows = "\"a\nb\",3,\na,4,b\n";
    byte[] content = (PLAIN_ROWS + remainingRows).getBytes(UTF_8);
    var rows = new RowBuffer("input", new ByteArrayInputStream(content));
    var scanner =
        new PlainRowScanner(
            new TableLayout(',', 1, 3, null, TableLayout.OtherColumns.ANY), new ColumnTotal());
    assertThat(rows.hasByte(0)).isTrue();
    int[] ids = new int[5];
    assertThat(rows.consumePlainRows(scanner, ids, 0)).isEqualTo(3);
    assertThat(ids).startsWith(1, 2, -1);
    assertThat(rows.getRemainingInput()).hasBinaryContent(remainingRows.getBytes(UTF_8));
  }

  @Test
  void countsLinesAcrossBuffersAndBatches() throws IOException {
    long[] ids = LongStream.range(0, 140_000).toArray();
    String table =
        Arrays.stream(ids)
            .mapToObj(id -> "\"a,b\"," + id + "\r\n")
            .collect(Collectors.joining("", "name,id\r\n", "x".repeat(70_000) + ",7\n"));
    assertThat(TestInputs.readIds(table.getBytes(UTF_8), "csv", "id")).isEqualTo(ids);
    assertThat(describeResult(table + "a,-1\n", ',')).contains("line 140003");
  }

  @ParameterizedTest
  @ValueSource(chars = {',', ';', '\t', '|'})
  void agreesWithTheGeneralParser(char delimiter) throws IOException {
    System.out.println("seed " + SEED);
    var random = new SplittableRandom(SEED + delimiter);
    for (int index = 0; index < CASE_COUNT; index++) {
      var rows = new StringBuilder(PLAIN_ROWS);
      for (int editCount = random.nextInt(4); editCount > 0; editCount--) {
        int offset = random.nextInt(rows.length());
        rows.replace(
            offset, offset + random.nextInt(2), INSERTIONS.get(random.nextInt(INSERTIONS.size())));
      }
      // Rows that end in CR are not plain.
      assertThat(describeResult("a,id,b\na,9,b\n" + rows, delimiter))
          .as("rows %s", rows)
          .isEqualTo(
              describeResult(
                  "a,id,b\na,9,b\n" + rows.toString().replaceAll("\r?\n", "\r"), delimiter));
    }
  }

  private static String describeResult(String table, char delimiter) throws IOException {
    try {
      byte[] content = table.replace(',', delimiter).getBytes(UTF_8);
      return Arrays.toString(TestInputs.readIds(content, "csv", "id"));
    } catch (RoostException error) {
      return error.getMessage().replaceAll("(\\\\u000[ad])+", " ");
    }
  }
}
