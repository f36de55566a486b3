package io.roost.storage.store;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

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
    trustManagers =
        file == null || isPlaintext ? null : new TrustManager[] {new FileTrustManager(file)};
  }

  /** Returns null for the JDK's trust store. */
  TrustManager @Nullable [] getTrustManagers() {
    return trustManagers;
  }

  SSLContext createContext() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers, null);
      return context;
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

  /** Reads its file for each certificate that it verifies, so it follows a rotation. */
  private static final class FileTrustManager implements X509TrustManager {
    private final RateLimitedLogger logger = new RateLimitedLogger(StoreTls.class, Level.WARN);
    private final Path file;
    private byte[] loadedContent;
    private X509TrustManager delegate;

    FileTrustManager(Path file) {
      this.file = file;
      try {
        loadedContent = Files.readAllBytes(file);
        delegate = parseAuthorities(loadedContent);
      } catch (IOException | GeneralSecurityException failure) {
        throw new RoostException(
            ErrorCode.INVALID_ARGUMENT,
            "cannot load the store's trusted PEM certificates (AWS_CA_BUNDLE) from %s: %s"
                .formatted(file, failure),
            failure);
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      reloadIfChanged().checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      throw new CertificateException("a store client accepts no connections");
    }

    @Override
    public synchronized X509Certificate[] getAcceptedIssuers() {
      return delegate.getAcceptedIssuers();
    }

    private synchronized X509TrustManager reloadIfChanged() {
      try {
        // A pipe can be read only once.
        byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : loadedContent;
        if (!Arrays.equals(content, loadedContent)) {
          delegate = parseAuthorities(content);
          loadedContent = content;
        }
      } catch (IOException | GeneralSecurityException failure) {
        logger.logMessage("The previous content of " + file + " stays in use: " + failure);
      }
      return delegate;
    }

    private static X509TrustManager parseAuthorities(byte[] content)
        throws IOException, GeneralSecurityException {
      var input = new ByteArrayInputStream(content);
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
      return createTrustManager(authorities);
    }
  }
}
