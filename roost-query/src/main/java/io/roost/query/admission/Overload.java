package io.roost.query.admission;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.Map;

/** Creates every {@code overloaded} error of a reader. The errors have no stack trace. */
public final class Overload {
  @SuppressWarnings("StaticAssignmentOfThrowable") // Has no stack trace.
  private static final RoostException TIMEOUT_ERROR =
      createRefusal("The request's deadline passed before its work ended");

  private Overload() {}

  /** Returns the one instance that ends all admitted requests which outlast their deadlines. */
  public static RoostException getTimeoutError() {
    return TIMEOUT_ERROR;
  }

  /** Returns a refusal with the default retry hint. {@code message} names the exceeded limit. */
  public static RoostException createRefusal(String message) {
    return createRefusal(message, 0);
  }

  /** Makes a client retry on another reader. */
  public static RoostException createShutdownError() {
    return createRefusal("the reader is shutting down");
  }

  /** As {@link #createRefusal(String)}, with a hint of at least {@code retryAfterMillis}. */
  public static RoostException createRefusal(String message, int retryAfterMillis) {
    int hintMillis = Math.max(retryAfterMillis, RoostException.DEFAULT_RETRY_AFTER_MILLIS);
    return new RoostException(ErrorCode.OVERLOADED, message, hintMillis, Map.of(), null);
  }
}
