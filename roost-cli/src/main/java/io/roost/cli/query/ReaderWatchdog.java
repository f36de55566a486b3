package io.roost.cli.query;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.NoRouteToHostException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Cancels a request that waits for a reader which no longer answers health checks. The kernel of a
 * paused reader keeps its connections open, and a healthy one may send nothing for minutes.
 */
final class ReaderWatchdog {
  /** Behind a balancer a probe may reach another reader, so one failure ends no export. */
  private static final int MAX_FAILED_PROBE_COUNT = 3;

  interface IoCall<T> {
    T call() throws IOException;
  }

  /** One blocking call. */
  private static final class Wait {
    final long startNanos = System.nanoTime();
    final int maxFailedProbeCount;
    int failedProbeCount;

    Wait(int maxFailedProbeCount) {
      this.maxFailedProbeCount = maxFailedProbeCount;
    }
  }

  private final IoCall<?> probe;
  private final Runnable cancelRequest;
  private final Thread thread;
  private volatile @Nullable Wait currentWait;
  private volatile boolean hasCancelled;

  ReaderWatchdog(Duration interval, IoCall<?> probe, Runnable cancelRequest) {
    this.probe = probe;
    this.cancelRequest = cancelRequest;
    this.thread = Thread.ofPlatform().daemon().start(() -> runProbes(interval));
  }

  /** Runs {@code call}. With {@code hasAlternative}, the first failed probe ends it. */
  <T> T awaitResult(IoCall<T> call, boolean hasAlternative) throws IOException {
    currentWait = new Wait(hasAlternative ? 1 : MAX_FAILED_PROBE_COUNT);
    try {
      return call.call();
    } catch (IOException failure) {
      throw hasCancelled
          ? new IOException("the reader stopped answering health checks", failure)
          : failure;
    } finally {
      currentWait = null;
    }
  }

  InputStream watchBody(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read() throws IOException {
        return awaitResult(in::read, false);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return awaitResult(() -> in.read(bytes, offset, length), false);
      }
    };
  }

  void stop() {
    thread.interrupt();
  }

  /** Probes only while one call has lasted for half an {@code interval}. */
  private void runProbes(Duration interval) {
    try {
      while (!hasCancelled) {
        Thread.sleep(interval);
        Wait wait = currentWait;
        if (wait != null && System.nanoTime() - wait.startNanos >= interval.toNanos() / 2) {
          wait.failedProbeCount = isUnresponsive() ? wait.failedProbeCount + 1 : 0;
          hasCancelled =
              wait.failedProbeCount == wait.maxFailedProbeCount && wait.equals(currentWait);
        }
      }
      cancelRequest.run();
    } catch (InterruptedException _) {
      // The request has ended.
    }
  }

  private boolean isUnresponsive() {
    try {
      var _ = probe.call();
      return false;
    } catch (IOException failure) {
      // A draining reader refuses connections, but completes its exports.
      return failure instanceof InterruptedIOException || failure instanceof NoRouteToHostException;
    }
  }
}
