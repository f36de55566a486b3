package io.roost.client;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.StubReaderHandler;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Sends checks from a temporary client to a stub on loopback, so that the JVM compiles them. */
final class ClientWarmUp {
  /** Several times the optimizing compiler's invocation threshold. */
  static final int CHECK_COUNT = 60_000;

  private static final String HOST = "127.0.0.1";
  private static final int MAX_BURST_SIZE = 8;

  private ClientWarmUp() {}

  /** Returns the number of answered checks: {@code checkCount}, or fewer at {@code timeout}. */
  static int sendChecks(int checkCount, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    EventLoopGroup eventLoop = Transports.createEventLoopGroup("roost-warm-up", 1);
    try (RoostClient client = RoostClient.connect(startStub(eventLoop).toString())) {
      int sentCount = 0;
      for (int burst = 0;
          sentCount < checkCount && System.nanoTime() - deadlineNanos < 0;
          burst++) {
        var replies =
            new CompletableFuture<?>[Math.min(1 + burst % MAX_BURST_SIZE, checkCount - sentCount)];
        for (int index = 0; index < replies.length; index++, sentCount++) {
          String filter = sentCount % 2 == 0 ? "" : " AND a EXCLUDING b";
          replies[index] = client.containsAsync("s" + sentCount % 999 + filter, sentCount);
        }
        client.awaitResult(CompletableFuture.allOf(replies));
      }
      return sentCount;
    } finally {
      var unused = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static HostPort startStub(EventLoopGroup eventLoop) {
    return getLocalAddress(
        new ServerBootstrap()
            .group(eventLoop)
            .channel(Transports.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new StubReaderHandler(getLocalAddress(channel)));
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel());
  }

  private static HostPort getLocalAddress(Channel channel) {
    return new HostPort(HOST, ((InetSocketAddress) channel.localAddress()).getPort());
  }
}
