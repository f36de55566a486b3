package io.roost.writer.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.protocol.RoostException;
import io.roost.server.ConnectionLimiter;
import io.roost.server.HttpResponses;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers one request on a connection over the limit, and starts no load. Event loop only. */
final class ExcessConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final long UPLOAD_CHECK_INTERVAL_MILLIS = 100;

  private final Channel channel;
  private final WriterMetrics metrics;
  private final ConnectionLimiter limiter;
  private final RoostException refusal;
  private final Duration readTimeout;
  private @Nullable ChannelFuture responseWrite;
  private long lastReadNanos;
  private boolean hasRequest;

  ExcessConnection(
      Channel channel,
      WriterMetrics metrics,
      ConnectionLimiter limiter,
      RoostException refusal,
      Duration readTimeout) {
    this.channel = channel;
    this.metrics = metrics;
    this.limiter = limiter;
    this.refusal = refusal;
    this.readTimeout = readTimeout;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel.config().setAutoRead(true);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    lastReadNanos = System.nanoTime();
    if (message instanceof HttpRequest request) {
      hasRequest = true;
      var _ = sendResponseOnce(request);
    }
    if (message instanceof LastHttpContent) {
      var _ = sendResponseOnce(null).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      var _ = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    var _ = channel.close();
  }

  /**
   * Sends the refusal and closes. Closing would reset an upload whose caller has not read the
   * response yet, so an upload is discarded for as long as no other connection needs its slot.
   */
  void refuseAfter(long delayMillis) {
    Runnable task =
        () -> {
          if (!channel.isOpen()) {
            return;
          }
          boolean isUploading =
              hasRequest && System.nanoTime() - lastReadNanos < readTimeout.toNanos();
          if (isUploading && !limiter.isSlotNeeded()) {
            refuseAfter(UPLOAD_CHECK_INTERVAL_MILLIS);
          } else {
            var _ = sendResponseOnce(null);
            var _ = channel.close();
          }
        };
    var _ = channel.eventLoop().schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  private ChannelFuture sendResponseOnce(@Nullable HttpRequest request) {
    if (responseWrite == null) {
      FullHttpResponse response = createResponse(request);
      HttpUtil.setKeepAlive(response, false);
      responseWrite = channel.writeAndFlush(response);
    }
    return responseWrite;
  }

  /** Answers a liveness probe, and refuses any other or an incomplete request. */
  private FullHttpResponse createResponse(@Nullable HttpRequest request) {
    if (request != null
        && List.of(HttpMethod.GET, HttpMethod.HEAD).contains(request.method())
        && new QueryStringDecoder(request.uri()).rawPath().equals("/healthz")) {
      return HttpResponses.createJson(json -> json.writeStringProperty("status", "alive"));
    }
    metrics.errors.labelValues(refusal.getCode().getWireName()).inc();
    return HttpResponses.createError(refusal);
  }
}
