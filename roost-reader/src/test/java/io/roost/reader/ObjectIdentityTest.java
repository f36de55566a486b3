package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Two readers of one fleet have other objects for version 1 of each segment, as they do between a
 * restore and the next poll. Their stores share only {@code members/}, which keeps that state.
 */
class ObjectIdentityTest {
  private static final int SEGMENT_COUNT = 40;

  /** Enough for a count to be spread over both readers, and for about 50 result pages. */
  private static final int WIDE_ID_COUNT = 10_000_000;

  @AutoClose private static ReaderServer reader;
  @AutoClose private static ReaderServer peer;

  @BeforeAll
  static void startReaders() {
    var memberStore = new InMemoryObjectStore();
    reader = startReader(memberStore, 0);
    peer = startReader(memberStore, 1);
    ReaderFleet.waitForMemberCount(reader, 2);
  }

  @Test
  void checkIgnoresAPeerWithAnotherObject() throws Exception {
    var api = new DocumentedApi(reader, "");
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      assertThat(api.getJson("/v1/contains?id=0&q=s" + index, 200).get("member").asBoolean())
          .isTrue();
    }
  }

  @Test
  void countIgnoresAPeerWithAnotherObject() throws Exception {
    var api = new DocumentedApi(reader, "");
    assertThat(api.getJson("/v1/count?q=wide AND aligned", 200).get("count").asLong())
        .isEqualTo(WIDE_ID_COUNT);
  }

  @Test
  void cursorIsRefusedByAReaderWithAnotherObject() throws Exception {
    var api = new DocumentedApi(reader, "");
    String firstPage = "/v1/members?q=wide&limit=1";
    String secondPage =
        firstPage + "&cursor=" + api.getJson(firstPage, 200).get("next_cursor").asString();
    assertThat(api.getJson(secondPage, 200).get("ids").get(0).asLong()).isEqualTo(16);
    assertThat(new DocumentedApi(peer, "").getJson(secondPage, 500).get("message").asString())
        .contains("names two objects");
  }

  @Test
  void iteratorFailsOnAPageFromAnotherObject() {
    try (var client =
            RoostClient.builder(reader.getAddress().toString())
                .setCheckTimeout(Duration.ofMinutes(1))
                .connect();
        var ids = client.iterateMembers("wide").getValue()) {
      assertThatThrownBy(() -> ids.forEachPage(_ -> {}))
          .hasMessageContaining("version 1 of segment wide names two objects");
    }
  }

  private static ReaderServer startReader(ObjectStore memberStore, int idOffset) {
    var dataStore = new InMemoryObjectStore();
    try (var publisher = new Publisher(dataStore)) {
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        publisher.publishSegment("s" + index, IdSet.of(idOffset));
      }
      publisher.publishSegment("wide", createWideSet(idOffset));
      publisher.publishSegment("aligned", createWideSet(0));
    }
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  String key = arguments == null ? "" : arguments[0].toString();
                  boolean isShared =
                      key.startsWith("members/") || key.equals(ConditionCheckingStore.PROBE_KEY);
                  return method.invoke(isShared ? memberStore : dataStore, arguments);
                });
    var settings =
        new ReaderSettings(
            new HostPort("127.0.0.1", 0),
            null,
            null,
            "",
            ReaderFleet.MEMORY,
            1,
            new ConnectionOptions("", null),
            null);
    var started = new ReaderServer(settings, (_, _, _) -> store);
    waitUntil(started::isReady);
    return started;
  }

  private static IdSet createWideSet(int idOffset) {
    return IdSet.of(
        IntStream.range(0, WIDE_ID_COUNT).map(index -> 16 * index + idOffset).toArray());
  }
}
