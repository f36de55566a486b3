package io.roost.reader.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Principal;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.protocol.wire.TopSegments;
import io.roost.query.admission.Overload;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.reader.fill.FillSession;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.reader.service.ScanRunner;
import io.roost.reader.service.WarmService;
import io.roost.server.AccessToken;
import io.roost.storage.StoreIdentity;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One native connection. Replies are out of order, so it never stops decoding for a slow request:
 * the budgets behind it refuse excess work, and a PING is always answered at once.
 */
final class NativeSession implements Session {
  /** Larger pages would let a few result iterators fill the connection buffer budget. */
  private static final int MAX_PAGE_BYTES = 512 << 10;

  /** The heap of a {@link PageWindow.Page} and its futures. */
  private static final int PAGE_REQUEST_BYTES = 512;

  /** The heap of an element of {@link RequestFrame#getRanges}. */
  private static final int RANGE_BYTES = 2 * Integer.BYTES;

  private final NativeFrontEnd frontEnd;
  private final Connection connection;
  private final ReaderServices services;
  private final ReplyWriter replies;
  private final PendingWork pendingWork = new PendingWork();
  private final CheckHandler checks;
  private AccessToken.@Nullable Grant grant;

  /** The rights of {@code grant} at the start of the current read. */
  private @Nullable Principal principal;

  private @Nullable FillSession fillSession;
  private @Nullable PageWindow pageWindow;
  private long decodeStartNanos;
  private int hitCount;
  private int pendingReplyCount;
  private boolean isPeer;
  private List<String> sentStoreIds = List.of();
  private boolean wasStoreIdPending;

  /** The rest of a frame that was refused before it was complete. */
  private int remainingSkipBytes;

  NativeSession(NativeFrontEnd frontEnd, Connection connection) {
    this.frontEnd = frontEnd;
    this.connection = connection;
    this.services = frontEnd.services;
    this.replies = frontEnd.replies;
    this.checks = new CheckHandler(this, frontEnd, connection);
  }

  @Override
  public void decode(ByteBuf input) {
    principal = grant == null ? null : grant.findPrincipal();
    if (grant != null && (principal == null || isHelloOutdated())) {
      // Without an error reply the client retries, on a new connection with a new HELLO.
      input.skipBytes(input.readableBytes());
      connection.closeAfterFlush();
      return;
    }
    RequestFrame frame = frontEnd.frame;
    decodeStartNanos = System.nanoTime();
    hitCount = 0;
    skipRefusedFrame(input);
    frontEnd.evaluator.startRead();
    frontEnd.singleChecks.clear();
    while (connection.isWritable() && frame.readFrom(input)) {
      if (grant == null) {
        authenticate(frame);
      } else if (frame.getType() == FrameType.CONTAINS) {
        handleFrame(input, true);
      } else {
        // A CANCEL must find the checks before it.
        int frameOffset = input.readerIndex() - frame.getLength();
        answerQueuedChecks(input);
        repeatFrame(input, frameOffset);
      }
      if (frontEnd.singleChecks.isFull()) {
        answerQueuedChecks(input);
      }
    }
    answerQueuedChecks(input);
    if (hitCount > 0) {
      services.requestMetrics().recordLatency(Operation.CHECK, decodeStartNanos, hitCount);
    }
  }

  private void handleFrame(ByteBuf input, boolean mayQueue) {
    RequestFrame frame = frontEnd.frame;
    try {
      frame.validatePayload();
      handleRequest(frame, input, mayQueue);
    } catch (RoostException error) {
      writeError(frame.getRequestId(), error);
    }
  }

  private void answerQueuedChecks(ByteBuf input) {
    if (!frontEnd.singleChecks.isEmpty()) {
      hitCount += frontEnd.singleChecks.answerChecks(connection, new QueuedMisses(input));
    }
  }

  /** Handles the frame at {@code frameOffset}, which has been read before, at once. */
  private void repeatFrame(ByteBuf input, int frameOffset) {
    rereadFrame(input, frameOffset);
    handleFrame(input, false);
  }

  private void rereadFrame(ByteBuf input, int frameOffset) {
    int readerIndex = input.readerIndex();
    var _ = frontEnd.frame.readFrom(input.readerIndex(frameOffset));
    input.readerIndex(readerIndex);
  }

