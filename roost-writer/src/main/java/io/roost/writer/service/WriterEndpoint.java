package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.roost.server.ServerTls;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Where a client has reached a writer process, and so where another writer may reach it.
 *
 * @param writerId random for each process, since another one may have the address
 * @param fingerprint the SHA-256 of its TLS certificate in hexadecimal, or empty for plain HTTP
 */
record WriterEndpoint(String writerId, String address, String fingerprint) {
  private static final Pattern FORMAT =
      Pattern.compile("([0-9a-f-]+) ([0-9.]+:\\d+|\\[[0-9a-f:.]+]:\\d+) ([0-9a-f]{64}|) \\S+");

  /** Describes this process as a new connection to {@code localAddress} finds it. */
  static WriterEndpoint describeSelf(
      String writerId, InetSocketAddress localAddress, @Nullable SslContext tls) {
    return new WriterEndpoint(
        writerId,
        NetUtil.toSocketAddressString(localAddress),
        tls == null
            ? ""
            : FingerprintTrustManager.computeFingerprint(ServerTls.getCertificate(tls)));
  }

  /** Returns empty unless {@code content} is a result of {@link #encode}. */
  static Optional<WriterEndpoint> decode(byte[] content) {
    return Optional.of(FORMAT.matcher(new String(content, US_ASCII)))
        .filter(Matcher::matches)
        .map(match -> new WriterEndpoint(match.group(1), match.group(2), match.group(3)));
  }

  /** Ends with a nonce, so that each write has a new ETag. */
  byte[] encode() {
    return String.join(" ", writerId, address, fingerprint, UUID.randomUUID().toString())
        .getBytes(US_ASCII);
  }

  boolean usesTls() {
    return !fingerprint.isEmpty();
  }

  /** {@code target} is a path and a query. */
  URI createUri(String target) {
    return URI.create((usesTls() ? "https://" : "http://") + address + target);
  }

  /** Returns a client that trusts only the certificate with {@code fingerprint}. */
  HttpClient createClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (usesTls()) {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {new FingerprintTrustManager(fingerprint)}, null);
        builder.sslContext(context);
      } catch (GeneralSecurityException failure) {
        throw new IllegalStateException("cannot create a TLS context", failure);
      }
    }
    return builder.build();
  }
}
