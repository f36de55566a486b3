package io.roost.reader.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.protocol.RoostException;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.service.ReaderMonitor;
import io.roost.server.HttpResponses;
import io.roost.server.QueryParameters;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP/1.1 connection. It serves one request at a time, so responses are in order. */
final class HttpSession implements Session {
  /** Bounds the rate of new connections while every reader is unready. */
  private static final long MIN_LIFETIME_NANOS = 1_000_000_000;

  private final long startNanos = System.nanoTime();
  private final HttpFrontEnd frontEnd;
  private final Connection connection;
  private @Nullable RequestDecoder decoder;
  private @Nullable Exchange exchange;

  HttpSession(HttpFrontEnd frontEnd, Connection connection) {
    this.frontEnd = frontEnd;
    this.connection = connection;
    ChannelPipeline pipeline = connection.getChannel().pipeline();
    pipeline.addBefore(pipeline.lastContext().name(), "http-encoder", new ResponseEncoder());
  }

  /** Lets the responses of {@link CheckResponseEncoder} pass. */
  private static final class ResponseEncoder extends HttpResponseEncoder {
    @Override
    public boolean acceptOutboundMessage(Object message) throws Exception {
      return !(message instanceof ByteBuf) && super.acceptOutboundMessage(message);
    }
  }

  @Override
  public void decode(ByteBuf input) {
    CheckRequestMatcher matcher = frontEnd.matcher;
    while (canDecode(input)) {
      boolean isRequestStart = decoder == null;
      RequestHead head = isRequestStart ? matcher.matchRequest(input) : null;
      if (head != null) {
        frontEnd.api.handleCheck(matcher, startExchange(head));
        continue;
      }
      int start = input.readerIndex();
      ReceivedRequest request = decodeRequest(input, this::sendContinue);
      if (request == null) {
        return;
      }
      if (isUpgrade(request.head())) {
        switchProtocol();
        return;
      }
      head = new RequestHead(request.head(), frontEnd.services.token());
      if (isRequestStart && !HttpUtil.is100ContinueExpected(request.head())) {
        matcher.recordRequest(input.readerIndex() - start, head);
      }
      frontEnd.api.handleRequest(request, startExchange(head));
    }
  }

  /** A client finds out in valid HTTP whether its URL leads to a reader or to an HTTP proxy. */
  private boolean isUpgrade(HttpRequest request) {
    return request.uri().equals("/readyz")
        && request.headers().contains(HttpHeaderNames.UPGRADE, "roost", true)
        && request.headers().containsValue(HttpHeaderNames.CONNECTION, "upgrade", true)
        && frontEnd.services.monitor().isReady();
  }

  private void switchProtocol() {
    connection.getChannel().pipeline().remove(ResponseEncoder.class);
    ByteBufUtil.writeAscii(
        connection.getOutput(),
        "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: roost\r\n\r\n");
    connection.resetSession();
  }

  /** Answers one liveness probe, because its failure would get a working reader restarted. */
  @Override
  public void decodeOverLimit(ByteBuf input, RoostException refusal) {
    Consumer<HttpRequest> headListener =
        head -> {
          if (!new QueryParameters(head.uri()).getPath().equals("/healthz")) {
            throw refusal;
          }
          HttpUtil.setKeepAlive(head, false);
        };
    ReceivedRequest request = canDecode(input) ? decodeRequest(input, headListener) : null;
    if (request != null) {
      frontEnd.api.handleRequest(
          request, startExchange(new RequestHead(request.head(), frontEnd.services.token())));
    }
  }

  private boolean canDecode(ByteBuf input) {
    if (isBlocked() && input.isReadable()) {
      writeDeferredReplies();
    }
    return !isBlocked() && input.isReadable() && connection.isWritable();
  }

  @Override
  public void writeDeferredReplies() {
    frontEnd.checkEndpoint.answerSingleChecks();
  }

  private @Nullable ReceivedRequest decodeRequest(
      ByteBuf input, Consumer<HttpRequest> headListener) {
    if (decoder == null) {
      decoder = frontEnd.borrowDecoder();
    }
    ReceivedRequest request =
        decoder.decodeRequest(
            connection.getChannel().pipeline().lastContext(), input, headListener);
    if (request != null) {
      frontEnd.returnDecoder(decoder, request);
      decoder = null;
    }
    return request;
  }

  private Exchange startExchange(RequestHead head) {
    long nowNanos = System.nanoTime();
    ReaderMonitor monitor = frontEnd.services.monitor();
    // A load balancer sends the client's next connection to a ready reader.
    boolean isKeepAlive =
        head.isKeepAlive()
            && (monitor.isReady()
                || (!monitor.isDraining() && nowNanos - startNanos < MIN_LIFETIME_NANOS));
    exchange =
        new Exchange(connection, frontEnd, head, isKeepAlive, nowNanos, () -> exchange = null);
    return exchange;
  }

  private void sendContinue(HttpRequest head) {
    if (HttpUtil.is100ContinueExpected(head)) {
      connection.write(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
    }
  }

  @Override
  public boolean isBlocked() {
    return exchange != null;
  }

  @Override
  public int getRetainedBytes() {
    return (decoder == null ? 0 : decoder.getRetainedBytes())
        + (exchange == null ? 0 : exchange.getRetainedBytes());
  }

  @Override
  public void writeFatalError(RoostException error) {
    writeDeferredReplies();
    frontEnd.services.requestMetrics().recordError(error);
    if (exchange == null || !exchange.isStreaming()) {
      FullHttpResponse response = HttpResponses.createError(error);
      HttpUtil.setKeepAlive(response, false);
      connection.write(response);
    }
  }

  @Override
  public void close() {
    writeDeferredReplies();
    if (exchange != null) {
      exchange.releaseResources();
    }
  }
}
