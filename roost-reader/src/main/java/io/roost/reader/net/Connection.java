package io.roost.reader.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
public final class Connection extends ChannelInboundHandlerAdapter {
  /** Decoding pauses while more than this many reply bytes are unsent. */
  static final int MAX_UNSENT_BYTES = 32 << 10;

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final int MIN_OUTPUT_CAPACITY = 64;
  private static final int LINGER_MILLIS = 2000;

  private final SocketChannel channel;
  private final BufferBudget budget;
  private final BacklogShedder shedder;
  private final FlushBatch flushBatch;
  private final Session.Factory sessionFactory;

  private @Nullable RoostException refusal;

  private @Nullable Session session;
  private @Nullable ByteBuf input;
  private @Nullable ByteBuf output;
  private int outputCapacity = MIN_OUTPUT_CAPACITY;
  private boolean isCharged;
  private boolean isProcessingScheduled;
  private boolean isClosing;
  private boolean hasWritten;

  /** Creates a connection. A non-null {@code refusal} is the reply to its first request. */
  Connection(
      SocketChannel channel,
      BufferBudget budget,
      BacklogShedder shedder,
      FlushBatch flushBatch,
      Session.Factory sessionFactory,
      @Nullable RoostException refusal) {
    this.channel = channel;
    this.budget = budget;
    this.shedder = shedder;
    this.flushBatch = flushBatch;
    this.sessionFactory = sessionFactory;
    this.refusal = refusal;
  }

  public Channel getChannel() {
    return channel;
  }

  /** Returns the buffer to append replies to. It is sent at the end of the current event. */
  public ByteBuf getOutput() {
    if (output == null) {
      // Thousands of connections can hold a late reply at once, so those start small.
      output = channel.alloc().ioBuffer(input == null ? MIN_OUTPUT_CAPACITY : outputCapacity);
    }
    return output;
  }

  /** Passes a message to the pipeline's encoder. It is sent at the end of the current event. */
  public void write(Object message) {
    hasWritten = true;
    var _ = channel.write(message, channel.voidPromise());
  }

  /** Returns whether the session may produce more replies. */
  public boolean isWritable() {
    return !isClosing
        && (output == null || output.writerIndex() < MAX_UNSENT_BYTES)
        && channel.isWritable();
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
          scheduleProcessing();
        });
  }

  /**
   * Passes the outcome of {@code future} to one of the callbacks on the event loop. A future that
   * is already done is handled at once, so that a flood of refusals queues nothing.
   */
  public <T> void whenComplete(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<RoostException> onFailure) {
    Runnable callback =
        () -> {
          switch (future.state()) {
            case SUCCESS -> onSuccess.accept(future.resultNow());
            case FAILED -> onFailure.accept(RoostException.from(future.exceptionNow()));
            case CANCELLED, RUNNING ->
                onFailure.accept(
                    new RoostException(ErrorCode.OVERLOADED, "The request was cancelled"));
          }
        };
    if (future.isDone()) {
      callback.run();
    } else {
      var _ =
          future.handle((_, _) -> {
            execute(callback, () -> {});
            return true;
          });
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
    isClosing = true;
    var _ =
        channel
            .writeAndFlush(Unpooled.EMPTY_BUFFER)
            .addListener(_ -> {
              var _ = channel.shutdownOutput();
              closeAfter(LINGER_MILLIS);
            });
  }

  void closeAfter(long delayMillis) {
    var _ =
        channel
            .eventLoop()
            .schedule(() -> channel.close().isDone(), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Sends {@code error} if the socket accepts it at once, and closes. */
  void abort(RoostException error) {
    try {
      failSession(error);
    } finally {
      // channelInactive comes only after the current round, which may evict thousands more.
      releaseSession();
      var _ = channel.close();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf received = (ByteBuf) message;
    if (refusal == null && !isClosing) {
      refusal = shedder.checkRead(received.readableBytes());
    }
    if (input == null) {
      input = received;
    } else {
      try {
        input.writeBytes(received);
      } finally {
        received.release();
      }
    }
    decodeInput();
    if (input == null
        && !hasWritten
        && (output == null || output.writerIndex() <= FlushBatch.MAX_REPLY_BYTES)) {
      flushBatch.addConnection(this);
    } else {
      finishEvent();
    }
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
    if (session != null) {
      session.close();
      session = null;
    }
    retainUndecodedInput();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    handleFailure(failure);
  }

  /** Closes the connection without sending further replies. */
  public void handleFailure(Throwable failure) {
    if (failure instanceof IOException || failure instanceof DecoderException) {
      LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), failure);
    } else if (!isClosing) {
      LOGGER.warn("Closing the connection from {}", channel.remoteAddress(), failure);
    }
    isClosing = true;
    var _ = channel.close();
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
    if (input != null && input.isReadable() && isWritable()) {
      decode(input);
    }
    retainUndecodedInput();
  }

  private void finishEvent() {
    if (session != null) {
      session.writeDeferredReplies();
    }
    boolean wasOutputFull = !isWritable();
    writeOutput();
    boolean madeProgress = hasWritten;
    if (hasWritten) {
      hasWritten = false;
      channel.flush();
    }
    boolean hasBacklog =
        input != null && (wasOutputFull || (session != null && session.isBlocked()));
    if (channel.config().isAutoRead() == hasBacklog) {
      channel.config().setAutoRead(!hasBacklog);
    }
    if (input != null && wasOutputFull && isWritable()) {
      scheduleProcessing();
    }
    updateCharge(madeProgress);
  }

  private void decode(ByteBuf bytes) {
    if (session == null) {
      session = sessionFactory.createSession(this, bytes);
    }
    if (refusal != null) {
      failSession(refusal);
      return;
    }
    try {
      session.decode(bytes);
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

  /** Moves a remainder to a buffer of its own size, so that it does not pin a large read buffer. */
  private void retainUndecodedInput() {
    ByteBuf current = input;
    if (current == null) {
      return;
    }
    int remainingBytes = isClosing ? 0 : current.readableBytes();
    if (remainingBytes == 0) {
      input = null;
      current.release();
    } else if (remainingBytes < current.capacity() / 2) {
      input = channel.alloc().ioBuffer(remainingBytes).writeBytes(current);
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
    } else {
      outputCapacity = Math.min(replies.writerIndex() + MIN_OUTPUT_CAPACITY, 4096);
      write(replies);
    }
  }

  private void updateCharge(boolean madeProgress) {
    ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
    long byteCount = 0;
    if (unsent != null) {
      // The second term covers the unused capacity of buffers that grew by doubling.
      long unsentBytes = unsent.totalPendingWriteBytes();
      byteCount =
          unsentBytes
              + Math.min(unsentBytes, 8 * MAX_UNSENT_BYTES)
              + (input == null ? 0 : input.capacity())
              + (session == null ? 0 : session.getRetainedBytes());
      if (madeProgress && !unsent.isEmpty()) {
        var _ = channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> scheduleProcessing());
      }
    }
    if (byteCount > 0 || isCharged) {
      isCharged = byteCount > 0;
      budget.setCharge(this, byteCount, madeProgress);
    }
  }
}
