package io.roost.protocol;

import java.util.Locale;

/** The stable error codes of every interface. The ordinal is the native protocol's encoding. */
public enum ErrorCode {
  INVALID_ARGUMENT(400),
  UNAUTHENTICATED(401),
  SEGMENT_NOT_FOUND(404),
  VERSION_NOT_FOUND(404),
  CONFLICT(409),
  VERSION_EXPIRED(410),
  GUARD_REFUSED(422),
  OVERLOADED(429),
  CORRUPT_DATA(500),
  INTERNAL(500),
  STORE_UNAVAILABLE(503),
  OUTCOME_UNKNOWN(503),
  /** No reader replied. Only a client raises this code. */
  READER_UNAVAILABLE(503),
  /** A write lacks its load id, start version or policy revision. Only a writer sends this code. */
  PRECONDITION_REQUIRED(428),
  /** The token is valid, but lacks a {@link Right}. */
  PERMISSION_DENIED(403);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the name that error bodies carry, such as {@code segment_not_found}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns whether the same request may succeed after the retry hint has elapsed. */
  public boolean isRetryable() {
    return this == OVERLOADED || this == STORE_UNAVAILABLE || this == READER_UNAVAILABLE;
  }
}
