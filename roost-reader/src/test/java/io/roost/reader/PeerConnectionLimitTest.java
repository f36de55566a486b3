package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import io.roost.reader.net.Listener;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class PeerConnectionLimitTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAPeerMessageKeepsAConnectionOverTheLimit(boolean usesTls, @TempDir Path directory)
      throws Exception {
    var certificate = TestCertificate.createIn(directory);
    var settings =
        new Listener.Settings(0, 1 << 20, usesTls ? certificate.createServerContext() : null);
    var options =
        new ConnectionOptions(
            "", usesTls ? Transports.createClientTlsContext(certificate.certificateFile()) : null);
    EventLoopGroup eventLoop = Transports.createEventLoopGroup("test", 1);
    try (var fleet = new ReaderFleet();
        var listener =
            new Listener(new HostPort("127.0.0.1", 0).toSocketAddress(), eventLoop, settings);
        var pool = new ConnectionPool(eventLoop, options)) {
      ReaderServer reader = fleet.startReader();
      listener.startAccepting(
          () -> new ProtocolSelector(reader.getServices(), reader.getHttpApi()), () -> {});
      ReaderEndpoint endpoint = pool.getEndpoint(new HostPort("127.0.0.1", listener.getPort()));
      assertThat(sendFailingRequest(endpoint, Requests.PING))
          .isIn(ErrorCode.OVERLOADED, ErrorCode.READER_UNAVAILABLE);

      // Only the fleet's handler rejects an empty message. One that follows a ping is still
      // refused.
      waitUntil(() ->
          sendFailingRequest(endpoint, Requests.createPeerMessage(new byte[0]))
              == ErrorCode.INVALID_ARGUMENT);

      // The connection outlasts the refusal timeout of 1 s, which runs on the same event loop.
      eventLoop.schedule(() -> {}, 1100, TimeUnit.MILLISECONDS).sync();
      assertThat(endpoint.send(Requests.PING, Duration.ofMinutes(1)).join()).isTrue();
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private static ErrorCode sendFailingRequest(ReaderEndpoint endpoint, Request<?> request) {
    return endpoint
        .send(request, Duration.ofMinutes(1))
        .handle((_, failure) -> RoostException.from(failure).getCode())
        .join();
  }
}
