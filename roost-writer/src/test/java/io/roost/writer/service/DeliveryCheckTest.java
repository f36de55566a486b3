package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.unix.Errors;
import io.roost.client.connection.Transports;
import io.roost.writer.service.RequestMarkers.Deletion;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DeliveryCheckTest {
  /** More than the caller's receive window, and less than the writer's send buffer. */
  private static final int RESPONSE_LENGTH = 16 << 10;

  /** The values are ETIMEDOUT, EHOSTUNREACH and ECONNRESET. */
  @ParameterizedTest
  @CsvSource({"110, AT_EXPIRY", "113, AT_EXPIRY", "104, AFTER_COPY_TIMEOUT"})
  void markerOutlastsTheTimeoutOfACallerThatMayStillWait(int errno, Deletion expected) {
    assumeTrue(Epoll.isAvailable());
    var failure = new Errors.NativeIoException("read", -errno);

    assertThat(Deletion.afterResponse(false, DeliveryCheck.showsUnreachableCaller(failure)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void closeProvesADeliveryOnlyIfTheResponseWasAcknowledged(boolean readsResponse)
      throws Exception {
    assumeTrue(Epoll.isAvailable());
    var check = new CompletableFuture<DeliveryCheck>();
    var isDelivered = new CompletableFuture<Boolean>();
    EventLoopGroup loops = Transports.createEventLoopGroup("delivery", 1);
    try (var socket = new Socket()) {
      Channel listener =
          new ServerBootstrap()
              .group(loops)
              .channel(Transports.getServerChannelClass())
              .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
              .childOption(ChannelOption.SO_SNDBUF, 8 * RESPONSE_LENGTH)
              .childHandler(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                      context
                          .writeAndFlush(Unpooled.wrappedBuffer(new byte[RESPONSE_LENGTH]))
                          .addListener(_ -> check.complete(new DeliveryCheck(context.channel())));
                    }

                    @Override
                    public void userEventTriggered(ChannelHandlerContext context, Object event) {
                      if (event instanceof ChannelInputShutdownEvent) {
                        isDelivered.complete(check.join().isDelivered());
                      }
                    }
                  })
              .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
              .sync()
              .channel();
      socket.setReceiveBufferSize(1024);
      socket.connect(listener.localAddress());
      check.get();
      socket.getInputStream().skipNBytes(readsResponse ? RESPONSE_LENGTH : 0);
      socket.shutdownOutput();

      assertThat(isDelivered.get()).isEqualTo(readsResponse);
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }
}
