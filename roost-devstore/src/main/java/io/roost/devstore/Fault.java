package io.roost.devstore;

/** A failure that the test store can inject into a request. */
public enum Fault {
  /** Closes the connection without applying the request. */
  OUTAGE,
  /** Neither applies nor answers the request, and keeps the connection open. */
  LOST_REQUEST,
  /** Answers 503 SlowDown without applying the request. */
  THROTTLE,
  /** Answers 500 without applying the request. */
  INTERNAL_ERROR,
  /** Answers a conditional write with 409 without applying it. */
  CONFLICT,
  /** Applies the request, never answers, and keeps the connection open. */
  LOST_RESPONSE,
  /** Applies the request and closes the connection without a response. */
  CLOSE_AFTER_APPLY,
  /** Closes the connection of a write, and applies the write after the rule's delay. */
  LATE_APPLY,
  /** Applies the request and postpones the response by the rule's delay. */
  SLOW_RESPONSE,
  /** Closes the connection at a random offset of an object's body. */
  CUT_BODY,
  /** Inverts a random bit of an object's body. The stored object stays intact. */
  CORRUPT_BODY,
  /** Inverts a bit of a PUT's body after TLS. The write is applied unless its checksum fails. */
  CORRUPT_REQUEST
}
