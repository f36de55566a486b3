package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Listener;
import io.roost.reader.net.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ConnectionLimitsTest {
  private static final int STALLED_REQUEST_COUNT = 50;

  @Test
  void evictsStalledRequestsAndKeepsServing() throws Exception {
    assertThat(stallRequests("*2\r\n$4\r\nECHO\r\n$300000\r\n" + "x".repeat(250_000)))
        .startsWith("-TRYAGAIN overloaded retry_after_ms=");
  }

  /** Sends {@code partialCommand} on many connections, and returns the reply to the first. */
  private static String stallRequests(String partialCommand) throws Exception {
    List<TextSocket> stalled = new ArrayList<>();
    try (var fleet = new ReaderFleet()) {
      HostPort address = fleet.startReader().getAddress();
      while (stalled.size() < STALLED_REQUEST_COUNT) {
        stalled.add(new TextSocket(address));
        stalled.getLast().sendText(partialCommand);
      }
      String reply = stalled.getFirst().readLine();
      try (var socket = new TextSocket(address)) {
        assertThat(socket.executeCommand("GETBIT", "even", "2")).isEqualTo(":1");
      }
      return reply;
    } finally {
      for (TextSocket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void chargesPartialRequestsForTheirParsedHeaders() throws Exception {
    assertThat(stallRequests("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(1500)))
        .startsWith("HTTP/1.1 429");
  }

  @Test
  void appliesBackPressureInsteadOfBufferingReplies() throws Exception {
    String payload = "x".repeat(10_000);
    long commandCount = 4 * ReaderFleet.MEMORY.networkBytes() / payload.length();
    try (var fleet = new ReaderFleet();
        var executor = Executors.newSingleThreadExecutor();
        var socket = new TextSocket(fleet.startReader().getAddress())) {
      Future<?> sender =
          executor.submit(() -> {
            for (long index = 0; index < commandCount; index++) {
              socket.sendText(TextSocket.encodeCommand("ECHO", payload));
            }
            return null;
          });
      assertThatThrownBy(() -> sender.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(java.util.concurrent.TimeoutException.class);
      for (long index = 0; index < commandCount; index++) {
        assertThat(socket.readLine() + socket.readLine()).isEqualTo("$10000" + payload);
      }
    }
  }

  @Test
  void answersRequestThatArrivesWithEndOfInput() throws Exception {
    try (var fleet = new ReaderFleet()) {
      HostPort address = fleet.startReader().getAddress();
      for (int index = 0; index < 100; index++) {
        try (var socket = new TextSocket(address)) {
          socket.sendText("PING\r\n");
          socket.shutdownOutput();
          assertThat(socket.readRemainingLines()).isEqualTo("+PONG");
        }
      }
    }
  }

  @Test
  void refusesConnectionOverLimitWithRetryHint() throws Exception {
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("test", 1);
    try (var listener =
        new Listener(
            new HostPort("127.0.0.1", 0).toSocketAddress(),
            eventLoops,
            new Listener.Settings(1, 1 << 20, null))) {
      listener.startAccepting(() -> (connection, _) -> new EchoSession(connection), () -> {});
      var address = new HostPort("127.0.0.1", listener.getPort());
      try (var first = new TextSocket(address);
          var second = new TextSocket(address)) {
        first.sendText("text\n");
        second.sendText("text\n");
        assertThat(first.readLine()).isEqualTo("text");
        assertThat(second.readRemainingLines()).isEqualTo("OVERLOADED 1000");
      }
    } finally {
      eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private record EchoSession(Connection connection) implements Session {
    @Override
    public void decode(ByteBuf input) {
      connection.getOutput().writeBytes(input);
    }

    @Override
    public boolean isBlocked() {
      return false;
    }

    @Override
    public int getRetainedBytes() {
      return 0;
    }

    @Override
    public void writeFatalError(RoostException error) {
      connection
          .getOutput()
          .writeCharSequence(error.getCode() + " " + error.getRetryAfterMillis(), UTF_8);
    }

    @Override
    public void close() {}
  }
}
