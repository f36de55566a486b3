package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class MinioConnectionTest {
  @Test
  void onlyASuccessOfAnotherServerEndsTheClosingOfConnections() throws IOException {
    List<String> serverNames = List.of("MinIO", "", "other", "MinIO", "MinIO");
    List<Boolean> closings = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String name = serverNames.get(closings.size());
          closings.add("close".equals(exchange.getRequestHeaders().getFirst("Connection")));
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Server", name);
          exchange.getResponseHeaders().add("ETag", "\"1\"");
          exchange.getResponseHeaders().add("Connection", "close");
          exchange.sendResponseHeaders(name.isEmpty() ? 503 : 200, -1);
          exchange.close();
        });
    server.start();
    try (ObjectStore store =
        StoreLocation.parse("s3://bucket", "http://127.0.0.1:" + server.getAddress().getPort())
            .withCredentials("client", "secret")
            .open()) {
      for (String name : serverNames) {
        Throwable failure =
            catchThrowable(() -> store.put("key", new byte[1], WriteCondition.IF_ABSENT));
        assertThat(failure != null).isEqualTo(name.isEmpty());
      }
    } finally {
      server.stop(0);
    }

    assertThat(closings).containsExactly(true, true, true, false, true);
  }
}
