package io.roost.protocol;

import static io.roost.protocol.Arguments.createError;
import static io.roost.protocol.Arguments.quoteValue;

import io.roost.protocol.Expression.Node;
import io.roost.protocol.Expression.Operand;
import io.roost.protocol.Expression.Operation;
import io.roost.protocol.Expression.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A recursive-descent parser for one expression.
 *
 * <pre>
 * exclusion = union {EXCLUDING primary}
 * union     = xor {OR xor}
 * xor       = and {XOR and}
 * and       = primary {AND primary}
 * primary   = "(" exclusion ")" | name {"@" ("latest" | ["&gt;="] number ["~" tag])}
 *           | BUCKET "(" salt "," number "," number ")"
 * </pre>
 */
final class ExpressionParser {
  private static final String WHITESPACE = " \t\r\n";
  private static final String DELIMITERS = WHITESPACE + "()";
  private static final Pattern BUCKET_ARGUMENTS =
      Pattern.compile(
          "\\(_([A-Za-z0-9][\\w.:-]{0,127})_,_([\\w.+-]+)_,_([\\w.+-]+)_\\)"
              .replace("_", "[" + WHITESPACE + "]*"));

  private final String text;
  private final List<Segment> segments = new ArrayList<>();
  private final List<BucketRange> bucketRanges = new ArrayList<>();

  /** The current token, which is empty at the end of the text. */
  private String token = "";

  private int tokenOffset;
  private int depth;
  private int operandCount;

  ExpressionParser(String text) {
    this.text = text;
  }

  Expression parseExpression() {
    if (text.length() > Expression.MAX_LENGTH) {
      throw createError(
          "expression has " + text.length() + " characters; the limit is " + Expression.MAX_LENGTH);
    }
    readToken();
    Node root = parseExclusion();
    if (!token.isEmpty()) {
      throw createSyntaxError("AND, XOR, OR or EXCLUDING");
    }
    if (!bucketRanges.isEmpty() && !isBounded(root)) {
      throw createError(
          "no segment bounds the result of %s; write 'segment AND BUCKET(salt, first, last)'"
              .formatted(quoteValue(text)));
    }
    return new Expression(text, root, segments, bucketRanges);
  }

  /** Returns whether every id of {@code node} is in a segment, whatever its bucket. */
  private static boolean isBounded(Node node) {
    if (!(node instanceof Operation operation)) {
      return node instanceof Operand;
    }
    List<Node> operands = operation.operands();
    return switch (operation.operator()) {
      case AND -> operands.stream().anyMatch(ExpressionParser::isBounded);
      case OR, XOR -> operands.stream().allMatch(ExpressionParser::isBounded);
      case EXCLUDING -> isBounded(operands.get(0));
    };
  }

  private Node parseExclusion() {
    int startOffset = tokenOffset;
    List<Node> operands = new ArrayList<>();
    operands.add(parseUnion());
    while (acceptOperator(Operator.EXCLUDING)) {
      int excludedOffset = tokenOffset;
      operands.add(parsePrimary());
      Operator next = Operator.findKeyword(token);
      if (next != null && next != Operator.EXCLUDING) {
        throw createAmbiguityError(startOffset, excludedOffset);
      }
    }
    return combineOperands(Operator.EXCLUDING, operands);
  }

  private Node parseUnion() {
    return parseChain(Operator.OR, this::parseSymmetricDifference);
  }

  private Node parseSymmetricDifference() {
    return parseChain(Operator.XOR, this::parseIntersection);
  }

  private Node parseIntersection() {
    return parseChain(Operator.AND, this::parsePrimary);
  }

  private Node parseChain(Operator operator, Supplier<Node> operandParser) {
    List<Node> operands = new ArrayList<>();
    do {
      operands.add(operandParser.get());
    } while (acceptOperator(operator));
    return combineOperands(operator, operands);
  }

  private static Node combineOperands(Operator operator, List<Node> operands) {
    return operands.size() == 1 ? operands.get(0) : new Operation(operator, List.copyOf(operands));
  }

  private Node parsePrimary() {
    if (!token.equals("(")) {
      return parseOperand();
    }
    if (++depth > Expression.MAX_DEPTH) {
      throw createError(
          "expression has more than " + Expression.MAX_DEPTH + " levels of parentheses");
    }
    readToken();
    Node node = parseExclusion();
    if (!token.equals(")")) {
      throw createSyntaxError("an operator or ')'");
    }
    readToken();
    depth--;
    return node;
  }

  private Node parseOperand() {
    if (isOperandMissing()) {
      throw createSyntaxError("a segment name or '('");
    }
    if (++operandCount > Expression.MAX_OPERANDS) {
      throw createError("expression has more than " + Expression.MAX_OPERANDS + " operands");
    }
    String word = token;
    readToken();
    // BUCKET is no keyword: without the parenthesis, it is a segment's name.
    if (token.equals("(") && word.equalsIgnoreCase("BUCKET")) {
      return parseBucketRange();
    }
    var operand = new Operand(addSegment(parseSegment(word)));
    if (word.equalsIgnoreCase("NOT") && !isOperandMissing()) {
      throw createError("there is no NOT operator; write 'a EXCLUDING b' for 'a AND NOT b'");
    }
    return operand;
  }

