package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Independent requests of a warm publisher's addition do not wait for each other. */
class RequestOverlapTest {
  @ParameterizedTest
  @CsvSource({
    "GET pointers/, GET history/a/loads/",
    "PUT catalog/tickets/, GET_RANGE data/",
    "PUT data/, PUT history/a/updates/"
  })
  void requestIsSentBeforeTheOtherReturns(String blockedRequest, String overlappingRequest) {
    var isWarm = new AtomicBoolean();
    var overlap = new CompletableFuture<Boolean>();
    var store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            String name = operation + " " + key;
            if (isWarm.get() && name.startsWith(overlappingRequest)) {
              overlap.complete(true);
            } else if (isWarm.get() && name.startsWith(blockedRequest)) {
              var _ = overlap.completeOnTimeout(false, 20, TimeUnit.SECONDS).join();
            }
            return request.get();
          }
        };
    try (var publisher = new Publisher(store)) {
      IntStream.range(0, 10).forEach(id -> publisher.publishSegment("a", IdSet.of(id)));
      isWarm.set(true);

      publisher.addIds("a", IdSet.of(20), LoadOptions.DEFAULT.withLoadId("x"));
    }

    assertThat(overlap).isCompletedWithValue(true);
  }
}
