package io.roost.storage.publish;

import static io.roost.storage.store.InterceptingObjectStore.Operation.PUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Publishes to a store that reports a key as missing after it has shown that the key exists. */
class InconsistentStoreTest extends StorageFixture {
  @Test
  void loadSurvivesAFailedRequestAfterEachFailedPrecondition() {
    var closing =
        new InterceptingObjectStore(store) {
          private boolean isConnectionClosed;

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (key.equals("history/a/versions/1") && operation == Operation.PUT) {
              isConnectionClosed = true;
              var _ = request.get(); // The second attempt gets a 412.
            } else if (isConnectionClosed) {
              isConnectionClosed = false;
              var _ = throwTimeout();
            }
            return request.get();
          }
        };

    assertThat(new Publisher(closing, environment).publishSegment("a", IdSet.of(1)).version())
        .isEqualTo(1);
  }

  @Test
  void missingPointerDoesNotResolveALostSwap() {
    var writeCount = new AtomicInteger();
    ObjectStore losing =
        interceptAll(
            PUT,
            Pointer.PREFIX,
            request -> {
              if (writeCount.incrementAndGet() == 1) {
                return request.get();
              }
              store.delete(Pointer.getKey("vip"));
              return throwTimeout();
            });

    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        () -> new Publisher(losing, environment).publishSegment("vip", IdSet.of(1)));
  }

  @Test
  void recordThatIsNeitherWritableNorReadableEndsThePublish() {
    var writeCount = new AtomicInteger();
    ObjectStore refusing =
        interceptAll(
            PUT,
            VersionRecord.getKey("vip", 1),
            _ -> {
              assertThat(writeCount.incrementAndGet()).isLessThan(200);
              throw new StoreException(StoreException.Kind.PRECONDITION_FAILED, "injected 412");
            });

    assertFails(
        ErrorCode.OUTCOME_UNKNOWN,
        () -> new Publisher(refusing, environment).publishSegment("vip", IdSet.of(1)));
  }
}
