package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.server.ConnectionLimiter;
import io.roost.server.ServerTls;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.store.InMemoryObjectStore;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WriterConnectionLimitTest {
  private final List<Socket> sockets = new ArrayList<>();
  private SocketFactory socketFactory = SocketFactory.getDefault();
  private WriterServer server;

  @AfterEach
  void closeServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersOnlyTheLivenessProbeOverTheLimit(boolean hasTls) throws Exception {
    startFullServer(hasTls ? createTlsContext() : null, createLimiterWithoutTimeout());

    assertThat(sendRequest("GET /healthz", "")).startsWith("HTTP/1.1 200").contains("alive");
    assertRefusal(sendRequest("GET /readyz", ""));
    assertRefusal(sendRequest("PUT /v1/segments/a", "1\n"));
  }

  @Test
  void refusalReachesACallerThatSendsALargeBodyFirst() throws Exception {
    startFullServer(null, createLimiterWithoutTimeout());

    assertRefusal(sendRequest("PUT /v1/segments/a", "1\n".repeat(16 << 20)));
  }

  @Test
  void refusesEveryConnectionOfABurstAndRecovers() throws Exception {
    startFullServer(null, new ConnectionLimiter("writer", 1));
    for (int index = 0; index < 600; index++) {
      openSocket();
    }

    for (Socket socket : sockets.subList(1, sockets.size())) {
      assertRefusal(new String(socket.getInputStream().readAllBytes(), UTF_8));
    }
    sockets.getFirst().close();
    String response;
    do {
      response = sendRequest("PUT /v1/segments/a", "1\n");
    } while (response.contains("retry_after_ms"));
    assertThat(response).startsWith("HTTP/1.1 200");
  }

  private static void assertRefusal(String response) {
    assertThat(response)
        .startsWith("HTTP/1.1 429")
        .contains("retry-after: 1", "\"retry_after_ms\":1000", "limit of 1 connections");
  }

  private static ConnectionLimiter createLimiterWithoutTimeout() {
    return new ConnectionLimiter("writer", 1, Duration.ofDays(1));
  }

  /** Returns a context without a handshake timeout. */
  private SslContext createTlsContext() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificate = identity.toTempCertChainPem().toPath();
    socketFactory =
        ((JdkSslContext) Transports.createClientTlsContext(certificate))
            .context()
            .getSocketFactory();
    return new DelegatingSslContext(
        ServerTls.loadContext(certificate, identity.toTempPrivateKeyPem().toPath())) {
      @Override
      protected void initEngine(SSLEngine engine) {}

      @Override
      protected void initHandler(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
      }
    };
  }

  /** Starts a writer, and opens the one connection that it admits. */
  private void startFullServer(SslContext tls, ConnectionLimiter limiter) throws IOException {
    var settings =
        new WriterSettings(
            new HostPort("127.0.0.1", 0),
            new AccessToken("secret"),
            tls,
            2,
            Duration.ofMinutes(5),
            CollectorOptions.DEFAULT,
            Duration.ofHours(1));
    server = new WriterServer(settings, new InMemoryObjectStore(), limiter);
    openSocket();
  }

  private Socket openSocket() throws IOException {
    sockets.add(socketFactory.createSocket(server.getAddress().host(), server.getAddress().port()));
    return sockets.getLast();
  }

  private String sendRequest(String methodAndPath, String body) throws IOException {
    byte[] request =
        "%s HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(methodAndPath, body.length(), body)
            .getBytes(UTF_8);
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
