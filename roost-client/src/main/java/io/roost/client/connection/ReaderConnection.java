package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.roost.client.rpc.FailureDetector;
import io.roost.client.rpc.FleetLatency;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls in flight from one event loop to one reader. Confined to that event loop.
 *
 * <p>Invariant: while {@code pendingCalls} is not empty, a socket is open or opening and the
 * connection is monitored, so every call ends by reply, failure or deadline.
 *
 * <p>A reader handles frames in order, and answers or acknowledges each check at once. So a check
 * without either is overdue after the hedge delay, however long the store takes. A cancelled check
 * stays pending until that response, which is the sample that reveals a slow reader.
 *
 * <p>A connection that receives nothing for half the read idle timeout sends a ping. The reader is
 * unresponsive if nothing arrives in the other half either, and no other connection has had a
 * response in that time.
 */
final class ReaderConnection {
  private static final long RECONNECT_NANOS = 5_000_000_000L;

  /** A slower handshake is followed by a ping, which measures the round trip alone. */
  private static final long MAX_HANDSHAKE_NANOS = 10_000_000;

  private static final int MAX_UNSENT_BYTES = 4 << 20;

  /** The id of HELLO, of pings, and of the error that a reader sends before it closes. */
  private static final int CONTROL_REQUEST_ID = 0;

  /** Fewer unacknowledged frames may all be in transit. */
  private static final int MIN_QUEUED_FRAME_COUNT = 8;

  final ReaderEndpoint endpoint;
  final ConnectionScheduler scheduler;

  final AddressOrder addressOrder = new AddressOrder();
  final CheckQueue checkQueue = new CheckQueue(this);

  private final PendingCalls pendingCalls = new PendingCalls();
  private CheckWindow window = new CheckWindow();
  private final ErrorDecoder errorDecoder = new ErrorDecoder();

  private @Nullable FrameSocket socket;
  private int lastRequestId;
  private boolean isMonitored;

  /** The later of the last input and the instant at which a call found none pending. */
  private long idleStartNanos;

  private long nextReportNanos = System.nanoTime();
  private long nextStallReportNanos = nextReportNanos;
  private boolean isEstablished;
  private long establishedNanos;

  /** The shortest one seen. It extends the timeouts, so that a distant reader stays responsive. */
  private long roundTripNanos;

  /** The token of the last HELLO. */
  private String sentToken = "";

  /** The token whose lack of a right ended the last socket, until the next HELLO. */
  private @Nullable String deniedToken;

  private boolean isControlReplyPending;
  private long controlSentNanos;

  ReaderConnection(ReaderEndpoint endpoint, ConnectionScheduler scheduler) {
    this.endpoint = endpoint;
    this.scheduler = scheduler;
  }

  /** May be called from any thread. */
  int estimatePendingCount() {
    return pendingCalls.size();
  }

  /** Returns the work, in ids, that the reader has not begun. May be called from any thread. */
  int estimateBacklog() {
    return window.getLoad() + checkQueue.estimateLength();
  }

  /**
   * Returns whether frames wait in the reader, as their number or the age of one shows. A response,
   * a failure or the timer then resumes {@link #checkQueue}.
   */
  boolean hasQueuedFrames(long nowNanos) {
    Call<?> oldest = window.findOldestRecent();
    return window.getCheckCount() >= MIN_QUEUED_FRAME_COUNT
        || (isEstablished && oldest != null && nowNanos - oldest.startNanos > 2 * roundTripNanos);
  }

  void send(Call<?> call, long nowNanos) {
    if (socket != null && socket.getUnsentByteCount() > MAX_UNSENT_BYTES) {
      String message = "more than " + MAX_UNSENT_BYTES + " bytes are queued for reader " + endpoint;
      call.listener.onFailure(new RoostException(ErrorCode.OVERLOADED, message));
      return;
    }
    call.requestId = allocateRequestId(call.request.getIdCount());
    boolean isHeld = Frames.requestsAcknowledgement(call.request) && !window.add(call, nowNanos);
    registerCall(call, nowNanos);
    if (isHeld) {
      return;
    }
    if (socket == null) {
      socket = new FrameSocket(this);
      socket.open();
      isEstablished = false;
      sentToken = endpoint.options.tokens().selectToken(deniedToken);
      deniedToken = null;
      sendControlRequest(Requests.createHello(sentToken, endpoint.incarnation));
    }
    writeDeferred(call.requestId, call.request, call.context, nowNanos);
  }

