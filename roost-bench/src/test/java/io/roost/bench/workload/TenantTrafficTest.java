package io.roost.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roost.protocol.Expression;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 20,000 checks and 20 publishes a second, with 60 s of warm-up and 180 s measured. */
class TenantTrafficTest {
  private static final IdSpace ID_SPACE = new IdSpace(1_000, 100_000_000);
  private static final Dataset DATASET =
      new Dataset(new DatasetSettings(3, 20_000, 20_000, ID_SPACE, 100));
  private static final TenantTraffic TRAFFIC =
      new TenantTraffic(
          DATASET,
          new TrafficSettings(
              5, Workload.TENANTS, Variant.STANDARD, 20_000, 1, 12, 1, 72_000, 0, 0, 0),
          60,
          180);

  /** Returns the calls of one of two drivers. */
  private static Stream<CheckRequest> streamRequests(int startSecond, int endSecond) {
    return Stream.generate(TRAFFIC.createRequestStream(1, 2))
        .dropWhile(request -> request.timeNanos() < TimeUnit.SECONDS.toNanos(startSecond))
        .takeWhile(request -> request.timeNanos() < TimeUnit.SECONDS.toNanos(endSecond));
  }

  private static double countIds(Stream<CheckRequest> requests) {
    return requests.mapToDouble(request -> request.ids().length).sum();
  }

  @Test
  void tenantsDivideTheIdsAndTheSegments() {
    List<IdSpace> ranges =
        DATASET.getTenants().stream()
            .map(Tenant::idSpace)
            .sorted(Comparator.comparingLong(IdSpace::firstId))
            .toList();
    long nextId = ID_SPACE.firstId();
    for (IdSpace range : ranges) {
      assertThat(range.firstId()).isEqualTo(nextId);
      nextId += range.idCount();
    }

    assertThat(nextId).isEqualTo(ID_SPACE.firstId() + ID_SPACE.idCount());
    assertThat(DATASET.getSegments()).hasSize(20_000);
    assertThat(DATASET.getOtherSegments()).allMatch(segment -> segment.getName().startsWith("t"));
    assertThat((double) DATASET.getTenants().get(0).idSpace().idCount())
        .isCloseTo(2.0 * DATASET.getTenants().get(1).idSpace().idCount(), withinPercentage(1));
  }

  @Test
  void halfOfTheIdsArriveInBatches() {
    List<CheckRequest> batches =
        streamRequests(0, 100).filter(request -> request.ids().length > 1).toList();

    assertThat(batches).allMatch(batch -> batch.ids().length >= 100 && batch.ids().length <= 1_000);
    assertThat(countIds(batches.stream())).isCloseTo(500_000, withinPercentage(10));
    assertThat(countIds(streamRequests(0, 100))).isCloseTo(1_000_000, withinPercentage(5));
  }

  @Test
  void expressionsHaveEightDistinctOperandsOnAverage() {
    List<Query> queries = streamRequests(0, 10).map(CheckRequest::query).distinct().toList();
    var operandCounts =
        queries.stream().mapToInt(query -> query.operands().size()).summaryStatistics();

    assertThat(operandCounts.getAverage()).isBetween(7.5, 8.5);
    assertThat(operandCounts.getMax()).isEqualTo(32);
    for (Query query : queries) {
      assertThat(Expression.parse(query.expression()).getSegmentCount())
          .isEqualTo(query.operands().size());
      assertThat(query.operands().getLast()).isSameAs(DATASET.getOptedOut());
    }
  }

  @Test
  void burstStepsFromAThirdOfTheRateToTwiceIt() {
    assertThat(streamRequests(170, 180).count()).isCloseTo(50_000 / 3, withinPercentage(3));
    assertThat(streamRequests(180, 210).count()).isCloseTo(300_000, withinPercentage(3));
    assertThat(streamRequests(210, 220).count()).isCloseTo(50_000, withinPercentage(3));
  }

  @Test
  void publishesPeakForAMinuteAndATenthAreUpdates() {
    List<Publish> publishes = TRAFFIC.getPublishes(TimeUnit.SECONDS.toNanos(240));
    var peak = new Phase("publish peak", 100, 160);

    assertThat(TRAFFIC.getPhases()).contains(peak);
    assertThat(publishes.stream().filter(each -> peak.containsTime(each.timeNanos())).count())
        .isCloseTo(3_000, withinPercentage(6));
    assertThat(publishes.size()).isCloseTo(6_600, withinPercentage(4));
    assertThat(publishes.stream().filter(each -> each.kind() == Publish.Kind.UPDATE).count())
        .isCloseTo(660, withinPercentage(12));
  }

  @Test
  void sixCampaignsStartTogetherAndTwoOfTheirAudiencesWereJustReplaced() {
    long startNanos = TimeUnit.SECONDS.toNanos(80);
    List<SyntheticSegment> audiences =
        IntStream.range(0, 12)
            .mapToObj(lane -> TRAFFIC.createCampaign(lane, startNanos))
            .filter(campaign -> campaign.startNanos() == startNanos)
            .map(TenantTraffic.TenantCampaign::audience)
            .toList();

    assertThat(audiences).hasSize(6);
    assertThat(TRAFFIC.getPublishes(startNanos + 1))
        .filteredOn(each -> each.kind() == Publish.Kind.REPLACEMENT)
        .filteredOn(each -> each.timeNanos() >= TimeUnit.SECONDS.toNanos(74))
        .hasSize(2)
        .allMatch(each -> audiences.contains(each.segment()));
  }
}
