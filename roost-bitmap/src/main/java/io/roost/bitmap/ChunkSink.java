package io.roost.bitmap;

import java.io.IOException;

/**
 * Receives a set chunk by chunk, in strictly ascending key order, from one thread.
 *
 * <p>The caller picks either form for any chunk, and a chunk may be empty. The sink neither changes
 * nor retains the arrays.
 */
public interface ChunkSink {
  /** Receives the chunk {@code key} (0..65535) as 1,024 bitmap words. */
  void writeWords(int key, long[] words) throws IOException;

  /** Receives the chunk {@code key} as the strictly ascending low 16 bits of its ids. */
  void writeValues(int key, char[] values, int count) throws IOException;
}
