package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new process listens at the address of a reader that has stopped without draining. */
class AddressReuseTest {
  private static final int SEGMENT_COUNT = 40;

  private final ReaderFleet fleet = new ReaderFleet();
  private final ReaderFleet foreignFleet = new ReaderFleet();

  @BeforeEach
  void publishSegments() {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      fleet.publish("s" + index, 1);
      foreignFleet.publish("s" + index, 2);
    }
  }

  @AfterEach
  void closeFleets() {
    fleet.close();
    foreignFleet.close();
  }

  @Test
  void peerAndClientAcceptNoAnswerFromAReaderOfAnotherStore() throws Exception {
    ReaderServer survivor = fleet.startReader();
    ReaderServer stopped = fleet.startReader();
    try (RoostClient client = connectClient(survivor)) {
      waitUntil(() -> client.contains("s0", 1).getValue() && client.getReaders().size() == 2);
      stopped.close();
      startReader(foreignFleet, stopped.getAddress());

      var api = new DocumentedApi(survivor, "");
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        assertThat(api.getJson("/v1/contains?id=1&q=s" + index, 200).get("member").asBoolean())
            .isTrue();
      }
      assertAllAnswers(client);
    }
  }

  @Test
  void clientFollowsARestartOfEveryReader() {
    ReaderServer seed = fleet.startReader();
    ReaderServer other = fleet.startReader();
    try (RoostClient client = connectClient(seed)) {
      assertAllAnswers(client);
      seed.close();
      other.close();
      startReader(fleet, seed.getAddress());
      startReader(fleet, other.getAddress());
      assertAllAnswers(client);
    }
  }

  private static void assertAllAnswers(RoostClient client) {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      assertThat(client.contains("s" + index, 1).getValue()).as("id 1 in s%d", index).isTrue();
    }
  }

  private static RoostClient connectClient(ReaderServer seed) {
    return RoostClient.builder(seed.getAddress().toString())
        .setCheckTimeout(Duration.ofMinutes(1))
        .connect();
  }

  private static void startReader(ReaderFleet owner, HostPort address) {
    owner.startReader(
        new ReaderSettings(
            address, null, null, "", ReaderFleet.MEMORY, 1, new ConnectionOptions("", null), null));
  }
}
