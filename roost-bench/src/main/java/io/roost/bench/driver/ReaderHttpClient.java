package io.roost.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.Future;
import io.roost.bench.workload.Query;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * Sends HTTP requests to readers without blocking. A connection carries one request at a time, so
 * that a miss delays no other request. Nothing is retried, and no last-seen version is passed.
 */
public final class ReaderHttpClient implements AutoCloseable {
  private static final int MAX_EVENT_LOOP_COUNT = 4;
  private static final int MAX_CONNECTIONS_PER_READER = 256;
  private static final int MAX_QUEUED_REQUESTS_PER_READER = 2_048;
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int TIMEOUT_SECONDS = 5;
  private static final String CHECK_PATH = "/v1/contains";
  private static final JsonMapper JSON = new JsonMapper();

  private record SingleReply(boolean member, Map<String, Long> versions) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record BatchReply(boolean[] members, Map<String, Long> versions) {}

  private final @Nullable String token;
  private final Map<HostPort, ChannelPool> pools = new ConcurrentHashMap<>();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.min(MAX_EVENT_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
          NioIoHandler.newFactory());

  public ReaderHttpClient(@Nullable String token) {
    this.token = token;
  }

  public CompletableFuture<CheckAnswer> sendCheck(HostPort reader, Query query, long[] ids) {
    if (ids.length == 1) {
      String text = URLEncoder.encode(query.expression(), UTF_8);
      return fetchBody(reader, CHECK_PATH + "?q=" + text + "&id=" + ids[0])
          .thenApply(body -> JSON.readValue(body, SingleReply.class))
          .thenApply(reply ->
              new CheckAnswer(reply.member, CheckAnswer.orderVersions(query, reply.versions)));
    }
    byte[] json = JSON.writeValueAsBytes(Map.of("q", query.expression(), "ids", ids));
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, CHECK_PATH, Unpooled.wrappedBuffer(json));
    request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    HttpUtil.setContentLength(request, json.length);
    return sendRequest(reader, request)
        .thenApply(body -> JSON.readValue(body, BatchReply.class))
        .thenApply(reply ->
            new CheckAnswer(reply.members, CheckAnswer.orderVersions(query, reply.versions)));
  }

  /** Returns the body of a 200 response. Any other status is a failure. */
  CompletableFuture<String> fetchBody(HostPort reader, String target) {
    return sendRequest(
        reader, new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target));
  }

  private CompletableFuture<String> sendRequest(HostPort reader, HttpRequest request) {
    request.headers().set(HttpHeaderNames.HOST, reader.toString());
    if (token != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
    }
    var body = new CompletableFuture<String>();
    ChannelPool pool = pools.computeIfAbsent(reader, this::createPool);
    Future<Channel> acquisition = pool.acquire();
    var _ =
        acquisition.addListener(_ -> {
          if (acquisition.isSuccess()) {
            var _ =
                acquisition
                    .getNow()
                    .pipeline()
                    .addLast(new ResponseHandler(pool, acquisition.getNow(), body))
                    .writeAndFlush(request)
                    .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
          } else {
            body.completeExceptionally(acquisition.cause());
          }
        });
    return body;
  }

  private ChannelPool createPool(HostPort reader) {
    return new FixedChannelPool(
        new Bootstrap()
            .group(eventLoops.next())
            .channel(NioSocketChannel.class)
            .remoteAddress(reader.toSocketAddress()),
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            channel
                .pipeline()
                .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES));
          }
        },
        MAX_CONNECTIONS_PER_READER,
        MAX_QUEUED_REQUESTS_PER_READER);
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Awaits one response, then returns the connection to its pool. */
  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final ChannelPool pool;
    private final Channel channel;
    private final CompletableFuture<String> body;
    private final Future<?> timer;

    ResponseHandler(ChannelPool pool, Channel channel, CompletableFuture<String> body) {
      this.pool = pool;
      this.channel = channel;
      this.body = body;
      Runnable timeout =
          () -> abortRequest(new TimeoutException("no response in " + TIMEOUT_SECONDS + " s"));
      timer = channel.eventLoop().schedule(timeout, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      releaseConnection();
      String text = response.content().toString(UTF_8);
      if (response.status().equals(HttpResponseStatus.OK)) {
        body.complete(text);
      } else {
        body.completeExceptionally(new IOException(response.status() + " " + text));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      abortRequest(new IOException(channel.remoteAddress() + " closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      abortRequest(failure);
    }

    private void abortRequest(Throwable failure) {
      if (body.completeExceptionally(failure)) {
        var _ = channel.close();
        releaseConnection();
      }
    }

    private void releaseConnection() {
      timer.cancel(false);
      if (channel.pipeline().context(this) != null) {
        channel.pipeline().remove(this);
      }
      var _ = pool.release(channel);
    }
  }
}
