package io.roost.reader.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingWorkTest {
  private static final int CONNECTION_COUNT = 4000;
  private static final int BURST_LENGTH = 3200;

  @Test
  void releasesTheHeapOfABurstWhileARequestStaysPending() {
    var slowWork = new CompletableFuture<Void>();
    var burstWork = new CompletableFuture<Void>();
    long initialBytes = measureUsedHeap();
    List<PendingWork> connections =
        Stream.generate(PendingWork::new).limit(CONNECTION_COUNT).toList();
    for (PendingWork pending : connections) {
      pending.addRequest(-1, slowWork);
      for (int requestId = 0; requestId < BURST_LENGTH; requestId++) {
        pending.addRequest(requestId, burstWork);
      }
      for (int requestId = 0; requestId < BURST_LENGTH; requestId++) {
        pending.removeRequest(requestId, burstWork);
      }
    }

    // The table of a burst takes 32 KiB.
    assertThat((measureUsedHeap() - initialBytes) / CONNECTION_COUNT).isLessThan(8 << 10);
    connections.forEach(PendingWork::cancelAllRequests);
    assertThat(slowWork).isCancelled();
    assertThat(burstWork).isNotCancelled();
  }

  private static long measureUsedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
