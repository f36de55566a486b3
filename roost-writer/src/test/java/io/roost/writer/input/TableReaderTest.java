package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TableReaderTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int CASE_COUNT = Integer.getInteger("caseCount", 500);
  private static final long[] IDS = {11, 22, 33, 44};

  /** {@link Quoting#NONE} cannot write the last two. */
  private static final List<String> TOKENS = List.of("\"", "\\", "a", "7", " ", ",", "\n");

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "QUOTED_OR_ESCAPED")
  void anyConventionLoadsExactlyOrIsRefusedUntilItIsDeclared(Quoting quoting) throws IOException {
    System.out.println("seed " + SEED);
    var random = new SplittableRandom(SEED);
    int refusalCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      String table = createTable(random, quoting);
      assertThat(readTable(table, "id", new TextOptions(null, null, quoting, 0)))
          .as("%s", table)
          .isEqualTo(IDS);
      try {
        assertThat(readTable(table, "id", TextOptions.DEFAULT)).as("%s", table).isEqualTo(IDS);
      } catch (RoostException error) {
        assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(error.getMessage()).as("%s", table).contains("--quoting");
        assertThat(table).containsAnyOf("\"", "\\");
        refusalCount++;
      }
    }
    System.out.println(quoting + ": " + refusalCount + " of " + CASE_COUNT + " tables refused");
    // Without quoting, half of these tables have a field that looks like a truncated quoted one.
    assertThat(refusalCount).isLessThan(CASE_COUNT * (quoting.hasQuotes() ? 25 : 85) / 100);
  }

  /** Numbers in the other columns make a shifted reading valid, as in tables of few rows. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "QUOTED_OR_ESCAPED")
  void aHeaderlessTableLoadsExactlyOrIsRefused(Quoting quoting) throws IOException {
    System.out.println("seed " + SEED);
    var random = new SplittableRandom(SEED);
    int refusalCount = 0;
    List<String> misreadTables = new ArrayList<>();
    for (int index = 0; index < 40 * CASE_COUNT; index++) {
      long[] ids = Arrays.copyOf(IDS, random.nextInt(1, 4));
      int columnCount = random.nextInt(2, 6);
      int idIndex = random.nextInt(columnCount);
      var table = new StringBuilder();
      for (long id : ids) {
        for (int column = 0; column < columnCount; column++) {
          table.append(
              column == idIndex
                  ? Long.toString(id)
                  : random.nextInt(3) == 0 ? "8" : createField(random, quoting, false));
          table.append(column == columnCount - 1 ? '\n' : ',');
        }
      }
      try {
        var options = new TextOptions(false, null, null, 0, true);
        if (!Arrays.equals(readTable(table.toString(), "" + (idIndex + 1), options), ids)) {
          misreadTables.add(table.toString());
        }
      } catch (RoostException error) {
        assertThat(table).containsAnyOf("\"", "\\");
        refusalCount++;
      }
    }
    System.out.printf(
        "%s: %d of %d headerless tables refused, %d misread%n",
        quoting, refusalCount, 40 * CASE_COUNT, misreadTables.size());
    assertThat(misreadTables).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\",\",7,8\n", "a\\,\"b,7,8\n", "\"a,b\",7,8\n\"c,d\",9,10\n"})
  void literalQuotesCouldShiftTheIdColumn(String table) throws IOException {
    TestInputs.assertInvalid(() -> readTable(table, "3", TextOptions.DEFAULT), "--quoting");
    assertThat(readTable(table, "3", new TextOptions(null, null, Quoting.NONE, 0))).startsWith(7);
  }

  @Test
  void oneRowRulesOutLiteralQuotes() throws IOException {
    String table = "\"a,b\",7,8\n".repeat(20_000) + "c,9,10\n";
    assertThat(readTable(table, "3", TextOptions.DEFAULT)).containsExactly(8, 10);
  }

  @Test
  void aStrayQuoteLosesNoRowBeyondTheLookAhead() {
    String rows = ("22," + "x".repeat(1020) + "\n").repeat(RowBuffer.MAX_ROW_LENGTH / 1000);
    String table = "id,n\n11,\"stop\n" + rows + "33,27\"\n44,a";
    TestInputs.assertInvalid(() -> readTable(table, "id", TextOptions.DEFAULT), "--quoting none");
  }

  @Test
  void anOverlongRowIsNotSplit() {
    String table = "id,n\n1," + "x".repeat(RowBuffer.MAX_ROW_LENGTH - 2) + "2,a\n";
    TestInputs.assertInvalid(
        () -> readTable(table, "id", TextOptions.DEFAULT), "the row is longer than");
  }

  private static String createTable(SplittableRandom random, Quoting quoting) {
    int columnCount = random.nextInt(2, 4);
    int idIndex = random.nextInt(columnCount);
    boolean isAlwaysQuoted = random.nextBoolean();
    var table =
        new StringBuilder("n,".repeat(idIndex) + "id" + ",n".repeat(columnCount - 1 - idIndex));
    for (long id : IDS) {
      for (int index = 0; index < columnCount; index++) {
        table.append(index == 0 ? '\n' : ',');
        table.append(
            index == idIndex ? Long.toString(id) : createField(random, quoting, isAlwaysQuoted));
      }
    }
    return table.append('\n').toString();
  }

  private static String createField(
      SplittableRandom random, Quoting quoting, boolean isAlwaysQuoted) {
    String text =
        random
            .ints(random.nextInt(5), 0, TOKENS.size() - (quoting == Quoting.NONE ? 2 : 0))
            .mapToObj(TOKENS::get)
            .collect(Collectors.joining());
    return switch (quoting) {
      case NONE -> text;
      case STANDARD ->
          isAlwaysQuoted || !text.matches("[^\",\n]*")
              ? '"' + text.replace("\"", "\"\"") + '"'
              : text;
      case BACKSLASH, QUOTED_OR_ESCAPED ->
          isAlwaysQuoted || !text.matches("[^\",\n\\\\]*")
              ? '"' + text.replaceAll("[\"\\\\]", "\\\\$0") + '"'
              : text;
      case ESCAPED -> text.replaceAll("[\\\\,\n]", "\\\\$0");
    };
  }
}
