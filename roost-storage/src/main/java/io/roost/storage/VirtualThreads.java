package io.roost.storage;

import java.lang.reflect.Constructor;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * Creates all virtual threads of the services and commands, on a {@link CarrierPool}.
 *
 * <p>A virtual thread that waits for a class to be loaded or initialized is pinned to its carrier.
 * The JDK's scheduler has a fixed number of carriers, and deadlocks if all of them wait for an
 * unmounted thread. journal/bugs/class-loading-deadlock.md compares the alternatives.
 */
public final class VirtualThreads {
  private static final long CARRIER_IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final ThreadFactory FACTORY = createBuilder().factory();

  private VirtualThreads() {}

  public static Thread createUnstarted(Runnable task) {
    return FACTORY.newThread(task);
  }

  public static void startThread(Runnable task) {
    createUnstarted(task).start();
  }

  /** Returns an executor that starts a thread for each task. */
  public static ExecutorService createExecutor() {
    return Executors.newThreadPerTaskExecutor(FACTORY);
  }

  /** JDK 25 takes a scheduler only in an internal constructor, which bin/roost opens. */
  private static Thread.Builder createBuilder() {
    if (!Thread.class.getModule().isOpen("java.lang", VirtualThreads.class.getModule())) {
      // A program that embeds Publisher needs few threads, and platform threads need no carrier.
      return Thread.ofPlatform().daemon();
    }
    // By default the socket pollers are virtual threads, and each of their yields wakes a carrier.
    System.setProperty("jdk.pollerMode", "SYSTEM_THREADS");
    ThreadFactory carriers =
        Thread.ofPlatform()
            .name("roost-carrier")
            .daemon()
            .inheritInheritableThreadLocals(false)
            .factory();
    try {
      Constructor<?> constructor =
          Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      constructor.setAccessible(true);
      return (Thread.Builder)
          constructor.newInstance(new CarrierPool(carriers, CARRIER_IDLE_TIMEOUT_NANOS));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(
          "JDK " + Runtime.version() + " accepts no virtual thread scheduler; use JDK 25", failure);
    }
  }
}
