package io.roost.reader.fleet;

import io.roost.query.admission.Overload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Decodes the messages of {@link PeerMessenger} and encodes their replies, within a budget. */
final class PeerMessageHandler {
  /** Keeps the codecs off the event loops. */
  static final Executor EXECUTOR =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("roost-peer-messages").daemon().factory());

  private static final int MIN_LIMIT_BYTES = 1 << 20;

  /** With a heap of 500 MiB, the limit holds a report of 3,000 segments from each of 60 readers. */
  private static final int RATE_HEAP_DIVISOR = 8;

  private static final int MESSAGE_OVERHEAD_BYTES = 1024;

  // These bound the encoded size of the messages being handled. Decoding multiplies it by 4.
  private final Semaphore shortMessageBytes = new Semaphore(MIN_LIMIT_BYTES);
  private final Semaphore longMessageBytes;

  PeerMessageHandler(FleetSettings settings) {
    longMessageBytes =
        new Semaphore(
            Math.clamp(
                settings.rateHeapBytes() / RATE_HEAP_DIVISOR, MIN_LIMIT_BYTES, Integer.MAX_VALUE));
  }

  /** Probes and reports without a load have their own budget, because the membership needs them. */
  CompletableFuture<byte[]> handleMessage(FleetDriver driver, byte[] payload) {
    Semaphore pendingBytes =
        payload.length <= MESSAGE_OVERHEAD_BYTES ? shortMessageBytes : longMessageBytes;
    int reservedBytes = payload.length + MESSAGE_OVERHEAD_BYTES;
    if (!pendingBytes.tryAcquire(reservedBytes)) {
      return CompletableFuture.failedFuture(
          Overload.createRefusal(
              "pending peer messages leave no space for " + payload.length + " bytes"));
    }
    // A cancelled copy still releases the reservation.
    return CompletableFuture.completedFuture(payload)
        .thenComposeAsync(_ -> answerMessage(driver, payload), EXECUTOR)
        .whenComplete((_, _) -> pendingBytes.release(reservedBytes))
        .copy();
  }

  private static CompletableFuture<byte[]> answerMessage(FleetDriver driver, byte[] payload) {
    if (payload.length == 0 || payload[0] != ReportMessage.MESSAGE_TYPE) {
      return driver.handleProbe(StatusMessage.decode(payload)).thenApply(StatusMessage::encode);
    }
    ReportMessage report = ReportMessage.decode(payload);
    return driver
        .handleReport(report)
        .thenApplyAsync(plan -> plan.encode(report.topologyIds()), EXECUTOR);
  }
}
