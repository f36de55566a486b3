package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server has no keys. As MinIO does, it reads them from a replica that has all. */
class MinioReplicaTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @ParameterizedTest
  @ValueSource(strings = {"plain", "polling", "checked"})
  void aKeyOfTheReplicaIsMissing(String clientKind) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", MinioReplicaTest::sendResponse);
    server.start();
    StoreLocation location =
        StoreLocation.parse("s3://bucket", "http://127.0.0.1:" + server.getAddress().getPort())
            .withCredentials("client", "secret");
    try (ObjectStore store =
        switch (clientKind) {
          case "plain" -> location.open(4, TIMEOUT);
          case "polling" -> location.openForPolling(4, TIMEOUT, _ -> true);
          default -> location.openWithConnectionCheck(4, TIMEOUT, _ -> true);
        }) {
      assertThat(store.get("key")).isEmpty();
      assertThat(store.getIfChanged("key", "\"0\"")).isInstanceOf(ConditionalRead.Missing.class);
    } finally {
      server.stop(0);
    }
  }

  private static void sendResponse(HttpExchange exchange) throws IOException {
    boolean readsReplica =
        !exchange.getRequestHeaders().containsKey("X-Minio-Source-Proxy-Request");
    byte[] body =
        (readsReplica ? "value" : "<Error><Code>NoSuchKey</Code></Error>").getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().add("ETag", "\"1\"");
      exchange.getResponseHeaders().add("Last-Modified", "Sun, 10 Jan 2027 00:00:00 GMT");
      exchange.sendResponseHeaders(readsReplica ? 200 : 404, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
