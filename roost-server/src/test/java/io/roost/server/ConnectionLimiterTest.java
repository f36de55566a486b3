package io.roost.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimiterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheBacklogOfAPauseOnlyToKeepTheArrivalOrder(boolean keepsArrivalOrder) {
    var limiter = new ConnectionLimiter("service", 1, keepsArrivalOrder);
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
    Channel delayed = acceptConnection(server);
    assertThat(limiter.findRefusal(delayed) != null).isEqualTo(keepsArrivalOrder);

    delayed.close().syncUninterruptibly();
    server.advanceTimeBy(1, TimeUnit.SECONDS);
    server.runPendingTasks();

    assertThat(limiter.findRefusal(acceptConnection(server))).isNull();
  }

  private static Channel acceptConnection(EmbeddedChannel server) {
    var connection = new EmbeddedChannel();
    server.writeInbound(connection);
    return connection;
  }
}
