package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.RoostClient;
import io.roost.protocol.wire.TopSegments.Load;
import io.roost.protocol.wire.TopSegments.Order;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class TopTest {
  @Test
  void addsUpTheLoadOfAllReaders() throws Exception {
    try (var fleet = new ReaderFleet()) {
      List<String> names = IntStream.range(0, 30).mapToObj(index -> "s" + index).toList();
      names.forEach(name -> fleet.publish(name, 7, -1));
      List<ReaderServer> readers =
          IntStream.range(0, 3).mapToObj(_ -> fleet.startReader()).toList();
      ReaderFleet.waitForMembers(readers);
      var api = new DocumentedApi(readers.getFirst(), "");

      try (var client = RoostClient.connect(readers.getFirst().getAddress().toString())) {
        waitUntil(() -> {
          names.forEach(name -> client.contains(name, 7));
          IntStream.range(0, 20).forEach(id -> client.contains("s5", id));
          List<Load> loads = client.getTop(Order.CHECKS, 30).segments();
          return loads.stream().filter(load -> load.checkRate() > 0).count() == names.size()
              && loads.getFirst().segment().equals("s5");
        });
      }
      JsonNode top = api.getJson("/v1/top?by=bytes&limit=2", 200);
      assertThat(top.get("readers").asInt() + top.get("unreachable_readers").asInt()).isEqualTo(3);
      assertThat(top.get("segments")).hasSize(2);
      api.getJson("/v1/top?by=size", 400);
      api.getJson("/v1/top?limit=257", 400);
    }
  }
}
