package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.concurrent.ScheduledFuture;
import io.roost.storage.publish.LoadDroppedException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one request on a virtual thread, then closes. Only the event loop accesses the mutable
 * fields.
 */
final class WriterConnection extends SimpleChannelInboundHandler<Object> implements Caller {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterConnection.class);

  private static final Pattern REQUEST_LINE = Pattern.compile("[A-Z]+ /");
  private static final String SURPLUS_REASON =
      "more bytes follow the end of the body; Content-Length must count bytes, not characters";

  private final Channel channel;
  private final WriterApi api;
  private final Duration readTimeout;
  private final RequestBody body;
  private final CompletableFuture<Boolean> interruption = new CompletableFuture<>();

  // A closed channel has none.
  private final InetSocketAddress localAddress;

  private ScheduledFuture<?> closeTimer;
  private boolean hasRequest;
  private boolean isContinueExpected;
  private boolean isInputFinished;
  private boolean isResponseSent;
  private boolean hasSurplus;
  private boolean isPipelined;
  private boolean isCallerGone;

  WriterConnection(Channel channel, WriterApi api, Duration readTimeout) {
    this.channel = channel;
    this.localAddress = (InetSocketAddress) channel.localAddress();
    this.api = api;
    this.readTimeout = readTimeout;
    this.body = new RequestBody(() -> runIfOpen(this::requestBytes), readTimeout);
    this.closeTimer = scheduleClose();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.read();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object input) {
    if (input instanceof ByteBuf surplus) {
      checkSurplus(surplus.toString(ISO_8859_1).strip());
    }
    if (isInputFinished || !(input instanceof HttpObject message)) {
      return;
    }
    if (message instanceof HttpRequest request) {
      hasRequest = true;
      closeTimer.cancel(false);
      isContinueExpected = HttpUtil.is100ContinueExpected(request);
      api.startRequest(request, body, this, response -> runIfOpen(() -> sendResponse(response)));
    }
    if (message.decoderResult().isFailure()) {
      finishInput("the HTTP framing is malformed");
    } else if (message instanceof HttpContent content) {
      isInputFinished = content instanceof LastHttpContent;
      body.appendBytes(ByteBufUtil.getBytes(content.content()));
      if (isInputFinished) {
        if (BodyDigests.hasDigest(((LastHttpContent) content).trailingHeaders())) {
          body.abortUpload("a digest must be sent in a header, not in a trailer");
        }
        // Later bytes reach this handler undecoded.
        context.pipeline().get(HttpServerCodec.class).removeInboundHandler();
        // Unlike execute, schedule lets the loop read surplus bytes first, which fail the body.
        var _ = context.executor().schedule(body::completeUpload, 0, TimeUnit.NANOSECONDS);
        channel.config().setAutoRead(true); // Detects that the caller closes the connection.
      }
      closeIfFinished();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // A TLS client may keep its socket open until its close_notify is answered.
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      finishInput("the upload ended before its last byte");
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeTimer.cancel(false);
    finishInput("the connection closed before the upload's last byte");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    // The message of a TLS failure can contain the request's bytes, and so its token.
    LOGGER.debug("Closing {} after {}", channel.remoteAddress(), failure.getClass().getName());
    var _ = context.close();
  }

  @Override
  public void checkConnection() {
    dropLoadIf(() -> isCallerGone, "its caller closed the connection");
  }

  @Override
  public void checkNoSurplus() {
    dropLoadIf(() -> hasSurplus, SURPLUS_REASON);
  }

  @Override
  public CompletableFuture<?> getInterruption() {
    return interruption;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return localAddress;
  }

  /**
   * Waits for the event loop, which may not have read the socket yet if this process was paused.
   */
  private void dropLoadIf(Callable<Boolean> condition, String reason) {
    if (channel.eventLoop().submit(condition).syncUninterruptibly().getNow()) {
      throw new LoadDroppedException(reason);
    }
  }

  private void runIfOpen(Runnable task) {
    if (channel.isOpen()) {
      channel.eventLoop().execute(task);
    }
  }

  private void requestBytes() {
    if (isContinueExpected) {
      isContinueExpected = false;
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    // A read after the client has shut down its output would close the channel.
    if (!isInputFinished) {
      channel.read();
    }
  }

  private void sendResponse(FullHttpResponse response) {
    isContinueExpected = false;
    HttpUtil.setKeepAlive(response, false);
    // Closing with unread input resets the connection and loses the response, so discard the rest.
    body.abortUpload("the request has been answered");
    if (channel.isActive()) {
      channel.config().setAutoRead(!isInputFinished);
      closeTimer = scheduleClose();
    }
    channel
        .writeAndFlush(response)
        .addListener(_ -> {
          isResponseSent = true;
          closeIfFinished();
        });
  }

  private void finishInput(String reason) {
    if (!isInputFinished) {
      body.abortUpload(reason);
    }
    isInputFinished = true;
    isCallerGone = true;
    interruption.complete(true);
    closeIfFinished();
  }

  private void closeIfFinished() {
    if (isInputFinished && (!hasRequest || isResponseSent)) {
      var _ = channel.close();
    }
  }

  /** A line break or another request after the body cannot be a part of it. */
  private void checkSurplus(String text) {
    isPipelined |= REQUEST_LINE.matcher(text).lookingAt();
    if (!text.isEmpty() && !isPipelined) {
      hasSurplus = true;
      interruption.complete(true);
      body.abortUpload(SURPLUS_REASON);
    }
  }

  private ScheduledFuture<?> scheduleClose() {
    return channel
        .eventLoop()
        .schedule(
            () -> {
              var _ = channel.close();
            },
            readTimeout.toMillis(),
            TimeUnit.MILLISECONDS);
  }
}
