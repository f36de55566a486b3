package io.roost.reader.service;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.roost.cache.CacheWarmer;
import io.roost.cache.CacheWarmer.Progress;
import io.roost.cache.CacheWarmer.Target;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.Arguments;
import io.roost.protocol.Deadline;
import io.roost.protocol.Expression;
import io.roost.protocol.Member;
import io.roost.protocol.RequestContext;
import io.roost.protocol.WarmStatus;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.Requests;
import io.roost.query.admission.Cancellation;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.fleet.FleetDriver;
import io.roost.storage.SegmentVersion;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Announces a send to every member, and waits until they have loaded its operands. Thread-safe.
 *
 * <p>Each member keeps the announcement itself, so it needs neither the planner nor the reader that
 * received it. A peer message is {@link #MESSAGE_TYPE}, the duration in seconds and the longest
 * wait in milliseconds as ints, and an expression that names the versions. Its reply is a {@link
 * Progress}, as two longs and a byte.
 */
public final class WarmService {
  private static final byte MESSAGE_TYPE = 'W';
  private static final int MESSAGE_HEADER_LENGTH = 1 + 2 * Integer.BYTES;
  private static final int REPLY_LENGTH = 2 * Long.BYTES + 1;
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);

  /** Further announcements take effect, but are answered without waiting. */
  private static final int MAX_WAITING_COUNT = 64;

  private static final Executor POLL_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final Semaphore waitPermits = new Semaphore(MAX_WAITING_COUNT);
  private final CacheWarmer warmer;
  private final ScanRunner scans;
  private final FleetDriver fleet;
  private final ConnectionPool pool;

  public WarmService(CacheWarmer warmer, ScanRunner scans, FleetDriver fleet, ConnectionPool pool) {
    this.warmer = warmer;
    this.scans = scans;
    this.fleet = fleet;
    this.pool = pool;
  }

  /** Announces {@code expression} for {@code seconds}, and answers before the deadline. */
  public CompletableFuture<ScanRunner.Result<WarmStatus>> warmOperands(
      RequestContext context, Expression expression, RequestedVersions requested, long seconds) {
    int checkedSeconds = WarmStatus.checkSeconds(seconds);
    return scans.runScan(
        ScanRunner.Caller.of(context),
        expression,
        requested,
        (_, query) -> {
          // Members get half of the remaining time, and this reader waits for them three quarters.
          long waitNanos =
              Math.clamp(
                  context.deadline().getRemainingNanos(System.nanoTime()) / 2,
                  0,
                  MAX_WAIT.toNanos());
          return warmMembers(
              listTargets(expression, query.versions()),
              checkedSeconds,
              Duration.ofNanos(waitNanos));
        });
  }

  public static boolean isWarmMessage(byte[] message) {
    return message.length > MESSAGE_HEADER_LENGTH && message[0] == MESSAGE_TYPE;
  }

  /** Answers a peer message for which {@link #isWarmMessage} holds. */
  public CompletableFuture<byte[]> handleMessage(RequestContext context, byte[] message) {
    ByteBuffer input = ByteBuffer.wrap(message).position(1);
    int seconds = WarmStatus.checkSeconds(input.getInt());
    Duration wait =
        Duration.ofMillis(Arguments.checkRange("the wait", input.getInt(), 0, MAX_WAIT.toMillis()));
    Expression expression = Expression.parse(US_ASCII.decode(input).toString());
    return scans
        .runPart(
            ScanRunner.Caller.of(context),
            expression,
            RequestedVersions.NONE,
            (_, query) -> warmCache(listTargets(expression, query.versions()), seconds, wait))
        .thenApply(result ->
            ByteBuffer.allocate(REPLY_LENGTH)
                .putLong(result.value().replicaBytes())
                .putLong(result.value().cachedBytes())
                .put((byte) (result.value().isLoading() ? 1 : 0))
                .array());
  }

  private static List<Target> listTargets(Expression expression, List<SegmentVersion> versions) {
    return IntStream.range(0, versions.size())
        .mapToObj(i -> new Target(versions.get(i), expression.getPinnedVersion(i) != 0))
        .toList();
  }

  private CompletableFuture<WarmStatus> warmMembers(
      List<Target> targets, int seconds, Duration wait) {
    byte[] message = encodeMessage(targets, seconds, wait);
    Assignment assignment = fleet.getAssignment().getAssignment();
    // A refusal by this reader's cache comes before any peer is asked.
    CompletableFuture<Progress> localCall = warmCache(targets, seconds, wait);
    Stream<CompletableFuture<Progress>> peerCalls =
        Stream.of(assignment.serving(), assignment.target())
            .flatMap(placement -> placement.topology().getMembers().stream())
            .filter(member -> !member.id().equals(fleet.getSelf().id()))
            .distinct()
            .map(member -> sendMessage(member, message, wait.multipliedBy(3).dividedBy(2)));
    List<CompletableFuture<Progress>> calls =
        Stream.concat(peerCalls, Stream.of(localCall)).toList();
    CompletableFuture<WarmStatus> status =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .handle((_, _) -> {
              List<Progress> replies =
                  calls.stream()
                      .filter(call -> !call.isCompletedExceptionally())
                      .map(CompletableFuture::resultNow)
                      .toList();
              return computeStatus(targets, replies, calls.size());
            });
    Cancellation.onCancel(status, () -> calls.forEach(Cancellation::cancel));
    return status;
  }

  /** A member that did not answer is assumed to have an average share, and none of it cached. */
  private static WarmStatus computeStatus(
      List<Target> targets, List<Progress> replies, int memberCount) {
    Progress total = replies.stream().reduce(Progress.NONE, Progress::add);
    boolean hasIds =
        targets.stream().anyMatch(target -> target.version().object().cardinality() > 0);
    double share =
        (double) total.cachedBytes()
            / Math.max(1, total.replicaBytes())
            * replies.size()
            / memberCount;
    return new WarmStatus(hasIds ? share : 1, total.isLoading());
  }

  private static byte[] encodeMessage(List<Target> targets, int seconds, Duration wait) {
    String expression =
        targets.stream()
            .map(target ->
                target.version().segment()
                    + (target.isPinned() ? "@" : "@>=")
                    + target.version().version())
            .collect(joining(" OR "));
    return ByteBuffer.allocate(MESSAGE_HEADER_LENGTH + expression.length())
        .put(MESSAGE_TYPE)
        .putInt(seconds)
        .putInt((int) wait.toMillis())
        .put(expression.getBytes(US_ASCII))
        .array();
  }

  private CompletableFuture<Progress> sendMessage(Member member, byte[] message, Duration timeout) {
    CompletableFuture<byte[]> call =
        pool.getEndpoint(member).sendWhileResponsive(Requests.createPeerMessage(message), timeout);
    return Cancellation.linkSource(
        call.thenApply(ByteBuffer::wrap)
            .thenApply(reply -> new Progress(reply.getLong(), reply.getLong(), reply.get() != 0)),
        call);
  }

  private CompletableFuture<Progress> warmCache(List<Target> targets, int seconds, Duration wait) {
    warmer.announceSend(targets, seconds);
    CompletableFuture<Progress> measurement = warmer.measureProgress(targets);
    if (!waitPermits.tryAcquire()) {
      return measurement;
    }
    CompletableFuture<Progress> result = pollProgress(measurement, targets, Deadline.after(wait));
    var _ = result.whenComplete((_, _) -> waitPermits.release());
    return result;
  }

  /** Repeats {@code measurement} until the load ends, or the returned future is cancelled. */
  private CompletableFuture<Progress> pollProgress(
      CompletableFuture<Progress> measurement, List<Target> targets, Deadline deadline) {
    return Cancellation.composeStages(
        measurement,
        progress ->
            progress.isLoading() && !deadline.isExpired(System.nanoTime())
                ? Cancellation.composeStages(
                    CompletableFuture.supplyAsync(() -> deadline, POLL_EXECUTOR),
                    _ -> pollProgress(warmer.measureProgress(targets), targets, deadline))
                : CompletableFuture.completedFuture(progress));
  }
}
