package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract over HTTPS, where a request's signature does not cover its body. */
class TestStoreHttpsContractTest extends TestStoreContractTest {
  private static Path certificateFile;
  private static Path keyFile;

  @BeforeAll
  static void createCertificate(@TempDir Path directory) throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=store")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    certificateFile =
        Files.writeString(directory.resolve("certificate.pem"), certificate.getCertificatePEM());
    keyFile = Files.writeString(directory.resolve("key.pem"), certificate.getPrivateKeyPEM());
  }

  @Override
  StoreLocation startServer() {
    server =
        TestStore.startHttps(directory, StoreSettings.UNLIMITED, TOKEN, certificateFile, keyFile);
    return getServerLocation().withTrustedCertificates(certificateFile);
  }

  @Test
  void controlClientTrustsTheCertificate() {
    assertThat(server.getEndpoint()).hasScheme("https");
    assertThat(server.getControl().getSettings()).isEqualTo(StoreSettings.UNLIMITED);
  }
}
