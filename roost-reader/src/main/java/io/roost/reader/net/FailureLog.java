package io.roost.reader.net;

import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;

/**
 * Logs the failures of one event loop's connections, with at most one warning in {@code
 * INTERVAL_NANOS}, because one cause can fail thousands of them. Only the event loop uses an
 * instance.
 */
final class FailureLog {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Logger logger;
  private final LongSupplier nanoClock;
  private long nextWarningNanos;
  private long suppressedCount;

  FailureLog(Logger logger, LongSupplier nanoClock) {
    this.logger = logger;
    this.nanoClock = nanoClock;
    this.nextWarningNanos = nanoClock.getAsLong();
  }

  void logFailure(SocketAddress client, Throwable failure) {
    if (failure instanceof IOException || failure instanceof DecoderException) {
      logger.debug("Closing the connection from {}", client, failure);
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - nextWarningNanos < 0) {
      suppressedCount++;
      return;
    }
    logger
        .atWarn()
        .setCause(failure instanceof OutOfMemoryError ? null : failure)
        .log(
            "Closing the connection from {} ({} earlier warnings were suppressed): {}",
            client,
            suppressedCount,
            failure.toString());
    nextWarningNanos = nowNanos + INTERVAL_NANOS;
    suppressedCount = 0;
  }
}
