package io.roost.devstore;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a connection's exchanges, one at a time. Pipelining closes the connection. */
final class StoreConnectionHandler extends SimpleChannelInboundHandler<HttpObject> {
  private final StoreServices services;
  private @Nullable Exchange exchange;

  StoreConnectionHandler(StoreServices services) {
    this.services = services;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest request && (exchange == null || exchange.isAnswered())) {
      exchange = new Exchange(services, context.channel());
      exchange.handleRequest(request);
    } else if (message instanceof HttpContent content
        && content.decoderResult().isSuccess()
        && context.channel().isActive()
        && exchange != null) {
      exchange.getBody().addContent(content.content(), content instanceof LastHttpContent);
    } else {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (exchange != null) {
      exchange.getBody().closeIfIncomplete();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause.getCause() instanceof SSLException)) {
      LoggerFactory.getLogger(TestStore.class).warn("Closing {}", context.channel(), cause);
    }
    var _ = context.close();
  }
}
