package io.roost.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  @Test
  void pausesAcceptingWhileTooManyConnectionsAreRefused() {
    var limiter = new ConnectionLimiter("service", 1);
    var server = new EmbeddedChannel(limiter);
    server.freezeTime();
    List<Channel> connections =
        Stream.generate(() -> acceptConnection(server))
            .limit(1 + ConnectionLimiter.MAX_REFUSED_CONNECTIONS)
            .toList();
    assertThat(server.config().isAutoRead()).isFalse();

    connections.forEach(connection -> connection.close().syncUninterruptibly());
    server.runPendingTasks();

    assertThat(server.config().isAutoRead()).isTrue();
    assertThat(limiter.findRefusal(acceptConnection(server))).isNull();
  }

  private static Channel acceptConnection(EmbeddedChannel server) {
    var connection = new EmbeddedChannel();
    server.writeInbound(connection);
    return connection;
  }
}
