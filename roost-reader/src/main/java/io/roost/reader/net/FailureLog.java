package io.roost.reader.net;

import io.netty.handler.codec.DecoderException;
import io.roost.storage.store.RateLimitedLogger;
import java.io.IOException;
import java.net.SocketAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs the failures of connections at a limited rate, because one cause can fail thousands. */
final class FailureLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

  private final RateLimitedLogger warningLogger =
      new RateLimitedLogger(Connection.class, Level.WARN);

  void logFailure(SocketAddress client, Throwable failure) {
    if (failure instanceof IOException || failure instanceof DecoderException) {
      LOGGER.debug("Closing the connection from {}", client, failure);
    } else {
      warningLogger.logMessage(
          "Closing the connection from " + client + ": " + failure,
          failure instanceof OutOfMemoryError ? null : failure);
    }
  }
}
