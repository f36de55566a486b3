package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.storage.ObjectKey;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tries every request of a writer with every set of rights. A new request needs a row here. */
@Timeout(300)
class WriterRightsTest {
  private static final List<String> RIGHTS = List.of("read", "add", "write", "admin");

  /**
   * Each row has the sets of rights that suffice, a method, a path and a body. SEGMENT is a new
   * segment at version 1, which uses event time if the row has a time.
   */
  private static final String ROWS =
      """
      add|write PUT SEGMENT?mode=add&load_id=a 7
      write PUT SEGMENT?mode=add&base=1 7
      write PUT SEGMENT?mode=remove&start_version=1 1
      write PUT SEGMENT?start_version=1 7
      write PUT SEGMENT?mode=replace&base=1&allow_removals=true 7
      read,add|read,write PUT SEGMENT?mode=add&dry_run=true 7
      read,write PUT SEGMENT?dry_run=TRUE 7
      write,admin PUT SEGMENT?base=1&override_policy=true 7
      write DELETE SEGMENT?base=1
      write,admin DELETE SEGMENT?base=1&override_policy=true
      write POST SEGMENT/rollback?version=1&base=1
      read,write POST SEGMENT/freeze?base=1 {"q": "SEGMENT"}
      - POST SEGMENT/freeze?base=1 {"q": "SEGMENT AND other"}
      - POST SEGMENT/freeze?base=1 {"q": "SEGMENT", "last_seen": "other@>=1"}
      add|write POST SEGMENT/events {"events": [{"id": 7, "action": "add", "as_of": "TIME"}]}
      write POST SEGMENT/events {"events": [{"id": 1, "action": "remove", "as_of": "TIME"}, {"id": 7, "action": "add", "as_of": "TIME"}]}
      add|write DELETE SEGMENT/loads/a
      read|add|write|admin GET SEGMENT/version
      add|write GET SEGMENT/version?load_id=a
      read GET SEGMENT/history
      read GET SEGMENT/history?id=1
      read|add|write|admin GET SEGMENT/policy
      admin PATCH SEGMENT/policy?revision=0&max_removed_share=1
      write,admin PATCH SEGMENT/policy?revision=0&expire_after_seconds=86400
      """;

  private final ObjectStore backend = new InMemoryObjectStore();
  private final Semaphore blockedUploads = new Semaphore(0);
  private volatile CompletableFuture<Boolean> uploadGate = CompletableFuture.completedFuture(true);
  @AutoClose private final Publisher publisher = new Publisher(backend);
  @AutoClose private WriterServer server;
  private Path tokenFile;

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Each token lists its rights, which cover the segments that start with "t.". */
  private static List<String> listTokens() {
    List<String> tokens = new ArrayList<>(List.of("token"));
    for (String right : RIGHTS) {
      tokens.addAll(tokens.stream().map(token -> token + "-" + right).toList());
    }
    return tokens;
  }

