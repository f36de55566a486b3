package io.roost.faults.trace;

import java.util.Locale;

/** How a request ended: success, a documented error code, or a transport failure. */
public enum Outcome {
  SUCCESS,
  INVALID_ARGUMENT,
  UNAUTHENTICATED,
  SEGMENT_NOT_FOUND,
  VERSION_NOT_FOUND,
  CONFLICT,
  VERSION_EXPIRED,
  GUARD_REFUSED,
  OVERLOADED,
  CORRUPT_DATA,
  INTERNAL,
  STORE_UNAVAILABLE,
  OUTCOME_UNKNOWN,
  READER_UNAVAILABLE,
  /** The connection failed or timed out, or the process was killed. */
  DISCONNECTED,
  /** The response cannot be parsed or contradicts itself. */
  MALFORMED,
  PRECONDITION_REQUIRED,
  /** A writer confirmed that a load will never commit. */
  CANCELLED;

  public static Outcome parseCode(String code) {
    return valueOf(code.toUpperCase(Locale.ROOT));
  }

  /** Returns whether the response must have a retry hint. */
  public boolean isRefusal() {
    return this == OVERLOADED || this == STORE_UNAVAILABLE || this == READER_UNAVAILABLE;
  }

  /** Returns whether the request may have taken effect although it failed. */
  public boolean isUnknown() {
    return this == OUTCOME_UNKNOWN || this == DISCONNECTED;
  }
}
