package io.roost.client.connection;

import io.roost.protocol.RoostException;
import org.jspecify.annotations.Nullable;

/** Builds the error of a call that made several attempts, so that the last hides no other. */
public final class Failures {
  private Failures() {}

  /**
   * Returns {@code primary}, with its code and retry hint, and the message of {@code other} too.
   */
  public static RoostException mergeFailures(
      RoostException primary, @Nullable RoostException other) {
    if (other == null || primary.getMessage().contains(other.getMessage())) {
      return primary;
    }
    String message = primary.getMessage() + "; another attempt failed: " + other.getMessage();
    return primary instanceof UnreachableException
        ? new UnreachableException(message, other)
        : new RoostException(
            primary.getCode(),
            message,
            primary.getRetryAfterMillis(),
            primary.getVersions(),
            other);
  }
}
