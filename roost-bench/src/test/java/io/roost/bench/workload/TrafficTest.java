package io.roost.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TrafficTest {
  private static final long SEED = 1;
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final long CHECKS_PER_MINUTE = 120_000;

  private static Traffic createTraffic(Workload workload, Variant variant) {
    return new Traffic(
        new Dataset(Scale.SMOKE.createDatasetSettings(SEED, variant)),
        Scale.SMOKE.createTrafficSettings(SEED, workload, variant));
  }

  private static long countChecks(CheckStream checks, int minute, Predicate<CheckStream> filter) {
    long count = 0;
    for (checks.advance(); checks.getTimeNanos() < (minute + 1) * MINUTE; checks.advance()) {
      count += checks.getTimeNanos() >= minute * MINUTE && filter.test(checks) ? 1 : 0;
    }
    return count;
  }

  @Test
  void eachShardOfSendHasItsShareOfEveryKind() {
    CheckStream checks = createTraffic(Workload.SEND, Variant.STANDARD).createCheckStream(1, 2);
    Map<CheckKind, Integer> counts = new EnumMap<>(CheckKind.class);

    countChecks(checks, 0, check -> counts.merge(check.getKind(), 1, Integer::sum) > 0);

    assertThat(counts.get(CheckKind.ORDERED_CAMPAIGN) + counts.get(CheckKind.SHUFFLED_CAMPAIGN))
        .isCloseTo(36_000, withinPercentage(5));
    assertThat(counts.get(CheckKind.GLOBAL)).isCloseTo(12_000, withinPercentage(5));
    assertThat(counts.get(CheckKind.ZIPF)).isCloseTo(12_000, withinPercentage(5));
  }

  @ParameterizedTest
  @EnumSource
  void orderedCampaignsAscendThroughTheirAudience(Variant variant) {
    CheckStream checks = createTraffic(Workload.SEND, variant).createCheckStream(0, 20);
    IdentityHashMap<Query, Long> lastIds = new IdentityHashMap<>();

    for (checks.advance(); checks.getTimeNanos() < 5 * MINUTE; checks.advance()) {
      if (checks.getKind() == CheckKind.ORDERED_CAMPAIGN) {
        Query query = checks.getQuery();
        assertThat(checks.getId()).isGreaterThanOrEqualTo(lastIds.getOrDefault(query, 0L));
        assertThat(query.operands().getFirst().contains(1, checks.getId())).isTrue();
        lastIds.put(query, checks.getId());
      }
    }

    assertThat(lastIds).hasSizeGreaterThan(6);
  }

  @Test
  void offsetContinuesCampaignsAndPopularityWithOtherChecks() {
    Traffic original = createTraffic(Workload.SEND, Variant.STANDARD);
    TrafficSettings settings = original.getSettings();
    var continued =
        new Traffic(
            original.getDataset(),
            new TrafficSettings(
                SEED,
                settings.workload(),
                settings.variant(),
                settings.checksPerSecond(),
                settings.zipfExponent(),
                settings.campaignCount(),
                settings.minAudienceCardinality(),
                settings.publishesPerHour(),
                settings.countsPerHour(),
                settings.burstStartSeconds(),
                /* offsetSeconds= */ 300));

    assertThat(continued.getSegmentShares(0)).isEqualTo(original.getSegmentShares(0));
    assertThat(continued.getCampaigns(0).stream().map(campaign -> campaign.getProgress(0)))
        .containsExactlyElementsOf(
            original.getCampaigns(5 * MINUTE).stream()
                .map(campaign -> campaign.getProgress(5 * MINUTE))
                .toList());
    CheckStream originalChecks = original.createCheckStream(0, 1);
    CheckStream continuedChecks = continued.createCheckStream(0, 1);
    originalChecks.advance();
    continuedChecks.advance();
    assertThat(continuedChecks.getTimeNanos()).isNotEqualTo(originalChecks.getTimeNanos());
  }

  @Test
  void burstTriplesTheChecksAndAdds300PublishesForOneMinute() {
    Traffic traffic = createTraffic(Workload.BURST, Variant.STANDARD);

    assertThat(countChecks(traffic.createCheckStream(0, 1), 3, _ -> true))
        .isCloseTo(3 * CHECKS_PER_MINUTE, withinPercentage(2));
    assertThat(countChecks(traffic.createCheckStream(0, 1), 4, _ -> true))
        .isCloseTo(CHECKS_PER_MINUTE, withinPercentage(2));
    assertThat(traffic.getPublishes(10 * MINUTE))
        .filteredOn(publish -> publish.timeNanos() / MINUTE == 3)
        .hasSize(310);
  }

  @Test
  void oneOfTenPublishesReplacesAGlobalSegment() {
    List<Publish> publishes =
        createTraffic(Workload.SEND, Variant.STANDARD).getPublishes(60 * MINUTE);

    assertThat(publishes)
        .hasSize(600)
        .filteredOn(publish -> publish.segment().getIndex() < Dataset.GLOBAL_COUNT)
        .hasSize(60);
  }

  @Test
  void flatTrafficFollowsTheStatedShares() {
    Traffic traffic = createTraffic(Workload.FLAT, Variant.LARGEST_HOTTEST);
    SyntheticSegment largest =
        Collections.max(
            traffic.getDataset().getOtherSegments(),
            Comparator.comparingLong(SyntheticSegment::getCardinality));
    double[] shares = traffic.getSegmentShares(0);

    long count =
        countChecks(
            traffic.createCheckStream(0, 1),
            0,
            check -> check.getQuery().operands().contains(largest));

    double share = shares[largest.getIndex()];
    assertThat(Arrays.stream(shares).max()).hasValue(share);
    assertThat((double) count).isCloseTo(share * CHECKS_PER_MINUTE / 5, withinPercentage(15));
  }

  @Test
  void narrowRangeCrowdsNineOfTenIdsIntoTheMiddle() {
    Traffic traffic = createTraffic(Workload.SEND, Variant.NARROW_RANGE);
    long idCount = traffic.getDataset().getSettings().idSpace().idCount();

    long count =
        countChecks(
            traffic.createCheckStream(0, 1),
            0,
            check ->
                check.getKind() == CheckKind.GLOBAL
                    && Math.abs(check.getId() - idCount / 2) <= idCount / 100);

    assertThat((double) count).isCloseTo(0.9 * 0.2 * CHECKS_PER_MINUTE, withinPercentage(3));
  }
}
