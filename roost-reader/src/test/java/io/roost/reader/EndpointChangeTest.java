package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.client.connection.ConnectionOptions;
import io.roost.storage.StoreIdentity;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running reader's endpoint starts to lead to another store with the same URL. */
@Timeout(120)
class EndpointChangeTest {
  private volatile ObjectStore target = createStore(0, 1, 7);

  @ParameterizedTest
  @CsvSource({"opted-out, true", "opted-out@latest, true", "opted-out, false"})
  void aBoundClientGetsNoAnswerOfTheOtherStore(String query, boolean hasOtherId) throws Exception {
    ObjectStore other = createStore(60, 2, 8);
    if (hasOtherId) {
      new StoreIdentity(other).refreshIds();
    }
    var settings = ReaderFleet.createSettings(new ConnectionOptions("", null), null);
    try (var reader = new ReaderServer(settings, null, (_, _, _) -> createEndpoint());
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      waitUntil(reader::isReady);
      var uri = URI.create("http://" + reader.getAddress() + "/v1/contains?id=7&q=" + query);
      String storeId = reader.getStoreIds().getFirst();
      HttpRequest bound = HttpRequest.newBuilder(uri).header("Roost-Store-Id", storeId).build();
      try (var socket = new TextSocket(reader.getAddress())) {
        assertThat(socket.executeCommand("AUTH", "roost-store-" + storeId, "x")).isEqualTo("+OK");
        assertThat(socket.executeCommand("SISMEMBER", query, "7")).isEqualTo(":1");

        target = other;

        do {
          assertThat(sendRequest(http, bound)).doesNotContain("\"member\":false");
          assertThat(socket.executeCommand("SISMEMBER", query, "7")).isNotEqualTo(":0");
        } while (!sendRequest(http, HttpRequest.newBuilder(uri).build())
            .contains("\"member\":false"));
        assertThat(sendRequest(http, bound)).contains("is for store");
        assertThat(socket.executeCommand("SISMEMBER", query, "7")).contains("is for store");
      }
    }
  }

  private static String sendRequest(HttpClient http, HttpRequest request)
      throws IOException, InterruptedException {
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private static ObjectStore createStore(int ageSeconds, int versionCount, int id) {
    var store = new InMemoryObjectStore(() -> Instant.now().minusSeconds(ageSeconds));
    try (var publisher = new Publisher(store)) {
      for (int index = 0; index < versionCount; index++) {
        publisher.publishSegment("opted-out", IdSet.of(id));
      }
    }
    return store;
  }

  private ObjectStore createEndpoint() {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            });
  }
}
