package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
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
import org.jspecify.annotations.Nullable;

/** The certificate authorities that verify a store, for the SDK and for ranged reads. */
final class StoreTls {
  private final TrustManager @Nullable [] trustManagers;

  StoreTls(StoreLocation location) {
    Path file = location.trustedCertificates();
    String bundle = System.getenv().getOrDefault("AWS_CA_BUNDLE", "");
    if (file == null && !bundle.isEmpty()) {
      file = Path.of(bundle);
    }
    trustManagers = file == null ? null : loadTrustManagers(file);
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
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(authorities);
      return factory.getTrustManagers();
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
