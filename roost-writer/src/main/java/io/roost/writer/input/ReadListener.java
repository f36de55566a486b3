package io.roost.writer.input;

/** Observes a read from any of its threads. A method may block, or throw to stop the read. */
public interface ReadListener {
  /** Called before {@code rowCount} more rows are stored in memory. */
  void addRows(long rowCount);

  /** As {@link #addRows}, for ids of one chunk. */
  default void addChunk(long rowCount) {
    addRows(rowCount);
  }

  /** Called before a decoder allocates buffers of about {@code byteCount} bytes. */
  default void addBuffers(long byteCount) {}
}
