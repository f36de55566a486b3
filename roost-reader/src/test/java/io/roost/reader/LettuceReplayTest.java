package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.ClientOptions.DisconnectedBehavior;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A proxy closes Lettuce's connection after the first element of a {@code SMISMEMBER} reply. */
@Timeout(120)
class LettuceReplayTest {
  private static final String REPLY_PREFIX = "*3\r\n:0\r\n";

  private final AtomicBoolean isTruncated = new AtomicBoolean();

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureAReplayedCommandHasOneAnswerForEachId() throws IOException {
    List<Boolean> answers = checkThroughProxy(DisconnectedBehavior.DEFAULT);

    assertThat(isTruncated).isTrue();
    assertThatThrownBy(() -> assertThat(answers).containsExactly(false, true, false))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void theDocumentedOptionFailsTheCommand() {
    assertThatThrownBy(() -> checkThroughProxy(DisconnectedBehavior.REJECT_COMMANDS))
        .isInstanceOf(RedisException.class);
    assertThat(isTruncated).isTrue();
  }

  private List<Boolean> checkThroughProxy(DisconnectedBehavior behavior) throws IOException {
    try (var fleet = new ReaderFleet();
        var proxy = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"));
        var client = RedisClient.create("redis://127.0.0.1:" + proxy.getLocalPort())) {
      HostPort reader = fleet.startReader(new ConnectionOptions("", null), null).getAddress();
      Thread.ofVirtual().start(() -> acceptConnections(proxy, reader));
      client.setOptions(ClientOptions.builder().disconnectedBehavior(behavior).build());
      try (var connection = client.connect()) {
        return connection.sync().smismember("even", "1", "2", "3");
      }
    }
  }

  private void acceptConnections(ServerSocket proxy, HostPort reader) {
    try {
      while (true) {
        Socket client = proxy.accept();
        var server = new Socket(reader.host(), reader.port());
        Thread.ofVirtual().start(() -> forwardBytes(client, server));
        Thread.ofVirtual().start(() -> forwardBytes(server, client));
      }
    } catch (IOException _) {
      // The test has closed the proxy.
    }
  }

  private void forwardBytes(Socket source, Socket target) {
    var received = new StringBuilder();
    try (source;
        target) {
      for (int value; (value = source.getInputStream().read()) >= 0; ) {
        target.getOutputStream().write(value);
        if (received.append((char) value).indexOf(REPLY_PREFIX) >= 0
            && !isTruncated.getAndSet(true)) {
          return;
        }
      }
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }
}
