package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreLocationTest {
  @ParameterizedTest
  @CsvSource({"s3://b,''", "s3://b/,''", "s3://b/x/y,x/y/", "s3://b/x/,x/"})
  void normalizesThePrefix(String storeUrl, String expectedPrefix) {
    assertThat(StoreLocation.parse(storeUrl, null).prefix()).isEqualTo(expectedPrefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bucket", "s3://", "gs://b", "s3://b//x", "s3://b/../x", "s3://b c"})
  void refusesAMalformedStoreUrl(String storeUrl) {
    assertThatThrownBy(() -> StoreLocation.parse(storeUrl, null))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(storeUrl);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "localhost:1",
        "ftp://localhost",
        "http://",
        "http://localhost:99999",
        "http://localhost,http://localhost"
      })
  void refusesAMalformedEndpoint(String endpoint) {
    assertThatThrownBy(() -> StoreLocation.parse("s3://b", endpoint))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining(endpoint);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://ids--use1-az4--x-s3/roost", "s3://ids--use1-az4--xa-s3"})
  void refusesADirectoryBucket(String storeUrl) {
    assertThatThrownBy(() -> StoreLocation.parse(storeUrl, null))
        .isInstanceOf(RoostException.class)
        .hasMessageContaining("directory bucket");
  }

  @Test
  void signsForItsOwnRegionAndSession() throws IOException {
    var headers = new CompletableFuture<Headers>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          headers.complete(exchange.getRequestHeaders());
          exchange.sendResponseHeaders(204, -1);
          exchange.close();
        });
    server.start();
    try (ObjectStore store =
        StoreLocation.parse("s3://backups", "http://127.0.0.1:" + server.getAddress().getPort())
            .withRegion("eu-west-1")
            .withCredentials(new StoreLocation.Credentials("id", "secret", "session"))
            .open(1, Duration.ofMinutes(1))) {
      store.delete("key");
    } finally {
      server.stop(0);
    }

    assertThat(headers.join().getFirst("Authorization")).contains("/eu-west-1/s3/");
    assertThat(headers.join().getFirst("X-Amz-Security-Token")).isEqualTo("session");
  }

  @Test
  void keepsSecretsOutOfMessages() {
    assertThatThrownBy(() -> StoreLocation.parse("s3://b", "http://user:hunter2@localhost"))
        .hasMessageNotContaining("hunter2");
    assertThat(new StoreLocation.Credentials("id", "hunter2").toString()).doesNotContain("hunter2");
  }
}
