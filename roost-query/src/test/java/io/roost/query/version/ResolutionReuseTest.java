package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Expression;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResolutionReuseTest {
  private static final List<String> SEGMENTS = List.of("a", "b", "c", "d");

  private final ResolverFixture fixture = new ResolverFixture();

  @BeforeEach
  void publishSegments() {
    SEGMENTS.forEach(segment -> fixture.publishIds(segment, 0));
    fixture.resolver.pollCatalog();
  }

  @Test
  void publishInvalidatesOnlyItsOwnOperand() {
    ResolvedVersions before = fixture.resolveExpression("a OR b", RequestedVersions.NONE);
    long generation = before.generation;

    fixture.publishIds("c", 1);
    fixture.resolver.pollCatalog();
    assertThat(fixture.resolveExpression("a OR b", RequestedVersions.NONE)).isSameAs(before);
    assertThat(before.generation).as("the generation of its last validation").isEqualTo(generation);

    fixture.publishIds("b", 1);
    fixture.resolver.pollCatalog();
    ResolvedVersions after = fixture.resolveExpression("a OR b", RequestedVersions.NONE);
    assertThat(after.getVersion(0)).isSameAs(before.getVersion(0));
    assertThat(after.getVersionNumber(1)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void reusedResolutionEqualsANewOne(int seed) {
    var random = new Random(seed);
    fixture.resolver.deferSwitches(segment -> segment.compareTo("c") < 0);
    long[] latestVersions = {1, 1, 1, 1};
    List<String> texts = List.of("a OR b OR c OR d", "a EXCLUDING c", "d AND b", "c");
    for (int step = 1; step <= 500; step++) {
      int index = random.nextInt(SEGMENTS.size());
      String segment = SEGMENTS.get(index);
      switch (random.nextInt(6)) {
        case 0, 1 -> {
          fixture.publishIds(segment, step);
          latestVersions[index]++;
        }
        case 2 -> fixture.resolver.pollCatalog();
        case 3 -> fixture.advanceMillis(random.nextInt(900));
        case 4 ->
            fixture.resolver.reportPreparedVersion(fixture.resolver.findLatestVersion(segment));
        default ->
            fixture.resolveExpression(
                segment, RequestedVersions.atLeast(random.nextLong(1, latestVersions[index] + 1)));
      }
      if (fixture.resolver.getStatistics().freshnessMillis() >= CatalogState.FRESHNESS_MILLIS) {
        fixture.resolver.pollCatalog();
      }
      String text = texts.get(random.nextInt(texts.size()));
      ResolvedVersions reused = fixture.resolveExpression(text, RequestedVersions.NONE);
      var expected = fixture.resolver.resolve(Expression.parse(text), RequestedVersions.NONE);
      fixture.runPendingReads();
      assertThat(reused.toList()).as("step %d", step).isEqualTo(expected.resultNow().toList());
    }
  }
}
