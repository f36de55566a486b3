package io.roost.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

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

  /** The constraint that includes every publish acknowledged before the request arrived. */
  public static final String LATEST = "@latest";

  /** The id is not a member. */
  public static final byte FALSE = 0;

  /** The id is a member. */
  public static final byte TRUE = 1;

  /** Membership is not known yet. */
  public static final byte UNKNOWN = 2;

  /** A BUCKET operand matches without groups, because its salt may equal a segment name. */
  private static final Pattern WORD_WITH_CONSTRAINTS =
      Pattern.compile("(?i:BUCKET)\\s*\\([^)]*\\)|([\\w.:-]+)([^\\s()]*)");

  /** A node of the syntax tree. */
  public sealed interface Node permits Operand, BucketRange, Operation {}

  /** A reference to the segment with the given index. */
  public record Operand(int segmentIndex) implements Node {}

  /** An operator applied from left to right to two or more nodes. */
  public record Operation(Operator operator, List<Node> operands) implements Node {}

  /** A segment with all constraints on its name merged. A version of 0 means no constraint. */
  record Segment(
      String name,
      long minimumVersion,
      long pinnedVersion,
      boolean isLatest,
      List<TaggedVersion> savedVersions) {
    String formatReference() {
      if (pinnedVersion != 0) {
        return name + "@" + pinnedVersion;
      }
      return name + (isLatest ? LATEST : minimumVersion != 0 ? "@>=" + minimumVersion : "");
    }
  }

  private final String text;
  private final Node root;
  private final Segment[] segments;
  private final List<BucketRange> bucketRanges;

  Expression(String text, Node root, List<Segment> segments, List<BucketRange> bucketRanges) {
    this.bucketRanges = List.copyOf(bucketRanges);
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

  /** Returns the number of distinct segments plus the number of BUCKET operands. */
  public int getOperandCount() {
    return segments.length + bucketRanges.size();
  }

  /** Returns the index of a BUCKET operand. These indexes follow those of the segments. */
  public int getOperandIndex(BucketRange range) {
    return segments.length + bucketRanges.indexOf(range);
  }

  public String getSegment(int segmentIndex) {
    return segments[segmentIndex].name();
  }

  /** Returns the highest N of {@code name@>=N}, or 0. */
  public long getMinimumVersion(int segmentIndex) {
    return segments[segmentIndex].minimumVersion();
  }

  /**
   * Returns each minimum, and a pin that has a tag. The segment's history must contain them all:
   * after a restore, one may not imply a lower one.
   */
  public List<TaggedVersion> getSavedVersions(int segmentIndex) {
    return segments[segmentIndex].savedVersions();
  }

  /** Returns whether the segment occurs as {@code name@latest}. */
  public boolean isLatest(int segmentIndex) {
    return segments[segmentIndex].isLatest();
  }

  /** Returns the N of {@code name@N}, or 0. */
  public long getPinnedVersion(int segmentIndex) {
    return segments[segmentIndex].pinnedVersion();
  }

  /** Returns the source text with {@link #LATEST} added to each unpinned operand. */
  public String formatWithLatestVersions() {
    return replaceConstraints(
        (segment, own) -> segment.pinnedVersion() != 0 || segment.isLatest() ? own : own + LATEST);
  }

  /** Returns the source text with only {@code constraintByName}'s text after each name. */
  public String formatWithConstraints(UnaryOperator<String> constraintByName) {
    return replaceConstraints((segment, own) -> constraintByName.apply(segment.name()));
  }

  private String replaceConstraints(BiFunction<Segment, String, String> replacer) {
    Map<String, Segment> segmentsByName = new HashMap<>();
    for (Segment segment : segments) {
      segmentsByName.put(segment.name(), segment);
    }
    return WORD_WITH_CONSTRAINTS
        .matcher(text)
        .replaceAll(match -> {
          Segment segment = segmentsByName.get(match.group(1));
          return segment == null
              ? match.group()
              : match.group(1) + replacer.apply(segment, match.group(2));
        });
  }

  /**
   * Evaluates the membership of {@code id} in three-valued logic.
   *
   * @param values {@link #FALSE}, {@link #TRUE} or {@link #UNKNOWN} by segment index
   */
  public byte evaluate(byte[] values, int id) {
    return evaluateNode(root, values, id);
  }

  private static byte evaluateNode(Node node, byte[] values, int id) {
    if (node instanceof BucketRange range) {
      return (byte) range.matchId(id);
    }
    return node instanceof Operand operand
        ? values[operand.segmentIndex()]
        : evaluateOperation((Operation) node, values, id);
  }

  private static byte evaluateOperation(Operation operation, byte[] values, int id) {
    List<Node> operands = operation.operands();
    byte result = evaluateNode(operands.get(0), values, id);
    for (int i = 1; i < operands.size(); i++) {
      byte right = evaluateNode(operands.get(i), values, id);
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
