package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Selection among 24 readers in 3 zones, with the real failure detectors on a simulated clock. */
class ReplicaSelectorTest {
  private static final int ID = 42;

  /** About 22 requests per second for each reader of the caller's zone. */
  private static final int CHECKS_PER_SECOND = 180;

  private final Random random = new Random(1);
  private final FleetLatency latency = new FleetLatency();
  private final List<FakeEndpoint> endpoints =
      IntStream.range(0, 24).mapToObj(index -> new FakeEndpoint(index, latency)).toList();
  private final Topology topology =
      Assignment.createDefault(endpoints.stream().map(endpoint -> endpoint.member).toList(), 0)
          .serving()
          .topology();
  private final SegmentPlacement everywhere = locateSegment("global", SegmentRule.ALL_READERS);
  private final SegmentPlacement hot = locateSegment("hot", new SegmentRule(true, 3));
  private final SegmentPlacement cold = locateSegment("cold", SegmentRule.DEFAULT);
  private ReplicaSelector selector =
      ReplicaSelector.forClient(topology, this::getEndpoint, "zone-0", 0);
  private long nowNanos;

  @Test
  void spreadsASegmentOnAllReadersOverTheCallersZone() {
    for (int id = 0; id < 24_000; id++) {
      selectEndpoint(id, Scope.ALL, List.of(), everywhere).callCount++;
    }
    for (int i = 0; i < endpoints.size(); i += 3) {
      assertThat(endpoints.get(i).callCount).isBetween(2500, 3500);
    }
  }

  @Test
  void prefersTheReadersThatHoldTheMostOperands() {
    SegmentPlacement colocated = locateSegment("colocated", new SegmentRule(true, 1));
    for (int id : random.ints(200).toArray()) {
      assertThat(selectEndpoint(id, Scope.ALL, List.of(), everywhere, cold))
          .isEqualTo(endpoints.get(cold.getChoice(id, 0)));
      assertThat(selectEndpoint(id, Scope.ALL, List.of(), hot, colocated, cold, everywhere))
          .isEqualTo(endpoints.get(colocated.getChoice(id, 0)));
    }
  }

  @Test
  void decidingOperandsSelectTheSameReaderAsAllOperands() {
    SegmentPlacement filter = locateSegment("filter", hot.getRule());
    SegmentPlacement exclusion = locateSegment("exclusion", hot.getRule());
    SegmentPlacement otherCold = locateSegment("other-cold", SegmentRule.DEFAULT);
    SegmentPlacement[][] expressions = {
      {cold, hot},
      {cold, hot, filter},
      {cold, everywhere, hot, filter, exclusion},
      {cold, otherCold, hot, filter}
    };
    for (SegmentPlacement[] operands : expressions) {
      SegmentPlacement[] deciding = ReplicaSelector.selectDecidingOperands(operands);
      for (int id : random.ints(200).toArray()) {
        assertThat(selectEndpoint(id, Scope.ALL, List.of(), deciding))
            .isEqualTo(selectEndpoint(id, Scope.ALL, List.of(), operands));
      }
    }
    assertThat(
            ReplicaSelector.selectDecidingOperands(new SegmentPlacement[] {hot, filter, exclusion}))
        .containsExactly(hot);
  }

  @Test
  void prefersFewRequestsInFlightWithoutAZone() {
    selector = ReplicaSelector.forClient(topology, this::getEndpoint, Member.NO_ZONE, 0);
    getChoice(hot, 0).pendingCount = 2;
    getChoice(hot, 2).pendingCount = 1;
    assertThat(selectEndpoint(ID, Scope.ALL, List.of(), hot)).isEqualTo(getChoice(hot, 1));
  }

  @Test
  void widensFromTheReplicaToTheStandbyAndTheLaterChoices() {
    List<Endpoint> replica = List.of(getChoice(cold, 0));
    assertThat(selectEndpoint(ID, Scope.REPLICAS, replica, cold)).isNull();
    assertThat(selectEndpoint(ID, Scope.COPIES, replica, cold)).isEqualTo(getChoice(cold, 1));

    getChoice(cold, 1).detector.setResponsive(false);
    assertThat(selectEndpoint(ID, Scope.COPIES, replica, cold)).isNull();
    assertThat(selectEndpoint(ID, Scope.ALL, replica, cold)).isEqualTo(getChoice(cold, 2));
  }