  @Override
  public boolean refusePartialRequest(ByteBuf input, RoostException error) {
    if (grant == null
        || isSkippingRequest()
        || !input.isReadable(Frames.HEADER_LENGTH)
        || Frames.getFrameLength(input, Frames.MAX_REQUEST_PAYLOAD_LENGTH) > 0) {
      return false;
    }
    int offset = input.readerIndex();
    writeError(Frames.getRequestId(input, offset), error);
    remainingSkipBytes = Frames.HEADER_LENGTH + (int) Frames.getPayloadLength(input, offset);
    skipRefusedFrame(input);
    return true;
  }

  @Override
  public boolean isSkippingRequest() {
    return remainingSkipBytes > 0;
  }

  private void skipRefusedFrame(ByteBuf input) {
    int count = Math.min(remainingSkipBytes, input.readableBytes());
    input.skipBytes(count);
    remainingSkipBytes -= count;
  }

  private void authenticate(RequestFrame frame) {
    if (frame.getType() != FrameType.HELLO) {
      throw new RoostException(
          ErrorCode.UNAUTHENTICATED, "The first frame must be HELLO, got " + frame.getType());
    }
    frame.validatePayload();
    frame.checkIncarnation(services.fleet().getSelf());
    AccessToken.Grant newGrant = services.token().createGrant(frame.getToken());
    principal = newGrant.findPrincipal();
    if (principal == null) {
      throw new RoostException(ErrorCode.UNAUTHENTICATED, "The token is missing or wrong");
    }
    grant = newGrant;
    wasStoreIdPending = services.storeIdentity().isPending();
    sentStoreIds = services.storeIdentity().getIds();
    replies.writeHello(connection.getOutput(), frame.getRequestId(), sentStoreIds);
  }

  private boolean isHelloOutdated() {
    if (wasStoreIdPending) {
      return !services.storeIdentity().isPending();
    }
    List<String> storeIds = services.storeIdentity().getIds();
    return !storeIds.isEmpty()
        && (sentStoreIds.isEmpty() || !storeIds.contains(sentStoreIds.getFirst()));
  }

  private void checkStore() {
    if (!sentStoreIds.isEmpty()) {
      services.storeIdentity().checkCurrentId(sentStoreIds.getFirst());
    }
  }

  private void checkServing() {
    if (wasStoreIdPending) {
      throw StoreIdentity.createPendingError();
    }
    if (services.fleet().hasLeft()) {
      throw new RoostException(ErrorCode.STORE_UNAVAILABLE, "This reader has left the fleet");
    }
  }

  private PreparedExpression prepareQuery(ByteBuf input) {
    checkServing();
    return frontEnd.prepareExpression(input).authorizeRead(getPrincipal());
  }

  private Principal getPrincipal() {
    return Objects.requireNonNull(principal);
  }

  private void handleRequest(RequestFrame frame, ByteBuf input, boolean mayQueue) {
    int requestId = frame.getRequestId();
    switch (frame.getType()) {
      case CONTAINS_PART, PEER_MESSAGE, FILL -> getPrincipal().checkPeer();
      case STATUS, TOP -> getPrincipal().checkMonitoring();
      default -> {}
    }
    switch (frame.getType()) {
      case CONTAINS -> hitCount += checks.checkIds(frame, prepareQuery(input), input, mayQueue);
      case CONTAINS_PART -> checks.checkPart(frame, prepareQuery(input));
      case EXPLAIN -> explainId(frame, prepareQuery(input));
      case COUNT -> countRanges(frame, prepareQuery(input));
      case PAGE -> readPage(frame, prepareQuery(input));
      case SPLIT -> splitRange(frame, prepareQuery(input));
      case WARM -> warmOperands(frame, prepareQuery(input));
      case LIST -> {
        checkServing();
        String startAfter = frame.sliceBody().toString(UTF_8);
        replyLater(
            requestId,
            Operation.OTHER,
            services.listNames(
                getPrincipal(), frame.getExpressionText(), startAfter, Expression.MAX_OPERANDS),
            (output, names) -> replies.writeNames(output, requestId, names));
      }
      case TOP ->
          replyLater(
              requestId,
              Operation.OTHER,
              services
                  .top()
                  .getTop(
                      TopSegments.Order.parse(frame.sliceBody().toString(UTF_8)),
                      frame.getTopLimit(),
                      frame.isForwardingAllowed()),
              (output, top) -> replies.writeTop(output, requestId, top));
      case PING -> replies.writeEmpty(connection.getOutput(), requestId);
      case CANCEL -> pendingWork.cancelRequest(requestId);
      case MEMBER_LIST ->
          replies.writeAssignment(
              connection.getOutput(),
              frame,
              services.fleet().getAssignment().getAssignment().selectReadable(getPrincipal()));
      case STATUS ->
          registerReply(
              requestId,
              Connection.NO_DEADLINE,
              Operation.OTHER,
              CompletableFuture.supplyAsync(services.monitor()::getStatus, services.background()),
              (output, status) -> replies.writeStatus(output, requestId, status),
              0);
      case PEER_MESSAGE -> {
        isPeer = true;
        byte[] payload = frame.copyPeerMessage();
        registerReply(
            requestId,
            Connection.NO_DEADLINE,
            Operation.OTHER,
            WarmService.isWarmMessage(payload)
                ? services.warming().handleMessage(readContext(), payload)
                : services.fleet().handlePeerMessage(payload),
            (output, message) -> replies.writePeerMessage(output, requestId, message),
            0);
      }
      case FILL -> getFillSession().handleRequest(requestId, frame.sliceBody());
      case HELLO, REPLY, ERROR ->
          throw Arguments.createError("frame type " + frame.getType() + " is not a request");
    }
  }

