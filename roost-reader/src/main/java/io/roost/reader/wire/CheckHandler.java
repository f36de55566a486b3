package io.roost.reader.wire;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Expression;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.query.check.BatchEvaluator;
import io.roost.query.check.CheckResult;
import io.roost.query.check.PartResult;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.net.Connection;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Passes one native connection's membership checks to the evaluator, and writes the replies. */
final class CheckHandler {
  private record MergedRequest(
      int id,
      ReplyWriter writer,
      RequestContext context,
      PreparedExpression prepared,
      boolean mayForward) {}

  private final NativeSession session;
  private final NativeFrontEnd frontEnd;
  private final Connection connection;
  private final ReaderServices services;
  private final Supplier<RequestContext> contextReader;

  CheckHandler(NativeSession session, NativeFrontEnd frontEnd, Connection connection) {
    this.session = session;
    this.frontEnd = frontEnd;
    this.connection = connection;
    this.services = frontEnd.services;
    this.contextReader = session::readContext;
  }

  private boolean tryQueueCheck(RequestFrame frame, PreparedExpression prepared, ByteBuf input) {
    ResolvedVersions versions =
        frontEnd.singleChecks.acceptsChecks(frame, prepared, input)
            ? frontEnd.evaluator.tryResolve(prepared, frontEnd.readVersions(prepared))
            : null;
    if (versions != null) {
      int frameOffset = input.readerIndex() - frame.getLength();
      frontEnd.singleChecks.addChecks(
          frame, frameOffset, prepared, versions, session.selectWriter(frame));
    }
    return versions != null;
  }

  /**
   * Handles CONTAINS, and returns the number of checks that the cache has answered.
   *
   * @param mayQueue whether single checks may wait for the other frames in {@code input}
   */
  int checkIds(RequestFrame frame, PreparedExpression prepared, ByteBuf input, boolean mayQueue) {
    if (mayQueue && tryQueueCheck(frame, prepared, input)) {
      return 0;
    }
    int requestId = frame.getRequestId();
    int idCount = frame.getIdCount();
    ReplyWriter writer = session.selectWriter(frame);
    RequestedVersions requested = frontEnd.readVersions(prepared);
    frame.readIds(frontEnd.ids, 0);
    if (frame.hasMergedChecks()
        && idCount * prepared.getExpression().getOperandCount()
            <= BatchEvaluator.MAX_SLICE_CELL_COUNT) {
      return checkMergedIds(frame, prepared, requested);
    }
    BatchEvaluator evaluator = frontEnd.evaluator;
    CompletableFuture<CheckResult> pending =
        evaluator.check(
            contextReader, prepared, requested, frontEnd.ids, idCount, frame.isForwardingAllowed());
    if (pending == null) {
      writer.writeContains(
          connection.getOutput(),
          requestId,
          evaluator.getVersions(),
          evaluator.getMembers(),
          idCount);
      return 1;
    }
    if (frame.requestsAcknowledgement() && !pending.isDone()) {
      frontEnd.replies.writeAcknowledgement(connection.getOutput(), frame);
    }
    replyToCheck(requestId, session.readContext(), writer, pending);
    return 0;
  }

  /** The checks share only the wait for their versions. */
  private int checkMergedIds(
      RequestFrame frame, PreparedExpression prepared, RequestedVersions requested) {
    MergedRequest request = readMergedRequest(frame, prepared);
    ResolvedVersions versions = frontEnd.evaluator.tryResolve(prepared, requested);
    if (versions != null) {
      return answerMergedIds(request, versions, frontEnd.ids, frame.getIdCount());
    }
    int[] ids = frame.copyIds();
    CompletableFuture<ResolvedVersions> resolution =
        services
            .checks()
            .resolveVersions(request.context, prepared, requested, ids.length, request.mayForward);
    if (frame.requestsAcknowledgement() && !resolution.isDone()) {
      frontEnd.replies.writeAcknowledgement(connection.getOutput(), frame);
    }
    session.replyLater(
        request.id,
        request.context.deadline(),
        Operation.CHECK,
        resolution,
        (_, resolved) -> answerMergedIds(request, resolved, ids, ids.length));
    return 0;
  }

  private MergedRequest readMergedRequest(RequestFrame frame, PreparedExpression prepared) {
    RequestContext sent = session.readContext();
    return new MergedRequest(
        frame.getRequestId(),
        session.selectWriter(frame),
        new RequestContext(sent.deadline(), RequestClass.CHECK, sent.client()),
        prepared,
        frame.isForwardingAllowed());
  }

  private int answerMergedIds(
      MergedRequest request, ResolvedVersions versions, int[] ids, int idCount) {
    byte[] results = frontEnd.results;
    frontEnd.evaluator.checkEach(request.prepared, versions, ids, 0, idCount, results);
    request.writer.writeContains(connection.getOutput(), request.id, versions, results, 0, idCount);
    return startMisses(request, versions, ids, idCount, results, 0);
  }

  /** As {@link SingleCheckQueue.MissHandler#startMergedMisses}, once the frame is read again. */
  void startMisses(
      RequestFrame frame,
      PreparedExpression prepared,
      ResolvedVersions versions,
      byte[] results,
      int offset) {
    frame.readIds(frontEnd.ids, 0);
    startMisses(
        readMergedRequest(frame, prepared),
        versions,
        frontEnd.ids,
        frame.getIdCount(),
        results,
        offset);
  }

  /** Starts a single check for each id that the cache leaves undecided, and counts the others. */
  private int startMisses(
      MergedRequest request,
      ResolvedVersions versions,
      int[] ids,
      int idCount,
      byte[] results,
      int offset) {
    int decidedCount = 0;
    for (int index = 0; index < idCount; index++) {
      if (results[offset + index] != Expression.UNKNOWN) {
        decidedCount++;
        continue;
      }
      int requestId = request.id + 1 + index;
      try {
        replyToCheck(
            requestId,
            request.context,
            request.writer,
            services
                .checks()
                .checkResolved(
                    request.context, request.prepared, versions, ids[index], request.mayForward));
      } catch (RoostException refusal) {
        session.writeError(requestId, refusal);
      }
    }
    return decidedCount;
  }

  private void replyToCheck(
      int requestId,
      RequestContext context,
      ReplyWriter writer,
      CompletableFuture<CheckResult> pending) {
    session.replyLater(
        requestId,
        context.deadline(),
        Operation.CHECK,
        pending,
        (output, result) ->
            writer.writeContains(
                output, requestId, result.versions(), result.members(), result.idCount()));
  }

  void checkPart(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = session.selectWriter(frame);
    RequestedVersions requested = frontEnd.readVersions(prepared);
    CompletableFuture<PartResult> pending =
        frontEnd.evaluator.checkPart(
            session.readContext(), prepared, requested, frame.copyIds(), frame.copyCells());
    if (frame.requestsAcknowledgement() && !pending.isDone()) {
      frontEnd.replies.writeAcknowledgement(connection.getOutput(), frame);
    }
    session.replyLater(
        requestId,
        Operation.CHECK,
        pending,
        (output, result) ->
            writer.writeCells(output, requestId, result.versions(), result.cells()));
  }
}
