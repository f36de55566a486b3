package io.roost.bench.overload;

import io.roost.bench.overload.RequestKinds.Kind;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Callers that each repeat one kind of request on a connection, and ignore retry hints. */
final class CallerGroup {
  final Histogram latencyNanos = new ConcurrentHistogram(2);
  final LongAdder refusalCount = new LongAdder();

  private final List<FutureTask<Boolean>> callers;
  private volatile boolean isStopped;

  /** Starts the callers. Each waits for {@code pause} after every response. */
  CallerGroup(HostPort address, Kind kind, int callerCount, Duration pause) {
    callers =
        Stream.generate(() -> new FutureTask<>(() -> repeatRequests(address, kind, pause)))
            .limit(callerCount)
            .toList();
    callers.forEach(Thread.ofPlatform().daemon()::start);
  }

  /** Waits for the requests in flight, except slow ones. Throws if an answer was wrong. */
  void stopCallers() throws InterruptedException, ExecutionException {
    isStopped = true;
    for (FutureTask<Boolean> caller : callers) {
      caller.get();
    }
  }

  double getLatencyMillis(double percentile) {
    return latencyNanos.getValueAtPercentile(percentile) / 1e6;
  }

  private boolean repeatRequests(HostPort address, Kind kind, Duration pause)
      throws IOException, InterruptedException {
    while (kind.isSlow() && !isStopped) {
      readSlowly(address, kind);
      Thread.sleep(100);
    }
    try (var caller = new HttpCaller(address)) {
      while (!isStopped) {
        var request =
            kind.requests().get(ThreadLocalRandom.current().nextInt(kind.requests().size()));
        long startNanos = System.nanoTime();
        if (caller.tryCall(request)) {
          latencyNanos.recordValue(System.nanoTime() - startNanos);
        } else {
          refusalCount.increment();
        }
        Thread.sleep(pause);
      }
    }
    return true;
  }

  private void readSlowly(HostPort address, Kind kind) throws IOException, InterruptedException {
    try (var caller = new HttpCaller(address)) {
      caller.sendRequest(kind.requests().getFirst());
      boolean isAdmitted = caller.readStatus() == 200;
      while (isAdmitted && !isStopped && !caller.readText(1024).isEmpty()) {
        Thread.sleep(100);
      }
    }
  }
}
