package io.roost.client.rpc;

import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** An endpoint whose events the test delivers. */
final class FakeEndpoint implements Endpoint {
  final Member member;
  final FailureDetector detector;
  private final List<CallListener<?>> pendingCalls = new ArrayList<>();
  CallListener<?> lastCall;
  Deadline lastDeadline;
  int callCount;
  int cancellationCount;
  int pendingCount;

  FakeEndpoint(int index, FleetLatency latency) {
    member =
        new Member(
            "r%03d".formatted(index), new HostPort("127.0.0.1", 1 + index), 1, "zone-" + index % 3);
    detector = new FailureDetector(latency, 0);
  }

  void sendReply() {
    lastCall.onReply(null, 0);
  }

  void sendError(ErrorCode code) {
    lastCall.onFailure(new RoostException(code, "injected failure"));
  }

  /** Returns the calls since the last use of this method. */
  List<CallListener<?>> takePendingCalls() {
    List<CallListener<?>> calls = new ArrayList<>(pendingCalls);
    pendingCalls.clear();
    return calls;
  }

  void answerPendingCalls() {
    takePendingCalls().forEach(call -> call.onReply(null, 0));
  }

  void failPendingCalls(ErrorCode code) {
    takePendingCalls()
        .forEach(call -> call.onFailure(new RoostException(code, "injected failure")));
  }

  void closeConnection() {
    detector.setResponsive(false);
    sendError(ErrorCode.READER_UNAVAILABLE);
  }

  void expireReadIdleTimeout() {
    detector.setResponsive(false);
    lastCall.onUnresponsive();
  }

  @Override
  public HostPort getAddress() {
    return member.address();
  }

  @Override
  public FailureDetector getFailureDetector() {
    return detector;
  }

  @Override
  public int getPendingCount() {
    return pendingCount;
  }

  @Override
  public <R> Cancellable startCall(
      Request<R> request, RequestContext context, CallListener<R> listener) {
    lastCall = listener;
    pendingCalls.add(listener);
    lastDeadline = context.deadline();
    callCount++;
    return () -> cancellationCount++;
  }

  @Override
  public String toString() {
    return member.id();
  }
}
