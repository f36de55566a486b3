package io.roost.client.connection;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/** The credentials of a connection. An empty token means none, and a null context plain TCP. */
public record ConnectionOptions(String token, @Nullable SslContext tlsContext) {
  @Override
  public String toString() {
    return "ConnectionOptions[token=redacted, tls=" + (tlsContext != null) + "]";
  }
}
