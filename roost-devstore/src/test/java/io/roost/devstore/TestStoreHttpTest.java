package io.roost.devstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.HostPort;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Covers what Roost's own S3 client never sends. The contract suite in roost-storage has the rest.
 */
class TestStoreHttpTest {
  @TempDir Path directory;
  @AutoClose TestStore store;

  @AutoClose
  final HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @BeforeEach
  void startStore() {
    store = TestStore.start(directory);
  }

  @Test
  void concurrentClientsAddAndRemoveFaultRules() throws Exception {
    try (var executor = Executors.newFixedThreadPool(4)) {
      IntStream.range(0, 1000)
          .mapToObj(index -> FaultRule.of(Fault.THROTTLE, 1).withKeyPrefix("key-" + index))
          .map(rule ->
              CompletableFuture.runAsync(
                  () -> {
                    store.getControl().addFault(rule);
                    store.getControl().removeFault(rule);
                  },
                  executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(send("GET", "/_roost/faults", "").body()).isEqualTo("[]");
  }

  private HttpResponse<String> send(String method, String target, String body, String... headers)
      throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(store.getEndpoint() + target))
            .method(method, BodyPublishers.ofString(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(request.build(), BodyHandlers.ofString());
  }

  private List<Path> listObjectFiles() throws Exception {
    try (Stream<Path> files = Files.list(directory.resolve("objects"))) {
      return files.toList();
    }
  }

  @Test
  void decodesAwsChunkedBodiesAndRefusesTruncatedOnes() throws Exception {
    String[] header = {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"};
    String body =
        "3;chunk-signature=00\r\nabc\r\n2\r\nde\r\n0\r\nx-amz-checksum-crc32:AA==\r\n\r\n";

    assertThat(send("PUT", "/b/key", body, header).statusCode()).isEqualTo(200);
    assertThat(send("PUT", "/b/key", "3\r\nxyz\r\n", header).body()).contains("IncompleteBody");
    assertThat(send("GET", "/b/key", "").body()).isEqualTo("abcde");
  }

  @Test
  void answersHeadAndOpenRanges() throws Exception {
    send("PUT", "/b/key", "abcde");

    assertThat(send("HEAD", "/b/key", "").headers().firstValue("Content-Length")).hasValue("5");
    assertThat(send("GET", "/b/key", "", "Range", "bytes=-2").body()).isEqualTo("de");
    assertThat(send("GET", "/b/key", "", "Range", "bytes=1-").body()).isEqualTo("bcde");
  }

  @Test
  void pagesThroughCommonPrefixes() throws Exception {
    for (String key : List.of("a/1", "a/2", "b", "c/1")) {
      send("PUT", "/bucket/" + key, "");
    }
    String target = "/bucket?list-type=2&delimiter=/";

    assertThat(send("GET", target + "&max-keys=1", "").body())
        .contains("<Prefix>a/</Prefix>", "<NextContinuationToken>after:a/<");
    assertThat(send("GET", target + "&continuation-token=after:a/", "").body())
        .contains("<Key>b</Key>", "<Prefix>c/</Prefix>", "<KeyCount>2<", "<IsTruncated>false<");
  }

  @Test
  void keyWithDotComponentsStaysInTheObjectDirectory() throws Exception {
    send("PUT", "/b/..%2Fkey", "content");

    assertThat(listObjectFiles()).hasSize(1);
    assertThat(send("GET", "/b", "").body()).contains("<Key>../key</Key>");
  }

  @Test
  void controlApiTakesPartialJson() throws Exception {
    send("PATCH", "/_roost/settings", "{\"reads_per_second\": 7}");
    send("POST", "/_roost/faults", "{\"fault\": \"THROTTLE\"}");

    assertThat(store.getControl().getSettings())
        .isEqualTo(StoreSettings.UNLIMITED.withRateLimits(7, 0));
    assertThat(send("GET", "/b/key", "").body()).contains("SlowDown");
    assertThat(send("GET", "/readyz", "").statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PATCH | settings | {"latency": 5}                        | latency
          PATCH | settings | {"min_latency_millis": 5}             | max_latency_millis 0
          PATCH | settings | [                                     | end-of-input
          POST  | faults   | {"fault": "FLOOD"}                    | FLOOD
          POST  | faults   | {"fault": "OUTAGE", "probability": 2} | probability
          POST  | faults   | {}                                    | fault
          """)
  void controlApiNamesTheInvalidField(String method, String path, String body, String expected)
      throws Exception {
    HttpResponse<String> response = send(method, "/_roost/" + path, body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains(expected);
  }

  @Test
  void tokenGuardsObjectsAndTheControlApi() throws Exception {
    store.close();
    store =
        TestStore.start(directory, StoreSettings.UNLIMITED, new HostPort("127.0.0.1", 0), "token");

    assertThat(send("GET", "/b", "").statusCode()).isEqualTo(403);
    assertThat(send("GET", "/_roost/faults", "").statusCode()).isEqualTo(403);
    assertThat(send("GET", "/b", "", "Authorization", "Bearer token").statusCode()).isEqualTo(200);
  }

  @Test
  void refusesADirectoryThatIsInUse() {
    assertThatThrownBy(() -> TestStore.start(directory)).hasMessageContaining("another store");
  }

  @Test
  void recoveryKeepsTheNewestFileOfAKey() throws Exception {
    send("PUT", "/b/key", "old");
    Path oldFile = listObjectFiles().getFirst();
    byte[] oldBytes = Files.readAllBytes(oldFile);
    send("PUT", "/b/key", "new");
    store.close();
    // A power loss may undo the unlinking of the replaced file.
    Files.write(oldFile, oldBytes);

    startStore();
    assertThat(send("GET", "/b/key", "").body()).isEqualTo("new");
    assertThat(oldFile).doesNotExist();
  }

  @Test
  void recoveryRefusesAnyDamagedTrailerByte() throws Exception {
    send("PUT", "/b/key", "");
    Path file = listObjectFiles().getFirst();
    byte[] trailer = Files.readAllBytes(file);

    for (int offset = 0; offset < trailer.length; offset++) {
      byte[] damaged = trailer.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThatThrownBy(() -> Blob.readTrailer(file)).hasMessageContaining(file.toString());
    }
  }
}
