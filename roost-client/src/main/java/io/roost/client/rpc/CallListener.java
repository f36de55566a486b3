package io.roost.client.rpc;

import io.roost.protocol.RoostException;

/**
 * The events of one request to one reader. It ends with exactly one of {@link #onReply} and {@link
 * #onFailure}, unless it is cancelled. Callbacks run on an event loop and must not block or throw.
 */
public interface CallListener<R> {
  /** Receives the reply and the epoch of the reader's assignment. */
  void onReply(R reply, int epoch);

  void onFailure(RoostException failure);

  /** Reports that the reader has begun a check whose reply has to wait. */
  default void onAcknowledged() {}

  /** Reports that a check was neither answered nor acknowledged within the hedge delay. */
  default void onOverdue() {}

  /** Reports once that the store answers none of the reader's reads, which this call may need. */
  default void onStoreStalled() {}

  /**
   * Reports that the reader does not answer pings. The request stays in flight.
   *
   * @return false to be called again while the reader stays unresponsive
   */
  default boolean onUnresponsive() {
    return true;
  }
}
