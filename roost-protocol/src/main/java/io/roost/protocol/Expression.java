package io.roost.protocol;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * An immutable, parsed set expression.
 *
 * <p>Its distinct segments are indexed in order of first appearance. Every per-segment array in
 * this API and in the native protocol uses that order. Evaluation allocates nothing.
 */
public final class Expression {
  public static final int MAX_LENGTH = 65_535;
  public static final int MAX_OPERANDS = 256;
  public static final int MAX_DEPTH = 32;

  /** The id is not a member. */
  public static final byte FALSE = 0;

  /** The id is a member. */
  public static final byte TRUE = 1;

  /** Membership is not known yet. */
  public static final byte UNKNOWN = 2;

  private static final Pattern WORD_WITH_VERSION =
      Pattern.compile("([\\w.:-]+)(?:@(?:>=)?(\\d+))?");

  /** A node of the syntax tree. */
  public sealed interface Node {}

  /** A reference to the segment with the given index. */
  public record Operand(int segmentIndex) implements Node {}

  /** An operator applied from left to right to two or more nodes. */
  public record Operation(Operator operator, List<Node> operands) implements Node {}

  /** A segment with all constraints on its name merged. A version of 0 means no constraint. */
  record Segment(String name, long minimumVersion, long pinnedVersion, List<Long> lowerMinimums) {
    Segment(String name, long minimumVersion, long pinnedVersion) {
      this(name, minimumVersion, pinnedVersion, List.of());
    }

    LongStream streamMinimums() {
      return LongStream.concat(
          LongStream.of(minimumVersion), lowerMinimums.stream().mapToLong(Long::longValue));
    }

    String formatReference() {
      if (pinnedVersion != 0) {
        return name + "@" + pinnedVersion;
      }
      return minimumVersion != 0 ? name + "@>=" + minimumVersion : name;
    }
  }

  private final String text;
  private final Node root;
  private final Segment[] segments;

  Expression(String text, Node root, List<Segment> segments) {
    this.text = text;
    this.root = root;
    this.segments = segments.toArray(new Segment[0]);
  }

  /** Parses {@code text}, or throws {@code invalid_argument}. */
  public static Expression parse(String text) {
    return new ExpressionParser(text).parseExpression();
  }

  /** Returns the source text, which is always ASCII. */
  public String getText() {
    return text;
  }

  public Node getRoot() {
    return root;
  }

  /** Returns the number of distinct segments. */
  public int getSegmentCount() {
    return segments.length;
  }

  public String getSegment(int segmentIndex) {
    return segments[segmentIndex].name();
  }

  /** Returns the highest N of {@code name@>=N}, or 0. */
  public long getMinimumVersion(int segmentIndex) {
    return segments[segmentIndex].minimumVersion();
  }

  /** Returns each N of {@code name@>=N}, or 0. After a restore, one may not imply a lower one. */
  public LongStream streamMinimumVersions(int segmentIndex) {
    return segments[segmentIndex].streamMinimums();
  }

  /** Returns the N of {@code name@N}, or 0. */
  public long getPinnedVersion(int segmentIndex) {
    return segments[segmentIndex].pinnedVersion();
  }

  /**
   * Returns the source text with each unpinned segment as {@code name@>=N}. N is the larger of the
   * occurrence's own minimum and {@code minimumVersionByName}'s.
   */
  public String formatWithMinimumVersions(ToLongFunction<String> minimumVersionByName) {
    Map<String, Long> minimums = new HashMap<>();
    for (Segment segment : segments) {
      if (segment.pinnedVersion() == 0) {
        minimums.put(segment.name(), minimumVersionByName.applyAsLong(segment.name()));
      }
    }
    return WORD_WITH_VERSION
        .matcher(text)
        .replaceAll(match -> {
          Long minimum = minimums.get(match.group(1));
          if (minimum == null) {
            return match.group();
          }
          long ownMinimum = match.group(2) == null ? 0 : Long.parseLong(match.group(2));
          return match.group(1) + "@>=" + Math.max(ownMinimum, minimum);
        });
  }

  /**
   * Evaluates membership in three-valued logic.
   *
   * @param values {@link #FALSE}, {@link #TRUE} or {@link #UNKNOWN} by segment index
   */
  public byte evaluate(byte[] values) {
    return evaluateNode(root, values, 0);
  }

  /** As {@link #evaluate(byte[])}, with segment 0 at {@code values[offset]}. */
  public byte evaluate(byte[] values, int offset) {
    return evaluateNode(root, values, offset);
  }

  /** Sets {@code relevant[i]} to whether segment i is unknown and can still affect the result. */
  public void markRelevantSegments(byte[] values, boolean[] relevant) {
    Arrays.fill(relevant, 0, segments.length, false);
    markNode(root, values, relevant);
  }

  private static byte evaluateNode(Node node, byte[] values, int offset) {
    return node instanceof Operand operand
        ? values[offset + operand.segmentIndex()]
        : evaluateOperation((Operation) node, values, offset);
  }

  private static byte evaluateOperation(Operation operation, byte[] values, int offset) {
    List<Node> operands = operation.operands();
    byte result = evaluateNode(operands.get(0), values, offset);
    for (int i = 1; i < operands.size(); i++) {
      byte right = evaluateNode(operands.get(i), values, offset);
      result = applyOperator(operation.operator(), result, right);
    }
    return result;
  }

  private static byte applyOperator(Operator operator, byte left, byte right) {
    boolean unknown = left == UNKNOWN || right == UNKNOWN;
    return switch (operator) {
      case AND -> left == FALSE || right == FALSE ? FALSE : unknown ? UNKNOWN : TRUE;
      case XOR -> unknown ? UNKNOWN : (byte) (left ^ right);
      case OR -> left == TRUE || right == TRUE ? TRUE : unknown ? UNKNOWN : FALSE;
      case EXCLUDING -> left == FALSE || right == TRUE ? FALSE : unknown ? UNKNOWN : TRUE;
    };
  }

  private static void markNode(Node node, byte[] values, boolean[] relevant) {
    if (evaluateNode(node, values, 0) != UNKNOWN) {
      return;
    }
    if (node instanceof Operand operand) {
      relevant[operand.segmentIndex()] = true;
      return;
    }
    List<Node> operands = ((Operation) node).operands();
    for (int i = 0; i < operands.size(); i++) {
      markNode(operands.get(i), values, relevant);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Expression expression && text.equals(expression.text);
  }

  @Override
  public int hashCode() {
    return text.hashCode();
  }

  @Override
  public String toString() {
    return text;
  }
}
