package io.roost.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.cli.options.ClientOptions;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import picocli.CommandLine;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExportClientTest {
  private static final Duration INTERVAL = Duration.ofMillis(10);
  private static final String PARTIAL_RESPONSE =
      "HTTP/1.1 200 OK\r\nRoost-Versions: {}\r\nContent-Length: 4\r\n\r\n1\n";

  @Test
  void failsIfItsReaderIsPausedAfterTheResponseHasBegun() throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"));
        var client = createClient(listener.getLocalPort());
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Socket> accepted = executor.submit(() -> answerExport(listener));
      InputStream body = client.startExport("/v1/export?q=a").body();

      try (Socket _ = accepted.get()) {
        assertThatThrownBy(body::readAllBytes).hasMessageContaining("health checks");
      }
    }
  }

  @Test
  void waitsForAReaderThatDrainsOrMissesTwoProbesInARow() throws IOException {
    var remainingProbes = new CountDownLatch(9);
    var isCancelled = new AtomicBoolean();
    var watchdog =
        new ReaderWatchdog(
            INTERVAL,
            () -> {
              remainingProbes.countDown();
              throw remainingProbes.getCount() % 3 == 0
                  ? new ConnectException()
                  : new SocketTimeoutException();
            },
            () -> isCancelled.set(true));

    var _ = watchdog.awaitResult(() -> awaitLatch(remainingProbes), false);
    watchdog.stop();

    assertThat(isCancelled).isFalse();
  }

  /** Closes the probes that precede the export, and accepts none after it. */
  private static Socket answerExport(ServerSocket listener) throws IOException {
    while (true) {
      Socket socket = listener.accept();
      if (new String(socket.getInputStream().readNBytes(7), UTF_8).equals("GET /v1")) {
        socket.getOutputStream().write(PARTIAL_RESPONSE.getBytes(UTF_8));
        return socket;
      }
      socket.close();
    }
  }

  private static boolean awaitLatch(CountDownLatch latch) throws IOException {
    try {
      latch.await();
      return true;
    } catch (InterruptedException interrupt) {
      throw new IOException(interrupt);
    }
  }

  private static ExportClient createClient(int port) {
    var options = new ClientOptions();
    new CommandLine(
            CommandLine.Model.CommandSpec.create()
                .addMixin("client", CommandLine.Model.CommandSpec.forAnnotatedObject(options)))
        .registerConverter(HostPort.class, HostPort::parse)
        .parseArgs("--reader=127.0.0.1:" + port, "--token=read");
    return new ExportClient(options, INTERVAL, Duration.ofMillis(500));
  }
}
