package io.roost.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrincipalTest {
  private final Random random = new Random(1);

  @Test
  void matchesAndListsAsRegularExpressionsDo() {
    List<String> names =
        Stream.generate(() -> createText(1)).limit(300).distinct().sorted().toList();
    Principal.SegmentLister<String> lister =
        (prefix, startAfter, limit) -> listNames(names, prefix, startAfter, limit);
    for (int trial = 0; trial < 3000; trial++) {
      List<String> patterns =
          Stream.generate(() -> random.nextBoolean() ? createText(1) : createText(0) + "*")
              .limit(random.nextInt(6))
              .toList();
      String regex = String.join("|", patterns).replace("*", ".*");
      List<String> readable = names.stream().filter(name -> name.matches(regex)).toList();
      var principal = new Principal("a", Map.of(Right.READ, patterns));
      assertThat(names.stream().filter(name -> principal.hasRight(Right.READ, name)).toList())
          .as(regex)
          .isEqualTo(readable);

      String prefix = createText(0);
      String startAfter = createText(0);
      int limit = 1 + random.nextInt(9);
      assertThat(principal.listReadable(prefix, startAfter, limit, lister, name -> name))
          .as("%s with prefix '%s' after '%s'", regex, prefix, startAfter)
          .isEqualTo(listNames(readable, prefix, startAfter, limit));
    }
  }

  @Test
  void assignmentOmitsRulesOfOtherSegments() {
    var rules = Map.of("a", SegmentRule.BY_RANGE, "b", SegmentRule.BY_RANGE);
    Assignment assignment = Assignment.of(7, new Placement(Topology.EMPTY, rules));
    assertThat(assignment.selectReadable(new Principal("a", Map.of(Right.READ, List.of("a*")))))
        .isEqualTo(
            Assignment.of(7, new Placement(Topology.EMPTY, Map.of("a", SegmentRule.BY_RANGE))));
  }

  private static List<String> listNames(
      List<String> names, String prefix, String startAfter, int limit) {
    return names.stream()
        .filter(name -> name.startsWith(prefix) && name.compareTo(startAfter) > 0)
        .limit(limit)
        .toList();
  }

  /** The hyphen is the smallest character of a name. */
  private String createText(int minLength) {
    return random
        .ints(minLength + random.nextInt(4), 0, 3)
        .mapToObj(index -> "-aA".substring(index, index + 1))
        .collect(Collectors.joining());
  }
}
