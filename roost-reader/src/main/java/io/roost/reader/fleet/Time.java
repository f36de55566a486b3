package io.roost.reader.fleet;

import java.time.Duration;

/**
 * One reading of a reader's clocks.
 *
 * @param nanos monotonic time, for timeouts
 * @param wallMillis wall-clock time, for the lease and the epoch, which other readers compare
 */
public record Time(long nanos, long wallMillis) {
  boolean hasElapsed(Duration duration, long startNanos) {
    return nanos - startNanos >= duration.toNanos();
  }
}
