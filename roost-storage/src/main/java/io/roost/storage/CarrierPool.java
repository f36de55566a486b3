package io.roost.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A scheduler of virtual threads in which no task depends on the return of another. Thread-safe.
 *
 * <p>Invariant: while a task is queued, one carrier without a task has been signalled. A carrier
 * signals the next before it runs a task. Only one signal is outstanding, so the pool grows slowly
 * while CPU time is scarce. Unlike a cached thread pool, {@link #execute} never parks, so it cannot
 * consume its caller's {@link LockSupport} permit.
 *
 * <p>The JDK pins a virtual thread that calls {@link #execute}, so none unmounts at the lock.
 */
final class CarrierPool implements Executor {
  private final ThreadFactory threadFactory;
  private final long idleTimeoutNanos;
  private final Runnable carrierLoop = this::runTasks;
  private final Object lock = new Object();
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** A stack, so that surplus carriers reach the idle timeout. */
  private final Deque<Thread> idleCarriers = new ArrayDeque<>();

  private @Nullable Thread signalledCarrier;

  CarrierPool(ThreadFactory threadFactory, long idleTimeoutNanos) {
    this.threadFactory = threadFactory;
    this.idleTimeoutNanos = idleTimeoutNanos;
  }

  @Override
  public void execute(Runnable task) {
    synchronized (lock) {
      tasks.add(task);
    }
    try {
      signalCarrier();
    } catch (OutOfMemoryError failure) {
      synchronized (lock) {
        if (tasks.remove(task)) {
          // The JDK submits the continuation of a started thread again.
          throw failure;
        }
      }
    }
  }

  /** Restores the invariant, unless the operating system refuses a thread. */
  private void signalCarrier() {
    Thread carrier;
    boolean isNew;
    synchronized (lock) {
      if (tasks.isEmpty() || signalledCarrier != null) {
        return;
      }
      isNew = idleCarriers.isEmpty();
      carrier = isNew ? threadFactory.newThread(carrierLoop) : idleCarriers.pop();
      signalledCarrier = carrier;
    }
    if (!isNew) {
      LockSupport.unpark(carrier);
      return;
    }
    try {
      carrier.start();
    } catch (OutOfMemoryError failure) {
      synchronized (lock) {
        signalledCarrier = null;
      }
      throw failure;
    }
  }

  private void runTasks() {
    while (awaitSignal()) {
      for (Runnable task = takeTaskOrBecomeIdle(); task != null; task = takeTaskOrBecomeIdle()) {
        try {
          signalCarrier();
        } catch (OutOfMemoryError _) {
          // This carrier takes the other tasks afterwards.
        }
        task.run();
      }
    }
  }

  private @Nullable Runnable takeTaskOrBecomeIdle() {
    synchronized (lock) {
      if (tasks.isEmpty()) {
        idleCarriers.push(Thread.currentThread());
      }
      return tasks.poll();
    }
  }

  /** Returns false if the idle timeout has removed the calling carrier from the pool. */
  private boolean awaitSignal() {
    Thread carrier = Thread.currentThread();
    long deadlineNanos = System.nanoTime() + idleTimeoutNanos;
    while (true) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      synchronized (lock) {
        if (carrier.equals(signalledCarrier)) {
          signalledCarrier = null;
          return true;
        }
        if (remainingNanos <= 0) {
          idleCarriers.removeLastOccurrence(carrier);
          return false;
        }
      }
      LockSupport.parkNanos(remainingNanos);
    }
  }
}
