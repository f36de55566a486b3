package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class MemberRegistryTest {
  private static final Registration FIRST = new Registration(HostPort.parse("127.0.0.1:7400"), 1);
  private static final Registration SECOND = new Registration(HostPort.parse("[::1]:7400"), -2);

  private long nowNanos;
  private final ObjectStore store =
      new InMemoryObjectStore(() -> Instant.EPOCH.plusNanos(nowNanos));
  private final MemberRegistry first = createRegistry(FIRST);
  private final MemberRegistry second = createRegistry(SECOND);

  @Test
  void listsOtherReadersUntilTheyDeregisterAndIgnoresForeignKeys() {
    store.put(
        Registration.PREFIX + "no address-0000000000000001", new byte[0], WriteCondition.NONE);
    assertThat(first.listPeers()).isEmpty();
    assertThat(second.listPeers()).containsExactly(FIRST);
    assertThat(first.listPeers()).containsExactly(SECOND);
    second.deregister();
    second.listPeers();
    assertThat(first.listPeers()).isEmpty();
  }

  @Test
  void deletesARegistrationThatIsNotRenewed() {
    second.listPeers();
    nowNanos += MemberRegistry.EXPIRY.toNanos();
    assertThat(first.listPeers()).containsExactly(SECOND);
    nowNanos += MemberRegistry.RENEWAL_INTERVAL.toNanos();
    assertThat(first.listPeers()).isEmpty();
    assertThat(store.get(SECOND.getKey())).isEmpty();
  }

  @Test
  void registersAgainWhenItsRegistrationDisappears() {
    first.listPeers();
    store.delete(FIRST.getKey());
    first.listPeers();
    assertThat(second.listPeers()).containsExactly(FIRST);
  }

  @Test
  void deletesTheRegistrationOfACrashedPredecessor() {
    first.listPeers();
    Registration restarted = new Registration(FIRST.address(), 3);
    assertThat(createRegistry(restarted).listPeers()).isEmpty();
    assertThat(second.listPeers()).containsExactly(restarted);
  }

  private MemberRegistry createRegistry(Registration self) {
    return new MemberRegistry(store, self, () -> nowNanos);
  }
}
