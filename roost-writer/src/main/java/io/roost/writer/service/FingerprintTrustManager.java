package io.roost.writer.service;

import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts the servers that have one certificate, at any address. With Netty's equivalent the JDK
 * also checks the host name, but a writer's certificate names its service and not its IP address.
 */
final class FingerprintTrustManager extends X509ExtendedTrustManager {
  private final String fingerprint;

  FingerprintTrustManager(String fingerprint) {
    this.fingerprint = fingerprint;
  }

  /** Returns the SHA-256 of {@code certificate} in hexadecimal. */
  static String computeFingerprint(Certificate certificate) {
    try {
      return HexFormat.of()
          .formatHex(BodyDigests.createDigest("SHA-256").digest(certificate.getEncoded()));
    } catch (CertificateEncodingException failure) {
      throw new IllegalStateException("cannot encode a TLS certificate", failure);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    if (!computeFingerprint(chain[0]).equals(fingerprint)) {
      throw new CertificateException("the certificate's SHA-256 is not " + fingerprint);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("no client certificate is trusted");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