  private BucketRange parseBucketRange() {
    Matcher arguments = BUCKET_ARGUMENTS.matcher(text).region(tokenOffset, text.length());
    if (!arguments.lookingAt()) {
      throw createError(
          "expected BUCKET(salt, first, last), where salt has the syntax of a segment name, got %s"
              .formatted(quoteValue("BUCKET" + text.substring(tokenOffset))));
    }
    int maxBucket = BucketRange.BUCKET_COUNT - 1;
    int first = (int) Arguments.parseDecimal("BUCKET's first", arguments.group(2), 0, maxBucket);
    int last = (int) Arguments.parseDecimal("BUCKET's last", arguments.group(3), first, maxBucket);
    BucketRange range = BucketRange.create(arguments.group(1), first, last);
    bucketRanges.add(range);
    token = arguments.group();
    readToken();
    return range;
  }

  private boolean isOperandMissing() {
    return token.isEmpty() || token.equals(")") || Operator.findKeyword(token) != null;
  }

  private static Segment parseSegment(String reference) {
    int separatorIndex = reference.indexOf('@');
    if (separatorIndex <= 0) {
      return new Segment(SegmentNames.checkName(reference), 0, 0, false, List.of());
    }
    String name = SegmentNames.checkName(reference.substring(0, separatorIndex));
    return Stream.of(reference.substring(separatorIndex + 1).split("@", -1))
        .distinct()
        .map(constraint -> parseConstraint(name, constraint))
        .reduce(ExpressionParser::mergeConstraints)
        .orElseThrow();
  }

  private static Segment parseConstraint(String name, String constraint) {
    if (Expression.LATEST.equalsIgnoreCase("@" + constraint)) {
      return new Segment(name, 0, 0, true, List.of());
    }
    if (constraint.startsWith(">=")) {
      TaggedVersion minimum = TaggedVersion.parse(name, constraint.substring(2), 0);
      return new Segment(
          name, minimum.number(), 0, false, minimum.number() == 0 ? List.of() : List.of(minimum));
    }
    TaggedVersion pin = TaggedVersion.parse(name, constraint, 1);
    return new Segment(
        name, 0, pin.number(), false, pin.tag() == TaggedVersion.NO_TAG ? List.of() : List.of(pin));
  }

  private int addSegment(Segment segment) {
    for (int i = 0; i < segments.size(); i++) {
      if (segments.get(i).name().equals(segment.name())) {
        segments.set(i, mergeConstraints(segments.get(i), segment));
        return i;
      }
    }
    segments.add(segment);
    return segments.size() - 1;
  }

  private static Segment mergeConstraints(Segment first, Segment second) {
    if (first.pinnedVersion() != second.pinnedVersion()) {
      throw createError(
          second.formatReference()
              + " contradicts "
              + first.formatReference()
              + ": a query reads one version per segment, so pin every occurrence of "
              + first.name()
              + " to the same version, or none");
    }
    List<TaggedVersion> savedVersions =
        Stream.concat(first.savedVersions().stream(), second.savedVersions().stream())
            .distinct()
            .toList();
    if (savedVersions.size() > Expression.MAX_OPERANDS) {
      throw createError(
          "expression has more than %d versions of segment %s"
              .formatted(Expression.MAX_OPERANDS, first.name()));
    }
    return new Segment(
        first.name(),
        Math.max(first.minimumVersion(), second.minimumVersion()),
        first.pinnedVersion(),
        first.isLatest() || second.isLatest(),
        savedVersions);
  }

  private boolean acceptOperator(Operator operator) {
    boolean matches = Operator.findKeyword(token) == operator;
    if (matches) {
      readToken();
    }
    return matches;
  }

  private void readToken() {
    tokenOffset += token.length();
    while (tokenOffset < text.length() && WHITESPACE.indexOf(text.charAt(tokenOffset)) >= 0) {
      tokenOffset++;
    }
    int endOffset = tokenOffset;
    while (endOffset < text.length() && DELIMITERS.indexOf(text.charAt(endOffset)) < 0) {
      endOffset++;
    }
    boolean isParenthesis = endOffset == tokenOffset && endOffset < text.length();
    token = text.substring(tokenOffset, isParenthesis ? endOffset + 1 : endOffset);
  }

  private RoostException createAmbiguityError(int startOffset, int excludedOffset) {
    int operatorOffset = tokenOffset;
    readToken();
    parseUnion();
    String left = text.substring(startOffset, excludedOffset);
    String excluded = text.substring(excludedOffset, operatorOffset).strip();
    String right = text.substring(operatorOffset, tokenOffset).strip();
    return createError(
        "expression is ambiguous: write "
            + quoteValue("(" + left + excluded + ") " + right)
            + " or "
            + quoteValue(left + "(" + excluded + " " + right + ")"));
  }

  private RoostException createSyntaxError(String expected) {
    String actual = token.isEmpty() ? "the end of the expression" : quoteValue(token);
    return createError(
        "expected %s at offset %s of expression %s, got %s"
            .formatted(expected, tokenOffset, quoteValue(text), actual));
  }
}
