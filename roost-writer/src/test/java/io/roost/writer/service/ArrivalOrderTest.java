package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.bitmap.IdSet;
import io.roost.client.connection.Transports;
import io.roost.server.ServerTls;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Requests that complete while the writer's event loop is stalled. */
@Timeout(120)
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class ArrivalOrderTest {
  /** Above the resolution of the kernel's receive times. */
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(30);

  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(1);

  /** The event loop needs the permit to accept a connection. */
  private final Semaphore acceptPermit = new Semaphore(1);

  /** The writer needs the permit to read a pointer. */
  private final Semaphore pointerPermit = new Semaphore(1);

  private final ObjectStore store = new InMemoryObjectStore();
  private final List<Socket> openedSockets = new ArrayList<>();
  private SSLSocketFactory tlsFactory;
  private WriterServer server;

  @BeforeEach
  void startServer() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificate = identity.toTempCertChainPem().toPath();
    tlsFactory =
        ((JdkSslContext) Transports.createClientTlsContext(certificate))
            .context()
            .getSocketFactory();
    var tls =
        new DelegatingSslContext(
            ServerTls.loadContext(certificate, identity.toTempPrivateKeyPem().toPath())) {
          @Override
          protected void initEngine(SSLEngine engine) {
            acceptPermit.acquireUninterruptibly();
            acceptPermit.release();
          }
        };
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1, 2));
    }
    ObjectStore stallingStore =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (key.equals("pointers/a")) {
              pointerPermit.acquireUninterruptibly();
              pointerPermit.release();
            }
            return request.get();
          }
        };
    server = WriterServerTest.startServer(stallingStore, tls, Duration.ofHours(1));
  }

  @AfterEach
  void closeServer() throws IOException {
    acceptPermit.release();
    server.close();
    for (Socket socket : openedSockets) {
      socket.close();
    }
  }

  /** A long first request needs more iterations of the event loop than the later ones. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12_000})
  void ordersRequestsByTheirLastBytes(int firstRowCount) throws Exception {
    List<String> requests =
        List.of(
            formatRequest("PUT", "?mode=remove", "1\n".repeat(firstRowCount)),
            formatRequest("PUT", "?mode=add", "1\n"),
            formatRequest("POST", "/rollback?version=2", ""),
            formatRequest("PUT", "?mode=add", "3\n"));
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      sockets.add(openTlsSocket());
    }
    stallEventLoop();

    // Epoll reports the sockets in the order of their first bytes.
    for (int index = requests.size() - 1; index >= 0; index--) {
      writeText(sockets.get(index), requests.get(index).substring(0, 1));
    }
    for (int index = 0; index < requests.size(); index++) {
      writeText(sockets.get(index), requests.get(index).substring(1));
      Thread.sleep(REQUEST_INTERVAL);
    }
    acceptPermit.release();

    for (int index = 0; index < requests.size(); index++) {
      assertThat(readVersion(sockets.get(index))).as("request %d", index).isEqualTo(index + 2);
    }
  }

  @ParameterizedTest
  @CsvSource({"add, 200 OK", "remove, its caller closed the connection"})
  void closeNotifyDropsOnlyARemoval(String mode, String expectedText) throws Exception {
    Socket transport = openSocket(SocketFactory.getDefault());
    var socket = (SSLSocket) tlsFactory.createSocket(transport, "localhost", 0, false);
    socket.startHandshake();
    stallEventLoop();

    writeText(socket, formatRequest("PUT", "?mode=" + mode, "1\n"));
    socket.shutdownOutput(); // Sends no FIN, because the socket does not own its transport.
    acceptPermit.release();

    assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"remove, true", "replace, true", "remove, false", "replace, false"})
  void requestThatWaitsInAStallUndoesNoLaterLoad(String mode, boolean isConnected)
      throws Exception {
    Socket socket = isConnected ? openTlsSocket() : null;
    stallEventLoop();
    String request = formatRequest("PUT", "?mode=" + mode, "1\n");
    if (isConnected) {
      writeText(socket, request);
    } else {
      socket = openSocket(tlsFactory); // Its handshake needs the event loop.
    }
    Thread.sleep(REQUEST_INTERVAL.multipliedBy(4));
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1, 3));
    }
    if (!isConnected) {
      Thread.sleep(HANDSHAKE_TIMEOUT);
    }
    acceptPermit.release();
    if (!isConnected) {
      writeText(socket, request);
    }

    assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("409 Conflict");
  }

  /** The kernel reports only the receive time of the latest bytes. */
  @Test
  void requestWhoseBodyArrivesLaterInTheStallUndoesNoLaterLoad() throws Exception {
    Socket socket = openTlsSocket();
    stallEventLoop();
    writeText(socket, formatRequest("PUT", "", "1\n").stripTrailing());
    Thread.sleep(REQUEST_INTERVAL.multipliedBy(4));
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1, 3));
    }
    Thread.sleep(HANDSHAKE_TIMEOUT);
    writeText(socket, "\n");
    acceptPermit.release();

    assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("409 Conflict");
  }

  @Test
  void requestAfterAStallDoesNotPrecedeAnEarlierLoad() throws Exception {
    Socket socket = openTlsSocket();
    stallEventLoop();
    Thread.sleep(HANDSHAKE_TIMEOUT);
    var origin = new LoadOrigin(System.nanoTime(), false);
    acceptPermit.release();
    writeText(socket, formatRequest("PUT", "?mode=add", "1\n"));
    assertThat(readVersion(socket)).isEqualTo(2);

    try (var publisher = new Publisher(store)) {
      assertThat(publisher.startLoad("a", LoadOptions.DEFAULT.withOrigin(origin)).startVersion())
          .isOne();
    }
  }

  @Test
  void requestDoesNotOvertakeAnUploadWhoseReadsAreSuspended() throws Exception {
    Socket addition = openTlsSocket();
    Socket rollback = openTlsSocket();
    pointerPermit.acquire();
    // The sockets hold the part of the body that exceeds the writer's read-ahead.
    addition.setSendBufferSize(1 << 20);
    writeText(addition, formatRequest("PUT", "?mode=add", "3\n".repeat(570_000)));
    Thread.sleep(REQUEST_INTERVAL.multipliedBy(30));
    writeText(rollback, formatRequest("POST", "/rollback?version=1", ""));
    Thread.sleep(REQUEST_INTERVAL);
    pointerPermit.release();

    assertThat(List.of(readVersion(addition), readVersion(rollback))).containsExactly(2L, 3L);
  }

  /** A missing abort fails by the timeout. */
  @Test
  void partitionEndsAConnectionThatTheStalledWriterHasNotAccepted() throws Exception {
    stallEventLoop();

    try (var caller = new PartitionedCaller(server.getAddress().port(), "x")) {
      caller.startPartition();
      caller.waitUntilAborted();
      assertThat(caller.finishRequest("x")).isEqualTo("closed without a response");
    }
  }

  private void stallEventLoop() throws Exception {
    acceptPermit.acquire();
    var _ = openSocket(SocketFactory.getDefault());
    while (!acceptPermit.hasQueuedThreads()) {
      Thread.sleep(1);
    }
  }

  private Socket openTlsSocket() throws IOException {
    var socket = (SSLSocket) openSocket(tlsFactory);
    socket.startHandshake();
    return socket;
  }

  private Socket openSocket(SocketFactory factory) throws IOException {
    Socket socket =
        factory.createSocket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port());
    openedSockets.add(socket);
    socket.setTcpNoDelay(true);
    return socket;
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private static long readVersion(Socket socket) throws IOException {
    String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
    assertThat(response).startsWith("HTTP/1.1 200");
    return JsonMapper.shared()
        .readTree(response.substring(response.indexOf('{')))
        .required("version")
        .asLong();
  }

  static String formatRequest(String method, String targetSuffix, String body) {
    return "%s /v1/segments/a%s HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, targetSuffix, body.length(), body);
  }
}
