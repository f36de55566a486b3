package io.roost.writer.service;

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
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.concurrent.ScheduledFuture;
import io.roost.protocol.Arguments;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one request on a virtual thread, then closes. Only the event loop accesses the mutable
 * fields.
 */
final class WriterConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterConnection.class);

  private final Channel channel;
  private final ArrivalSorter.SocketObserver arrivalObserver;
  private final WriterApi api;
  private final Duration readTimeout;
  private final RequestBody body;
  private ScheduledFuture<?> closeTimer;
  private boolean hasRequest;
  private boolean isContinueExpected;
  private boolean isInputFinished;
  private boolean isCallerGone;
  private boolean isResponseSent;

  WriterConnection(
      Channel channel,
      ArrivalSorter.SocketObserver arrivalObserver,
      WriterApi api,
      Duration readTimeout) {
    this.channel = channel;
    this.arrivalObserver = arrivalObserver;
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
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (isInputFinished) {
      return;
    }
    if (message instanceof HttpRequest request) {
      hasRequest = true;
      closeTimer.cancel(false);
      isContinueExpected = HttpUtil.is100ContinueExpected(request);
      api.startRequest(
          request, body, this::checkCaller, response -> runIfOpen(() -> sendResponse(response)));
    }
    if (message.decoderResult().isFailure()) {
      finishInput("the HTTP framing is malformed");
    } else if (message instanceof HttpContent content) {
      isInputFinished = content instanceof LastHttpContent;
      body.appendBytes(ByteBufUtil.getBytes(content.content()));
      if (isInputFinished) {
        arrivalObserver.addRequest(body::completeUpload);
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

  /**
   * Throws if the caller has closed the connection or its half of it. It waits for the event loop,
   * which may not have handled that yet if this process was paused.
   */
  private void checkCaller() {
    if (channel.eventLoop().submit(() -> isCallerGone).syncUninterruptibly().getNow()) {
      throw Arguments.createError(
          "The load was dropped, because it removes ids and its caller closed the connection");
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
    closeIfFinished();
  }

  private void closeIfFinished() {
    if (isInputFinished && (isResponseSent || !hasRequest)) {
      var _ = channel.close();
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
