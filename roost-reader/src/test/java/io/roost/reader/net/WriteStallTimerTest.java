package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.roost.client.connection.Transports;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WriteStallTimerTest {
  @Test
  void countsTicksSinceTheLastCompletedWrite() {
    var stallSeconds = new ArrayList<Long>();
    var timer = new WriteStallTimer(new EmbeddedChannel(), stallSeconds::add);
    timer.runTick();
    timer.runTick();
    timer.recordProgress();
    timer.runTick();

    assertThat(stallSeconds).containsExactly(1L, 2L, 1L);
  }

  @Test
  void partOfAnIncompleteWriteCountsAsProgress() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("test", 1);
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel sender =
          new Bootstrap()
              .group(eventLoops)
              .channel(Transports.getChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      try (Socket receiver = server.accept()) {
        ChannelFuture write = sender.writeAndFlush(Unpooled.wrappedBuffer(new byte[64 << 20]));
        var stallSeconds = new LinkedBlockingDeque<Long>();
        var timer = new WriteStallTimer(sender, stallSeconds::add);
        receiver.getInputStream().skipNBytes(200_000);
        eventLoops.submit(() -> IntStream.range(0, 1000).forEach(_ -> timer.runTick())).sync();

        assertThat(write.isDone()).isFalse();
        long initialSeconds = stallSeconds.getLast();
        assertThat(initialSeconds).isLessThan(120);
        while (stallSeconds.take() < initialSeconds + 2) {
          assertThat(write.isDone()).isFalse();
        }
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
