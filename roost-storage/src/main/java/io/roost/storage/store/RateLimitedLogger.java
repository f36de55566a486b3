package io.roost.storage.store;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** Logs at most one warning in 10 s, with the count of those that it dropped. Thread-safe. */
public final class RateLimitedLogger {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

  private final Consumer<String> output;
  private final LongSupplier nanoClock;
  private long nextWarningNanos;
  private long droppedCount;

  public RateLimitedLogger(Class<?> source) {
    this(message -> LoggerFactory.getLogger(source).warn(message), System::nanoTime);
  }

  RateLimitedLogger(Consumer<String> output, LongSupplier nanoClock) {
    this.output = output;
    this.nanoClock = nanoClock;
    this.nextWarningNanos = nanoClock.getAsLong();
  }

  public void logWarning(String message) {
    long count;
    synchronized (this) {
      long now = nanoClock.getAsLong();
      if (now - nextWarningNanos < 0) {
        droppedCount++;
        return;
      }
      nextWarningNanos = now + INTERVAL_NANOS;
      count = droppedCount;
      droppedCount = 0;
    }
    output.accept(count == 0 ? message : message + " (" + count + " more since the last warning)");
  }
}
