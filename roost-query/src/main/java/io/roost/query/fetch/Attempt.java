package io.roost.query.fetch;

import io.roost.storage.VirtualThreads;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One GET in flight. Guarded by the scheduler's lock.
 *
 * <p>An attempt is suspended while its response waits for the fetch's first buffer. It then holds
 * no connection permit, so that it cannot block the reads before it, and its clock is stopped.
 */
final class Attempt {
  final Thread thread;

  /** The buffer that this attempt owns, once its response has started. */
  @Nullable MemorySegment buffer;

  final long sentNanos = System.nanoTime();

  private final IntConsumer addPermits;
  private long startNanos = sentNanos;
  private long suspendNanos;
  private boolean isSuspended;

  /** Takes a permit. The caller starts {@link #thread}, which runs {@code body}. */
  Attempt(IntConsumer addPermits, Consumer<Attempt> body) {
    this.addPermits = addPermits;
    this.thread = VirtualThreads.createUnstarted(() -> body.accept(this));
    addPermits.accept(1);
  }

  long getElapsedNanos(long now) {
    return now - startNanos;
  }

  /** Returns the permit. Idempotent. */
  void suspend() {
    if (!isSuspended) {
      isSuspended = true;
      suspendNanos = System.nanoTime();
      addPermits.accept(-1);
    }
  }

  /** Takes a permit again, even above the limit, and wakes the thread. Idempotent. */
  void resume() {
    if (isSuspended) {
      isSuspended = false;
      startNanos += System.nanoTime() - suspendNanos;
      addPermits.accept(1);
    }
    LockSupport.unpark(thread);
  }
}
