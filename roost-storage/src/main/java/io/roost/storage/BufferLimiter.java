package io.roost.storage;

import java.util.concurrent.Semaphore;

/**
 * Limits the buffers of an administrative command's parallel tasks to a quarter of the heap.
 * Blocking and thread-safe. Calls must not be nested.
 */
public final class BufferLimiter {
  /** Below the size of a store's connection pool, since a task may hold a stream. */
  private static final int MAX_TASK_COUNT = 256;

  private final int maxBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 4, 64 << 20, 1 << 30);
  private final Semaphore freeBytes = new Semaphore(maxBytes, true);

  /** Runs {@code task} once {@code byteCount} bytes are free. A task over the limit runs alone. */
  public void runTask(long byteCount, Runnable task) {
    int permitCount = Math.clamp(byteCount, maxBytes / MAX_TASK_COUNT, maxBytes);
    freeBytes.acquireUninterruptibly(permitCount);
    try {
      task.run();
    } finally {
      freeBytes.release(permitCount);
    }
  }
}
