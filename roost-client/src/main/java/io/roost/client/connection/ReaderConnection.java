package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls in flight from one event loop to one reader. Confined to that event loop.
 *
 * <p>Invariant: while {@code pendingCalls} is not empty, a socket is open or opening and the
 * connection is monitored, so every call ends by reply, failure or deadline.
 *
 * <p>A slow reply cannot be told from a paused reader by waiting, because a cache miss takes longer
 * than a failover may. So a connection that receives nothing sends a ping, which a live reader
 * answers on its event loop. Silence is counted in timer ticks, not in elapsed time: a pause of
 * this process counts as one tick, and the socket is polled between any two. The threshold grows by
 * the shortest round trip seen, so that a distant reader does not appear silent.
 */
final class ReaderConnection {
  private static final int PING_TICKS = 2;

  /** Repeating a count elsewhere can read gigabytes, so a short pause must not cause it. */
  private static final int COSTLY_CALL_SILENCE_TICKS = 80;

  private static final int RECONNECT_TICKS = 5_000 / ConnectionScheduler.TICK_MILLIS;
  private static final int MAX_UNSENT_BYTES = 4 << 20;
  private static final int UNMEASURED = -1;

  /** The id of HELLO, of pings, and of the error that a reader sends before it closes. */
  private static final int CONTROL_REQUEST_ID = 0;

  /** Odd, so ids repeat only after 2^32 calls. Consecutive ids would cluster in the hash map. */
  private static final int REQUEST_ID_STEP = 0x9E3779B9;

  final ReaderEndpoint endpoint;
  final ConnectionScheduler scheduler;

  private final IntObjectMap<Call<?>> pendingCalls = new IntObjectHashMap<>();
  private @Nullable FrameSocket socket;
  private int lastRequestId;
  private boolean isMonitored;
  private int silentTickCount;
  private boolean isSilenceReported;
  private int roundTripTicks = UNMEASURED;
  private boolean isControlReplyPending;
  private long controlSentNanos;

  /** No pending call has an earlier deadline. */
  private long nextDeadlineNanos;

  ReaderConnection(ReaderEndpoint endpoint, ConnectionScheduler scheduler) {
    this.endpoint = endpoint;
    this.scheduler = scheduler;
  }

  void send(Call<?> call) {
    if (call.isCancelled) {
      return;
    }
    if (socket != null && socket.getUnsentByteCount() > MAX_UNSENT_BYTES) {
      String message = "more than " + MAX_UNSENT_BYTES + " bytes are queued for reader " + endpoint;
      call.onFailure(new RoostException(ErrorCode.OVERLOADED, message));
      return;
    }
    registerCall(call);
    if (socket == null) {
      socket = new FrameSocket(this);
      socket.open();
      roundTripTicks = UNMEASURED;
      sendControlRequest(
          Requests.createHello(endpoint.options.tokens().getFirst(), endpoint.incarnation));
    } else if (!socket.hasUnflushedRequests()) {
      scheduler.requestFlush(this);
    }
    write(call.requestId, call.request);
  }

  private void registerCall(Call<?> call) {
    if (pendingCalls.isEmpty() || call.deadlineNanos - nextDeadlineNanos < 0) {
      nextDeadlineNanos = call.deadlineNanos;
    }
    do {
      lastRequestId += REQUEST_ID_STEP;
    } while (lastRequestId == CONTROL_REQUEST_ID || pendingCalls.containsKey(lastRequestId));
    call.requestId = lastRequestId;
    pendingCalls.put(lastRequestId, call);
    if (!isMonitored) {
      isMonitored = true;
      silentTickCount = 0;
      scheduler.startMonitoring(this);
    }
  }

  private void write(int requestId, Request<?> request) {
    if (socket != null) {
      try {
        socket.write(requestId, request);
      } catch (RuntimeException | OutOfMemoryError failure) {
        // The output may end in a partial frame.
        socket.reportFailure(failure);
      }
    }
  }

  private void sendControlRequest(Request<?> request) {
    isControlReplyPending = true;
    controlSentNanos = System.nanoTime();
    write(CONTROL_REQUEST_ID, request);
    flush();
  }

  void flush() {
    if (socket != null) {
      socket.flush();
    }
  }

  /** Abandons {@code call}, and returns whether it was in flight. */
  boolean cancel(Call<?> call) {
    call.isCancelled = true;
    boolean wasPending = pendingCalls.remove(call.requestId) != null;
    if (wasPending) {
      if (socket != null && !socket.hasUnflushedRequests()) {
        scheduler.requestFlush(this);
      }
      write(call.requestId, Requests.CANCEL);
    }
    return wasPending;
  }

