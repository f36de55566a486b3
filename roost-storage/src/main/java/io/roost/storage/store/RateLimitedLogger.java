package io.roost.storage.store;

import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs at most one message in 10 s, with the count of those that it dropped. Thread-safe. */
public final class RateLimitedLogger {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final BiConsumer<String, @Nullable Throwable> output;
  private final LongSupplier nanoClock;
  private long nextMessageNanos;
  private long droppedCount;

  public RateLimitedLogger(Class<?> source, Level level) {
    this(
        (message, cause) ->
            LoggerFactory.getLogger(source).atLevel(level).setCause(cause).log(message),
        System::nanoTime);
  }

  RateLimitedLogger(BiConsumer<String, @Nullable Throwable> output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
    this.nextMessageNanos = nanoClock.getAsLong();
  }

  public void logMessage(String message) {
    logMessage(message, null);
  }

  /** Also logs the stack trace of {@code cause}. */
  public void logMessage(String message, @Nullable Throwable cause) {
    long count;
    synchronized (this) {
      long now = nanoClock.getAsLong();
      if (now - nextMessageNanos < 0) {
        droppedCount++;
        return;
      }
      nextMessageNanos = now + INTERVAL_NANOS;
      count = droppedCount;
      droppedCount = 0;
    }
    output.accept(
        count == 0 ? message : message + " (" + count + " more since the last warning)", cause);
  }
}
