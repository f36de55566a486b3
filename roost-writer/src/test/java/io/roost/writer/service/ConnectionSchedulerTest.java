package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionSchedulerTest {
  private static final int CONNECTION_COUNT = 40;

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("test", 1);
  private final BlockingQueue<Integer> startedPorts = new LinkedBlockingQueue<>();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void closeAll() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void aBurstIsStartedAlternatelyFromItsOldestAndNewestConnection() throws Exception {
    connectBurst(_ -> {});

    for (int index = 0; index < CONNECTION_COUNT / 2; index++) {
      assertThat(startedPorts.take()).isEqualTo(sockets.get(index).getLocalPort());
      assertThat(startedPorts.take()).isEqualTo(sockets.reversed().get(index).getLocalPort());
    }
  }

  @Test
  void closingTheServerClosesTheWaitingConnections() throws Exception {
    connectBurst(server -> {
      var _ = server.close();
    });

    assertThat(sockets.get(CONNECTION_COUNT / 2).getInputStream().read()).isEqualTo(-1);
  }

  /** Connects while the event loop is blocked. {@code onStart} receives the server's channel. */
  private void connectBurst(Consumer<Channel> onStart) throws IOException {
    Channel server =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Transports.getServerChannelClass())
            .handler(new ConnectionScheduler())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    startedPorts.add(((InetSocketAddress) channel.remoteAddress()).getPort());
                    onStart.accept(channel.parent());
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    var isBlocked = new CompletableFuture<Boolean>();
    var isConnected = new CompletableFuture<Boolean>();
    eventLoops.execute(() -> {
      isBlocked.complete(true);
      isConnected.join();
    });
    isBlocked.join();
    try {
      int port = ((InetSocketAddress) server.localAddress()).getPort();
      while (sockets.size() < CONNECTION_COUNT) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        sockets.getLast().setSoTimeout(30_000);
      }
    } finally {
      isConnected.complete(true);
    }
  }
}
