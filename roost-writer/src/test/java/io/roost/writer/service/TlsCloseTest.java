package io.roost.writer.service;

import static io.roost.writer.service.RequestIntegrityTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.bitmap.IdSet;
import io.roost.client.connection.Transports;
import io.roost.server.ServerTls;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import javax.net.SocketFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A TLS session that ends while the writer's event loop is stalled. */
@Timeout(120)
class TlsCloseTest {
  /** The event loop needs the permit to accept a connection. */
  private final Semaphore acceptPermit = new Semaphore(1);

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
    server = WriterServerTest.startServer(store, tls, Duration.ofHours(1));
  }

  @AfterEach
  void closeServer() throws IOException {
    acceptPermit.release();
    server.close();
    for (Socket socket : openedSockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"add, 200 OK", "remove, its caller closed the connection"})
  void closeNotifyDropsOnlyARemoval(String mode, String expectedText) throws Exception {
    Socket transport = openSocket(SocketFactory.getDefault());
    var socket = (SSLSocket) tlsFactory.createSocket(transport, "localhost", 0, false);
    socket.startHandshake();
    stallEventLoop();

    writeText(socket, formatRequest("PUT", "?start_version=1&mode=" + mode, "1\n"));
    socket.shutdownOutput(); // Sends no FIN, because the socket does not own its transport.
    acceptPermit.release();

    assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains(expectedText);
  }

  private void stallEventLoop() throws Exception {
    acceptPermit.acquire();
    var _ = openSocket(SocketFactory.getDefault());
    while (!acceptPermit.hasQueuedThreads()) {
      Thread.sleep(1);
    }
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
}
