package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.RoostClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Results stay exact when a version is published and a reader stops without draining. */
class ScanFailoverTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 65_535, 65_537})
  void cursorOutlivesItsReader(int limit) throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer first = fleet.startReader();
      String target = "/v1/members?q=" + ReaderFleet.AUDIENCE + "&limit=" + limit;
      JsonNode firstPage = readPage(first, target);
      fleet.publish("even", 1);
      first.close();

      String cursor = firstPage.get("next_cursor").asString();
      JsonNode secondPage = readPage(fleet.startReader(), target + "&cursor=" + cursor);
      LongStream ids =
          Stream.of(firstPage, secondPage)
              .flatMap(page -> page.get("ids").valueStream())
              .mapToLong(JsonNode::asLong);
      assertThat(ids.toArray()).isEqualTo(Arrays.copyOf(ReaderFleet.listAudience(), 2 * limit));
    }
  }

  @Test
  void iteratorAndCountOutliveAReader() {
    // One id in 16 fills a page every 128 chunks, so the result is longer than the read-ahead.
    int idCount = 10_000_000;
    try (var fleet = new ReaderFleet()) {
      fleet.publish("wide", IntStream.range(0, idCount).map(index -> 16 * index).toArray());
      ReaderServer stopped = fleet.startReader();
      String address = fleet.startReader().getAddress().toString();
      ReaderFleet.waitForMemberCount(stopped, 2);
      try (var client =
              RoostClient.builder(address).setCheckTimeout(Duration.ofMinutes(1)).connect();
          var ids = client.iterateMembers("wide EXCLUDING opted-out").getValue()) {
        assertThat(client.getReaders()).hasSize(2);
        assertThat(client.count("wide AND wide").getValue()).isEqualTo(idCount);
        fleet.publish("wide", 1);
        assertThat(client.count("wide@>=2").getValue()).isEqualTo(1);
        var count = client.countAsync("wide@1 AND wide@1");
        stopped.close();

        long matchCount = 0;
        while (ids.hasNext() && ids.nextLong() == 16 * matchCount) {
          matchCount++;
        }
        assertThat(matchCount).isEqualTo(idCount);
        assertThat(ids.hasNext()).isFalse();
        assertThat(count.join().getValue()).isEqualTo(idCount);
      }
    }
  }

  private static JsonNode readPage(ReaderServer reader, String target) throws Exception {
    return new DocumentedApi(reader, "").getJson(target, 200);
  }
}
