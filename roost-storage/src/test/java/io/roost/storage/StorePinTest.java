package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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

    assertThat(pin.checkConnection(connection::get)).isTrue();
    assertThat(pin.checkConnection(connection::get)).isTrue();

    assertThat(probeCount).hasValue(1);
  }

  @Test
  void theProbeKeyIdentifiesAStoreWhoseOriginKeyIsUnreadable() {
    publisher.publishSegment("a", IdSet.of(1));
    ObjectStore other = createOtherStore();
    for (ObjectStore first : List.of(store, hideOrigin(store))) {
      var pin = new StorePin();
      assertThat(pin.checkOrigin(first::get)).isTrue();

      assertThat(pin.checkOrigin(hideOrigin(store)::get)).isTrue();
      assertRefuses(() -> pin.checkOrigin(hideOrigin(other)::get));
      assertRefuses(() -> pin.checkOrigin(other::get));
      assertThat(pin.checkOrigin(store::get)).isTrue();
    }
  }

  @Test
  void aConnectionThatMatchesNoPinnedKeyPinsNone() {
    publisher.publishSegment("a", IdSet.of(1));
    store.delete(ConditionCheckingStore.PROBE_KEY);
    var pin = new StorePin();
    assertThat(pin.checkOrigin(store::get)).isTrue();

    assertThatThrownBy(() -> pin.checkOrigin(hideOrigin(createOtherStore())::get))
        .hasMessageContaining("injected");
    assertThat(pin.checkOrigin(store::get)).isTrue();
  }

  @Test
  void theNextConnectionSkipsAnOriginKeyThatEndedItsConnection() {
    publisher.publishSegment("a", IdSet.of(1));
    var pin = new StorePin();
    ObjectStore closed = interceptAll(Operation.GET, "", _ -> throwTimeout());

    assertThatThrownBy(() -> pin.checkOrigin(closed::get)).hasMessageContaining("injected");

    assertThat(
            pin.checkOrigin(key -> {
              assertThat(key).isEqualTo(ConditionCheckingStore.PROBE_KEY);
              return store.get(key);
            }))
        .isTrue();
  }

  @Test
  void credentialsThatMayReadNeitherKeyAreAccepted() {
    assertThat(
            new StorePin()
                .checkOrigin(_ -> {
                  throw new StoreException(StoreException.Kind.REJECTED, "AccessDenied");
                }))
        .isTrue();
  }

  @Test
  void laterConnectionsCostOneRead() {
    publisher.publishSegment("a", IdSet.of(1));
    var pin = new StorePin();
    assertThat(pin.checkOrigin(store::get)).isTrue();
    List<String> keys = new ArrayList<>();

    assertThat(
            pin.checkOrigin(key -> {
              keys.add(key);
              return store.get(key);
            }))
        .isTrue();

    assertThat(keys).containsExactly(RestoreGuard.ORIGIN_KEY);
  }

  @Test
  void theFirstOriginKeyOutdatesTheChecksOfAnEmptyStore() {
    ConnectionCheck check = new StorePin().createReadCheck();
    assertThat(check.checkConnection(store::get)).isTrue();
    long generation = check.getGeneration();

    assertThat(check.checkConnection(createOtherStore()::get)).isTrue();

    assertThat(check.getGeneration()).isNotEqualTo(generation);
    assertRefuses(() -> check.checkConnection(store::get));
  }

  @Test
  void aRestoreAcceptsOnlyTheOriginKeyOfAMarkedStore() {
    var pin = new StorePin();
    assertThat(pin.checkRestoreTarget(store::get)).isFalse();
    assertRefuses(() -> pin.checkRestoreTarget(createOtherStore()::get));
    var guard = new RestoreGuard(store, environment.createRetrier());
    guard.beginRestore("0123456789abcdef");
    guard.createOrigin(environment.random());

    assertThat(pin.checkRestoreTarget(store::get)).isTrue();
    var _ = guard.endRestore(0, List.of(), environment);
    assertThat(pin.checkRestoreTarget(store::get)).isTrue();
  }

  @Test
  void aBackupLocationIsIdentifiedByItsProbeKey() {
    store.put(ConditionCheckingStore.PROBE_KEY, new byte[0], WriteCondition.NONE);
    ObjectStore damaged = createUnreadableView(store, ConditionCheckingStore.PROBE_KEY);
    assertThat(new StorePin().checkBackupLocation(damaged::get)).isTrue();
    var pin = new StorePin();
    assertThat(pin.checkBackupLocation(store::get)).isTrue();

    assertRefuses(() -> pin.checkBackupLocation(createOtherStore()::get));
    assertRefuses(() -> pin.checkBackupLocation(new InMemoryObjectStore()::get));
    assertThat(pin.checkBackupLocation(store::get)).isTrue();
  }

  @Test
  void aReaderSwitchesAfterAnOutageOnceNoNewConnectionReachesItsStore() {
    publisher.publishSegment("a", IdSet.of(1));
    ObjectStore other = createOtherStore();
    var pin = new FollowingStorePin(time::nanoTime);
    pin.setReferenceStore(store);
    var confirmationCount = new AtomicInteger();
    ObjectStore confirmed = pin.confirmSwitches(other, confirmationCount::incrementAndGet);
    for (int round = 0; round < 3 * FollowingStorePin.MAX_REFUSAL_COUNT; round++) {
      assertThat(pin.checkConnection(store::get)).isTrue();
      assertRefuses(() -> pin.checkConnection(other::get));
      time.sleep(FollowingStorePin.MIN_REFUSAL_SPAN);
    }
    long generation = pin.getGeneration();

    for (int count = 1; count < FollowingStorePin.MAX_REFUSAL_COUNT; count++) {
      assertRefuses(() -> pin.checkConnection(other::get));
    }

    assertThat(pin.getGeneration()).isNotEqualTo(generation);
    time.sleep(FollowingStorePin.SWITCH_DELAY.minusMillis(1));
    assertRefuses(() -> pin.checkConnection(store::get));
    assertRefuses(() -> pin.checkConnection(other::get));
    time.sleep(Duration.ofMillis(1));
    assertThat(pin.checkConnection(other::get)).isTrue();
    assertThat(confirmed.get("a")).isEqualTo(confirmed.get("b"));
    assertThat(confirmationCount).hasValue(1);
  }

  @Test
  void aReaderAcceptsAKeyThatChangedInItsOwnStore() {
    publisher.publishSegment("a", IdSet.of(1));
    var pin = new FollowingStorePin(time::nanoTime);
    pin.setReferenceStore(store);
    assertThat(pin.checkConnection(store::get)).isTrue();
    byte[] origin = store.get(RestoreGuard.ORIGIN_KEY).orElseThrow().content();
    ObjectStore other = createOtherStore();

    for (Runnable change :
        List.<Runnable>of(
            () -> store.put(RestoreGuard.ORIGIN_KEY, origin, WriteCondition.NONE),
            () -> flipByte(RestoreGuard.ORIGIN_KEY, 0),
            () -> store.delete(RestoreGuard.ORIGIN_KEY),
            () -> publisher.publishSegment("a", IdSet.of(2)))) {
      change.run();
      assertThat(pin.checkConnection(store::get)).isTrue();
      assertRefuses(() -> pin.checkConnection(other::get));
    }
  }

  private ObjectStore createOtherStore() {
    time.sleep(Duration.ofMinutes(1));
    var other = new InMemoryObjectStore(() -> Instant.ofEpochMilli(time.currentTimeMillis()));
    new Publisher(other, environment).publishSegment("a", IdSet.of(2));
    return other;
  }

  private static ObjectStore hideOrigin(ObjectStore target) {
    return createUnreadableView(target, RestoreGuard.ORIGIN_KEY);
  }

  private static void assertRefuses(Runnable check) {
    assertThatThrownBy(check::run).hasMessageContaining("another store");
  }

  @Test
  void aCorruptOriginKeyIsNotPinned() {
    store.put(RestoreGuard.ORIGIN_KEY, new byte[1], WriteCondition.NONE);
    var pin = new StorePin();
    assertThat(pin.checkOrigin(store::get)).isFalse();

    publisher.publishSegment("a", IdSet.of(1));

    assertThat(pin.checkOrigin(store::get)).isTrue();
  }
}
