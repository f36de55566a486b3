package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ConditionCheckingStoreTest {
  private final ObjectStore backend = new InMemoryObjectStore();

  @Test
  void writesNothingElseToStoreThatRefusesMetCondition() {
    var store = createStore("http://refusing", ConditionCheckingStoreTest::refuseWrite);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> store.put("key", new byte[1], WriteCondition.IF_ABSENT))
          .hasFieldOrPropertyWithValue("kind", StoreException.Kind.REJECTED)
          .hasMessageContaining("although its If-Match was met");
    }
    assertThat(backend.list(""))
        .map(ObjectSummary::key)
        .allMatch(key -> key.startsWith(ConditionCheckingStore.PROBE_KEY));
  }

  @Test
  void testsEachEndpointOnce() {
    createStore("http://first", () -> {}).checkConditions();
    createStore("http://first", ConditionCheckingStoreTest::refuseWrite).checkConditions();
    assertThatThrownBy(
            createStore("http://second", ConditionCheckingStoreTest::refuseWrite)::checkConditions)
        .hasMessageContaining("although its If-Match was met");
  }

  @Test
  void acceptsLosingToAnotherProbe() {
    createStore(
            "http://first",
            () -> backend.put("guard/conditions-met", new byte[1], WriteCondition.NONE))
        .put("key", new byte[1], WriteCondition.IF_ABSENT);
    assertThat(backend.get("key")).isPresent();
  }

  private static void refuseWrite() {
    throw new StoreException(StoreException.Kind.PRECONDITION_FAILED, "injected 412");
  }

  private ConditionCheckingStore createStore(String endpoint, Runnable beforeIfMatch) {
    var store =
        new InterceptingObjectStore(backend) {
          @Override
          public String getEndpoint() {
            return endpoint;
          }

          @Override
          public String put(String key, byte[] content, WriteCondition condition) {
            if (condition.expectedEtag() != null) {
              beforeIfMatch.run();
            }
            return super.put(key, content, condition);
          }

          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            return request.get();
          }
        };
    return ConditionCheckingStore.wrapStore(store, StorageEnvironment.SYSTEM);
  }
}
