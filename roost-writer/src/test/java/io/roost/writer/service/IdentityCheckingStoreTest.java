package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.StoreIdentity;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running writer's endpoint starts to lead to another store with the same URL. */
@Timeout(120)
class IdentityCheckingStoreTest {
  private volatile ObjectStore target = createStore(0);
  private volatile ObjectStore uploadTarget;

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
    ObjectStore store = target;
    try (var server = WriterServerTest.startServer(createEndpoint(), null, Duration.ofHours(1));
        var publisher = new Publisher(other)) {
      target = other;

      assertThat(sendRequest(server, method, suffix, body, store)).isGreaterThanOrEqualTo(500);
      assertThat(publisher.readVersion("a")).isEqualTo(1);
    }
  }

  @Test
  void aRunningWriterPublishesWhileTheProbeKeyIsUnreadable() throws Exception {
    ObjectStore store = target;
    new StoreIdentity(store).refreshIds();
    try (var server = WriterServerTest.startServer(createEndpoint(), null, Duration.ofHours(1))) {
      assertThat(sendRequest(server, "PUT", "?mode=add&load_id=x", "7", store)).isEqualTo(200);
      target =
          new InterceptingObjectStore(store) {
            @Override
            protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
              if (key.equals("guard/conditions")) {
                throw new StoreException(StoreException.Kind.THROTTLED, "injected failure");
              }
              return request.get();
            }
          };

      assertThat(sendRequest(server, "PUT", "?mode=add&load_id=y", "8", store)).isEqualTo(200);
    }
  }

  @Test
  void aReadOfAKnownPointerWaitsForNoConfirmation() {
    var confirmationCount = new AtomicInteger();
    var nanos = new AtomicLong();
    var identity = new StoreIdentity(target);
    identity.refreshIds();
    var store =
        new IdentityCheckingStore(
            new InterceptingObjectStore(target) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                confirmationCount.addAndGet(key.equals("guard/conditions") ? 1 : 0);
                return request.get();
              }
            },
            identity,
            nanos::get);
    String key = Pointer.getKey("a");
    IntSupplier readAndCount =
        () -> {
          assertThat(store.get(key)).isPresent();
          store.checkSegment("a", null);
          return confirmationCount.get();
        };

    assertThat(readAndCount.getAsInt()).isEqualTo(1);
    assertThat(readAndCount.getAsInt()).isEqualTo(1);
    store.put(key, new byte[1], WriteCondition.NONE);
    assertThat(readAndCount.getAsInt()).isEqualTo(2);
    nanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertThat(readAndCount.getAsInt()).isEqualTo(3);
  }

  @Test
  void anEqualPointerOfACopyIsNotReplaced() {
    ObjectStore endpoint = createEndpoint();
    var identity = new StoreIdentity(endpoint);
    identity.refreshIds();
    String storeId = identity.selectId(null);
    var store = new IdentityCheckingStore(endpoint, identity, () -> 0);
    String key = Pointer.getKey("a");
    byte[] content = store.get(key).orElseThrow().content();
    store.checkSegment("a", storeId);
    ObjectStore copy = createStore(60);
    String etag = copy.put(key, content, WriteCondition.NONE);
    target = copy;

    assertThat(store.get(key).orElseThrow().etag()).isEqualTo(etag);
    assertThatThrownBy(() -> store.put(key, new byte[1], WriteCondition.ifMatch(etag)))
        .hasMessageContaining("no longer leads");
  }

  /** An HTTP balancer sends the requests of one connection to different stores. */
  @Test
  void expectedFailureAnUploadThatReachesAnotherStoreIsNotCommitted() throws Exception {
    ObjectStore store = target;
    uploadTarget = createStore(60);
    try (var server = WriterServerTest.startServer(createEndpoint(), null, Duration.ofHours(1));
        var publisher = new Publisher(store)) {
      assertThat(sendRequest(server, "PUT", "?base=1", "7", store)).isEqualTo(200);

      String key = publisher.readPointer("a").getData().getObjectKey();
      assertThatThrownBy(() -> assertThat(store.get(key)).isPresent())
          .isInstanceOf(AssertionError.class);
    }
  }

  private static int sendRequest(
      WriterServer server, String method, String suffix, String body, ObjectStore boundStore)
      throws Exception {
    var identity = new StoreIdentity(boundStore);
    identity.refreshIds();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  URI.create("http://" + server.getAddress() + "/v1/segments/a" + suffix))
              .header("Authorization", "Bearer secret")
              .header("Roost-Store-Id", identity.getIds().getFirst())
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build();
      return http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode();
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
                boolean isUpload =
                    method.getName().equals("put") && ((String) arguments[0]).startsWith("data/");
                return method.invoke(
                    isUpload && uploadTarget != null ? uploadTarget : target, arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getCause();
              }
            });
  }
}