  void recordInput() {
    if (isSilenceReported) {
      scheduler.silenceThreshold.recordFalsePositive(System.nanoTime());
    }
    resetSilence();
  }

  private void resetSilence() {
    silentTickCount = 0;
    isSilenceReported = false;
  }

  /** Handles the frame whose payload is the readable bytes. Throws if the frame is malformed. */
  void handleFrame(ByteBuf input, int frameOffset) {
    int requestId = Frames.getRequestId(input, frameOffset);
    FrameType type = Frames.getType(input, frameOffset);
    Call<?> call = pendingCalls.get(requestId);
    if (type == FrameType.ERROR) {
      RoostException error = Requests.readError(input);
      if (call != null) {
        call.onFailure(error);
      } else if (requestId == CONTROL_REQUEST_ID) {
        fail(error);
      }
    } else if (type != FrameType.REPLY) {
      throw new IllegalStateException("frame type " + type + " is not a reply");
    } else if (call != null) {
      call.decodeReply(input, Frames.getMemberListHash(input, frameOffset));
    } else if (requestId == CONTROL_REQUEST_ID) {
      recordRoundTrip();
    }
    // Removed last, so that a malformed reply fails its call together with the connection.
    pendingCalls.remove(requestId);
  }

  private void recordRoundTrip() {
    isControlReplyPending = false;
    long elapsedMillis = (System.nanoTime() - controlSentNanos) / 1_000_000;
    int ticks = (int) (elapsedMillis / ConnectionScheduler.TICK_MILLIS);
    if (roundTripTicks != UNMEASURED) {
      roundTripTicks = Math.min(roundTripTicks, ticks);
      return;
    }
    roundTripTicks = ticks;
    if (ticks > 0) {
      // The time of HELLO includes the TCP and TLS handshakes.
      sendControlRequest(Requests.PING);
    }
  }

  /** Handles one timer tick, and returns whether the connection needs another. */
  boolean checkTimeouts(long nowNanos) {
    if (!pendingCalls.isEmpty() && nowNanos - nextDeadlineNanos >= 0) {
      expireCalls(nowNanos);
    }
    isMonitored = !pendingCalls.isEmpty();
    if (isMonitored) {
      checkSilence(nowNanos);
    } else if (endpoint.isRetired()) {
      close();
    }
    return isMonitored;
  }

  private void expireCalls(long nowNanos) {
    long shortestRemainingNanos = Long.MAX_VALUE / 2;
    for (Call<?> call : copyPendingCalls()) {
      long remainingNanos = call.deadlineNanos - nowNanos;
      if (remainingNanos > 0) {
        shortestRemainingNanos = Math.min(shortestRemainingNanos, remainingNanos);
      } else if (cancel(call)) {
        call.onFailure(createError("did not reply before the request's timeout"));
      }
    }
    nextDeadlineNanos = nowNanos + shortestRemainingNanos;
  }

  private void checkSilence(long nowNanos) {
    silentTickCount++;
    if (silentTickCount >= RECONNECT_TICKS) {
      fail(
          createError(
              "sent nothing for " + silentTickCount * ConnectionScheduler.TICK_MILLIS + " ms"));
    } else if (silentTickCount
        >= scheduler.silenceThreshold.getTickCount(nowNanos) + 2 * Math.max(0, roundTripTicks)) {
      reportSilence();
    } else if (!isControlReplyPending && (silentTickCount >= PING_TICKS || roundTripTicks > 0)) {
      // A long round trip is measured again, since a slow start-up may have caused it.
      sendControlRequest(Requests.PING);
    }
  }

  private void reportSilence() {
    isSilenceReported = true;
    endpoint.markUnresponsive();
    for (Call<?> call : pendingCalls.values()) {
      FrameType type = call.request.getType();
      boolean isCostly = type == FrameType.COUNT || type == FrameType.SPLIT;
      if (!call.isSilenceReported && (!isCostly || silentTickCount >= COSTLY_CALL_SILENCE_TICKS)) {
        call.isSilenceReported = call.onSilence();
      }
    }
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
    if (socket != null) {
      socket.close();
      socket = null;
    }
    resetSilence();
    if (!pendingCalls.isEmpty()) {
      List<Call<?>> calls = copyPendingCalls();
      pendingCalls.clear();
      endpoint.markUnresponsive();
      calls.forEach(call -> call.onFailure(error));
    }
  }

  RoostException createClosedError() {
    return createError("is unreachable: the client is closed");
  }

  RoostException createError(String problem) {
    return new UnreachableException(endpoint.getAddress(), problem, null);
  }

  private List<Call<?>> copyPendingCalls() {
    return new ArrayList<>(pendingCalls.values());
  }
}
