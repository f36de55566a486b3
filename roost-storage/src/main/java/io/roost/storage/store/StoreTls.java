package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The certificate authorities that verify a store: the JDK's, plus those of one PEM file. */
final class StoreTls {
  private final TrustManager @Nullable [] trustManagers;

  StoreTls(StoreLocation location, @Nullable URI endpoint) {
    Path file = location.trustedCertificates();
    String bundle = System.getenv().getOrDefault("AWS_CA_BUNDLE", "");
    if (file == null && !bundle.isEmpty()) {
      file = Path.of(bundle);
    }
    boolean isPlaintext = endpoint != null && endpoint.getScheme().equals("http");
    trustManagers = file == null || isPlaintext ? null : loadTrustManagers(file);
  }

  /** Returns null for the JDK's trust store. */
  TrustManager @Nullable [] getTrustManagers() {
    return trustManagers;
  }

  SSLSocketFactory createSocketFactory() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers, null);
      return context.getSocketFactory();
    } catch (GeneralSecurityException failure) {
      throw new IllegalStateException("cannot create a TLS context", failure);
    }
  }

  private static X509TrustManager createTrustManager(@Nullable KeyStore authorities)
      throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    return (X509TrustManager) factory.getTrustManagers()[0];
  }

  private static TrustManager[] loadTrustManagers(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
      }
      if (authorities.size() == 0) {
        throw new CertificateException("the file has no certificate");
      }
      for (Certificate certificate : createTrustManager(null).getAcceptedIssuers()) {
        authorities.setCertificateEntry("jdk-" + authorities.size(), certificate);
      }
      return new TrustManager[] {createTrustManager(authorities)};
    } catch (IOException | GeneralSecurityException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot load the store's trusted PEM certificates (AWS_CA_BUNDLE) from "
              + file
              + ": "
              + failure,
          failure);
    }
  }
}