  /** Writes a request that leaves at the end of the scheduler's batch. */
  private void writeDeferred(
      int requestId, Request<?> request, @Nullable RequestContext context, long nowNanos) {
    if (socket != null && !socket.hasUnflushedRequests()) {
      scheduler.requestFlush(this);
    }
    write(requestId, request, context, nowNanos);
  }

  /** Returns an unused request id that {@code followerCount} more, all reserved, may follow. */
  private int allocateRequestId(int followerCount) {
    int requestId;
    do {
      requestId = lastRequestId + 1;
      lastRequestId = requestId + followerCount;
    } while ((requestId <= CONTROL_REQUEST_ID && lastRequestId >= CONTROL_REQUEST_ID)
        || pendingCalls.find(requestId) != null);
    return requestId;
  }

  /** Awaits the separate reply to a merged check. Throws if an old call still has that id. */
  void registerDeferredCall(Call<?> call, int requestId) {
    if (pendingCalls.find(requestId) != null) {
      throw new IllegalStateException("request id " + requestId + " is still in use");
    }
    call.requestId = requestId;
    registerCall(call, idleStartNanos);
  }

  private void registerCall(Call<?> call, long nowNanos) {
    if (pendingCalls.isEmpty()) {
      idleStartNanos = nowNanos;
    }
    pendingCalls.add(call);
    if (!isMonitored) {
      isMonitored = true;
      scheduler.startMonitoring(this);
    }
    scheduler.armTimer(nowNanos, getTimerDelayNanos(nowNanos));
  }

  private void write(
      int requestId, Request<?> request, @Nullable RequestContext context, long nowNanos) {
    if (socket != null) {
      try {
        socket.write(requestId, request, context, nowNanos);
      } catch (RuntimeException | OutOfMemoryError failure) {
        // The output may end in a partial frame.
        socket.reportFailure(failure);
      }
    }
  }

  private void sendControlRequest(Request<?> request) {
    isControlReplyPending = true;
    controlSentNanos = System.nanoTime();
    write(CONTROL_REQUEST_ID, request, null, controlSentNanos);
    flush();
  }

  void flush() {
    if (socket != null) {
      socket.flush();
    }
  }

  /** Abandons {@code call}, and returns whether it was in flight. */
  boolean cancel(Call<?> call) {
    boolean wasActive = pendingCalls.deactivate(call);
    call.isCancelled = true;
    if (wasActive && call.windowState == CheckWindow.State.HELD) {
      window.remove(call);
      pendingCalls.remove(call);
    } else if (wasActive && !call.isUnacknowledged()) {
      sendCancellation(call);
    }
    return wasActive;
  }

  private void sendCancellation(Call<?> call) {
    pendingCalls.remove(call);
    writeDeferred(call.requestId, Requests.CANCEL, null, 0);
  }

  void recordInput() {
    idleStartNanos = System.nanoTime();
    endpoint.getFailureDetector().setOverdue(false);
    checkQueue.resumeSending();
  }

  /** Handles the frame whose payload is the readable bytes. Throws if the frame is malformed. */
  void handleFrame(ByteBuf input, int frameOffset) {
    int requestId = Frames.getRequestId(input, frameOffset);
    FrameType type = Frames.getType(input, frameOffset);
    if (type != FrameType.REPLY && type != FrameType.ERROR) {
      throw new IllegalStateException("frame type " + type + " is not a reply");
    }
    Call<?> call = pendingCalls.find(requestId);
    if (call != null) {
      endpoint.recordResponse(idleStartNanos);
      handleResponse(call, input, frameOffset);
      // A failed write fails every pending call, so call must have ended before it.
      sendHeldChecks();
    } else if (requestId == CONTROL_REQUEST_ID && type == FrameType.ERROR) {
      fail(Requests.readError(input));
    } else if (requestId == CONTROL_REQUEST_ID) {
      if (!isEstablished) {
        endpoint.acceptsParts = Frames.acceptsParts(input, frameOffset);
      }
      String mismatch = isEstablished ? null : findStoreMismatch(input);
      if (mismatch == null) {
        handleControlReply();
      } else {
        fail(createError(mismatch));
      }
    }
    if (Frames.isStoreStalled(input, frameOffset)) {
      reportStoreStall();
    }
  }

  /** A report visits all calls. Without held ones, the reader's admission bounds their number. */
  private void reportStoreStall() {
    if (idleStartNanos - nextStallReportNanos >= 0 && !window.isFull()) {
      nextStallReportNanos = idleStartNanos + FleetLatency.MIN_READ_IDLE_TIMEOUT_NANOS / 4;
      pendingCalls.reportStoreStall();
    }
  }

