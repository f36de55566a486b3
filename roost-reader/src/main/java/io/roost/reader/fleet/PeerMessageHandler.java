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

  /** Bounds the encoded size of the messages being handled. Decoding multiplies it by 4. */
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 1024;

  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);

  CompletableFuture<byte[]> handleMessage(FleetDriver driver, byte[] payload) {
    int reservedBytes = payload.length + MESSAGE_OVERHEAD_BYTES;
    if (!pendingBytes.tryAcquire(reservedBytes)) {
      return CompletableFuture.failedFuture(
          Overload.createRefusal("pending peer messages exceed " + MAX_PENDING_BYTES + " bytes"));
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
