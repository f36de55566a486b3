package io.roost.client.connection;

import io.netty.handler.ssl.SslContext;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The credentials of a connection.
 *
 * @param tlsContext null for plain TCP
 * @param warningListener receives a message when a token is rejected or TLS fails
 */
public record ConnectionOptions(
    Tokens tokens, @Nullable SslContext tlsContext, Consumer<String> warningListener) {
  /** Creates options with a fixed token, which is empty for none. */
  public ConnectionOptions(String token, @Nullable SslContext tlsContext) {
    this(Tokens.of(token), tlsContext, message -> {});
  }

  /** Notifies {@code warningListener} if credentials caused the connection's {@code failure}. */
  void reportFailure(HostPort address, RoostException failure) {
    if (failure.getCode() == ErrorCode.UNAUTHENTICATED) {
      warningListener.accept("Reader " + address + " rejected this process's token");
    } else if (failure.getCause() instanceof SSLException) {
      warningListener.accept("TLS failed: " + failure.getMessage());
    }
  }
}
