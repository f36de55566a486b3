package io.roost.bench.valkey;

import java.io.IOException;

/** One caller's way to check ids against the comparison's expression. It blocks. */
interface CheckSession extends AutoCloseable {
  boolean[] checkIds(long[] ids) throws IOException;

  @Override
  default void close() throws IOException {}

  /** Opens the session of each caller. */
  interface Factory {
    CheckSession openSession(int callerIndex) throws IOException;
  }
}
