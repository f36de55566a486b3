package io.roost.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The name and the rights of a token. Immutable. A pattern is a segment name, or a prefix of names
 * followed by {@code *}.
 *
 * <p>Invariant: no pattern of a right matches a name that another one matches. {@code *} sorts
 * before every character of a name, so the only pattern that can match a name is the greatest one
 * that is not above {@code name + "*"}, and matches are in the order of their patterns.
 */
public final class Principal {
  private static final String WILDCARD = "*";

  /** A token without fields, or any caller of a service that has no tokens. Its name is empty. */
  public static final Principal UNRESTRICTED =
      new Principal(
          "",
          Arrays.stream(Right.values())
              .collect(Collectors.toMap(right -> right, unused -> List.of(WILDCARD))));

  /** A source of segments in name order. */
  public interface SegmentLister<T> {
    /** Returns the first {@code limit} segments with {@code prefix} after {@code startAfter}. */
    List<T> listSegments(String prefix, String startAfter, int limit);
  }

  private final String name;
  private final Map<Right, NavigableSet<String>> patternsByRight = new EnumMap<>(Right.class);
  private final boolean readsAllSegments;

  /** Each of {@code patterns} must satisfy {@link #isValidPattern}. */
  public Principal(String name, Map<Right, ? extends Collection<String>> patterns) {
    this.name = name;
    patterns.forEach((right, values) -> {
      addPatterns(right, values);
      if (right == Right.WRITE) {
        addPatterns(Right.ADD, values);
      }
    });
    readsAllSegments = getPatterns(Right.READ).contains(WILDCARD);
  }

  public static boolean isValidPattern(String pattern) {
    return SegmentNames.isValid(pattern)
        || pattern.matches("([A-Za-z0-9][A-Za-z0-9._:-]{0,127})?\\*");
  }

  public String getName() {
    return name;
  }

  public boolean readsAllSegments() {
    return readsAllSegments;
  }

  /** Returns whether this token may send the messages that readers exchange. */
  public boolean isPeer() {
    return readsAllSegments && getPatterns(Right.ADMIN).contains(WILDCARD);
  }

  public boolean hasRight(Right right, String segment) {
    String pattern = getPatterns(right).floor(segment + WILDCARD);
    return pattern != null && matchesPattern(pattern, segment);
  }

  /** Throws {@code permission_denied} unless this token has {@code right} on {@code segment}. */
  public void checkRight(Right right, String segment) {
    if (!hasRight(right, segment)) {
      throw createDenial(
          "the right '%s' on segment %s"
              .formatted(right.getFieldName(), Arguments.quoteValue(segment)));
    }
  }

  /** Throws {@code permission_denied} unless this token may read every operand. */
  public void checkRead(Expression expression) {
    for (int index = 0; !readsAllSegments && index < expression.getSegmentCount(); index++) {
      checkRight(Right.READ, expression.getSegment(index));
    }
  }

  /** Guards metrics and status, which describe the segments and the load of all tokens. */
  public void checkMonitoring() {
    if (!readsAllSegments) {
      throw createDenial("read=*, which metrics and status need");
    }
  }

  public void checkPeer() {
    if (!isPeer()) {
      throw createDenial("read=* or admin=*, which messages between readers need");
    }
  }

  /**
   * Lists as {@code lister} does, but only the segments that this token may read. It does not visit
   * the others, so neither a page's size nor its last name reveals them.
   */
  public <T> List<T> listReadable(
      String prefix,
      String startAfter,
      int limit,
      SegmentLister<T> lister,
      Function<T, String> nameGetter) {
    List<T> page = new ArrayList<>();
    for (String pattern : getPatterns(Right.READ)) {
      String stem = pattern.replace(WILDCARD, "");
      if (page.size() < limit && (stem.startsWith(prefix) || matchesPattern(pattern, prefix))) {
        String longerPrefix = stem.startsWith(prefix) ? stem : prefix;
        int maxCount = pattern.endsWith(WILDCARD) ? limit - page.size() : 1;
        lister.listSegments(longerPrefix, startAfter, maxCount).stream()
            .filter(segment -> matchesPattern(pattern, nameGetter.apply(segment)))
            .forEach(page::add);
      }
    }
    return page;
  }

  private NavigableSet<String> getPatterns(Right right) {
    return patternsByRight.getOrDefault(right, Collections.emptyNavigableSet());
  }

  private void addPatterns(Right right, Collection<String> values) {
    NavigableSet<String> patterns =
        patternsByRight.computeIfAbsent(right, unused -> new TreeSet<>());
    for (String pattern : values) {
      if (patterns.stream().noneMatch(other -> matchesPattern(other, pattern))) {
        patterns.removeIf(other -> matchesPattern(pattern, other));
        patterns.add(pattern);
      }
    }
  }

  private static boolean matchesPattern(String pattern, String text) {
    return pattern.endsWith(WILDCARD)
        ? text.regionMatches(0, pattern, 0, pattern.length() - 1)
        : text.equals(pattern);
  }

  private RoostException createDenial(String missingRight) {
    return new RoostException(
        ErrorCode.PERMISSION_DENIED, "Token '" + name + "' lacks " + missingRight);
  }
}
