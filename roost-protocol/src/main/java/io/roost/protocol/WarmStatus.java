package io.roost.protocol;

import java.time.Duration;

/**
 * How much of an announced expression the readers hold.
 *
 * @param cachedShare the share of the operands' bytes that their replicas have in memory, 0 to 1
 * @param isLoading whether the wait ended before the loading. Otherwise no more of them fits.
 */
public record WarmStatus(double cachedShare, boolean isLoading) {
  public static final Duration DEFAULT_DURATION = Duration.ofMinutes(10);
  public static final Duration MAX_DURATION = Duration.ofHours(1);

  /** Returns the duration of an announcement, or throws {@code invalid_argument}. */
  public static int checkSeconds(long seconds) {
    return (int)
        Arguments.checkRange("the duration in seconds", seconds, 1, MAX_DURATION.toSeconds());
  }
}
