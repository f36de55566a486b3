package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.roost.storage.TimeSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that must succeed are retried, so a slow machine only adds attempts. */
class SlowConnectionCheckTest {
  private static final Duration TIMEOUT = Duration.ofMillis(400);

  private HttpServer server;
  @AutoClose ObjectStore store;

  private void startServer(HttpHandler handler, ConnectionCheck check) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(task -> Thread.ofPlatform().daemon().start(task));
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("ETag", "\"93b885adfe0da089cdf634904fd59f71\"");
          exchange.getResponseHeaders().add("Last-Modified", "Sun, 10 Jan 2027 00:00:00 GMT");
          handler.handle(exchange);
        });
    server.start();
    store =
        StoreLocation.parse("s3://bucket", "http://127.0.0.1:" + server.getAddress().getPort())
            .withCredentials("client", "secret")
            .openWithConnectionCheck(4, TIMEOUT, check);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachRequestOfACheckHasItsOwnTimeout(boolean isPut) throws IOException {
    startServer(
        exchange -> {
          TimeSource.SYSTEM.sleep(TIMEOUT.multipliedBy(6).dividedBy(10));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        },
        connection -> connection.get("first").isPresent() && connection.get("second").isPresent());

    Object result =
        StoreRetrier.withBackoff(Duration.ofMinutes(1))
            .call(() ->
                isPut
                    ? store.put("key", new byte[1], WriteCondition.NONE)
                    : store.get("key").orElseThrow().etag());

    assertThat(result).isEqualTo("\"93b885adfe0da089cdf634904fd59f71\"");
  }

  @Test
  void aBodyThatKeepsArrivingSlowlyFails() throws IOException {
    startServer(
        exchange -> {
          exchange.sendResponseHeaders(200, 100_000);
          while (true) {
            exchange.getResponseBody().write(0);
            exchange.getResponseBody().flush();
            TimeSource.SYSTEM.sleep(Duration.ofMillis(20));
          }
        },
        _ -> true);

    assertThatThrownBy(() -> store.get("key"))
        .hasFieldOrPropertyWithValue("kind", StoreException.Kind.UNAVAILABLE);
  }

  @Test
  void checksThatTimeOutLetNoRequestSkipItsCheck() throws IOException {
    Set<String> methods = ConcurrentHashMap.newKeySet();
    startServer(
        exchange -> methods.add(exchange.getRequestMethod()),
        connection -> {
          assertThatThrownBy(() -> connection.get("first")).isInstanceOf(StoreException.class);
          return true;
        });

    assertThatThrownBy(() -> store.put("key", new byte[1], WriteCondition.NONE))
        .hasFieldOrPropertyWithValue("kind", StoreException.Kind.UNAVAILABLE);
    assertThat(methods).doesNotContain("PUT");
  }
}
