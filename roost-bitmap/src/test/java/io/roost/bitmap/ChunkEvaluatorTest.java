package io.roost.bitmap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.roost.bitmap.SetExpression.Operand;
import io.roost.bitmap.SetExpression.Operation;
import io.roost.bitmap.TestSets.Shape;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

class ChunkEvaluatorTest {
  private final SplittableRandom random = TestSets.createRandom();

  @Test
  void agreesWithRoaringForEveryPairOfShapes() throws IOException {
    for (Shape left : Shape.values()) {
      for (Shape right : Shape.values()) {
        var operands = new Operands(List.of(generateSet(left), generateSet(right)));
        for (SetOperator operator : SetOperator.values()) {
          assertAgreement(new Operation(operator, new Operand(0), new Operand(1)), operands);
        }
      }
    }
  }

  @Test
  void agreesWithRoaringForEveryTripleOfContainerTypes() throws IOException {
    List<Shape> shapes = List.of(Shape.LARGE_ARRAY, Shape.DENSE_BITMAP, Shape.SHORT_RUNS);
    for (int i = 0; i < 27; i++) {
      var operands =
          new Operands(
              Stream.of(i % 3, i / 3 % 3, i / 9).map(shapes::get).map(this::generateSet).toList());
      for (SetOperator inner : SetOperator.values()) {
        var pair = new Operation(inner, new Operand(0), new Operand(1));
        for (SetOperator outer : SetOperator.values()) {
          assertAgreement(new Operation(outer, pair, new Operand(2)), operands);
        }
      }
    }
  }

  @Test
  void agreesWithRoaringForRandomExpressions() throws IOException {
    for (int i = 0; i < 40; i++) {
      assertAgreementOnRandomExpressions(
          Stream.generate(() -> TestSets.generateSet(random, TestSets.EDGE_KEYS)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithRoaringForRandomExpressionsOverOneShape(Shape shape) throws IOException {
    assertAgreementOnRandomExpressions(Stream.generate(() -> generateSet(shape)));
  }

  @Test
  void agreesWithRoaringFor300Operands() throws IOException {
    var operands =
        new Operands(Stream.generate(() -> generateSet(Shape.SMALL_ARRAY)).limit(300).toList());
    var leaves = IntStream.range(0, 300).<SetExpression>mapToObj(Operand::new).toList();
    for (SetOperator operator : SetOperator.values()) {
      assertAgreement(new Operation(operator, leaves), operands);
    }
  }

  @Test
  void rejectsOperandIndexOutOfRange() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ChunkEvaluator(new Operand(2), 2))
        .withMessage("operand index is 2, but operandCount is 2");
  }

  private record Operands(List<RoaringBitmap> sets, List<SegmentObject> objects) {
    Operands(List<RoaringBitmap> sets) {
      this(sets, sets.stream().map(TestSets::encodeObject).toList());
    }
  }

  private RoaringBitmap generateSet(Shape shape) {
    var set = new RoaringBitmap();
    for (int key : TestSets.EDGE_KEYS) {
      set.or(TestSets.generateChunk(random, shape, key));
    }
    return set;
  }

  private SetExpression generateExpression(int depth, int operandCount) {
    if (depth == 0) {
      return new Operand(random.nextInt(operandCount));
    }
    return new Operation(
        TestSets.pickElement(random, SetOperator.values()),
        Stream.generate(() -> generateExpression(random.nextInt(depth), operandCount))
            .limit(random.nextInt(1, 5))
            .toList());
  }

  private void assertAgreementOnRandomExpressions(Stream<RoaringBitmap> sets) throws IOException {
    var operands = new Operands(sets.limit(6).toList());
    for (int i = 0; i < 60; i++) {
      assertAgreement(generateExpression(i % 6, 6), operands);
    }
  }

  private void assertAgreement(SetExpression expression, Operands operands) throws IOException {
    RoaringBitmap expected = evaluateWithRoaring(expression, operands.sets());
    var evaluator = new ChunkEvaluator(expression, operands.sets().size());
    var fromSink = new RoaringBitmap();
    var fromWords = new RoaringBitmap();
    long[] words = new long[Chunks.WORD_COUNT];
    for (int key : TestSets.EDGE_KEYS) {
      for (int i = 0; i < operands.objects().size(); i++) {
        bindOperand(evaluator, i, operands.objects().get(i), key);
      }
      int[] counts = {
        evaluator.count(),
        evaluator.evaluate(words),
        evaluator.writeResult(key, TestSets.createSink(fromSink))
      };
      assertThat(counts)
          .as("key %d of %s", key, expression)
          .containsOnly((int) expected.rangeCardinality((long) key << 16, (key + 1L) << 16));
      TestSets.createSink(fromWords).writeWords(key, words);
    }
    assertThat(expected).as("%s", expression).isEqualTo(fromSink).isEqualTo(fromWords);
  }

  private void bindOperand(ChunkEvaluator evaluator, int index, SegmentObject object, int key) {
    int pageIndex = object.getDirectory().findPage(key);
    int offset = object.getDirectory().getOffset(Math.max(pageIndex, 0));
    int chunkIndex = pageIndex < 0 ? -1 : Page.findChunk(object.getBytes(), offset, key);
    if (chunkIndex < 0) {
      evaluator.setEmptyOperand(index);
    } else if (Page.getCardinality(object.getBytes(), offset, chunkIndex) == 65536
        && random.nextBoolean()) {
      evaluator.setFullOperand(index);
    } else {
      evaluator.setOperand(index, object.getBytes(), offset, chunkIndex);
    }
  }

  private static RoaringBitmap evaluateWithRoaring(
      SetExpression expression, List<RoaringBitmap> sets) {
    return switch (expression) {
      case Operand(int index) -> sets.get(index);
      case SetExpression.Condition _ -> throw new IllegalArgumentException("not generated");
      case Operation(var operator, var operands) ->
          operands.stream()
              .map(operand -> evaluateWithRoaring(operand, sets))
              .reduce(getRoaringOperator(operator))
              .orElseThrow();
    };
  }

  private static BinaryOperator<RoaringBitmap> getRoaringOperator(SetOperator operator) {
    return (left, right) ->
        switch (operator) {
          case AND -> RoaringBitmap.and(left, right);
          case OR -> RoaringBitmap.or(left, right);
          case XOR -> RoaringBitmap.xor(left, right);
          case EXCLUDING -> RoaringBitmap.andNot(left, right);
        };
  }
}
