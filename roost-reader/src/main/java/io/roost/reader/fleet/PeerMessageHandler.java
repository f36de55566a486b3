package io.roost.reader.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.storage.VirtualThreads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers probes and reports. Their senders must be registered in this reader's store, so neither a
 * reader of another bucket nor a client that holds only the token can become a member.
 */
final class PeerMessageHandler {
  /** Bounds the encoded size of the messages being handled. Decoding multiplies it by 4. */
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 1024;
  private static final int MAX_VERIFIED_COUNT = 4096;

  private final Supplier<StatusMessage> ownStatus;
  private final Supplier<@Nullable PlannerService> plannerService;
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);
  private final AsyncLoadingCache<Registration, Boolean> verifiedSenders;
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("roost-peer-messages").daemon().factory());

  PeerMessageHandler(
      MemberRegistry registry,
      Supplier<StatusMessage> ownStatus,
      Supplier<@Nullable PlannerService> plannerService) {
    this.ownStatus = ownStatus;
    this.plannerService = plannerService;
    verifiedSenders =
        Caffeine.newBuilder()
            .maximumSize(MAX_VERIFIED_COUNT)
            .executor(VirtualThreads::startThread)
            .buildAsync(registry::hasRegistration);
  }

  CompletableFuture<byte[]> handleMessage(byte[] payload) {
    int reservedBytes = payload.length + MESSAGE_OVERHEAD_BYTES;
    if (!pendingBytes.tryAcquire(reservedBytes)) {
      return CompletableFuture.failedFuture(
          new RoostException(
              ErrorCode.OVERLOADED,
              "pending peer messages exceed " + MAX_PENDING_BYTES + " bytes"));
    }
    boolean isReport = payload.length > 0 && payload[0] == ReportMessage.MESSAGE_TYPE;
    // A cancelled copy still releases the reservation.
    return completedFuture(payload)
        .thenComposeAsync(isReport ? this::answerReport : this::answerProbe, executor)
        .whenComplete((_, _) -> pendingBytes.release(reservedBytes))
        .copy();
  }

  private CompletableFuture<byte[]> answerProbe(byte[] payload) {
    return verifySender(StatusMessage.decode(payload).sender())
        .thenApply(_ -> ownStatus.get().encode());
  }

  private CompletableFuture<byte[]> answerReport(byte[] payload) {
    PlannerService service = plannerService.get();
    if (service == null) {
      throw new RoostException(
          ErrorCode.CONFLICT, "reader " + ownStatus.get().sender().id() + " is not the planner");
    }
    ReportMessage report = ReportMessage.decode(payload);
    return verifySender(report.status().member())
        .thenApply(_ -> service.handleReport(report).encode(report.topologyIds()));
  }

  private CompletableFuture<Void> verifySender(Member sender) {
    Registration registration = Registration.of(sender);
    return verifiedSenders
        .get(registration)
        .thenAccept(isRegistered -> {
          if (!isRegistered) {
            verifiedSenders.synchronous().invalidate(registration);
            throw Arguments.createError(
                "found no registration " + registration.getKey() + " in the store");
          }
        });
  }
}
