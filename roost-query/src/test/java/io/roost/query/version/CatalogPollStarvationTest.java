package io.roost.query.version;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CatalogPollStarvationTest {
  /** The spinning threads stand for the TLS handshakes of a burst of data reads. */
  @Test
  void pollsWhileEveryCarrierThreadIsBusy() throws InterruptedException {
    var firstRequest = new CountDownLatch(1);
    ObjectStore store =
        new InterceptingObjectStore(new InMemoryObjectStore()) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            firstRequest.countDown();
            return request.get();
          }
        };
    int carrierCount = Runtime.getRuntime().availableProcessors();
    var busyCarriers = new CountDownLatch(carrierCount);
    var isFinished = new AtomicBoolean();
    try (var resolver = new VersionResolver(store, store, _ -> {})) {
      for (int i = 0; i < carrierCount; i++) {
        Thread.startVirtualThread(() -> {
          busyCarriers.countDown();
          while (!isFinished.get()) {
            Thread.onSpinWait();
          }
        });
      }
      busyCarriers.await();

      resolver.start();

      assertThat(firstRequest.await(20, TimeUnit.SECONDS)).isTrue();
    } finally {
      isFinished.set(true);
    }
  }
}