  /** The reply to HELLO precedes all others. From a reader of release b4ced8b it is empty. */
  private @Nullable String findStoreMismatch(ByteBuf helloReply) {
    if (endpoint.storeBinding == null || !helloReply.isReadable()) {
      return null;
    }
    List<String> storeIds = Requests.readStoreIds(helloReply);
    boolean supportsFingerprints = helloReply.isReadable();
    return endpoint.storeBinding.bindOrDescribeMismatch(
        supportsFingerprints ? Requests.readStoreIds(helloReply) : storeIds, supportsFingerprints);
  }

  private void handleResponse(Call<?> call, ByteBuf input, int frameOffset) {
    if (call.isUnacknowledged()) {
      window.remove(call);
      recordResponseTime(call);
    }
    if (Frames.isAcknowledgement(input, frameOffset)) {
      if (call.isCancelled) {
        sendCancellation(call);
      } else {
        call.listener.onAcknowledged();
      }
      return;
    }
    if (!call.isCancelled && Frames.getType(input, frameOffset) == FrameType.ERROR) {
      RoostException error = errorDecoder.decodeError(input);
      if (error.getCode() == ErrorCode.STORE_UNAVAILABLE && shouldReconnect()) {
        fail(error);
        return;
      }
      if (error.getCode() == ErrorCode.PERMISSION_DENIED
          && !endpoint.options.tokens().selectToken(sentToken).equals(sentToken)) {
        deniedToken = sentToken;
        fail(createError("needs a connection with another token: " + error.getMessage()));
        return;
      }
      call.listener.onFailure(error);
    } else if (!call.isCancelled) {
      call.decodeReply(input, Frames.getEpoch(input, frameOffset));
    }
    // Removed last, so that a malformed reply fails its call together with the connection.
    pendingCalls.remove(call);
  }

  private void sendHeldChecks() {
    Call<?> check;
    while ((check = window.pollSendable(idleStartNanos)) != null) {
      writeDeferred(check.requestId, check.request, check.context, idleStartNanos);
    }
  }

  /**
   * A client's given address may be a load balancer, which sends a new connection to a ready
   * reader. Work that this reader has begun is not abandoned for that.
   */
  private boolean shouldReconnect() {
    return endpoint.storeBinding != null
        && endpoint.incarnation == Member.ANY_INCARNATION
        && idleStartNanos - establishedNanos >= FailureDetector.STORE_FAILURE_NANOS
        && pendingCalls.size() == window.getCheckCount() + 1;
  }

  private void recordResponseTime(Call<?> call) {
    if (call.startNanos - establishedNanos >= 0) {
      long responseNanos = idleStartNanos - call.startNanos;
      roundTripNanos = Math.min(roundTripNanos, responseNanos);
      endpoint.getFailureDetector().recordResponse(responseNanos, idleStartNanos);
    }
  }

  private void handleControlReply() {
    isControlReplyPending = false;
    long elapsedNanos = idleStartNanos - controlSentNanos;
    if (isEstablished) {
      roundTripNanos = Math.min(roundTripNanos, elapsedNanos);
      return;
    }
    isEstablished = true;
    establishedNanos = idleStartNanos;
    roundTripNanos = elapsedNanos;
    if (elapsedNanos > MAX_HANDSHAKE_NANOS) {
      sendControlRequest(Requests.PING);
    }
  }

  /** Handles whatever is due, and returns whether the connection still needs the timer. */
  boolean checkTimeouts(long nowNanos) {
    checkQueue.resumeSending();
    expireCalls(nowNanos);
    if (!pendingCalls.isEmpty()) {
      reportOverdueChecks(nowNanos);
      checkReadIdleTimeout(nowNanos);
    }
    isMonitored = !pendingCalls.isEmpty();
    if (pendingCalls.shrinkCapacity()) {
      window.shrinkCapacity();
    }
    if (!isMonitored && endpoint.isRetired()) {
      close();
    }
    return isMonitored;
  }

  /** Returns the time until {@link #checkTimeouts} has work, given that a call is pending. */
  long getTimerDelayNanos(long nowNanos) {
    long intervalNanos = getPingIntervalNanos();
    long idleDelayNanos = intervalNanos - getIdleNanos(nowNanos);
    long delayNanos = idleDelayNanos > 0 ? idleDelayNanos : intervalNanos;
    Call<?> earliest = pendingCalls.findEarliest();
    if (earliest != null) {
      delayNanos = Math.min(delayNanos, earliest.deadlineNanos - nowNanos);
    }
    Call<?> check = window.findOldestRecent();
    return check == null
        ? delayNanos
        : Math.min(
            delayNanos, check.startNanos + scheduler.fleetLatency.getHedgeDelayNanos() - nowNanos);
  }

