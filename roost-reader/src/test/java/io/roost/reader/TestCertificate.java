package io.roost.reader;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.client.connection.Transports;
import io.roost.server.ServerTls;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** The PEM files of a self-signed certificate for 127.0.0.1. */
record TestCertificate(Path certificateFile, Path keyFile) {
  static TestCertificate createIn(Path directory) throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=reader")
            .addSanIpAddress("127.0.0.1")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    return new TestCertificate(
        Files.writeString(directory.resolve("certificate.pem"), identity.getCertificatePEM()),
        Files.writeString(directory.resolve("key.pem"), identity.getPrivateKeyPEM()));
  }

  SslContext createServerContext() {
    return ServerTls.loadContext(certificateFile, keyFile);
  }

  SSLContext createClientContext() {
    return ((JdkSslContext) Transports.createClientTlsContext(certificateFile)).context();
  }
}
