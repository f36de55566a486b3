package io.roost.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.placement.SegmentPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouterTest {
  private final FakeEndpointPool pool = new FakeEndpointPool(1000);
  private final Router router = pool.createRouter(Map.of());
  private final Router.Route route =
      new Router.Route(placement -> new SegmentPlacement[] {placement.locateSegment("a", 0)}, 7);

  @Test
  void boundsOneSearchInAnOutageButFindsTheLastReaderOverSeveral() {
    pool.endpoints.forEach(endpoint -> endpoint.getFailureDetector().setResponsive(false));
    Endpoint survivor = pool.endpoints.get(617);
    survivor.getFailureDetector().setResponsive(true);

    List<Endpoint> found = new ArrayList<>();
    LongStream.range(0, 1000)
        .forEach(nowNanos -> found.add(router.findEndpoint(route, Scope.ALL, List.of(), nowNanos)));
    // A search samples 32 of the 1,000 members.
    assertThat(found).filteredOn(survivor::equals).hasSizeBetween(10, 60);
  }
}
