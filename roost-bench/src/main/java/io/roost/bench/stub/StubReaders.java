package io.roost.bench.stub;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.client.connection.StubReaderHandler;
import io.roost.protocol.Expression;
import java.util.List;
import java.util.stream.IntStream;

/** Loopback servers that answer every check with "not a member" on version 1, without any data. */
public final class StubReaders {
  private StubReaders() {}

  public static StubServer startNativeServer() {
    return new StubServer(
        StubServer.ANY_LOOPBACK_PORT,
        pipeline ->
            pipeline.addLast(
                new StubReaderHandler(StubServer.getLocalAddress(pipeline.channel()))));
  }

  public static StubServer startHttpServer() {
    return new StubServer(
        StubServer.ANY_LOOPBACK_PORT,
        pipeline -> pipeline.addLast(new HttpServerCodec(), new HttpHandler()));
  }

  private static final class HttpHandler extends SimpleChannelInboundHandler<HttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
      List<String> texts = new QueryStringDecoder(request.uri()).parameters().get("q");
      Expression expression = Expression.parse(requireNonNull(texts).getFirst());
      String body =
          IntStream.range(0, expression.getSegmentCount())
              .mapToObj(index -> "\"" + expression.getSegment(index) + "\":1")
              .collect(joining(",", "{\"member\":false,\"versions\":{", "}}"));
      var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      HttpUtil.setContentLength(response, response.content().writeCharSequence(body, UTF_8));
      var _ = context.writeAndFlush(response);
    }
  }
}
