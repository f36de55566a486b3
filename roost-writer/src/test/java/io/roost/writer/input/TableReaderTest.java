package io.roost.writer.input;

import static io.roost.writer.input.TestInputs.readTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
