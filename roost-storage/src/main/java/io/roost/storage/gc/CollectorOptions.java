package io.roost.storage.gc;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;

/**
 * A collector's settings.
 *
 * @param retention how long a replaced version is kept, unless its segment's policy or a writer's
 *     is longer
 * @param gracePeriod the age at which an unpublished upload or an unused snapshot is fenced. Any
 *     value is safe; a short one makes slow publishers upload again.
 */
public record CollectorOptions(Duration retention, Duration gracePeriod) {
  public static final Duration MIN_RETENTION = Duration.ofMinutes(10);
  public static final CollectorOptions DEFAULT =
      new CollectorOptions(Duration.ofMinutes(15), Duration.ofHours(1));

  public CollectorOptions {
    if (retention.compareTo(MIN_RETENTION) < 0) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "retention must be at least %d minutes, not %d seconds"
              .formatted(MIN_RETENTION.toMinutes(), retention.toSeconds()));
    }
    if (gracePeriod.isNegative()) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT, "gracePeriod must not be negative: " + gracePeriod);
    }
  }
}
