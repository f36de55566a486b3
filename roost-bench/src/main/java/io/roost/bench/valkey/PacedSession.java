package io.roost.bench.valkey;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/** Checks one id at a time at a low, fixed rate, so that each check wakes the server. */
record PacedSession(CheckSession session, LongConsumer latencyNanosRecorder)
    implements CheckSession {
  private static final int CHECKS_PER_SECOND = 1_500;

  @Override
  public boolean[] checkIds(long[] ids) throws IOException {
    boolean[] members = new boolean[ids.length];
    long firstNanos = System.nanoTime();
    for (int index = 0; index < ids.length; index++) {
      long dueNanos = firstNanos + index * 1_000_000_000L / CHECKS_PER_SECOND;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long startNanos = System.nanoTime();
      members[index] = session.checkIds(new long[] {ids[index]})[0];
      latencyNanosRecorder.accept(System.nanoTime() - startNanos);
    }
    return members;
  }

  @Override
  public void close() throws IOException {
    session.close();
  }
}
