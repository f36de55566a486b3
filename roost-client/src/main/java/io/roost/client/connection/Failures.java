package io.roost.client.connection;

import io.roost.protocol.RoostException;
import org.jspecify.annotations.Nullable;

/** Builds the error of a call that made several attempts, so that the last hides no other. */
public final class Failures {
  private Failures() {}

  /**
   * Returns an error with both messages. Its code and retry hint are those of {@code earlier},
   * unless only {@code later} is a reader's reply.
   */
  public static RoostException mergeFailures(
      @Nullable RoostException earlier, RoostException later) {
    if (earlier == null) {
      return later;
    }
    if (earlier.getMessage().contains(later.getMessage())) {
      return earlier;
    }
    String message = earlier.getMessage() + "; then " + later.getMessage();
    RoostException primary = earlier instanceof UnreachableException ? later : earlier;
    return primary instanceof UnreachableException
        ? new UnreachableException(message, earlier)
        : new RoostException(
            primary.getCode(),
            message,
            primary.getRetryAfterMillis(),
            primary.getVersions(),
            earlier);
  }
}
