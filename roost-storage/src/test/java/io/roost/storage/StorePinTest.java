package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StorePinTest extends StorageFixture {
  @Test
  void theNextConnectionSkipsAProbeKeyThatGotNoResponse() {
    publisher.publishSegment("a", IdSet.of(1));
    var pin = new StorePin();
    var probeCount = new AtomicInteger();
    ObjectStore connection =
        interceptAll(
            Operation.GET,
            ConditionCheckingStore.PROBE_KEY,
            _ -> {
              probeCount.incrementAndGet();
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected timeout");
            });

    assertThat(pin.checkConnection(connection)).isTrue();
    assertThat(pin.checkConnection(connection)).isTrue();

    assertThat(probeCount).hasValue(1);
  }
}
