package io.roost.storage.store;

import java.lang.foreign.MemorySegment;

/** The response to a ranged GET, whose body has not been read. Not thread-safe. */
public interface RangeResponse extends AutoCloseable {
  /**
   * Reads the whole body into {@code destination}, which has the requested length. Call it at most
   * once. Nothing writes to {@code destination} after the call ends.
   */
  void readBody(MemorySegment destination);

  /** Releases the connection. An unread body is not downloaded. */
  @Override
  default void close() {}
}
