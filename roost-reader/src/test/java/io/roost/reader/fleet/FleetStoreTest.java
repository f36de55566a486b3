package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class FleetStoreTest {
  private static final Registration FIRST = new Registration(HostPort.parse("127.0.0.1:7400"), 1);
  private static final Registration SECOND = new Registration(HostPort.parse("[::1]:7400"), -2);

  private Instant storeTime = Instant.EPOCH;
  private final ObjectStore objects = new InMemoryObjectStore(() -> storeTime);
  private final FleetStore store = new FleetStore(objects, Runnable::run, Runnable::run);

  @BeforeEach
  void registerReaders() {
    store.addRegistration(FIRST).join();
    store.addRegistration(SECOND).join();
  }

  @Test
  void deletesARegistrationThatIsNotRenewedAndIgnoresForeignKeys() {
    String foreignKey = Registration.PREFIX + "no address-0000000000000001";
    objects.put(foreignKey, new byte[0], WriteCondition.NONE);
    renewAndListAfter(FleetStore.REGISTRATION_EXPIRY);
    assertThat(store.hasRegistration(SECOND).join()).isTrue();

    renewAndListAfter(Duration.ofSeconds(1));
    assertThat(store.hasRegistration(SECOND).join()).isFalse();
    assertThat(objects.get(foreignKey)).isPresent();
  }

  @Test
  void registersAgainWhenItsRegistrationDisappears() {
    objects.delete(FIRST.getKey());
    store.deleteObsoleteRegistrations(FIRST).join();
    assertThat(store.hasRegistration(FIRST).join()).isTrue();
  }

  @Test
  void doesNotRegisterAgainAfterDeregistering() {
    store.deleteRegistration(FIRST).join();
    store.deleteObsoleteRegistrations(FIRST).join();
    assertThat(store.hasRegistration(FIRST).join()).isFalse();
  }

  @Test
  void deletesTheRegistrationOfACrashedPredecessor() {
    var restarted = new Registration(FIRST.address(), 3);
    store.deleteObsoleteRegistrations(restarted).join();
    assertThat(store.hasRegistration(FIRST).join()).isFalse();
    assertThat(store.hasRegistration(restarted).join()).isTrue();
  }

  @Test
  void ignoresASavedAssignmentWithAnyDamagedByte() {
    var rates = List.of(new SegmentRate("a", 1, 1, 1));
    byte[] bytes =
        SavedAssignment.of(Assignment.EMPTY, rates, KeyDistribution.UNIFORM, RangeLoad.UNIFORM)
            .encode();
    for (int i = 0; i < bytes.length; i++) {
      byte[] damaged = bytes.clone();
      damaged[i] ^= 0x55;
      // Some bytes of the gzip header have no meaning.
      SavedAssignment.decode(damaged)
          .ifPresent(saved -> assertThat(saved.rateSlices()).containsExactly(rates));
      assertThat(SavedAssignment.decode(Arrays.copyOf(bytes, i))).isEmpty();
    }
  }

  @Test
  void savesWhatTheSlotsAreBalancedBy() {
    var bytes = new KeyDistribution(new int[] {0, 100}, new float[] {0.75f, 0.25f});
    var saved =
        SavedAssignment.of(
            Assignment.EMPTY,
            List.of(),
            KeyDistribution.UNIFORM,
            new RangeLoad(KeyDistribution.UNIFORM, bytes));

    RangeLoad restored = SavedAssignment.decode(saved.encode()).orElseThrow().rangeLoad();
    assertThat(restored.probes()).isSameAs(KeyDistribution.UNIFORM);
    assertThat(restored.bytes().getShare(0, 99)).isEqualTo(0.75);
  }

  private void renewAndListAfter(Duration elapsed) {
    storeTime = storeTime.plus(elapsed);
    store.addRegistration(FIRST).join();
    store.deleteObsoleteRegistrations(FIRST).join();
  }
}
