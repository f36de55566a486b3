package io.roost.reader.net;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.roost.protocol.Deadline;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Overload;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The buffers and flow control of one client connection.
 *
 * <p>Invariant: an idle connection holds no buffer, and whatever a connection holds at the end of
 * an event is charged to its event loop's {@link BufferBudget}. Every event ends in {@link
 * #processInput}, which decodes what it can, flushes once, and stops reading from the socket while
 * undecoded requests wait. A client that sends faster than it is served therefore queues in TCP.
 * After a read, {@link FlushBatch} may delay that until the end of the event loop's round. Only
 * {@link #execute} may be called off the event loop.
 */
public final class Connection extends ChannelInboundHandlerAdapter
    implements BufferBudget.Owner, BacklogShedder.Pausable {
  /** The deadline of work that ends only with its outcome or with the connection. */
  public static final Deadline NO_DEADLINE = Deadline.createUnlimited(System.nanoTime());

  /**
   * The timeout of a check whose protocol names none: the default read timeout of nginx and of
   * AWS's load balancers.
   */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  /** Decoding pauses while more than this many reply bytes are unsent. */
  static final int MAX_UNSENT_BYTES = 32 << 10;

  private static final int MIN_OUTPUT_CAPACITY = 64;
  private static final int LARGE_REQUEST_BYTES = 8 << 10;
  private static final int LINGER_MILLIS = 2000;

  /**
   * After a stall of this length, replies go to a {@link ReplyBacklog} if the session needs one.
   */
  private static final int WRITE_STALL_SECONDS = 2;

  /** Unsent replies hold memory, so a client that accepts none for this long is disconnected. */
  private static final int WRITE_TIMEOUT_SECONDS = 60;

  private final SocketChannel channel;
  private final @Nullable TlsHandler tls;
  private final EventLoopState shared;

  private final Semaphore excessPeerPermits;
  private boolean isOverLimit;
  private @Nullable RoostException refusal;
  private @Nullable WriteStallTimer stallTimer;
  private @Nullable ReplyBacklog replyBacklog;
  private boolean closesAfterReplyBacklog;

  private @Nullable Session session;
  private @Nullable ByteBuf input;
  private @Nullable ByteBuf output;
  private int outputCapacity = MIN_OUTPUT_CAPACITY;
  private boolean isCharged;
  private boolean isBusy;
  private boolean isProcessingScheduled;
  private boolean isClosing;
  private boolean hasWritten;
  private boolean isResetOnClose;
  private boolean isReceivingLargeRequest;
  private boolean isPaused;

  /**
   * Creates a connection. A non-null {@code refusal} is the reply to its first request, unless that
   * is a control message and one of {@code excessPeerPermits} is free.
   */
  Connection(
      SocketChannel channel,
      @Nullable TlsHandler tls,
      EventLoopState shared,
      @Nullable RoostException refusal,
      Semaphore excessPeerPermits) {
    this.channel = channel;
    this.tls = tls;
    this.shared = shared;
    this.refusal = refusal;
    this.excessPeerPermits = excessPeerPermits;
    this.isOverLimit = refusal != null;
  }

  public Channel getChannel() {
    return channel;
  }

  /** Returns the negative number that stands for this connection in a request's context. */
  public int getClientNumber() {
    return System.identityHashCode(this) | Integer.MIN_VALUE;
  }

  /** Returns the buffer to append replies to. It is sent at the end of the current event. */
  public ByteBuf getOutput() {
    if (output == null) {
      // Thousands of connections can hold a late reply at once, so those start small.
      output = channel.alloc().ioBuffer(input == null ? MIN_OUTPUT_CAPACITY : outputCapacity);
    }
    return output;
  }

  /** Passes a message to the pipeline's encoder, after the replies in {@link #getOutput}. */
  public void write(Object message) {
    writeOutput();
    hasWritten = true;
    var _ = channel.write(message, channel.voidPromise());
  }

  /** Lets the next input choose the protocol again. The session has no request in flight. */
  public void resetSession() {
    session = null;
    scheduleProcessing();
  }

  /** Returns whether the session may produce more replies. */
  public boolean isWritable() {
    return !isClosing
        && (output == null || output.writerIndex() < MAX_UNSENT_BYTES)
        && (replyBacklog == null
            ? channel.isWritable()
            : replyBacklog.hasCapacity() && shared.budget().isMostlyFree());
  }

  /**
   * Runs {@code task} on the event loop, then sends its replies and resumes decoding. A closed
   * connection runs {@code onClosed} instead.
   */
  public void execute(Runnable task, Runnable onClosed) {
    channel
        .eventLoop()
        .execute(() -> {
          try {
            (isClosing || !channel.isActive() ? onClosed : task).run();
          } catch (RuntimeException | OutOfMemoryError failure) {
            handleFailure(failure);
          }
          if (hasLargeOutput()) {
            // The queued tasks could otherwise all allocate their replies before any is charged.
            resumeProcessing();
          } else {
            scheduleProcessing();
          }
        });
  }

  /**
   * Passes the outcome of {@code future} to one of the callbacks on the event loop. A future that
   * is already done is handled at once, so that a flood of refusals queues nothing.
   *
   * @param deadline when {@code future} is cancelled, and {@code onFailure} gets {@link
   *     Overload#getTimeoutError}
   * @param storeCheck throws if the outcome may come from another store than the client's
   */
  public <T> void whenComplete(
      CompletableFuture<T> future,
      Deadline deadline,
      Runnable storeCheck,
      Consumer<T> onSuccess,
      Consumer<RoostException> onFailure) {
    if (future.isDone()) {
      deliverOutcome(future, storeCheck, onSuccess, onFailure);
      return;
    }
    DeadlineMonitor.Entry entry = shared.deadlines().addRequest(future, deadline);
    Runnable callback =
        () -> {
          entry.remove();
          if (entry.hasTimedOut() && future.isCancelled()) {
            onFailure.accept(Overload.getTimeoutError());
          } else {
            deliverOutcome(future, storeCheck, onSuccess, onFailure);
          }
        };
    var _ =
        future.handle((_, _) -> {
          execute(callback, entry::remove);
          return true;
        });
  }

  /** As above, without a deadline. */
  public <T> void whenComplete(
      CompletableFuture<T> future,
      Runnable storeCheck,
      Consumer<T> onSuccess,
      Consumer<RoostException> onFailure) {
    whenComplete(future, NO_DEADLINE, storeCheck, onSuccess, onFailure);
  }

  private static <T> void deliverOutcome(
      CompletableFuture<T> future,
      Runnable storeCheck,
      Consumer<T> onSuccess,
      Consumer<RoostException> onFailure) {
    try {
      storeCheck.run();
    } catch (RoostException otherStore) {
      onFailure.accept(otherStore);
      return;
    }
    switch (future.state()) {
      case SUCCESS -> onSuccess.accept(future.resultNow());
      case FAILED -> onFailure.accept(RoostException.from(future.exceptionNow()));
      case CANCELLED, RUNNING ->
          onFailure.accept(Overload.createRefusal("The request was cancelled"));
    }
  }

  /**
   * Sends the replies written so far and then closes. Input is discarded for a short time first,
   * because closing with unread input resets the connection and can destroy those replies.
   */
  public void closeAfterFlush() {
    if (isClosing) {
      return;
    }
    writeOutput();
    // No later reply may follow a fatal error, which takes the position of an unanswered request.
    isClosing = true;
    closesAfterReplyBacklog = replyBacklog != null;
    if (!closesAfterReplyBacklog) {
      flushAndClose();
    }
  }

  private void flushAndClose() {
    var flushed = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
    var _ =
        (tls == null ? flushed : tls.closeOutbound())
            .addListener(outcome -> {
              var _ = channel.shutdownOutput();
              if (outcome.isSuccess()) {
                removeTlsHandler();
              }
              closeAfter(LINGER_MILLIS);
            });
  }

  /** Releases a partial record. Input that is discarded needs no decryption. */
  private void removeTlsHandler() {
    if (tls != null && channel.pipeline().context(tls) != null) {
      tls.resetRetainedBytes();
      channel.pipeline().remove(tls);
    }
  }

  /** Closes a connection over the limit, after refusing the request that it may have begun. */
  void refuseAfter(long delayMillis) {
    Runnable task =
        () -> {
          if (!isOverLimit) {
            return;
          }
          try {
            failSession(requireNonNull(refusal));
          } finally {
            var _ = channel.close();
          }
        };
    var _ = channel.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void closeAfter(long delayMillis) {
    var _ =
        channel
            .eventLoop()
            .schedule(() -> channel.close().isDone(), delayMillis, TimeUnit.MILLISECONDS);
  }

  @Override
  public long evict(RoostException error) {
    isReceivingLargeRequest = false;
    try {
      if (refusePartialRequest(error)) {
        retainUndecodedInput();
        flushReplies();
        return getRetainedBytes();
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      handleFailure(failure);
    }
    abort(error);
    return 0;
  }

  /** Sends {@code error} if the socket accepts it at once, and releases all buffers. */
  private void abort(RoostException error) {
    try {
      failSession(error);
    } catch (RuntimeException | OutOfMemoryError failure) {
      shared.failureLog().logFailure(channel.remoteAddress(), failure);
    }
    // channelInactive comes only after the current round, which may evict thousands more.
    releaseSession();
    if (channel.isActive() && !channel.isOutputShutdown()) {
      // This bypasses tls, which would retain its buffers until the client accepts its alert.
      var _ = channel.pipeline().firstContext().close();
    }
    removeTlsHandler();
  }

  private boolean refusePartialRequest(RoostException error) {
    try {
      return input != null && isWritable() && getSession(input).refusePartialRequest(input, error);
    } catch (RoostException _) {
      return false; // The framing is broken, so the connection must close.
    }
  }

  @Override
  public boolean isReceivingLargeRequest() {
    return isReceivingLargeRequest;
  }

  int getMissingRecordBytes() {
    return tls == null ? 0 : tls.getMissingRecordBytes();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    isReceivingLargeRequest = false;
    if (tls != null) {
      tls.resetRetainedBytes();
    }
    if (isClosing) {
      received.release();
      return;
    }
    try {
      processRead(received);
    } catch (OutOfMemoryError failure) {
      handleFailure(failure);
    }
  }

  /** A partial record or a handshake message causes no {@link #channelRead}. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (tls != null && (isCharged || tls.getRetainedBytes() > 0) && !channel.isOutputShutdown()) {
      updateCharge(getRetainedBytes(), false);
    }
  }

  private void processRead(ByteBuf received) {
    boolean isRequestInProgress =
        (input != null && input.isReadable(LARGE_REQUEST_BYTES))
            || (session != null && session.isSkippingRequest());
    boolean isExempt = refusal != null || (session != null && session.carriesControlMessages());
    int byteCount =
        isExempt ? 0 : received.readableBytes() + (input == null ? 0 : input.readableBytes());
    RoostException overload = shared.shedder().checkRead(byteCount, !isRequestInProgress);
    if (input == null) {
      input = received;
    } else {
      try {
        input.writeBytes(received);
      } finally {
        received.release();
      }
    }
    if (overload != null && !refusePartialRequest(overload)) {
      refusal = overload;
    }
    decodeInput();
    int decodedBytes = byteCount - (input == null ? 0 : input.readableBytes());
    isPaused = isPaused || shared.shedder().tryPause(decodedBytes, this);
    if (input == null && !hasWritten && !hasLargeOutput() && !hasLargeSession()) {
      shared.flushBatch().addConnection(this);
    } else {
      finishEvent();
    }
  }

  @Override
  public void endPause() {
    isPaused = false;
    resumeProcessing();
  }

  private boolean hasLargeOutput() {
    return output != null && output.writerIndex() > FlushBatch.MAX_REPLY_BYTES;
  }

  private boolean hasLargeSession() {
    return session != null && session.getRetainedBytes() >= LARGE_REQUEST_BYTES;
  }

  /** The end of input can arrive with the last request, whose reply is then not yet sent. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      resumeProcessing();
      var _ = channel.close();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduleProcessing();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    releaseSession();
    processInput();
  }

  private void releaseSession() {
    isClosing = true;
    replyBacklog = null;
    if (session != null) {
      session.close();
      session = null;
    }
    retainUndecodedInput();
  }

  /** Sends no refusal, because the pipeline may have lost a part of a reply. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    shared.failureLog().logFailure(channel.remoteAddress(), failure);
    isClosing = true;
    replyBacklog = null;
    var _ = channel.close();
  }

  /**
   * Discards the replies in {@link #getOutput}, which may end in a partial one, and closes the
   * connection. The client gets a refusal if {@code failure} is a failed allocation.
   */
  public void handleFailure(Throwable failure) {
    if (replyBacklog != null) {
      // The backlog may have lost a block, so nothing more may be sent.
      exceptionCaught(channel.pipeline().context(this), failure);
    }
    if (isClosing) {
      return;
    }
    shared.failureLog().logFailure(channel.remoteAddress(), failure);
    isClosing = true;
    if (failure instanceof OutOfMemoryError) {
      // A session may still be using the buffers.
      channel.eventLoop().execute(() -> refuseAfterFailedAllocation(failure));
    } else {
      var _ = channel.close();
    }
  }

  private void refuseAfterFailedAllocation(Throwable failure) {
    resumeProcessing();
    isClosing = !channel.isActive();
    abort(Overload.createRefusal("Connection buffers are full: " + failure.getMessage()));
  }

  private void scheduleProcessing() {
    if (isProcessingScheduled) {
      return;
    }
    isProcessingScheduled = true;
    channel
        .eventLoop()
        .execute(() -> {
          isProcessingScheduled = false;
          resumeProcessing();
        });
  }

  /** Runs {@link #processInput} outside this connection's events. */
  void resumeProcessing() {
    try {
      processInput();
    } catch (RuntimeException | OutOfMemoryError failure) {
      handleFailure(failure);
    }
  }

  private void processInput() {
    decodeInput();
    finishEvent();
  }

  private void decodeInput() {
    if (input != null && input.isReadable() && (isWritable() || isRefusingBacklog())) {
      decode(input);
    }
    retainUndecodedInput();
  }

  private boolean isRefusingBacklog() {
    return !isClosing && session != null && session.isRefusingBacklog();
  }

  private void finishEvent() {
    boolean madeProgress = flushReplies();
    long retainedBytes = getRetainedBytes();
    isReceivingLargeRequest = !madeProgress && retainedBytes >= LARGE_REQUEST_BYTES;
    updateCharge(retainedBytes, madeProgress);
  }

  /** Returns whether there were any replies. */
  private boolean flushReplies() {
    if (session != null) {
      session.writeDeferredReplies();
    }
    boolean wasOutputFull = !isWritable();
    writeOutput();
    writeReplyBacklog();
    boolean madeProgress = hasWritten;
    if (hasWritten) {
      hasWritten = false;
      if (session != null && session.hasClientsThatKeepPartialReplies()) {
        // Any write may be partial, and the process may be killed before it learns that.
        setResetOnClose(true);
      }
      channel.flush();
      if (hasUnsentReplies()) {
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> handleRepliesSent());
      }
    }
    updateStallTimer();
    boolean hasBacklog =
        isPaused
            || (input != null
                && !isRefusingBacklog()
                && (wasOutputFull || (session != null && session.isBlocked())));
    if (channel.config().isAutoRead() == hasBacklog) {
      channel.config().setAutoRead(!hasBacklog);
    }
    if ((input != null || isRefusingBacklog()) && wasOutputFull && isWritable()) {
      scheduleProcessing();
    }
    return madeProgress;
  }

  private void writeReplyBacklog() {
    while (replyBacklog != null
        && (!isClosing || closesAfterReplyBacklog)
        && channel.isWritable()) {
      if (replyBacklog.isEmpty()) {
        replyBacklog = null;
        if (closesAfterReplyBacklog) {
          flushAndClose();
        }
      } else if (!replyBacklog.mayStartWithAnswers()
          || requireNonNull(session).canSendDelayedReplies()) {
        write(Unpooled.wrappedBuffer(replyBacklog.removeReplies()));
      } else {
        return;
      }
    }
  }

  private boolean hasUnsentReplies() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    return unsent != null && (!unsent.isEmpty() || replyBacklog != null);
  }

  private void handleRepliesSent() {
    if (stallTimer != null) {
      stallTimer.recordProgress();
    }
    scheduleProcessing();
  }

  private void updateStallTimer() {
    setResetOnClose(hasUnsentReplies());
    if (stallTimer == null && hasUnsentReplies()) {
      stallTimer = new WriteStallTimer(channel, this::checkWriteStall);
    } else if (stallTimer != null && !hasUnsentReplies()) {
      stallTimer.cancelTicks();
      stallTimer = null;
    }
  }

  /**
   * While the socket holds only a part of a reply, any close must be a reset, also that of a killed
   * process. After an orderly close, Lettuce resends the command and joins the two replies.
   */
  private void setResetOnClose(boolean isEnabled) {
    if (isResetOnClose != isEnabled && channel.isActive()) {
      isResetOnClose = isEnabled;
      channel.config().setSoLinger(isEnabled ? 0 : -1);
    }
  }

  private void checkWriteStall(long stallSeconds) {
    if (input != null && session != null) {
      if (stallSeconds >= WRITE_TIMEOUT_SECONDS) {
        session.handleWriteStall();
      } else if (stallSeconds >= WRITE_STALL_SECONDS
          && replyBacklog == null
          && session.needsReplyBacklog()) {
        replyBacklog = new ReplyBacklog();
      }
    }
    // A client whose requests are being refused needs time to finish sending them.
    if (hasUnsentReplies()
        && stallSeconds >= WRITE_TIMEOUT_SECONDS * (isRefusingBacklog() ? 2L : 1L)) {
      var _ = channel.close();
    } else {
      resumeProcessing();
    }
  }

  private Session getSession(ByteBuf bytes) {
    if (session == null) {
      session = shared.sessions().createSession(this, bytes);
    }
    return session;
  }

  private void decode(ByteBuf bytes) {
    Session current = getSession(bytes);
    try {
      // Clients must not keep a reader from joining, or the fleet from reaching a new planner.
      if (isOverLimit
          && current.startsWithControlMessage(bytes)
          && excessPeerPermits.tryAcquire()) {
        var _ = channel.closeFuture().addListener(_ -> excessPeerPermits.release());
        isOverLimit = false;
        refusal = null;
      }
      if (refusal == null) {
        current.decode(bytes);
      } else if (isOverLimit) {
        current.decodeOverLimit(bytes, refusal);
      } else {
        failSession(refusal);
      }
    } catch (RoostException error) {
      failSession(error);
    }
  }

  private void failSession(RoostException error) {
    if (session != null && !isClosing) {
      session.writeFatalError(error);
    }
    closeAfterFlush();
  }

  /**
   * Moves a remainder to a buffer of its own size, so that it does not pin a large read buffer. A
   * large one leaves the pool, which it would fragment as it grows.
   */
  private void retainUndecodedInput() {
    ByteBuf current = input;
    if (current == null) {
      return;
    }
    int remainingBytes = isClosing ? 0 : current.readableBytes();
    boolean isLarge = remainingBytes >= LARGE_REQUEST_BYTES;
    if (remainingBytes == 0) {
      input = null;
      current.release();
    } else if (remainingBytes < current.capacity() / 2
        || (isLarge && current.alloc().isDirectBufferPooled())) {
      ByteBufAllocator allocator = isLarge ? UnpooledByteBufAllocator.DEFAULT : channel.alloc();
      input = allocator.ioBuffer(remainingBytes).writeBytes(current);
      current.release();
    }
  }

  private void writeOutput() {
    ByteBuf replies = output;
    if (replies == null) {
      return;
    }
    output = null;
    if (isClosing) {
      replies.release();
    } else if (replyBacklog != null) {
      // A session that may send no delayed answer produces only refusals.
      replyBacklog.addReplies(replies, requireNonNull(session).canSendDelayedReplies());
    } else {
      outputCapacity = Math.min(replies.writerIndex() + MIN_OUTPUT_CAPACITY, 4096);
      write(replies);
    }
  }

  @Override
  public long getRetainedBytes() {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    if (unsent == null) {
      return 0;
    }
    // The second term covers the unused capacity of buffers that grew by doubling.
    long unsentBytes = unsent.totalPendingWriteBytes();
    return unsentBytes
        + Math.min(unsentBytes, 8 * MAX_UNSENT_BYTES)
        + (input == null ? 0 : input.capacity())
        + (replyBacklog == null ? 0 : replyBacklog.getRetainedBytes())
        + (session == null ? 0 : session.getRetainedBytes())
        + (tls == null ? 0 : tls.getRetainedBytes());
  }

  private void updateCharge(long byteCount, boolean madeProgress) {
    if (isBusy != (byteCount > 0 || (session != null && session.isBlocked()))) {
      isBusy = !isBusy;
      shared.busyConnectionCount().addAndGet(isBusy ? 1 : -1);
    }
    if (byteCount > 0 || isCharged) {
      isCharged = byteCount > 0;
      shared.budget().setCharge(this, byteCount, madeProgress);
    }
  }
}
