package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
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

  @Test
  void expectedFailureAnUnreadableOriginKeyStopsNoCommand() {
    publisher.publishSegment("a", IdSet.of(1));
    ObjectStore connection =
        interceptAll(
            Operation.GET,
            RestoreGuard.ORIGIN_KEY,
            _ -> {
              throw new StoreException(StoreException.Kind.THROTTLED, "injected 503");
            });

    assertThatThrownBy(() -> new StorePin().checkOrigin(connection))
        .hasMessageContaining("injected 503");
  }

  @Test
  void aCorruptOriginKeyIsNotPinned() {
    store.put(RestoreGuard.ORIGIN_KEY, new byte[1], WriteCondition.NONE);
    var pin = new StorePin();
    assertThat(pin.checkOrigin(store)).isFalse();

    publisher.publishSegment("a", IdSet.of(1));

    assertThat(pin.checkOrigin(store)).isTrue();
  }
}