  private static String formatLine(String token) {
    return RIGHTS.stream()
        .map(right -> right + (token.contains("-" + right) ? "=t.*" : "="))
        .collect(Collectors.joining(" ", token + " name=" + token + " ", ""));
  }

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    List<String> lines = new ArrayList<>(List.of("bare", "monitor name=monitor read=*", "both"));
    listTokens().forEach(token -> lines.add(formatLine(token)));
    Tokens readTokens =
        Tokens.watchFile(
            Files.write(directory.resolve("read"), List.of("both", formatLine("token-add"))));
    tokenFile = Files.write(directory.resolve("publish"), lines);
    Tokens tokens = Tokens.watchFile(tokenFile);
    server =
        new WriterServer(
            new WriterSettings(
                new HostPort("127.0.0.1", 0),
                new AccessToken(tokens, readTokens, readTokens),
                null,
                8,
                Duration.ofMinutes(1),
                CollectorOptions.DEFAULT,
                Duration.ofHours(1)),
            new InterceptingObjectStore(backend) {
              @Override
              protected <T> T intercept(
                  InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
                if ((operation + " " + key).startsWith("PUT " + ObjectKey.PREFIX)
                    && !uploadGate.isDone()) {
                  blockedUploads.release();
                  uploadGate.join();
                }
                return request.get();
              }
            });
    publisher.publishSegment("other", IdSet.of(1, 2));
  }

  @Test
  void checksEveryEndpoint() {
    Set<String> endpoints = new TreeSet<>();
    int segmentCount = 0;
    for (String row : ROWS.lines().toList()) {
      String[] fields = (row.replace("TIME", "2020-01-01T00:00:00Z") + " ").split(" ", 4);
      for (String token : Stream.concat(listTokens().stream(), Stream.of("bare")).toList()) {
        for (String prefix : List.of("t.", "t")) {
          String segment = prefix + segmentCount++;
          createSegment(segment, row.contains("TIME"));
          boolean isAllowed =
              token.equals("bare") || (prefix.equals("t.") && hasRights(token, fields[0]));
          var response =
              sendRequest(
                      token,
                      fields[1],
                      "/v1/segments/" + fields[2].replace("SEGMENT", segment),
                      fields[3].replace("SEGMENT", segment).strip())
                  .join();
          assertThat(response.statusCode())
              .as("%s on %s with %s: %s", row, segment, token, response.body())
              .isEqualTo(isAllowed ? 200 : 403);
          VersionRecord last = readLastRecord(segment);
          assertThat(TokenNames.listNames(last))
              .isEqualTo(last.version() == 1 || token.equals("bare") ? List.of() : List.of(token));
          assertThat(last.version()).isLessThanOrEqualTo(isAllowed ? 2 : 1);
        }
      }
      endpoints.add(
          fields[1]
              + fields[2]
                  .replace("SEGMENT", " /v1/segments/{name}")
                  .replace("loads/a", "loads/{load_id}")
                  .replaceFirst("\\?.*", ""));
    }
    var metrics = new WriterMetrics(new LoadAdmission(1));
    assertThat(endpoints)
        .hasSameElementsAs(
            new SegmentEndpoints(backend, publisher, metrics, Duration.ZERO).routes.keySet());
  }

  @Test
  void additionCreatesNoSegment() {
    publisher.publishSegment("t.deleted", IdSet.of(1));
    publisher.deleteSegment("t.deleted", LoadOptions.DEFAULT);
    for (String segment : List.of("t.deleted", "t.new")) {
      String target = "/v1/segments/" + segment + "?mode=add&";
      String version = "start_version=" + publisher.readVersion(segment);
      assertThat(Stream.of("load_id=a", version, "load_id=b&base=0", "base=2"))
          .map(query -> sendRequest("token-add", "PUT", target + query, "7").join().statusCode())
          .allMatch(status -> status >= 400);
      assertThat(publisher.readPointer(segment).getData()).isNull();
    }
  }

  /** The readers' token has {@code admin=*}, and must not delete data or lift a guard. */
  @Test
  void aDestructivePolicyChangeNeedsWrite() {
    createSegment("t.a", false);
    String rows =
        """
        403 token-admin expire_after_seconds=9000
        403 token-admin expire_after_seconds=9000&max_removed_share=0
        200 token-write-admin expire_after_seconds=9000
        200 token-admin max_removed_share=0
        403 token-admin max_removed_share=0.5
        403 token-admin max_removed_share=1
        200 token-write-admin max_removed_share=1
        403 token-admin expire_after_seconds=8999
        200 token-admin retention_seconds=3600
        403 token-admin retention_seconds=3599
        200 token-admin expire_after_seconds=9001
        200 token-admin expire_after_seconds=0
        403 token-admin update_retention_seconds=1
        200 token-admin update_retention_seconds=0
        403 token-admin update_retention_seconds=99999999
        403 token-admin event_time=true
        200 token-write-admin event_time=true
        403 token-admin event_time=false
        """;
    for (String row : rows.lines().toList()) {
      String[] fields = row.split(" ", -1);
      String target =
          "/v1/segments/t.a/policy?revision=%d&%s"
              .formatted(publisher.readPolicy("t.a").revision(), fields[2]);
      assertThat(sendRequest(fields[1], "PATCH", target, "").join().statusCode())
          .as(row)
          .isEqualTo(Integer.parseInt(fields[0]));
    }
  }

  @Test
  void anAdderLearnsNoMembershipFromAResponse() {
    createSegment("t.a", false);
    createSegment("t.b", true);
    for (int id : List.of(1, 7)) {
      long version = publisher.readVersion("t.a") + 1;
      String events =
          "{\"events\": [{\"id\": %d, \"action\": \"add\", \"as_of\": \"2020-01-01T00:00:00Z\"}]}"
              .formatted(id);
      assertThat(
              sendRequest("token-add", "PUT", "/v1/segments/t.a?mode=add&load_id=" + id, "" + id)
                  .join()
                  .body())
          .contains("\"version\":" + version, "\"cardinality\":-1");
      assertThat(
              sendRequest("token-add", "DELETE", "/v1/segments/t.a/loads/" + id, "").join().body())
          .contains("\"cardinality\":-1");
      assertThat(sendRequest("token-add", "POST", "/v1/segments/t.b/events", events).join().body())
          .contains("\"version\":" + version, "\"cardinality\":-1", "\"superseded_count\":-1");
    }
    assertThat(
            sendRequest("token-read-add", "PUT", "/v1/segments/t.a?mode=add&load_id=x", "8")
                .join()
                .body())
        .contains("\"cardinality\":4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mode=add&load_id=a", "mode=remove&start_version=1", "base=1"})
  void anUploadDoesNotCommitAfterItsTokenIsRemoved(String query) throws IOException {
    createSegment("t.a", false);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().port())) {
      String head =
          "PUT /v1/segments/t.a?"
              + query
              + " HTTP/1.1\r\nAuthorization: Bearer token-write\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
      socket.getOutputStream().write(head.getBytes(UTF_8));
      var response = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      assertThat(response.readLine()).contains("100 Continue");

      removeRestrictedTokens();
      socket.getOutputStream().write("1\n".getBytes(UTF_8));

      assertThat(response.lines()).contains("HTTP/1.1 401 Unauthorized");
    }
    assertThat(publisher.readVersion("t.a")).isEqualTo(1);
  }

  @Test
  void aReplacementChecksItsTokenBeforeItCommits() throws Exception {
    createSegment("t.a", false);
    uploadGate = new CompletableFuture<>();
    var response = sendRequest("token-write", "PUT", "/v1/segments/t.a?base=1", "7");
    blockedUploads.acquire();

    removeRestrictedTokens();
    uploadGate.complete(true);

    assertThat(response.join().statusCode()).isEqualTo(401);
    assertThat(publisher.readVersion("t.a")).isEqualTo(1);
  }

  private void removeRestrictedTokens() throws IOException {
    Files.writeString(tokenFile, "bare\n");
    while (sendRequest("monitor", "GET", "/metrics", "").join().statusCode() != 401) {
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Test
  void showsMetricsToReadersOfAllSegments() {
    assertThat(Stream.of("bare", "monitor", "both", "token-add", "token-read-add-write-admin", "x"))
        .map(token -> sendRequest(token, "GET", "/metrics", "").join().statusCode())
        .containsExactly(200, 200, 200, 403, 403, 401);
    assertThat(sendRequest("both", "GET", "/v1/segments/other/policy", "").join().statusCode())
        .isEqualTo(401);
  }

  @Test
  void recordsTokenOfEachCombinedLoad() throws InterruptedException {
    createSegment("t.a", false);
    uploadGate = new CompletableFuture<>();
    List<CompletableFuture<HttpResponse<String>>> responses = new ArrayList<>();
    try {
      for (String token : List.of("token-read-add", "token-add", "bare", "token-write")) {
        responses.add(sendRequest(token, "PUT", "/v1/segments/t.a?mode=add&load_id=" + token, "7"));
        blockedUploads.acquire(responses.size() == 1 ? 1 : 0);
        String sample = "roost_writer_queued_loads " + (responses.size() - 1);
        while (!sendRequest("bare", "GET", "/metrics", "").join().body().contains(sample)) {
          Thread.sleep(5);
        }
      }
    } finally {
      uploadGate.complete(true);
    }
    responses.forEach(CompletableFuture::join);

    VersionRecord combined = readLastRecord("t.a");
    assertThat(Stream.of("token-add", "bare", "token-write"))
        .map(loadId -> TokenNames.findName(combined, loadId).orElse(""))
        .containsExactly("token-add", "", "token-write");
    assertThat(sendRequest("bare", "GET", "/v1/segments/t.a/history?limit=1", "").join().body())
        .contains("\"version\":3,", "\"token_names\":[\"token-add\",\"token-write\"]")
        .contains("\"mode\":\"add\"")
        .doesNotContain(TokenNames.NOTE);
  }

  /** The second token is the first one at a writer whose file has not named it yet. */
  @ParameterizedTest
  @CsvSource({"token-write, bare", "token-read-add, token-read-add"})
  void aBareTokenSeesTheLoadsAndCancellationsOfANamedOne(String named, String bare)
      throws IOException {
    createSegment("t.a", false);
    String path = "/v1/segments/t.a";
    sendRequest(named, "PUT", path + "?mode=add&load_id=x", "7").join();
    sendRequest(named, "DELETE", path + "/loads/y", "").join();
    Files.writeString(tokenFile, bare + "\n");
    while (sendRequest("monitor", "GET", "/metrics", "").join().statusCode() != 401) {
      LockSupport.parkNanos(20_000_000);
    }

    assertThat(sendRequest(bare, "PUT", path + "?mode=add&load_id=x", "7").join().body())
        .contains("\"version\":2");
    assertThat(sendRequest(bare, "DELETE", path + "/loads/x", "").join().body())
        .contains("\"cancelled\":false");
    assertThat(sendRequest(bare, "PUT", path + "?mode=add&load_id=y", "8").join().statusCode())
        .isEqualTo(409);
  }

  @ParameterizedTest
  @ValueSource(strings = {"token-write", "bare"})
  void loadIdsOfOneTokenSettleNoLoadOfAnother(String token) {
    createSegment("t.a", false);
    String path = "/v1/segments/t.a";
    for (String request :
        List.of(
            "PUT ?mode=add&load_id=x 9",
            "DELETE /loads/y ",
            "GET /version?load_id=z&max_version=0 ")) {
      String[] parts = request.split(" ", -1);
      assertThat(sendRequest("token-add", parts[0], path + parts[1], parts[2]).join().statusCode())
          .isEqualTo(200);
    }

    assertThat(
            sendRequest("token-add", "PUT", path + "?mode=add&load_id=y", "8").join().statusCode())
        .isEqualTo(409);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sendRequest(token, "PUT", path + "?mode=add&load_id=x", "7").join().body())
          .contains("\"version\":3");
      assertThat(sendRequest(token, "PUT", path + "?mode=add&load_id=y", "8").join().body())
          .contains("\"version\":4");
      assertThat(
              sendRequest(token, "PUT", path + "?mode=remove&load_id=z&start_version=4", "9")
                  .join()
                  .body())
          .contains("\"version\":5");
    }
    assertThat(sendRequest(token, "DELETE", path + "/loads/x", "").join().body())
        .contains("\"version\":3");
    assertThat(sendRequest("bare", "GET", path + "/history", "").join().body())
        .doesNotContain(TokenNames.HASH_NOTE);
  }

  private static boolean hasRights(String token, String alternatives) {
    return Stream.of(alternatives.split("\\|", -1))
        .anyMatch(rights ->
            Stream.of(rights.split(",", -1)).allMatch(right -> token.contains("-" + right)));
  }

  private void createSegment(String segment, boolean usesEventTime) {
    publisher.publishSegment(segment, IdSet.of(1, 2));
    if (usesEventTime) {
      String target = "/v1/segments/" + segment + "/policy?revision=0&event_time=true";
      assertThat(sendRequest("bare", "PATCH", target, "").join().statusCode()).isEqualTo(200);
    }
  }

  private VersionRecord readLastRecord(String segment) {
    return new MetadataReader(backend)
        .readRecord(publisher.readPointer(segment), publisher.readVersion(segment));
  }

  private CompletableFuture<HttpResponse<String>> sendRequest(
      String token, String method, String target, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + server.getAddress() + target))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return client.sendAsync(request, HttpResponse.BodyHandlers.ofString());
  }
}
