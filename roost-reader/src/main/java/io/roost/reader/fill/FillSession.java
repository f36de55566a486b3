package io.roost.reader.fill;

import io.netty.buffer.ByteBuf;
import io.roost.bitmap.Page;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.query.admission.Overload;
import io.roost.reader.net.Connection;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the FILL frames of one connection. Confined to its event loop, except where stated.
 *
 * <p>Invariant: the replies that are being built or are unsent have at most the length of one long
 * reply, which is all that a slow peer holds. Short replies overlap, because each passes through
 * three threads. The event loop only writes them; the worker copies and decodes the pages.
 */
public final class FillSession {
  /** Bounds one write on an event loop that also answers checks. A directory may be longer. */
  static final int MAX_REPLY_LENGTH = 4 * Page.MAX_LENGTH;

  private record ReadyRequest(int requestId, RangeRequest prefix) {
    int getChargedBytes() {
      return Math.clamp(prefix.getLength(), MAX_REPLY_LENGTH / 32, MAX_REPLY_LENGTH);
    }
  }

  private final PeerFills fills;
  private final Connection connection;
  private final ReplyWriter replies;
  private Queue<ReadyRequest> readyRequests = new ArrayDeque<>(0);
  private int sendingBytes;
  private int pendingCount;

  public FillSession(PeerFills fills, Connection connection, ReplyWriter replies) {
    this.fills = fills;
    this.connection = connection;
    this.replies = replies;
    var _ = connection.getChannel().closeFuture().addListener(_ -> releaseRequests(pendingCount));
  }

  /** Starts to answer a frame, or throws a {@link RoostException} that refuses it. */
  public void handleRequest(int requestId, ByteBuf payload) {
    FillRequest request = FillRequest.readFrom(payload);
    if (!fills.pendingRequests.tryAcquire()) {
      throw Overload.createRefusal(
          "More than " + PeerFills.MAX_PENDING_REQUESTS + " fills are pending");
    }
    pendingCount++;
    connection.whenComplete(
        CompletableFuture.completedFuture(request.range())
            .thenComposeAsync(range -> fills.prepareBytes(range, request.mayLoad()), fills.worker)
            .thenApply(
                _ -> new ReadyRequest(requestId, request.range().getPrefix(MAX_REPLY_LENGTH))),
        () -> {}, // A fill names its object, whichever store that is in.
        ready -> {
          readyRequests.add(ready);
          startReplies();
        },
        error -> refuseRequest(requestId, error));
  }

  private void startReplies() {
    while (connection.getChannel().isActive()
        && !readyRequests.isEmpty()
        && sendingBytes + readyRequests.element().getChargedBytes() <= MAX_REPLY_LENGTH) {
      ReadyRequest next = readyRequests.remove();
      sendingBytes += next.getChargedBytes();
      fills.worker.execute(() -> {
        var _ =
            fills.server.runWithDiskBytes(
                next.prefix,
                () -> {
                  buildReply(next);
                  return next;
                });
      });
    }
    if (sendingBytes == 0) {
      // A deque never shrinks, and no budget covers an idle connection.
      readyRequests = new ArrayDeque<>(0);
    }
  }

  private void finishReply(ReadyRequest request) {
    sendingBytes -= request.getChargedBytes();
    startReplies();
  }

  /** Runs on the worker. */
  private void buildReply(ReadyRequest request) {
    try {
      fills.queuedReplyBytes.acquire(request.getChargedBytes());
    } catch (InterruptedException _) {
      return; // The reader is closing.
    }
    try {
      ByteBuf reply = encodeReply(request);
      connection.execute(
          () -> {
            fills.queuedReplyBytes.release(request.getChargedBytes());
            releaseRequests(1);
            var _ =
                connection.getChannel().writeAndFlush(reply).addListener(_ -> finishReply(request));
          },
          () -> {
            fills.queuedReplyBytes.release(request.getChargedBytes());
            reply.release();
          });
    } catch (RuntimeException | OutOfMemoryError failure) {
      fills.queuedReplyBytes.release(request.getChargedBytes());
      connection.execute(
          () -> {
            refuseRequest(request.requestId, RoostException.from(failure));
            finishReply(request);
          },
          () -> {});
    }
  }

  private ByteBuf encodeReply(ReadyRequest request) {
    int maxLength = request.prefix.getLength();
    ByteBuf reply = connection.getChannel().alloc().ioBuffer(Frames.HEADER_LENGTH + maxLength);
    try {
      replies.writeFill(
          reply,
          request.requestId,
          output -> {
            int offset = output.writerIndex();
            int length =
                fills.server.copyPrefix(
                    request.prefix, MemorySegment.ofBuffer(output.nioBuffer(offset, maxLength)));
            output.writerIndex(offset + length);
            fills.sentBytes.add(length);
          });
      return reply.retain();
    } finally {
      reply.release();
    }
  }

  private void refuseRequest(int requestId, RoostException error) {
    releaseRequests(1);
    replies.writeError(connection.getOutput(), requestId, error);
  }

  private void releaseRequests(int count) {
    pendingCount -= count;
    fills.pendingRequests.release(count);
  }
}