  private FillSession getFillSession() {
    if (fillSession == null) {
      fillSession = new FillSession(services.fills(), connection, replies);
    }
    return fillSession;
  }

  ReplyWriter selectWriter(RequestFrame frame) {
    return frame.requestsTags() ? frontEnd.repliesWithTags : replies;
  }

  RequestContext readContext() {
    return frontEnd.frame.readContext(decodeStartNanos, connection.getClientNumber());
  }

  private void explainId(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = selectWriter(frame);
    replyLater(
        requestId,
        Operation.OTHER,
        services
            .checks()
            .explain(readContext(), prepared, frontEnd.readVersions(prepared), frame.getId(0)),
        (output, result) ->
            writer.writeExplain(
                output, requestId, result.versions(), result.member(), result.segmentMembers()));
  }

  private void countRanges(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = selectWriter(frame);
    List<IdRange> ranges = frame.getRanges();
    RequestedVersions versions = frontEnd.readVersions(prepared);
    ScanRunner runner = services.scans();
    ScanRunner.Caller caller = createScanCaller((long) RANGE_BYTES * ranges.size());
    boolean isForwardingAllowed = frame.isForwardingAllowed();
    replyLater(
        requestId,
        Operation.SCAN,
        // Only a peer's part has been admitted already.
        isForwardingAllowed || !getPrincipal().isPeer()
            ? runner.runScan(
                caller,
                prepared.getExpression(),
                versions,
                (scans, query) -> scans.countRanges(query, ranges, isForwardingAllowed))
            : runner.runPart(
                caller,
                prepared.getExpression(),
                versions,
                (scans, query) -> scans.countRanges(query, ranges, false)),
        (output, result) ->
            writer.writeCount(output, requestId, result.versions(), result.value()));
  }

  private void readPage(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = selectWriter(frame);
    IdRange range = frame.getRange();
    int maxIds = frame.getLimit();
    int maxBytes = Math.min(frame.getMaxBytes(), MAX_PAGE_BYTES);
    RequestedVersions versions = frontEnd.readVersions(prepared);
    if (pageWindow == null) {
      pageWindow =
          new PageWindow(
              services.admission().getScanBudgets().unsentPages(),
              connection.getChannel().eventLoop(),
              connection.getChannel()::bytesBeforeWritable);
    }
    PageWindow.Page page = pageWindow.addPage();
    var work =
        services
            .scans()
            .runScan(
                createScanCaller(PAGE_REQUEST_BYTES),
                prepared.getExpression(),
                versions,
                (scans, query) ->
                    page.runScan(() -> scans.readPage(query, range, maxIds, maxBytes)));
    var _ = work.whenComplete((_, _) -> connection.execute(page::end, page::end));
    replyLater(
        requestId,
        Operation.SCAN,
        work,
        (output, result) -> writer.writePage(output, requestId, result.versions(), result.value()));
  }

  @Override
  public void writeDeferredReplies() {
    if (pageWindow != null) {
      pageWindow.advance();
      pageWindow = pageWindow.isEmpty() ? null : pageWindow;
    }
  }

  private void splitRange(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = selectWriter(frame);
    IdRange range = frame.getRange();
    int partCount = frame.getLimit();
    replyLater(
        requestId,
        Operation.SCAN,
        services
            .scans()
            .runScan(
                createScanCaller(0),
                prepared.getExpression(),
                frontEnd.readVersions(prepared),
                (scans, query) -> scans.split(query, range, partCount)),
        (output, result) ->
            writer.writeSplit(output, requestId, result.versions(), result.value()));
  }

