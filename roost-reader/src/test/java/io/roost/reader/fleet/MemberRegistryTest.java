package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MemberRegistryTest {
  private static final Registration FIRST = new Registration(HostPort.parse("127.0.0.1:7400"), 1);
  private static final Registration SECOND = new Registration(HostPort.parse("[::1]:7400"), -2);

  private long nowNanos;
  private final ObjectStore store =
      new InMemoryObjectStore(() -> Instant.EPOCH.plusNanos(nowNanos));
  private final MemberRegistry first = createRegistry(FIRST);
  private final MemberRegistry second = createRegistry(SECOND);

  @BeforeEach
  void registerReaders() {
    first.renewIfDue();
    second.renewIfDue();
  }

  @Test
  void doesNotRegisterAgainAfterDeregistering() {
    assertThat(first.hasRegistration(SECOND)).isTrue();
    second.deregister();
    second.deleteObsoleteRegistrations();
    assertThat(first.hasRegistration(SECOND)).isFalse();
  }

  @Test
  void deletesARegistrationThatIsNotRenewedAndIgnoresForeignKeys() {
    String foreignKey = Registration.PREFIX + "no address-0000000000000001";
    store.put(foreignKey, new byte[0], WriteCondition.NONE);
    nowNanos += MemberRegistry.EXPIRY.toNanos();
    first.deleteObsoleteRegistrations();
    assertThat(first.hasRegistration(SECOND)).isTrue();
    nowNanos += MemberRegistry.RENEWAL_INTERVAL.toNanos();
    first.deleteObsoleteRegistrations();
    assertThat(store.get(SECOND.getKey())).isEmpty();
    assertThat(store.get(foreignKey)).isPresent();
  }

  @Test
  void registersAgainWhenItsRegistrationDisappears() {
    store.delete(FIRST.getKey());
    first.deleteObsoleteRegistrations();
    assertThat(second.hasRegistration(FIRST)).isTrue();
  }

  @Test
  void deletesTheRegistrationOfACrashedPredecessor() {
    Registration restarted = new Registration(FIRST.address(), 3);
    createRegistry(restarted).deleteObsoleteRegistrations();
    assertThat(second.hasRegistration(FIRST)).isFalse();
    assertThat(second.hasRegistration(restarted)).isTrue();
  }

  private MemberRegistry createRegistry(Registration self) {
    return new MemberRegistry(store, self, () -> nowNanos);
  }
}
