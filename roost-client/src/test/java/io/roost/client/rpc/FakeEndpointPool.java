package io.roost.client.rpc;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** A fleet of {@link FakeEndpoint}s, in the order of their member indexes. */
public final class FakeEndpointPool implements EndpointPool {
  public final List<Endpoint> endpoints;

  private final List<FakeEndpoint> fakes;

  public FakeEndpointPool(int memberCount) {
    var latency = new FleetLatency();
    fakes = IntStream.range(0, memberCount).mapToObj(i -> new FakeEndpoint(i, latency)).toList();
    endpoints = List.copyOf(fakes);
  }

  /** Returns a router that has loaded these rules from the first member. */
  @SuppressWarnings("unchecked")
  public Router createRouter(Map<String, SegmentRule> rules) {
    FakeEndpoint seed = fakes.get(0);
    var router =
        new Router(this, new Router.Settings(List.of(seed.getAddress()), true, ""), () -> 0, 1);
    var members = fakes.stream().map(endpoint -> endpoint.member).toList();
    var topology = Assignment.createDefault(members, 0).serving().topology();
    var loaded = router.loadAssignment(Duration.ofSeconds(1));
    ((CallListener<Assignment>) seed.lastCall)
        .onReply(Assignment.of(1, new Placement(topology, rules)), 1);
    loaded.join();
    return router;
  }

  @Override
  public Endpoint getEndpoint(HostPort address) {
    return endpoints.get(address.port() - 1);
  }

  @Override
  public Endpoint getEndpoint(Member member) {
    return getEndpoint(member.address());
  }

  @Override
  public void retainEndpoints(Set<? extends Endpoint> retained) {}
}
