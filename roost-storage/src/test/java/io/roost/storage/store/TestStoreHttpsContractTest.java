package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract over HTTPS, where a request's signature does not cover its body. */
class TestStoreHttpsContractTest extends TestStoreContractTest {
  private static TestCertificate certificate;

  @BeforeAll
  static void createCertificate(@TempDir Path directory) throws Exception {
    certificate = TestCertificate.create(directory, "127.0.0.1");
  }

  @Override
  StoreLocation startServer() {
    server =
        TestStore.startHttps(
            directory,
            StoreSettings.UNLIMITED,
            TOKEN,
            certificate.certificateFile(),
            certificate.keyFile());
    return getServerLocation().withTrustedCertificates(certificate.certificateFile());
  }

  @Test
  void controlClientTrustsTheCertificate() {
    assertThat(server.getEndpoint()).hasScheme("https");
    assertThat(server.getControl().getSettings()).isEqualTo(StoreSettings.UNLIMITED);
  }
}
