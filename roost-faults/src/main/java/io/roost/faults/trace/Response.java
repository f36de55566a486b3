package io.roost.faults.trace;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What a client received.
 *
 * @param versions the version of each operand of an answered query
 * @param value a query's answer, a publish's version, a refusal's retry hint in milliseconds, or
 *     the milliseconds since a broken RESP connection was last known to work
 */
public record Response(Outcome outcome, List<Long> versions, long value, String message) {
  public static Response ofSuccess(List<Long> versions, long value) {
    return new Response(Outcome.SUCCESS, versions, value, "");
  }

  public static Response ofError(Outcome outcome, long retryHintMillis, String message) {
    return new Response(outcome, List.of(), retryHintMillis, message);
  }

  /** Classifies a failure of the harness's own socket or parsing code. */
  public static Response ofException(Exception failure) {
    boolean isIoFailure = failure instanceof IOException || failure instanceof UncheckedIOException;
    return ofError(isIoFailure ? Outcome.DISCONNECTED : Outcome.MALFORMED, 0, failure.toString());
  }

  /** Returns whether a well-behaved client would send the request again. */
  public boolean allowsRetry() {
    return outcome.isUnknown() || (outcome.isRefusal() && value > 0);
  }
}
