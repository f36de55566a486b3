package io.roost.storage.store;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLContext;

/** A self-signed certificate, as PEM files and as a factory of server sockets. */
record TestCertificate(Path certificateFile, Path keyFile, ServerSocketFactory socketFactory) {
  static TestCertificate create(Path directory, String ipAddress) throws Exception {
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=store")
            .addSanIpAddress(ipAddress)
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(bundle.toKeyManagerFactory().getKeyManagers(), null, null);
    return new TestCertificate(
        Files.writeString(directory.resolve("certificate.pem"), bundle.getCertificatePEM()),
        Files.writeString(directory.resolve("key.pem"), bundle.getPrivateKeyPEM()),
        context.getServerSocketFactory());
  }
}