  private void warmOperands(RequestFrame frame, PreparedExpression prepared) {
    int requestId = frame.getRequestId();
    ReplyWriter writer = selectWriter(frame);
    replyLater(
        requestId,
        Operation.OTHER,
        services
            .warming()
            .warmOperands(
                readContext(),
                prepared.getExpression(),
                frontEnd.readVersions(prepared),
                frame.getSeconds()),
        (output, result) -> writer.writeWarm(output, requestId, result.versions(), result.value()));
  }

  private ScanRunner.Caller createScanCaller(long argumentBytes) {
    return new ScanRunner.Caller(readContext(), argumentBytes, connection.getChannel().eventLoop());
  }

  /** Replies to the current frame when {@code work} ends, or else at the frame's deadline. */
  <T> void replyLater(
      int requestId,
      Operation operation,
      CompletableFuture<T> work,
      BiConsumer<ByteBuf, T> replyWriter) {
    replyLater(requestId, readContext().deadline(), operation, work, replyWriter);
  }

  <T> void replyLater(
      int requestId,
      Deadline deadline,
      Operation operation,
      CompletableFuture<T> work,
      BiConsumer<ByteBuf, T> replyWriter) {
    if (!frontEnd.pendingReplies.tryAcquire()) {
      work.cancel(false);
      throw Overload.createRefusal(
          "More than " + NativeFrontEnd.MAX_PENDING_REPLIES + " replies are pending");
    }
    pendingWork.addRequest(requestId, work);
    registerReply(requestId, deadline, operation, work, replyWriter, 1);
  }

  /** A control message holds no permit, so that query load cannot get it refused. */
  private <T> void registerReply(
      int requestId,
      Deadline deadline,
      Operation operation,
      CompletableFuture<T> work,
      BiConsumer<ByteBuf, T> replyWriter,
      int permitCount) {
    pendingReplyCount += permitCount;

    long startNanos = decodeStartNanos;
    connection.whenComplete(
        work,
        deadline,
        this::checkStore,
        result -> {
          pendingWork.removeRequest(requestId, work);
          releasePendingReplies(permitCount);
          services.requestMetrics().recordLatency(operation, startNanos, 1);
          replyWriter.accept(connection.getOutput(), result);
        },
        error -> {
          pendingWork.removeRequest(requestId, work);
          releasePendingReplies(permitCount);
          if (!work.isCancelled() || error.equals(Overload.getTimeoutError())) {
            writeError(requestId, error);
          }
        });
  }

  private void releasePendingReplies(int count) {
    pendingReplyCount -= count;
    frontEnd.pendingReplies.release(count);
  }

  void writeError(int requestId, RoostException error) {
    services.requestMetrics().recordError(error);
    replies.writeError(connection.getOutput(), requestId, error);
  }

  /** A peer sends HELLO and its first request in one write. */
  @Override
  public boolean startsWithControlMessage(ByteBuf input) {
    int helloLength = Frames.getFrameLength(input, Frames.MAX_REQUEST_PAYLOAD_LENGTH);
    ByteBuf request = input.duplicate().skipBytes(helloLength);
    // This validates the header. The payload may be incomplete.
    var _ = Frames.getFrameLength(request, Frames.MAX_REQUEST_PAYLOAD_LENGTH);
    return helloLength > 0
        && request.isReadable(Frames.HEADER_LENGTH)
        && Frames.getType(request, request.readerIndex()) == FrameType.PEER_MESSAGE;
  }

  @Override
  public boolean carriesControlMessages() {
    return isPeer;
  }

  @Override
  public boolean isBlocked() {
    return false;
  }

  @Override
  public int getRetainedBytes() {
    return 0;
  }

  @Override
  public void writeFatalError(RoostException error) {
    writeError(0, error);
  }

  @Override
  public void close() {
    releasePendingReplies(pendingReplyCount);
    pendingWork.cancelAllRequests();
  }

  private final class QueuedMisses implements SingleCheckQueue.MissHandler {
    private final ByteBuf input;

    QueuedMisses(ByteBuf input) {
      this.input = input;
    }

    @Override
    public void repeatCheck(int frameOffset) {
      repeatFrame(input, frameOffset);
    }

    @Override
    public void startMergedMisses(
        int frameOffset,
        PreparedExpression prepared,
        ResolvedVersions versions,
        byte[] results,
        int offset) {
      rereadFrame(input, frameOffset);
      frontEnd.frame.validatePayload();
      checks.startMisses(frontEnd.frame, prepared, versions, results, offset);
    }
  }
}
