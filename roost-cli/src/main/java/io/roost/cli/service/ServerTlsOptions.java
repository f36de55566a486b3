package io.roost.cli.service;

import io.netty.handler.ssl.SslContext;
import io.roost.protocol.Arguments;
import io.roost.server.ServerTls;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that give a service its TLS identity. */
final class ServerTlsOptions {
  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "Serve only TLS, with this PEM certificate chain. Changes are reloaded.")
  private @Nullable Path certificateChain;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The certificate's unencrypted PKCS#8 PEM key.")
  private @Nullable Path privateKey;

  boolean isEnabled() {
    return certificateChain != null;
  }

  /** Returns the identity, or null if the service uses plain TCP. */
  @Nullable SslContext loadContext() {
    if (certificateChain == null && privateKey == null) {
      return null;
    }
    if (certificateChain == null || privateKey == null) {
      throw Arguments.createError("--tls-certificate and --tls-key must be given together");
    }
    return ServerTls.watchContext(certificateChain, privateKey);
  }
}
