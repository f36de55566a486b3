package io.roost.reader.net;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class BindRetryTest {
  @Test
  void bindsThePortOnceItsPredecessorHasClosedIt() throws Exception {
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("bind-test", 1);
    var predecessor = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
    var address = (InetSocketAddress) predecessor.getLocalSocketAddress();
    Session.Factory sessions =
        (_, _) -> {
          throw new AssertionError("the client sends no request");
        };
    try (predecessor;
        var listener = new Listener(address, eventLoops, new Listener.Settings(8, 1 << 20, null))) {
      var start = new FutureTask<>(() -> listener.startAccepting(() -> sessions, () -> {}), true);
      Thread thread = Thread.ofPlatform().start(start);
      // Only the pause between two attempts is a timed wait.
      waitUntil(() -> start.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
      predecessor.close();

      assertThat(start.get()).isTrue();
      try (var _ = new Socket(address.getAddress(), address.getPort())) {
        waitUntil(() -> listener.getConnectionCount() == 1);
      }
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }
}
