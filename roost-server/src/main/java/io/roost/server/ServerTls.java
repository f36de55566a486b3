package io.roost.server;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Loads the TLS identity of a service. */
public final class ServerTls {
  private static final int SESSION_CACHE_SIZE = 256;

  private ServerTls() {}

  /** Loads a PEM certificate chain and its unencrypted PKCS#8 PEM private key. */
  public static SslContext loadContext(Path certificateChain, Path privateKey) {
    try {
      return SslContextBuilder.forServer(certificateChain.toFile(), privateKey.toFile())
          .protocols("TLSv1.3", "TLSv1.2")
          .sessionCacheSize(SESSION_CACHE_SIZE)
          .build();
    } catch (SSLException | IllegalArgumentException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot load the PEM certificate %s with the PKCS#8 key %s: %s"
              .formatted(certificateChain, privateKey, failure.getMessage()),
          failure);
    }
  }
}
