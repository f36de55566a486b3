package io.roost.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BucketRangeTest {
  /** The expected buckets come from DuckDB, with the SQL in docs/querying.md. */
  @ParameterizedTest
  @CsvSource({
    "holdout-2027, 0, 3392",
    "holdout-2027, 42, 130",
    "7, 2147483648, 8225",
    "A.b:c_d, 4294967295, 1960"
  })
  void computesTheDocumentedBucket(String salt, long id, int expected) {
    assertThat(
            IntStream.range(0, BucketRange.BUCKET_COUNT)
                .filter(bucket -> BucketRange.create(salt, bucket, bucket).matchId((int) id) == 1))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 4096})
  void splitsEvenlyAndIndependentlyBySalt(int idStep) {
    int idCount = 1 << 18;
    List<BucketRange> tenths =
        IntStream.range(0, 8).mapToObj(salt -> BucketRange.create("test" + salt, 0, 999)).toList();
    for (int i = 0; i < tenths.size(); i++) {
      for (int j = 0; j <= i; j++) {
        BucketRange first = tenths.get(i);
        BucketRange second = tenths.get(j);
        long count =
            IntStream.range(0, idCount)
                .map(index -> index * idStep)
                .filter(id -> (first.matchId(id) & second.matchId(id)) == 1)
                .count();
        double expected = idCount * (i == j ? 0.1 : 0.01);
        assertThat(Math.abs(count - expected)).isLessThan(4 * Math.sqrt(expected));
      }
    }
  }

  @Test
  void comparesAllUnsignedHashesWithItsBounds() {
    assertThat(BucketRange.create("x", 0, 9999).getShare()).isEqualTo(1);
    for (int id = 0; id < 1000; id++) {
      assertThat(BucketRange.create("x", 0, 9999).matchId(id)).isEqualTo(1);
      int lowerMatch = BucketRange.create("x", 0, 9 * id).matchId(id);
      assertThat(BucketRange.create("x", 9 * id + 1, 9999).matchId(id)).isEqualTo(1 - lowerMatch);
    }
  }

  @Test
  void bucketRemainsASegmentNameAndASaltIsNone() {
    Expression expression =
        Expression.parse("bucket AND bucket (bucket , 0,9) EXCLUDING(BUCKET(and,5,5))EXCLUDING 9");

    assertThat(expression.getSegmentCount()).isEqualTo(2);
    assertThat(expression.getOperandCount()).isEqualTo(4);
    assertThat(expression.formatWithConstraints(name -> "@1"))
        .isEqualTo("bucket@1 AND bucket (bucket , 0,9) EXCLUDING(BUCKET(and,5,5))EXCLUDING 9@1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          BUCKET(x, 0, 9)                         | no segment bounds
          a OR BUCKET(x, 0, 9)                    | no segment bounds
          a XOR BUCKET(x, 0, 9)                   | no segment bounds
          BUCKET(x, 0, 9) EXCLUDING a             | no segment bounds
          BUCKET(x, 0, 9) AND BUCKET(y, 0, 9)     | no segment bounds
          a AND BUCKET(x, 9, 8)                   | last must be an integer from 9 to 9999, got '8'
          a AND BUCKET(x, 0, 10000)               | got '10000'
          a AND BUCKET(x, -1, 5)                  | first must be an integer from 0 to 9999
          a AND BUCKET(x, 0)                      | expected BUCKET(salt, first, last)
          a AND BUCKET('x', 0, 9)                 | syntax of a segment name
          a AND BUCKET(x, 0, 9                    | expected BUCKET(salt, first, last)
          a AND BUCKET(x, 0, 9)@1                 | got '@1'
          a EXCLUDING BUCKET(x, 0, 9) AND b       | '(a EXCLUDING BUCKET(x, 0, 9)) AND b'
          """)
  void refusesInvalidOperands(String text, String expectedMessage) {
    assertThatThrownBy(() -> Expression.parse(text))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(expectedMessage);
  }
}