  @Test
  void clientBypassesAnOverdueReplicaButAReaderOnlyIfItIsAlsoSlow() {
    FailureDetector replica = getChoice(cold, 0).detector;
    replica.setOverdue(true);
    assertThat(selectEndpoint(ID, Scope.ALL, List.of(), cold)).isEqualTo(getChoice(cold, 1));

    selector = ReplicaSelector.forReader(topology, this::getEndpoint, getChoice(cold, 2).member);
    assertThat(selectEndpoint(ID, Scope.ALL, List.of(), cold)).isEqualTo(getChoice(cold, 0));
    replica.recordResponse(80_000_000, nowNanos);
    assertThat(selectEndpoint(ID, Scope.ALL, List.of(), cold)).isEqualTo(getChoice(cold, 1));
  }

  @Test
  void readerActsAsTheReplicaWhenAllEarlierChoicesAreUnresponsive() {
    selector = ReplicaSelector.forReader(topology, this::getEndpoint, getChoice(cold, 2).member);
    getChoice(cold, 0).detector.setResponsive(false);
    assertThat(selector.isActingReplica(cold, ID)).isFalse();
    getChoice(cold, 1).detector.setResponsive(false);
    assertThat(selector.isActingReplica(cold, ID)).isTrue();
  }

  @Test
  void staysInTheZoneAndHedgesFewChecksOnANoisyNetwork() {
    simulateChecks(20, endpoint -> drawNetworkMillis());
    Traffic traffic = simulateChecks(100, endpoint -> drawNetworkMillis());

    assertThat(traffic.inZoneShare()).isGreaterThan(0.97);
    assertThat(traffic.overdueShare()).isBetween(0.015, 0.035);
  }

  @Test
  void avoidsAStallingReaderWithoutRaisingTheHedgeDelayAndReturnsLater() {
    FakeEndpoint stalling = endpoints.get(0);
    ToDoubleFunction<Endpoint> responseMillis =
        endpoint -> 0.3 + (endpoint.equals(stalling) ? Math.max(0, 80 - nowNanos / 1e6 % 100) : 0);
    simulateChecks(20, endpoint -> 0.3);
    int normalCount = stalling.callCount;

    simulateChecks(20, responseMillis);
    assertThat(stalling.callCount).isLessThan(normalCount / 20);
    assertThat(latency.getHedgeDelayNanos()).isLessThan(4_000_000);

    simulateChecks(20, endpoint -> 0.3);
    simulateChecks(20, endpoint -> 0.3);
    assertThat(stalling.callCount).isGreaterThan(normalCount * 3 / 4);
  }

  @Test
  void raisesTheTimeoutsWhenEveryReaderIsSlow() {
    simulateChecks(10, endpoint -> 50 + drawNetworkMillis());

    assertThat(latency.getHedgeDelayNanos()).isGreaterThan(50_000_000);
    assertThat(latency.getReadIdleTimeoutNanos()).isGreaterThan(500_000_000);
  }

  private record Traffic(double inZoneShare, double overdueShare) {}

  private Traffic simulateChecks(int seconds, ToDoubleFunction<Endpoint> responseMillis) {
    endpoints.forEach(endpoint -> endpoint.callCount = 0);
    int checkCount = seconds * CHECKS_PER_SECOND;
    double inZoneCount = 0;
    double overdueCount = 0;
    for (int i = 0; i < checkCount; i++) {
      nowNanos += 1_000_000_000 / CHECKS_PER_SECOND;
      FakeEndpoint endpoint = selectEndpoint(random.nextInt(), Scope.ALL, List.of(), hot);
      long responseNanos = (long) (responseMillis.applyAsDouble(endpoint) * 1e6);
      endpoint.callCount++;
      inZoneCount += endpoint.member.zone().equals("zone-0") ? 1 : 0;
      overdueCount += responseNanos > latency.getHedgeDelayNanos() ? 1 : 0;
      endpoint.detector.recordResponse(responseNanos, nowNanos);
    }
    return new Traffic(inZoneCount / checkCount, overdueCount / checkCount);
  }

  /** Log-normal, with a median of 2.4 ms and a 99th percentile of 16 ms. */
  private double drawNetworkMillis() {
    return 2.4 * Math.exp(0.815 * random.nextGaussian());
  }

  private FakeEndpoint selectEndpoint(
      int id, Scope scope, List<Endpoint> excluded, SegmentPlacement... operands) {
    return (FakeEndpoint) selector.selectEndpoint(operands, id, scope, excluded, nowNanos);
  }

  private FakeEndpoint getChoice(SegmentPlacement segment, int rank) {
    return endpoints.get(segment.getChoice(ID, rank));
  }

  private Endpoint getEndpoint(Member member) {
    return endpoints.get(topology.findMemberIndex(member));
  }

  private SegmentPlacement locateSegment(String name, SegmentRule rule) {
    return new SegmentPlacement(topology, rule, name, 0);
  }
}
