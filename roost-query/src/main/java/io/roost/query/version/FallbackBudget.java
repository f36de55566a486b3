package io.roost.query.version;

import io.roost.query.admission.Overload;
import io.roost.storage.TimeSource;

/**
 * Makes the pointer reads that replace a stale catalog yield to the snapshot load that ends them,
 * which needs the same CPU time. A read beyond the budget is refused and not queued, which gives
 * the next token to a segment in proportion to its request rate. Thread-safe.
 */
final class FallbackBudget {
  private static final long LOADING_READS_PER_SECOND = 10;
  private static final long READ_NANOS = 1_000_000_000 / LOADING_READS_PER_SECOND;

  private final TimeSource time;
  private long nextReadNanos;

  FallbackBudget(TimeSource time) {
    this.time = time;
    this.nextReadNanos = time.nanoTime();
  }

  /** Takes the token for one pointer read, or throws {@code overloaded}. */
  synchronized void acquireToken(CatalogPoller.Phase phase) {
    long nowNanos = time.nanoTime();
    if (phase == CatalogPoller.Phase.STARTING) {
      throw Overload.createRefusal("the reader is loading its first catalog snapshot");
    } else if (phase == CatalogPoller.Phase.LOADING) {
      // The bucket holds the reads of one freshness period.
      long debtNanos = Math.max(0, nextReadNanos - nowNanos) + READ_NANOS;
      if (debtNanos > CatalogState.FRESHNESS_MILLIS * 1_000_000L) {
        throw Overload.createRefusal(
            "the catalog is loading, which limits pointer reads to "
                + LOADING_READS_PER_SECOND
                + " a second");
      }
      nextReadNanos = nowNanos + debtNanos;
    }
  }
}
