package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.Memberships;
import io.roost.client.RoostClient;
import io.roost.query.check.CheckEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class MembershipEndpointTest {
  private static final int SEGMENT_COUNT = 300;

  @Test
  void pagesThroughAPrefixWithOneRequestToEachPeer() throws Exception {
    try (var fleet = new ReaderFleet()) {
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        fleet.publish(getName(index), index % 3, -1);
      }
      fleet.publish("t2.other", 0);
      List<String> expected =
          IntStream.range(0, SEGMENT_COUNT / 3).mapToObj(index -> getName(3 * index)).toList();
      List<ReaderServer> readers =
          IntStream.range(0, 3).mapToObj(_ -> fleet.startReader()).toList();
      ReaderFleet.waitForMembers(readers);
      var api = new DocumentedApi(readers.getFirst(), "");

      JsonNode first = api.getJson("/v1/memberships?id=0&prefix=t1.", 200);
      String cursor = first.get("next_cursor").asString();
      JsonNode last = api.getJson("/v1/memberships?id=0&prefix=t1.&cursor=" + cursor, 200);
      List<String> actual = new ArrayList<>();
      List.of(first, last)
          .forEach(page -> page.get("segments").forEach(name -> actual.add(name.asString())));
      assertThat(actual).isEqualTo(expected);
      assertThat(first.get("versions")).hasSize(256);
      assertThat(last.get("versions")).hasSize(SEGMENT_COUNT - 256);
      assertThat(last.get("next_cursor").isNull()).isTrue();
      assertThat(api.getJson("/v1/memberships?id=0&prefix=none", 200).get("versions")).isEmpty();
      api.getJson("/v1/memberships?id=4294967296", 400);
      api.getJson("/v1/memberships?id=0&limit=257", 400);

      // A reader learns what a peer supports from its first connection.
      CheckEngine engine = readers.getFirst().getServices().checks();
      long newRequestCount;
      do {
        long requestCount = engine.getStatistics().peerRequestCount();
        assertThat(api.getJson("/v1/memberships?id=4294967295&prefix=t1.", 200).get("segments"))
            .hasSize(256);
        newRequestCount = engine.getStatistics().peerRequestCount() - requestCount;
      } while (newRequestCount > 2);

      try (var client = RoostClient.connect(readers.getFirst().getAddress().toString())) {
        Memberships memberships = client.listMemberships(0, "t1.");
        assertThat(memberships.segments()).isEqualTo(expected);
        assertThat(memberships.versions()).hasSize(SEGMENT_COUNT);
      }
    }
  }

  @Test
  void followsAChangeAndADeletionWithoutAnError() {
    try (var fleet = new ReaderFleet()) {
      fleet.publish("t1.changed", 1);
      fleet.publish("t1.deleted", 7);
      ReaderServer reader = fleet.startReader();
      try (var client = RoostClient.connect(reader.getAddress().toString())) {
        assertThat(client.listMemberships(7, "t1.").segments()).containsExactly("t1.deleted");
        fleet.publish("t1.changed", 7);
        fleet.delete("t1.deleted");
        assertThat(client.contains("t1.changed@>=2", 7).getValue()).isTrue();

        waitUntil(() -> {
          List<String> segments = client.listMemberships(7, "t1.").segments();
          assertThat(segments).contains("t1.changed");
          return segments.size() == 1;
        });
      }
    }
  }

  private static String getName(int index) {
    return "t1.s%03d".formatted(index);
  }
}
