package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract over HTTPS through the client of writers. */
class CheckedConnectionContractTest extends TestStoreHttpsContractTest {
  private final AtomicInteger checkCount = new AtomicInteger();

  @Override
  ObjectStore openStore(StoreLocation authorized) {
    return authorized.openWithConnectionCheck(
        64,
        Duration.ofSeconds(60),
        connection -> {
          checkCount.incrementAndGet();
          return connection.get("absent").isEmpty();
        });
  }

  /** Ranged reads have no signer of their own in this client. */
  @Test
  @Override
  void requestsCorrectClockSkewAfterOneRefusal() {
    store.put("key", FIRST, WriteCondition.NONE);
    for (long offsetMillis : new long[] {3_600_000, -3_600_000, 0}) {
      server.getControl().setSettings(StoreSettings.UNLIMITED.withClockOffset(offsetMillis));

      assertFails(StoreException.Kind.UNAVAILABLE, () -> readRange(store, "key", 0, FIRST.length));
      assertThat(readRange(store, "key", 0, FIRST.length)).isEqualTo(FIRST);
    }
  }

  @Test
  void aConnectionIsCheckedOnce() {
    store.put("key", FIRST, WriteCondition.NONE);
    int initialCount = checkCount.get();
    assertThat(store.get("key")).isPresent();

    assertThat(checkCount.get()).isPositive().isEqualTo(initialCount);
  }

  @Test
  void aCertificateForAnotherHostIsRefused(@TempDir Path otherDirectory) throws Exception {
    var certificate = TestCertificate.create(otherDirectory, "127.0.0.2");
    try (TestStore other =
            TestStore.startHttps(
                otherDirectory.resolve("data"),
                StoreSettings.UNLIMITED,
                TOKEN,
                certificate.certificateFile(),
                certificate.keyFile());
        ObjectStore client =
            openStore(
                StoreLocation.parse("s3://bucket", other.getEndpoint().toString())
                    .withCredentials("client", TOKEN)
                    .withTrustedCertificates(certificate.certificateFile()))) {
      assertThatThrownBy(() -> client.get("key")).hasMessageContaining("subject alternative name");
    }
  }
}
