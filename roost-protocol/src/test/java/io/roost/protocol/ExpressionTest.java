package io.roost.protocol;

import static io.roost.protocol.Expression.FALSE;
import static io.roost.protocol.Expression.TRUE;
import static io.roost.protocol.Expression.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExpressionTest {
  @Test
  void rewritesTheConstraintsOfEachOccurrence() {
    Expression expression = Expression.parse("(a@>=2~00000000000000ab)OR a or c@latest OR b@4");

    assertThat(expression.formatWithLatestVersions())
        .isEqualTo("(a@>=2~00000000000000ab@latest)OR a@latest or c@latest OR b@4");
    assertThat(expression.formatWithConstraints(name -> "")).isEqualTo("(a)OR a or c OR b");
  }

  @Test
  void keepsEverySavedVersionOfASegment() {
    Expression expression =
        Expression.parse(
            "a@>=9~ffffffffffffffff@latest@>=2 OR a@>=2 OR b@4~00000000000000ab OR b@4");

    assertThat(expression.getSavedVersions(0))
        .containsExactly(
            new TaggedVersion(9, TaggedVersion.TOMBSTONE_TAG),
            new TaggedVersion(2, TaggedVersion.NO_TAG));
    assertThat(expression.getMinimumVersion(0)).isEqualTo(9);
    assertThat(expression.isLatest(0)).isTrue();
    assertThat(expression.getSavedVersions(1)).containsExactly(new TaggedVersion(4, 0xAB));
    assertThat(expression.isLatest(1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a~00000000000000ab",
        "a@1~",
        "a@1~ab",
        "a@>=1~0000000000000000",
        "a@>=0~00000000000000ab",
        "a@1~00000000000000AB",
        "a@latest~00000000000000ab",
        "a@latest@1",
        "a@latest OR a@1",
        "a@>=1@"
      })
  void refusesInvalidTagsAndCombinations(String text) {
    assertThatThrownBy(() -> Expression.parse(text))
        .isInstanceOfSatisfying(
            RoostException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
  }

  @Test
  void followsPrecedenceInAnyLetterCase() {
    Expression expression = Expression.parse("a or b XoR c AND d excluding e EXCLUDING(f and a)");
    for (int bits = 0; bits < 64; bits++) {
      byte[] values = new byte[6];
      for (int i = 0; i < values.length; i++) {
        values[i] = (byte) ((bits >> i) & 1);
      }
      int included = values[0] | (values[1] ^ (values[2] & values[3]));
      int expected = included & ~values[4] & ~(values[5] & values[0]);
      assertThat((int) expression.evaluate(values, 0)).as("bits %d", bits).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a AND b", "a OR b", "a XOR b", "a EXCLUDING b"})
  void decidesExactlyWhenTheUnknownOperandIsIrrelevant(String text) {
    Expression expression = Expression.parse(text);
    for (int unknownIndex = 0; unknownIndex < 2; unknownIndex++) {
      for (byte known : new byte[] {FALSE, TRUE, UNKNOWN}) {
        byte[] values = {known, known};
        values[unknownIndex] = FALSE;
        byte ifFalse = expression.evaluate(values, 0);
        values[unknownIndex] = TRUE;
        byte ifTrue = expression.evaluate(values, 0);
        values[unknownIndex] = UNKNOWN;
        assertThat(expression.evaluate(values, 0)).isEqualTo(ifFalse == ifTrue ? ifTrue : UNKNOWN);
      }
    }
  }

  @Test
  void mergesConstraintsOnOneName() {
    Expression expression = Expression.parse("b@>=2 OR a@7 OR b@>=5 OR a@7 OR b OR A");
    assertThat(expression.getSegmentCount()).isEqualTo(3);
    assertThat(expression.getSegment(0)).isEqualTo("b");
    assertThat(expression.getMinimumVersion(0)).isEqualTo(5);
    assertThat(expression.getPinnedVersion(0)).isZero();
    assertThat(expression.getPinnedVersion(1)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                      | got the end of the expression
          a AND                   | expected a segment name or '(' at offset 5
          a b                     | expected AND, XOR, OR or EXCLUDING at offset 2
          (a                      | expected an operator or ')'
          a)                      | got ')'
          and                     | got 'and'
          or@1                    | segment name must match
          ../a                    | segment name must match
          aé                      | \\u00e9
          a@0                     | version of a must be an integer from 1
          a@>=-1                  | got '-1'
          a@18446744073709551617  | got '18446744073709551617'
          a@1 OR a@2              | a@2 contradicts a@1
          a@>=3 OR a@2            | a@2 contradicts a@>=3
          a@5 OR a@>=3            | a@>=3 contradicts a@5
          a@2 OR a                | a contradicts a@2
          a OR (b AND a@2)        | a@2 contradicts a:
          b EXCLUDING a@1 EXCLUDING a | a contradicts a@1
          a EXCLUDING b AND c     | '(a EXCLUDING b) AND c' or 'a EXCLUDING (b AND c)'
          (a EXCLUDING b xor c)   | '(a EXCLUDING b) xor c' or 'a EXCLUDING (b xor c)'
          a EXCLUDING b OR c      | ambiguous
          a AND NOT b             | no NOT operator
          """)
  void rejectsInvalidExpression(String text, String expectedMessage) {
    assertThatThrownBy(() -> Expression.parse(text))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void enforcesLimitsExactly() {
    String widest =
        IntStream.range(0, Expression.MAX_OPERANDS)
            .mapToObj(i -> "%0128d@>=%d".formatted(i, Long.MAX_VALUE))
            .collect(Collectors.joining(" EXCLUDING "));
    String deepest = "(".repeat(32) + widest + ")".repeat(32);
    assertThat(Expression.parse(deepest).getSegmentCount()).isEqualTo(256);
    rejectsInvalidExpression(deepest + " OR a", "more than 256 operands");
    rejectsInvalidExpression("(" + deepest + ")", "more than 32 levels");
    rejectsInvalidExpression("a" + " ".repeat(Expression.MAX_LENGTH), "the limit is 65535");
    rejectsInvalidExpression("a".repeat(129), "segment name must match");
  }
}
