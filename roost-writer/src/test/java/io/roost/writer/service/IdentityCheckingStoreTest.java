package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StoreIdentity;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running writer's endpoint starts to lead to another store with the same URL. */
@Timeout(120)
class IdentityCheckingStoreTest {
  private volatile ObjectStore target = createStore(0);

  @ParameterizedTest
  @CsvSource({
    "PUT, ?mode=add&load_id=x, 7",
    "PUT, ?base=1, 7",
    "DELETE, ?base=1, ''",
    "GET, /version, ''"
  })
  void aBoundRequestNeitherSucceedsNorChangesTheOtherStore(
      String method, String suffix, String body) throws Exception {
    ObjectStore other = createStore(60);
    var identity = new StoreIdentity(target);
    identity.refreshIds();
    try (var server = WriterServerTest.startServer(createEndpoint(), null, Duration.ofHours(1));
        var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var publisher = new Publisher(other)) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://" + server.getAddress() + "/v1/segments/a" + suffix))
              .header("Authorization", "Bearer secret")
              .header("Roost-Store-Id", identity.getIds().getFirst())
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();

      target = other;

      assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isGreaterThanOrEqualTo(500);
      assertThat(publisher.readVersion("a")).isEqualTo(1);
    }
  }

  private static ObjectStore createStore(int ageSeconds) {
    var store = new InMemoryObjectStore(() -> Instant.now().minusSeconds(ageSeconds));
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1, 2));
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
