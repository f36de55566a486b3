package io.roost.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.roost.client.credentials.PemFiles;
import io.roost.client.credentials.ReloadingSslContext;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Loads the TLS identity of a service. */
public final class ServerTls {
  private static final AttributeKey<Certificate> CERTIFICATE =
      AttributeKey.valueOf(ServerTls.class, "certificate");
  private static final int SESSION_CACHE_SIZE = 256;
  private static final Map<String, String> SIGNATURE_BY_KEY_ALGORITHM =
      Map.of("RSA", "SHA256withRSA", "EC", "SHA256withECDSA", "EdDSA", "EdDSA");

  private ServerTls() {}

  /** As {@link #loadContext}, but follows the changes of both files. */
  public static SslContext watchContext(Path certificateChain, Path privateKey) {
    return new ReloadingSslContext(
        List.of(certificateChain, privateKey), () -> loadContext(certificateChain, privateKey));
  }

  /** Loads a PEM certificate chain and its unencrypted PKCS#8 PEM private key. */
  public static SslContext loadContext(Path certificateChain, Path privateKey) {
    try {
      byte[] chain = PemFiles.readFile(certificateChain);
      byte[] key = PemFiles.readFile(privateKey);
      var builder =
          SslContextBuilder.forServer(
              new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
      Certificate certificate =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(new ByteArrayInputStream(readPemBlock(chain, "CERTIFICATE")));
      verifyKeyPair(certificate.getPublicKey(), key);
      SslContext context =
          builder.protocols("TLSv1.3", "TLSv1.2").sessionCacheSize(SESSION_CACHE_SIZE).build();
      context.attributes().attr(CERTIFICATE).set(certificate);
      return context;
    } catch (IOException | GeneralSecurityException | IllegalArgumentException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load the PEM certificate %s with the PKCS#8 key %s: %s"
              .formatted(certificateChain, privateKey, failure.getMessage()),
          failure);
    }
  }

  /**
   * Returns the certificate that {@code context}, which this class loaded, gives a new connection.
   */
  public static Certificate getCertificate(SslContext context) {
    SslContext current =
        context instanceof ReloadingSslContext reloading ? reloading.getCurrent() : context;
    return current.attributes().attr(CERTIFICATE).get();
  }

  /** Netty accepts the key of another certificate, with which every handshake then fails. */
  private static void verifyKeyPair(PublicKey publicKey, byte[] privateKey)
      throws IOException, GeneralSecurityException {
    String signatureAlgorithm = SIGNATURE_BY_KEY_ALGORITHM.get(publicKey.getAlgorithm());
    if (signatureAlgorithm == null) {
      return;
    }
    var encodedKey = new PKCS8EncodedKeySpec(readPemBlock(privateKey, "PRIVATE KEY"));
    Signature signature = Signature.getInstance(signatureAlgorithm);
    signature.initSign(
        KeyFactory.getInstance(publicKey.getAlgorithm()).generatePrivate(encodedKey));
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    if (!signature.verify(signatureBytes)) {
      throw new KeyException("the key does not match the first certificate");
    }
  }

  private static byte[] readPemBlock(byte[] content, String label) throws IOException {
    Matcher block =
        Pattern.compile("BEGIN " + label + "-+([^-]+)").matcher(new String(content, ISO_8859_1));
    if (!block.find()) {
      throw new IOException("found no 'BEGIN " + label + "' line");
    }
    return Base64.getMimeDecoder().decode(block.group(1));
  }
}
