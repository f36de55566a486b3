package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.assertInvalid;
import static io.roost.writer.input.TestInputs.readIds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Ids;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextReaderTest {
  private static final TextOptions ESCAPED_OPTIONS =
      new TextOptions(null, null, Quoting.ESCAPED, 0);
  private static final TextOptions BACKSLASH_OPTIONS =
      new TextOptions(null, null, Quoting.BACKSLASH, 0);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "7\n0\n4294967295",
        "\uFEFF7\r\n0\r\n7\r\n4294967295\r\n",
        "7\r0\r4294967295\r",
        "7.0\n0.000\n4.294967295E9\n\u001a",
        "\n \n \"7\" \n\t000\u00A0\n\n\" 4294967295\"\n\n"
      })
  void formattingChangesNothing(String text) throws IOException {
    for (String format : List.of("text", "csv", "tsv")) {
      assertThat(readIds(text.getBytes(UTF_8), format, null)).containsExactly(0, 7, Ids.MAX_ID);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "user_id\n1\n2",
        "\n\"User, id\"\r1\r2",
        "id,,\n1,,\n,,\n2,,",
        ";1\n;2\n",
        "sep=;\r\nid\r\n1\r\n2"
      })
  void oneColumnNeedsNoOption(String text) throws IOException {
    assertThat(readIds(text.getBytes(UTF_8), "csv", null)).containsExactly(1, 2);
    assertThat(readIds(text.getBytes(StandardCharsets.UTF_16), "csv", null)).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n,id\n\"a,\n9,9\",1\n,2",
        "Name, first;ID\n1,5;1\n2,5;2\n",
        "n, \"id\"\n5\" disk, \"1\" \n\n \nb, 2",
        "id|n\n1|\n2|\"\"\"\"",
        "\"two\nlines\",id\na,1\nb,2",
        "id,n\n1,\"a\" b\n2,b\\,c\n",
        "\"January 8, 2027, 10:00\"\nid\n1\n2\n",
        "n,id\n\"a\\\",b\",1\n\"C:\\\",2\n",
        "# Export, January 2027\n\nid;n\n1;a\n\uFEFF\"id\";n\n2;b",
        "n,id\na,1\ntotal,1\nb,2\n",
        "1\n2"
      })
  void selectsTheNamedColumn(String text) throws IOException {
    assertThat(readIds(text.getBytes(UTF_8), "csv", "id")).containsExactly(1, 2);
  }

  @Test
  void selectsAColumnByIndex() throws IOException {
    assertThat(readIds("a\t1\nb\t2".getBytes(UTF_8), "tsv", "2")).containsExactly(1, 2);
    assertThat(readIds("n,id\nb,2".getBytes(UTF_8), "csv", "2")).containsExactly(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-1",
        "+1",
        "4294967296",
        "42949672950",
        "18446744073709551617",
        "1.5",
        "1.000",
        "1E+09",
        "1.23457E+09",
        "4294967296.0",
        "1e-999",
        "1 2",
        "12a",
        "O12",
        "NULL",
        "NaN",
        "\\N",
        "\"\"",
        "\"1",
        "\"1,234\"",
        "\u0661"
      })
  void anInvalidIdFailsOnAnyLine(String value) {
    for (String format : List.of("text", "csv")) {
      assertInvalid(
          () -> readIds((value + "\n1\n").getBytes(UTF_8), format, null), "input, line 1: ");
      assertInvalid(
          () -> readIds(("1\r\n\r\n" + value).getBytes(UTF_8), format, null), "input, line 3: ");
    }
    assertInvalid(
        () -> readIds(("\nid,n\n1,a\n" + value + ",b\n").getBytes(UTF_8), "csv", "id"),
        "input, line 4: ");
  }

  @ParameterizedTest
  @MethodSource("listInvalidTables")
  void anUnclearTableFails(String text, String column, String message) {
    assertInvalid(() -> readIds(text.getBytes(UTF_8), "csv", column), message);
  }

  static Stream<Arguments> listInvalidTables() {
    return Stream.of(
        Arguments.of("id,n\n1,2", null, "line 1: there are 2 columns"),
        Arguments.of(",score\n0,5", null, "line 1: there are 2 columns"),
        Arguments.of(",list_id\n0,7\n1,7\n5,9\n", null, "line 1: there are 2 columns"),
        Arguments.of("Unnamed: 0,list_id\n1,7\n2,7\n", null, "line 1: there are 2 columns"),
        Arguments.of("5,\n6,7\n", null, "line 2: there are 2 columns"),
        Arguments.of("n,zip,id\n\"a, b\",90210\n", "id", "line 2: the row has 2 fields"),
        Arguments.of("n,zip,id,x\n\"a, \\\"b\\\"\",90210,2\n", "id", "line 2: the row has 3"),
        Arguments.of("n,zip,id,x\n\"a, \"b\"\",90210,2\n", "id", "line 2: a quote is"),
        Arguments.of("id,n\n1,\"a\n2,b\n", "id", "line 2: a quote is"),
        Arguments.of("id,n\n1,\"a\n2,\"b\"\n", "id", "line 2: a quote is"),
        Arguments.of("id,n\r\n1,\"a \"\"b\"\"\r\n\r\n", "id", "line 2: a quote is"),
        Arguments.of("id,n\n1,\"a \\\"b\n", "id", "line 2: a quote is"),
        Arguments.of("1,\"a\n", "1", "line 1: a quote is"),
        Arguments.of("a,1\nid\n2", "id", "line 1: the line is above the header"),
        Arguments.of("Title\na;1\nid,n,x\n2,b,c", "id", "line 2: the line is above the header"),
        Arguments.of("id\n1,234", null, "line 2: the id must be"),
        Arguments.of("a,b\n1,2", "id", "line 1: there is no column 'id'"),
        Arguments.of("account\n1", "id", "line 1: there is no column 'id'"),
        Arguments.of("id,id\n1,2", "id", "2 columns are named"),
        Arguments.of("n,id\n1,000,5", "id", "line 2: the row has 3 fields"),
        Arguments.of("id,n\n1,a\n2", "id", "line 3: the row has 1 fields"),
        Arguments.of("id,n\n,a", "id", "line 2: the id is null"),
        Arguments.of("id,n\n1,a\n2,\"trunc", "id", "line 3: a quote is"),
        Arguments.of("id,\"n\n1,a\n2,b\"\n3,c\n", "id", "line 1: a field includes line 2"),
        Arguments.of("n,id\n\"a,1\nb\",2\n", "id", "line 2: a field includes line 2"),
        Arguments.of("1,a\nid,n\n2,b", "id", "line 1: the line is above the header but has an id"),
        Arguments.of("id,n\n1,2\nn,id\n3,4", "id", "line 3: the id must be"),
        Arguments.of("oops\n1\noops\n", null, "line 3: the id must be"),
        Arguments.of("unknown\n1\n", null, "line 1: the id must be"),
        Arguments.of("oops,DE\n1,DE", "1", "line 1: 'oops' is not an id"),
        Arguments.of("oops,5\n1,6", "1", "line 1: 'oops' is not an id"),
        Arguments.of("id,a,b\n1,,\n3,a\\,\\\n7,a\\,\n", "id", "line 3: a field includes line 4"),
        Arguments.of(
            "n,id\na,11\nb,22\nTotal,33\n\n", "id", "line 4: the row is labelled as a total"),
        Arguments.of(
            "n,id\na,11\nb,22\nCount:,2\n", "id", "line 4: the row is labelled as a total"),
        Arguments.of(
            "n,id\na,4711\nSum,4711\nCount,1\n", "id", "line 4: the row is labelled as a total"),
        Arguments.of("n,id\nTotal,0\n", "id", "line 2: the row is labelled as a total"),
        Arguments.of("n,id\nSubtotal,0\na,7\n", "id", "line 2: the row is labelled as a total"),
        Arguments.of("n,id\na,4711\nCount,1\n\n", "id", "line 3: the row is labelled as a total"),
        Arguments.of("n,id\na,0\nb,1\nCount,2\n", "id", "line 4: the row is labelled as a total"),
        Arguments.of("index,0\n0,11\n1,22\n", "2", "pandas' default header"),
        Arguments.of("0,count\n11,1\n22,1\n", "1", "pandas' default header"),
        Arguments.of(",0,country\n0,11,DE\n", "2", "pandas' default header"),
        Arguments.of("0,2026,2027\n11,1,1\n", "1", "pandas' default header"),
        Arguments.of("index,0,1\n0,a,11\n", "3", "pandas' default header"),
        Arguments.of("# Export\n# January\nid\n1\n", null, "--skip-lines"),
        Arguments.of("Export\na,1\n", "2", "--skip-lines"),
        Arguments.of("1,5;7\n", "1", "the delimiter could be"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1\na,1\nb,1\n0,1\nc,2\n", ",0\n0,5\n1,0\n,0\n2,6\n"})
  void aRepeatedNumericHeaderIsNoId(String table) {
    assertInvalid(
        () -> TestInputs.readTable(table, "2", new TextOptions(true, null, null, 0)),
        "line 4: the row could be data or a repeated header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"101\t\n\t9001\n", "\t27\n\t63\n"})
  void anEmptyFieldOfTextDoesNotSelectTheNextColumn(String text) {
    assertInvalid(() -> readIds(text.getBytes(UTF_8), "text", "1"), "the id is null or empty");
  }

  @ParameterizedTest
  @ValueSource(strings = {"101\t\n\t9001\n", "\t27\n\t63\n"})
  void aHeaderlessPartWithAnEmptyFieldHasNoNamedColumn(String text) {
    assertInvalid(() -> readIds(text.getBytes(UTF_8), "text", "user_id"), "no column 'user_id'");
  }

  @Test
  void aWordBesideAnEmptyFieldOfTextIsNoHeader() {
    assertInvalid(
        () -> readIds("deleted\t\n101\t\n".getBytes(UTF_8), "text", "1"), "pass --header");
  }

  @Test
  void textMayHaveAnEmptyColumn() throws IOException {
    assertThat(readIds("user_id\t\n1\t\n2\t\n".getBytes(UTF_8), "text", "user_id"))
        .containsExactly(1, 2);
    assertThat(readIds("1\t\n2\t\n".getBytes(UTF_8), "text", "1")).containsExactly(1, 2);
    assertThat(readIds("\t1\n\t2\n".getBytes(UTF_8), "text", null)).containsExactly(1, 2);
    assertThat(readIds("1\t\n2\ta\n".getBytes(UTF_8), "text", "1")).containsExactly(1, 2);
    assertThat(readIds("\t1\na\t2\n".getBytes(UTF_8), "text", "2")).containsExactly(1, 2);
  }

  @Test
  void textHasAHeaderOnlyIfItIsNamed() throws IOException {
    byte[] text = "id\n1\n".getBytes(UTF_8);
    assertInvalid(() -> readIds(text, "text", null), "line 1: 'id' is not an id");
    assertThat(readIds(text, "text", "id")).containsExactly(1);
  }

  @Test
  void anOverlongLineIsNotSplitIntoIds() {
    String line = "0".repeat(2 << 20);
    assertInvalid(() -> readIds(line.getBytes(UTF_8), "text", null), "line 1: ");
    assertInvalid(() -> readIds(("1\n" + line).getBytes(UTF_8), "text", null), "line 2: ");
  }

  @Test
  void aLineBreakOnABlockBoundaryCountsOnce() {
    for (int padding = 0; padding < 3; padding++) {
      byte[] text = (" ".repeat(padding) + "1\r\n".repeat(30_000) + "x").getBytes(UTF_8);
      assertInvalid(() -> readIds(text, "text", null), "line 30001: ");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void parallelBlocksKeepEveryIdAndReportTheFirstInvalidLine(String lineBreak) throws IOException {
    long seed = ThreadLocalRandom.current().nextLong();
    System.out.println("seed " + seed);
    var random = new SplittableRandom(seed);
    long[] ids = random.longs(800_000, 0, 1L << 32).map(id -> id >> random.nextInt(24)).toArray();
    String text = Arrays.stream(ids).mapToObj(id -> id + lineBreak).collect(Collectors.joining());

    assertThat(
            Arrays.mismatch(
                readIds(text.getBytes(UTF_8), "text", null),
                Arrays.stream(ids).sorted().distinct().toArray()))
        .isEqualTo(-1);
    byte[] invalid = (text + "-1\n".repeat(1 << 20)).getBytes(UTF_8);
    assertInvalid(() -> readIds(invalid, "text", null), "line 800001: ");
  }

  @Test
  void aRepeatedIdLoadsBesideANameLikeATotal() throws IOException {
    byte[] table = "id,metric\n1001,count\n1001,sum\n1007,count\n1007,sum\n".getBytes(UTF_8);
    assertThat(readIds(table, "csv", "id")).containsExactly(1001, 1007);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n,id\na,1\nb,2\nTotal users,3\n",
        "n,id\na,1\nb,2\nTotal:,3\n",
        "n,id\na,1\nb,2\nTotal ids,3\nMaximum,2\n",
        "n,id\na,1\nb,2\nTotal users,3\nn,id\na,1\n",
        "n,id\na,1\nb,2\nTotal ids,3\nTotal users,2\n",
        "n,id\na,3\nTotal EU,1\nb,2\nTotal US,1\n"
      })
  void aPossibleTotalLoadsOnlyWithTheOptionThatItsErrorNames(String table) throws IOException {
    assertInvalid(() -> readIds(table.getBytes(UTF_8), "csv", "id"), "pass --no-totals");
    assertThat(TestInputs.readTable(table, "id", TextOptions.DEFAULT.withNoTotals(true)))
        .containsExactly(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,n\n2,Soap\n1,Total Care\n1007,Comb\n",
        "id,n\n1,Soap\n1,Comb\n2,Total Care\n2,Soap\n1007,Soap\n"
      })
  void aNameThatStartsLikeATotalLoadsAboveOtherRows(String table) throws IOException {
    assertThat(readIds(table.getBytes(UTF_8), "csv", "id")).containsExactly(1, 2, 1007);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ï»¿101", "ï»¿\"101\"", "?1", "???101", "п»ї101", "Ôªø101", "i>>?101"})
  void anIdAfterATranscodedByteOrderMarkIsNoHeader(String firstRow) {
    assertInvalid(
        () -> readIds((firstRow + "\n202\n").getBytes(UTF_8), "csv", null), "pass --header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"?column?", "$1", "_1", "Столбец1", "列1", "Column1", "N° client 1"})
  void aGeneratedColumnNameIsAHeader(String firstRow) throws IOException {
    assertThat(readIds((firstRow + "\n202\n").getBytes(UTF_8), "csv", null)).containsExactly(202);
  }

  @Test
  void literalQuotesInTheFirstRowsHideNoRow() {
    byte[] table = "108268\t\t\"\n973124\t\"\t\n".getBytes(UTF_8);
    assertInvalid(() -> readIds(table, "tsv", "1"), "pass --quoting");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "11,,\"\\\"\"\n22,\",b\",c\n",
        "11,\"5\\\" disk\",C:\\\n22,\"Doe, J\",d\n22,a,b\n",
        "11,\"\\\",8\"\n22,\\\n",
        "11,\"a\\\",\"\n22,\",b\"\n",
        "11,\"\\\",8\"\n11,\\\n22,\"7\"\n",
        "11,\"7\\\",\"\n22,\",,a\"\n"
      })
  void anEscapedQuoteInTheFirstRowHidesNoRow(String table) throws IOException {
    assertInvalid(() -> TestInputs.readTable(table, "1", TextOptions.DEFAULT), "--quoting");
    assertThat(TestInputs.readTable(table, "1", BACKSLASH_OPTIONS)).containsExactly(11, 22);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "11,C:\\\n22,b\n22,c\n",
        "11,C:\\\n22,D:\\\n",
        "id,n\n11,C:\\\n22,b\n",
        "11,C:\\,\"5\\\" disk\"\n22,a,b\n",
        "id,n,m\n11,\\,\\\n22,\\,\"\"\n22,\\,a\n"
      })
  void aBackslashInAnUnquotedSparkFieldIsNoEscape(String table) throws IOException {
    assertThat(TestInputs.readTable(table, "1", BACKSLASH_OPTIONS)).containsExactly(11, 22);
  }

  /** MySQL writes the same bytes for one row with the fields 11, "a\r22", "b\r33" and "c". */
  @ParameterizedTest
  @ValueSource(strings = {"11,a\r22,b\r33,c\n", "\n11,a\r22,b\r33,c\r\n"})
  void aFinalLineFeedDoesNotJoinRowsThatEndInReturns(String table) throws IOException {
    assertInvalid(() -> TestInputs.readTable(table, "1", ESCAPED_OPTIONS), "pass --quoting");
    assertThat(TestInputs.readTable(table, "1", new TextOptions(null, null, Quoting.STANDARD, 0)))
        .containsExactly(11, 22, 33);
  }

  @ParameterizedTest
  @MethodSource("listMysqlTables")
  void aSpecialCharacterInAMysqlFieldChangesNoId(String table, String column) {
    assertInvalid(() -> TestInputs.readTable(table, column, TextOptions.DEFAULT), "--quoting");
  }

  static Stream<Arguments> listMysqlTables() {
    return Stream.of(
        Arguments.of("11,a\r7,b\n22,c\r8,d\n", "1"),
        Arguments.of(",\ra,11,7\n", "3"),
        Arguments.of("11,a\r,\n22,\\,\r7,\n", "1"),
        Arguments.of("a,11,b\\,c\nd\\,7,22,e\n", "2"),
        Arguments.of("n,id,m\na,11,\"\n\r\",22,b\n", "id"),
        Arguments.of("\"a\r,11\nb\",22\n", "2"),
        Arguments.of("11,a\\\n7,b\n", "1"),
        Arguments.of("n,id\na,11\n\\,7\r,22\n", "id"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "11,a\r22,b\r",
        ",\r11,a\r22,b\r",
        "11,\"a,b\"\r\r\n22,\"c,d\"\r\r\n",
        "11,\"a\nb\"\r22,c\r",
        "11,C:\\,a\n22,\"b\nc\",\"d,e\"\n",
        "11,\"a\nb\",c\n22,d,e\n"
      })
  void aHeaderlessTableLoadsWithAnyLineBreak(String table) throws IOException {
    assertThat(TestInputs.readTable(table, "1", TextOptions.DEFAULT)).containsExactly(11, 22);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Average,1004\nTotal,3011\n",
        "Min,1001\n\"Max\",1007\n\nCount,3\n",
        "Median,1003\n Std. dev.,3\nSum of ids,3011\n",
        "Average,1004\n",
        "Mean:,1003\nMax,1007\n",
        "Gesamt,3011\n",
        "Max Weber,1020\nAverage,1008\nTotal,4031\n",
        "max@example.com,1020\n,4031\n",
        "Anzahl,3\nSumme,3011\n",
        ",3011\nMittelwert,1004\n",
        "Anzahl,3\n"
      })
  void aSummaryRowIsNoId(String footer) throws IOException {
    String table = "n,id\na,1001\nb,1003\nc,1007\n" + footer;
    assertInvalid(() -> readIds(table.getBytes(UTF_8), "csv", "id"), "pass --no-totals");
    assertThat(TestInputs.readTable(table, "id", TextOptions.DEFAULT.withNoTotals(true)))
        .contains(1001, 1003, 1007);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,1\nb,2\nc,4\nd,7\n",
        "a,0\nb,1000\nc,2000\nd,3000\n",
        "a,6\nb,5\nc,4\nd,3\n",
        "a,1001\nb,1003\nc,1007\nd,3\ne,1009\n",
        "Good,10\nPoor,30\nAverage,20\nAverage,21\nGood,5\n",
        "Good,10\nPoor,30\nAverage,40\n"
      })
  void aCoincidenceIsNoSummaryRow(String rows) throws IOException {
    assertThat(readIds(("n,id\n" + rows).getBytes(UTF_8), "csv", "id"))
        .hasSize((int) rows.lines().count());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50_000})
  void theSumOfASingleColumnIsNoId(int idCount) throws IOException {
    long[] ids = LongStream.range(1001, 1001 + idCount).toArray();
    String rows =
        Arrays.stream(ids).mapToObj(id -> id + "\r\n").collect(Collectors.joining())
            + Arrays.stream(ids).sum()
            + "\r\n\r\n";
    for (String table : List.of(rows, "user_id\r\n" + rows)) {
      assertInvalid(() -> readIds(table.getBytes(UTF_8), "csv", null), "pass --no-totals");
      assertThat(TestInputs.readTable(table, "1", TextOptions.DEFAULT.withNoTotals(true)))
          .hasSize(idCount + 1);
    }
    assertThat(readIds(rows.getBytes(UTF_8), "text", null)).hasSize(idCount + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1\n2\n3\n",
        "1\n2\n4\n7\n",
        "id\n0\n1000\n2000\n3000\n",
        "100\n200\n700\n1000\n5\n"
      })
  void aCoincidenceInASingleColumnIsNoSum(String rows) throws IOException {
    assertThat(readIds(rows.getBytes(UTF_8), "csv", null))
        .containsExactlyInAnyOrder(
            rows.lines().filter(Fields::isId).mapToLong(Long::parseLong).toArray());
  }

  @Test
  void aNameLikeATotalLoadsWithinConsecutiveIds() throws IOException {
    byte[] table = "n,id\nTotal Wine,0\nb,1\nCount Basie,2\nd,3\n".getBytes(UTF_8);
    assertThat(readIds(table, "csv", "id")).containsExactly(0, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,Ann\n2,Bo\n", "1,0\n2,0\n", "user_id,0\n1,5\n2,5\n"})
  void aSmallNumberInTheFirstRowNeedsNoOption(String table) throws IOException {
    assertThat(readIds(table.getBytes(UTF_8), "csv", "1")).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"11", "#order_id", "1st_order"})
  void aDeclaredHeaderMustHaveTheNamedColumn(String firstRow) {
    assertInvalid(
        () ->
            TestInputs.readTable(
                firstRow + "\n22\n", "user_id", new TextOptions(true, null, null, 0)),
        "line 1: there is no column 'user_id'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Doe\\, J,42,1\nRoe\\, J,35,2\n", "Doe\\, J,1,1\nRoe\\, J,35,2\n"})
  void anEscapedDelimiterInEveryRowIsAmbiguous(String table) throws IOException {
    assertInvalid(() -> TestInputs.readTable(table, "3", TextOptions.DEFAULT), ": the id could be");
    assertThat(TestInputs.readTable(table, "3", ESCAPED_OPTIONS)).containsExactly(1, 2);
  }

  @Test
  void anUnquotedBackslashBeforeTheIdColumnShiftsNoId() throws IOException {
    assertInvalid(
        () -> TestInputs.readTable("C:\\,11,7\n", "2", BACKSLASH_OPTIONS),
        "line 1: a backslash outside quotes could be an escape");
    assertThat(TestInputs.readTable("C:\\,11,7\na,22,8\n", "2", BACKSLASH_OPTIONS))
        .containsExactly(11, 22);
  }

  static Stream<Arguments> listAmbiguousMysqlExports() {
    return Stream.of(
        Arguments.of("Doe\\, Jane,11,11\nRoe\\, Karl,11,22\n", "3"),
        Arguments.of("11,Main St 4\\\n10115,34\n\n22,High St 9\\\n80331,51", "1"),
        Arguments.of("3,11,1\\,5\n1\\,5,22,3\n", "2"),
        Arguments.of("id,n,m\n11,a\\,b\\\n7,c\\,d\nid,n,m\n22,a,b\n", "id"),
        Arguments.of("a\\,b,id,n,m\nx,11,7,p\\,q\nx,22,8,p\\,q\n", "id"));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousMysqlExports")
  void backslashQuotingRefusesATableWithTwoValidReadings(String table, String column)
      throws IOException {
    assertInvalid(
        () -> TestInputs.readTable(table, column, BACKSLASH_OPTIONS), "pass --quoting escaped");
    assertThat(TestInputs.readTable(table, column, ESCAPED_OPTIONS)).containsExactly(11, 22);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"11,\"5\\\" disk\",C:\\\n22,\"Doe, J\",d\n", "id,n,m\n11,\\,\\\n22,\\,\"\"\n"})
  void aSparkExportThatIsAlsoOneEscapedRowIsRefused(String table) {
    assertInvalid(() -> TestInputs.readTable(table, "1", TextOptions.DEFAULT), "--quoting");
    assertInvalid(() -> TestInputs.readTable(table, "1", BACKSLASH_OPTIONS), "all fields quoted");
  }

  /** MySQL writes the same bytes for one row with the fields 11, "C:\n22" and "b". */
  @Test
  void anAmbiguousSparkExportLoadsWithStandardQuoting() throws IOException {
    String table = "11,C:\\\n22,b\n";
    assertInvalid(
        () -> TestInputs.readTable(table, "1", BACKSLASH_OPTIONS), "pass --quoting standard");
    assertThat(TestInputs.readTable(table, "1", new TextOptions(null, null, Quoting.STANDARD, 0)))
        .containsExactly(11, 22);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"a,1,b\r\\\nc\nd\re,2,\rf\n", "a\r\\\nb,1,c\r\nd,2,e\n", "a,1,b\\\nc\rd,2,e\r"})
  void anUnescapedReturnEndsARowOnlyWithoutLineFeeds(String table) throws IOException {
    assertThat(TestInputs.readTable(table, "2", ESCAPED_OPTIONS)).containsExactly(1, 2);
  }
}