  private long getPingIntervalNanos() {
    return scheduler.fleetLatency.getReadIdleTimeoutNanos() / 2 + roundTripNanos;
  }

  /** Returns the time without input, counted from the ping if one is in flight. */
  private long getIdleNanos(long nowNanos) {
    long idleNanos = nowNanos - idleStartNanos;
    return isControlReplyPending ? Math.min(idleNanos, nowNanos - controlSentNanos) : idleNanos;
  }

  private void expireCalls(long nowNanos) {
    RoostException timeout = null;
    Call<?> call;
    while ((call = pendingCalls.findEarliest()) != null && nowNanos - call.deadlineNanos >= 0) {
      if (timeout == null) {
        timeout = createError("did not reply before the request's timeout");
      }
      cancel(call);
      call.listener.onFailure(timeout);
    }
  }

  private void reportOverdueChecks(long nowNanos) {
    long hedgeDelayNanos = scheduler.fleetLatency.getHedgeDelayNanos();
    Call<?> check;
    while ((check = window.pollOverdue(nowNanos - hedgeDelayNanos)) != null) {
      if (nowNanos - idleStartNanos >= hedgeDelayNanos) {
        endpoint.getFailureDetector().setOverdue(true);
      }
      if (!check.isCancelled) {
        check.listener.onOverdue();
      }
    }
  }

  private void checkReadIdleTimeout(long nowNanos) {
    long idleNanos = getIdleNanos(nowNanos);
    // A handshake has the whole timeout, since no ping precedes it.
    if (idleNanos < (isEstablished ? 1 : 2) * getPingIntervalNanos()) {
      return;
    }
    if (!isControlReplyPending) {
      sendControlRequest(Requests.PING);
    } else if (idleNanos >= RECONNECT_NANOS) {
      fail(createError("sent nothing for " + idleNanos / 1_000_000 + " ms"));
    } else if (nowNanos - nextReportNanos >= 0) {
      // The timer also fires for other connections.
      nextReportNanos = nowNanos + idleNanos / 4;
      // A busy reader serves its connections in turns.
      if (!endpoint.hasRespondedSince(nowNanos - 2 * getPingIntervalNanos())) {
        endpoint.markUnresponsive();
      } else if (idleNanos < getFailoverDelayNanos(nowNanos)) {
        return;
      }
      // Repeating a count elsewhere can read gigabytes, so it has the longest timeout.
      pendingCalls.reportUnresponsive(idleNanos >= FleetLatency.MAX_READ_IDLE_TIMEOUT_NANOS / 2);
    }
  }

  /** Returns the longest idle time while other connections respond. It leaves time to fail over. */
  private long getFailoverDelayNanos(long nowNanos) {
    Call<?> earliest = pendingCalls.findEarliest();
    return earliest == null
        ? FleetLatency.MAX_READ_IDLE_TIMEOUT_NANOS
        : Math.min(FleetLatency.MAX_READ_IDLE_TIMEOUT_NANOS, earliest.deadlineNanos - nowNanos);
  }

  void closeIfIdle() {
    if (pendingCalls.isEmpty()) {
      close();
    }
  }

  void close() {
    fail(createClosedError());
  }

  /** Closes the socket and fails every pending call. The next call opens a new socket. */
  void fail(RoostException error) {
    endpoint.options.reportFailure(endpoint.getAddress(), error);
    checkQueue.resumeSending();
    if (socket != null) {
      if (!pendingCalls.isEmpty() && socket.connectedAddress != null) {
        addressOrder.recordFailure(socket.connectedAddress, System.nanoTime());
      }
      socket.close();
      socket = null;
    }
    endpoint.getFailureDetector().setOverdue(false);
    if (!pendingCalls.isEmpty()) {
      List<Call<?>> calls = pendingCalls.removeAll();
      window = new CheckWindow();
      endpoint.markUnresponsive();
      calls.forEach(call -> call.listener.onFailure(error));
    }
  }

  RoostException createClosedError() {
    return createError("is unreachable: the client is closed");
  }

  RoostException createError(String problem) {
    return new UnreachableException(endpoint.getAddress(), problem, null);
  }
}
