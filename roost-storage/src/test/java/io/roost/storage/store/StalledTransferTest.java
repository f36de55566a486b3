package io.roost.storage.store;

import static io.roost.storage.store.ObjectStoreContract.readRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.roost.storage.TimeSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads ranges over slow and dead connections. The bucket {@code sdk--ol-s3} uses the SDK. Reads
 * are retried, so a slow machine only adds attempts.
 */
class StalledTransferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration BYTE_INTERVAL = Duration.ofMillis(20);

  private final Set<InetSocketAddress> clients = ConcurrentHashMap.newKeySet();
  private final Set<InetSocketAddress> deadClients = ConcurrentHashMap.newKeySet();
  private final AtomicInteger lostRequestCount = new AtomicInteger();
  private final AtomicInteger slowResponseCount = new AtomicInteger(Integer.MAX_VALUE);
  private HttpServer server;
  @AutoClose ObjectStore store;

  private void startServer(String bucket) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.setExecutor(task -> Thread.ofPlatform().daemon().start(task));
    server.createContext("/", this::sendRangeSlowly);
    server.start();
    store =
        StoreLocation.parse("s3://" + bucket, "http://127.0.0.1:" + server.getAddress().getPort())
            .withCredentials("client", "secret")
            .open(16, TIMEOUT);
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void sendRangeSlowly(HttpExchange exchange) throws IOException {
    if (deadClients.remove(exchange.getRemoteAddress())) {
      lostRequestCount.incrementAndGet();
      return;
    }
    clients.add(exchange.getRemoteAddress());
    String range = exchange.getRequestHeaders().getFirst("Range").substring("bytes=".length());
    int firstOffset = Integer.parseInt(range.substring(0, range.indexOf('-')));
    int lastOffset = Integer.parseInt(range.substring(range.indexOf('-') + 1));
    boolean isSlow = slowResponseCount.getAndDecrement() > 0;
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Range", "bytes " + range + "/100000");
      exchange.sendResponseHeaders(206, lastOffset - firstOffset + 1L);
      for (int offset = firstOffset; offset <= lastOffset; offset++) {
        if (isSlow) {
          TimeSource.SYSTEM.sleep(BYTE_INTERVAL);
        }
        exchange.getResponseBody().write(offset);
        exchange.getResponseBody().flush();
      }
    }
  }

  private byte[] readWithRetries(int length) {
    return StoreRetrier.withBackoff(Duration.ofMinutes(1))
        .call(() -> readRange(store, "key", 0, length));
  }

  @ParameterizedTest
  @ValueSource(strings = {"bucket", "sdk--ol-s3"})
  void rangeThatProgressesOutlastsTheTimeout(String bucket) throws IOException {
    startServer(bucket);
    assertRangeIsIntact(75);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bucket", "sdk--ol-s3"})
  void slowResponseIsContinuedOnAnotherConnection(String bucket) throws IOException {
    startServer(bucket);
    assertRangeIsIntact(1);
    clients.clear();
    slowResponseCount.set(1);

    assertRangeIsIntact(1000);
    assertThat(clients).hasSizeGreaterThan(1);
  }

  private void assertRangeIsIntact(int length) {
    byte[] expected = new byte[length];
    for (int offset = 0; offset < length; offset++) {
      expected[offset] = (byte) offset;
    }
    assertThat(readWithRetries(length)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bucket", "sdk--ol-s3"})
  void retryTakesNoSecondDeadConnection(String bucket) throws IOException {
    startServer(bucket);
    ParallelRequests.callAll(8, _ -> readWithRetries(10));
    deadClients.addAll(clients);

    assertRangeIsIntact(1);
    assertThat(lostRequestCount).hasValueLessThanOrEqualTo(1);
  }
}
