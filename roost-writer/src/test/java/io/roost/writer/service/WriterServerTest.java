package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.protocol.Release;
import io.roost.protocol.RoostException;
import io.roost.server.AccessToken;
import io.roost.server.ServerTls;
import io.roost.storage.StoreIdentity;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

@Timeout(120)
class WriterServerTest {
  private static final String AUTHORIZATION = "Authorization: Bearer secret\r\n";
  private static final String CHUNKED = "Transfer-Encoding: chunked\r\n";

  private final ObjectStore backend = new InMemoryObjectStore();
  private volatile Predicate<String> isFailingKey = _ -> false;
  private volatile StoreException.Kind failureKind = StoreException.Kind.REJECTED;
  @AutoClose private WriterServer server = startServer(null);

  @Test
  void publishesAndRepeatsALoadId() throws IOException {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(putSegment("a?format=csv&base=0&load_id=x", "id\n1\n2\n"))
          .startsWith("HTTP/1.1 200")
          .containsPattern(
              "\\{\"segment\":\"a\",\"version\":1,\"version_tag\":\"\\w{16}\",\"cardinality\":2}\n$");
    }
    assertThat(putSegment("a?start_version=1", "")).contains("use allow_empty=true");
    assertThat(putSegment("a?base=0", "1")).startsWith("HTTP/1.1 409");
    assertThat(putSegment("a?mode=add&load_id=y&expect_rows=2000000", "3\n".repeat(2_000_000)))
        .contains("\"version\":2,", "\"cardinality\":3");
    assertThat(putSegment("a?mode=remove&dry_run=true", "1"))
        .contains("\"added_sample\":[],\"removed_sample\":[1]");
    assertThat(readVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "a,-1,400",
    "a,'',422",
    "a?expect_rows=2,1,422",
    "a?bsae=1,1,400",
    "a?base=,1,400",
    "a?format=xml,1,400",
    "a?dry_run=yes,1,400",
    "a?header=yes,1,400",
    "a?header=false&column=id,1,400",
    "a?delimiter=1,1,400",
    "a?delimiter=ab,1,400",
    "a?quoting=x,1,400",
    "a?skip_lines=-1,1,400",
    "a/b,1,400",
    "a?format=parquet,1,400"
  })
  void refusesAnInvalidRequest(String target, String body, int status) throws IOException {
    assertThat(putSegment(target, body)).startsWith("HTTP/1.1 " + status);
    assertThat(readVersion()).isZero();
  }

  @Test
  void formDataNeedsALineBreak() throws IOException {
    String head =
        formatHead("a", "Content-Type: application/x-www-form-urlencoded\r\nContent-Length: 4\r\n");
    assertThat(sendRequest(head + "1122")).startsWith("HTTP/1.1 400").contains("curl -T");
    assertThat(readVersion()).isZero();
    assertThat(sendRequest(head + "1\n22")).contains("\"cardinality\":2");
  }

  @Test
  void anEarlyErrorReachesAClientThatIsStillSending() throws IOException {
    assertThat(putSegment("a", "1\nx\n" + "1\n".repeat(8 << 20))).contains("request body, line 2");
  }

  @Test
  void rebuildsADeletedHeadBetweenCollections() throws Exception {
    server.close();
    server = startServer(null, Duration.ofHours(1));
    assertThat(putSegment("a", "1")).startsWith("HTTP/1.1 200");
    // The collection at start-up can explain only one rebuild.
    for (int round = 0; round < 3; round++) {
      backend.delete(CatalogHead.KEY);
      assertThat(waitForRebuiltHead().snapshot().entryCount()).isEqualTo(1);
    }
    // A creator of the first head that stalled can also write this after any of those deletions.
    backend.put(CatalogHead.KEY, CatalogHead.createRebuilding(1, 1).encode(), WriteCondition.NONE);
    assertThat(waitForRebuiltHead().snapshot().entryCount()).isEqualTo(1);
  }

  @Test
  void recordsItsRetentionForOtherCollectors() throws Exception {
    while (backend.list("collectors/retention-seconds/").isEmpty()) {
      Thread.sleep(20);
    }

    assertThat(backend.get("collectors/retention-seconds/900")).isPresent();
  }

  @Test
  void refusesALoadForAnotherStore() throws Exception {
    var identity = new StoreIdentity(backend);
    identity.refreshIds();
    String header = "Roost-Store-Id: " + identity.selectId(null) + "\r\n";
    waitUntilContains("/v1/segments/a/version", header);
    String load = formatHead("a", header + "Content-Length: 1\r\n") + "1";

    assertThat(sendRequest(load.replace(header, "Roost-Store-Id: other\r\n")))
        .startsWith("HTTP/1.1 503")
        .contains(header, "store_unavailable");
    assertThat(readVersion()).isZero();
    assertThat(sendRequest(load.replace("secret", "other"))).doesNotContain(header);
    assertThat(sendRequest(load)).startsWith("HTTP/1.1 200").contains(header);
  }

  @Test
  void onlyProbesNeedNoToken() throws IOException {
    assertThat(sendRequest("GET /healthz HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(sendRequest("GET /metrics HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 401");
    assertThat(
            sendRequest(formatHead("a", "Content-Length: 1\r\n").replace("secret", "other") + "1"))
        .startsWith("HTTP/1.1 401");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 4\r\n\r\n1\n",
        CHUNKED + "\r\n2\r\n1\n\r\n",
        CHUNKED + "\r\n2\r\n1\n\r\nzz\r\n",
        "\r\n1\n"
      })
  void aTruncatedUploadIsNeverPublished(String headersAndBody) throws IOException {
    assertThat(
            sendRequest(
                "PUT /v1/segments/a?allow_empty=true HTTP/1.1\r\n"
                    + AUTHORIZATION
                    + headersAndBody))
        .startsWith("HTTP/1.1 400");
    assertThat(readVersion()).isZero();
  }

  @Test
  void aResetConnectionEndsItsLoad() throws Exception {
    try (Socket socket = beginUpload()) {
      socket.setSoLinger(true, 0);
    }
    assertThat(server.drainLoads(Duration.ofSeconds(50))).isTrue();
    assertThat(readVersion()).isZero();
  }

  @Test
  void aStalledUploadTimesOut() throws IOException {
    try (var body = new RequestBody(() -> {}, Duration.ofMillis(20))) {
      body.appendBytes(new byte[] {'1'});
      assertThatThrownBy(body::readAllBytes).hasMessage("no bytes arrived for 20 ms");
    }
  }

  @Test
  void limitsConcurrentLoadsAndDrainsThem() throws Exception {
    try (Socket first = beginUpload()) {
      try (Socket _ = beginUpload()) {
        assertThat(putSegment("b", "1")).contains(" 429 ", "retry-after: 1", "limit of 2");
      }
      assertThat(server.drainLoads(Duration.ZERO)).isFalse();
      assertThat(putSegment("b", "1")).contains(" 429 ", "shutting down");
      assertThat(getPath("/readyz")).contains("shutting down");

      assertThat(finishRequest(first, "0\r\n\r\n")).startsWith("HTTP/1.1 200");
      assertThat(server.drainLoads(Duration.ofMinutes(1))).isTrue();
    }
  }

  @Test
  void anUnknownOutcomeGivesTheRetryParameters() throws IOException {
    isFailingKey = key -> key.startsWith("catalog/") && readVersion() == 1;
    JsonNode error = parseBody(putSegment("a", "1"));
    assertThat(error.path("code").asString()).isEqualTo("outcome_unknown");
    assertThat(
            readSpecification()
                .at("/components/responses/Error/content/application~1json/schema/properties")
                .propertyNames())
        .containsAll(error.propertyNames());

    isFailingKey = _ -> false;
    assertThat(
            putSegment(
                "a?base=" + error.path("base") + "&load_id=" + error.path("load_id").asString(),
                "1"))
        .contains("\"version\":1");
  }

  /** A forwarded or resent copy has another generated id, which a cancellation would not stop. */
  @Test
  void theUnknownOutcomeOfADatedLoadOffersOnlyTheCallersLoadId() throws IOException {
    putSegment("a?allow_empty=true", "");
    try (var publisher = new Publisher(backend)) {
      publisher.updatePolicy("a", policy -> policy.withChanges(null, null, true, null, null));
    }
    String target = "a?mode=add&as_of=2020-01-01T00:00:00Z";
    isFailingKey = key -> key.startsWith("catalog/") && readVersion() == 2;
    assertThat(putSegment(target, "1"))
        .contains("outcome_unknown")
        .doesNotContain("\"load_id\"", "with load id");
    isFailingKey = key -> key.startsWith("catalog/") && readVersion() == 3;
    assertThat(putSegment(target + "&load_id=x", "2"))
        .contains("outcome_unknown", "\"load_id\":\"x\"");
  }

  @Test
  void anOutageFailsReadinessAndTheCollectorRepairsTheCatalog() throws Exception {
    putSegment("a", "1");
    waitUntilContains("/readyz", " 200 ");
    isFailingKey = _ -> true;
    waitUntilContains("/readyz", " 503 ");
    waitUntilContains("/metrics", "\nroost_writer_collection_failures_total [1-9]");
    assertThat(getPath("/healthz")).startsWith("HTTP/1.1 200");

    backend.delete(CatalogHead.KEY);
    isFailingKey = _ -> false;
    while (backend.get(CatalogHead.KEY).isEmpty()) {
      Thread.sleep(20);
    }
    waitUntilContains("/metrics", "\nroost_writer_last_good_collection_timestamp_seconds [1-9]");
    Matcher alerted =
        Pattern.compile("roost_writer_\\w+")
            .matcher(Files.readString(Path.of("../docs/alerts.yml")));
    assertThat(getPath("/metrics"))
        .contains("\nroost_writer_build_info{version=\"" + Release.NUMBER)
        .contains(alerted.results().map(match -> "\n" + match.group()).toList());
  }

  @Test
  void isNotReadyWithoutTheStoreId() throws Exception {
    server.close();
    isFailingKey = StoreIdentity.KEY::equals;
    failureKind = StoreException.Kind.UNAVAILABLE;
    server = startServer(null);
    waitUntilContains("/metrics", "\nroost_writer_store_reachable 1");

    assertThat(getPath("/readyz")).contains(" 503 ", StoreIdentity.KEY);
    assertThat(putSegment("a", "1")).contains(" 503 ", StoreIdentity.KEY);
  }

  @Test
  void servesTls() throws Exception {
    X509Bundle identity =
        new CertificateBuilder()
            .subject("CN=localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Path certificate = identity.toTempCertChainPem().toPath();
    server.close();
    server =
        startServer(ServerTls.loadContext(certificate, identity.toTempPrivateKeyPem().toPath()));
    var clientTls = (JdkSslContext) Transports.createClientTlsContext(certificate);
    try (Socket socket =
        clientTls
            .context()
            .getSocketFactory()
            .createSocket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port())) {
      socket
          .getOutputStream()
          .write(
              (formatHead("a", "Content-Length: 2000000\r\n") + "1\n".repeat(1_000_000))
                  .getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void matchesTheOpenApiFile() throws IOException {
    JsonNode specification = readSpecification();
    try (var publisher = new Publisher(backend)) {
      new SegmentEndpoints(
              backend, publisher, new WriterMetrics(new LoadAdmission(1)), Duration.ZERO)
          .routes.forEach((endpoint, route) ->
              assertThat(listParameterNames(specification, endpoint))
                  .as(endpoint)
                  .containsExactlyInAnyOrderElementsOf(route.parameterNames()));
    }
    assertThat(parseBody(putSegment("a", "1")).propertyNames())
        .containsExactlyElementsOf(
            specification.at("/components/schemas/Published/properties").propertyNames());
    assertThat(parseBody(putSegment("a?dry_run=true", "2")).propertyNames())
        .containsExactlyElementsOf(
            specification.at("/components/schemas/Preview/properties").propertyNames());
    assertThat(parseBody(getPath("/v1/segments/a/history")).at("/history/0").propertyNames())
        .containsExactlyElementsOf(
            specification.at("/components/schemas/HistoryEntry/properties").propertyNames());
    assertThat(parseBody(getPath("/v1/segments/a/policy")).propertyNames())
        .containsExactlyElementsOf(
            specification.at("/components/schemas/Policy/properties").propertyNames());
  }

  private static List<String> listParameterNames(JsonNode specification, String endpoint) {
    String[] methodAndPath = endpoint.split(" ", 2);
    return specification
        .required("paths")
        .required(methodAndPath[1])
        .required(methodAndPath[0].toLowerCase(Locale.ROOT))
        .path("parameters")
        .valueStream()
        .map(node ->
            node.has("$ref") ? specification.at(node.get("$ref").asString().substring(1)) : node)
        .filter(node -> node.required("in").asString().equals("query"))
        .map(node -> node.required("name").asString())
        .toList();
  }

  private WriterServer startServer(SslContext tls) {
    return startServer(tls, Duration.ofSeconds(1));
  }

  private WriterServer startServer(SslContext tls, Duration collectionInterval) {
    var store =
        new InterceptingObjectStore(backend) {
          @Override
          protected <T> T intercept(
              InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
            if (isFailingKey.test(key)) {
              throw new StoreException(failureKind, "injected failure");
            }
            return request.get();
          }
        };
    return startServer(store, tls, collectionInterval);
  }

  static WriterServer startServer(ObjectStore store, SslContext tls, Duration collectionInterval) {
    return new WriterServer(
        new WriterSettings(
            new HostPort("127.0.0.1", 0),
            new AccessToken("secret"),
            tls,
            2,
            Duration.ofMinutes(1),
            CollectorOptions.DEFAULT,
            collectionInterval),
        store);
  }

  /** Returns once the server has admitted the load, with the body's last chunk outstanding. */
  private Socket beginUpload() throws IOException {
    Socket socket = openSocket();
    socket
        .getOutputStream()
        .write(formatHead("a", CHUNKED + "Expect: 100-continue\r\n").getBytes(UTF_8));
    String interim = "HTTP/1.1 100 Continue\r\n\r\n";
    assertThat(socket.getInputStream().readNBytes(interim.length()))
        .asString(UTF_8)
        .isEqualTo(interim);
    socket.getOutputStream().write("2\r\n1\n\r\n".getBytes(UTF_8));
    return socket;
  }

  private void waitUntilContains(String path, String regex) throws Exception {
    while (!Pattern.compile(regex).matcher(getPath(path)).find()) {
      Thread.sleep(20);
    }
  }

  private CatalogHead waitForRebuiltHead() throws InterruptedException {
    while (true) {
      try {
        CatalogHead head = new MetadataReader(backend).readHead().orElse(null);
        if (head != null && !head.isRebuilding()) {
          return head;
        }
      } catch (RoostException failure) {
        assertThat(failure).hasMessageContaining("does not continue");
      }
      Thread.sleep(20);
    }
  }

  private long readVersion() {
    return new MetadataReader(backend).readPointer("a").pointer().getVersion();
  }

  private String getPath(String path) throws IOException {
    return sendRequest("GET " + path + " HTTP/1.1\r\n" + AUTHORIZATION + "\r\n");
  }

  private String putSegment(String target, String body) throws IOException {
    return sendRequest(formatHead(target, "Content-Length: " + body.length() + "\r\n") + body);
  }

  private String sendRequest(String request) throws IOException {
    try (Socket socket = openSocket()) {
      return finishRequest(socket, request);
    }
  }

  private Socket openSocket() throws IOException {
    return new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port());
  }

  private static String finishRequest(Socket socket, String remainder) throws IOException {
    socket.getOutputStream().write(remainder.getBytes(UTF_8));
    socket.shutdownOutput();
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private static String formatHead(String target, String headers) {
    return "PUT /v1/segments/" + target + " HTTP/1.1\r\n" + AUTHORIZATION + headers + "\r\n";
  }

  private static JsonNode parseBody(String response) {
    return JsonMapper.shared().readTree(response.substring(response.indexOf('{')));
  }

  private static JsonNode readSpecification() {
    return YAMLMapper.shared().readTree(Path.of("../docs/openapi.yaml"));
  }
}
