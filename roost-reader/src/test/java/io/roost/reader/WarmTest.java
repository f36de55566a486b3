package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.cache.SegmentCache;
import io.roost.client.RoostClient;
import io.roost.protocol.WarmStatus;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class WarmTest {
  private static final int ID_STRIDE = 1000;
  private static final int[] IDS = IntStream.range(0, 3_000_000).map(i -> i * ID_STRIDE).toArray();

  private static ReaderFleet fleet;
  private static List<ReaderServer> readers;
  private static DocumentedApi api;

  @BeforeAll
  static void startFleet() {
    fleet = new ReaderFleet();
    fleet.publish("native", IDS);
    fleet.publish("http", IDS);
    try (var publisher = new Publisher(fleet.store)) {
      publisher.publishSegment("empty", IdSet.of(), LoadOptions.DEFAULT.withAllowEmpty(true));
    }
    readers = List.of(fleet.startReader(), fleet.startReader());
    ReaderFleet.waitForMembers(readers);
    api = new DocumentedApi(readers.getFirst(), "");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  private static void assertEveryIdIsCached(String segment) {
    for (int rank = 0; rank < IDS.length; rank += 5000) {
      int key = IDS[rank] >>> 16;
      assertThat(readers)
          .anyMatch(reader -> {
            var version = reader.getServices().resolver().findLatestVersion(segment);
            return reader.getServices().cache().probe(version, key << 16)
                != SegmentCache.NOT_CACHED;
          });
    }
  }

  @Test
  void returnsOnceTheReplicasHoldEveryOperand() {
    try (var client = RoostClient.builder(readers.getFirst().getAddress().toString()).connect()) {
      assertThat(client.warm("native EXCLUDING opted-out", Duration.ofMinutes(1)).getValue())
          .isEqualTo(new WarmStatus(1, false));
    }
    assertEveryIdIsCached("native");
  }

  @Test
  void answersOverHttp() throws Exception {
    for (String expression : List.of("http@1", "empty")) {
      JsonNode reply = api.postJson("/v1/warm", "{\"q\":\"" + expression + "\"}", 200);
      assertThat(reply.get("cached_share").asDouble()).isOne();
      assertThat(reply.get("loading").asBoolean()).isFalse();
    }
    assertEveryIdIsCached("http");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"q":"misspelt"}                           | 404 | misspelt
          {"seconds":5}                              | 400 | 'q' is missing
          {"q":"even","seconds":3601}                | 400 | from 1 to 3600, got 3601
          {"q":"even","seconds":0}                   | 400 | from 1 to 3600, got 0
          {"q":"even","seconds":"10m"}               | 400 | of the wrong type
          {"q":"even","seconds":99999999999999999999} | 400 | malformed
          """,
      quoteCharacter = '`')
  void refusesBadRequests(String body, int status, String reason) throws Exception {
    assertThat(api.postJson("/v1/warm", body, status).get("message").asString()).contains(reason);
  }
}
