package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Deadline;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DeadlineMonitorTest {
  private final Queue<Runnable> sweeps = new ArrayDeque<>();
  private final AtomicLong nowNanos = new AtomicLong();
  private final DeadlineMonitor monitor = new DeadlineMonitor(sweeps::add, nowNanos::get);

  @Test
  void cancelsOnlyExpiredWorkAndSweepsOnlyWhileRequestsWait() {
    var late = new CompletableFuture<Void>();
    var expired = new CompletableFuture<Void>();
    var finished = new CompletableFuture<Void>();
    DeadlineMonitor.Entry lateEntry = monitor.addRequest(late, new Deadline(20));
    DeadlineMonitor.Entry expiredEntry = monitor.addRequest(expired, new Deadline(10));
    DeadlineMonitor.Entry finishedEntry = monitor.addRequest(finished, new Deadline(10));
    finished.complete(null);
    assertThat(sweeps).hasSize(1);

    nowNanos.set(10);
    sweeps.remove().run();
    assertThat(expired).isCancelled();
    assertThat(expiredEntry.hasTimedOut()).isTrue();
    assertThat(finishedEntry.hasTimedOut()).isFalse();
    assertThat(late).isNotDone();

    expiredEntry.remove();
    finishedEntry.remove();
    lateEntry.remove();
    nowNanos.set(20);
    sweeps.remove().run();
    assertThat(late).isNotDone();
    assertThat(sweeps).isEmpty();
  }
}
