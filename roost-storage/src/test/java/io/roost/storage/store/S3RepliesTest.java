package io.roost.storage.store;

import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static io.roost.storage.store.ObjectStoreContract.readRange;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends every operation to a local server that has one reply for all requests. */
@Timeout(120)
class S3RepliesTest {
  private static final byte[] CONTENT = {1};

  private final List<Headers> requestHeaders = new CopyOnWriteArrayList<>();

  /** This many first requests get 403 instead. */
  private volatile int deniedRequestCount;

  private HttpServer server;
  @AutoClose ObjectStore store;

  /** Its bucket's name makes it read ranges through the SDK. */
  @AutoClose ObjectStore sdkStore;

  @AutoClose ObjectStore pollingStore;

  private void startServer(int status, String body, String... headers) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requestHeaders.add(exchange.getRequestHeaders());
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().putAll(Headers.of(headers));
            exchange.getResponseHeaders().add("Connection", "close");
            boolean isDenied = requestHeaders.size() <= deniedRequestCount;
            String content = isDenied ? formatError("AccessDenied") : body;
            exchange.sendResponseHeaders(
                isDenied ? 403 : status, content.isEmpty() ? -1 : content.length());
            exchange.getResponseBody().write(content.getBytes(UTF_8));
          }
        });
    server.start();
    Duration timeout = Duration.ofSeconds(60);
    store = createLocation("s3://bucket").open(1, timeout);
    sdkStore = createLocation("s3://bucket--ol-s3").open(1, timeout);
    pollingStore = createLocation("s3://bucket").openForPolling(1, timeout, _ -> true);
  }

  private StoreLocation createLocation(String url) {
    return StoreLocation.parse(url, "http://127.0.0.1:" + server.getAddress().getPort())
        .withCredentials("client", "secret");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  private void assertEveryOperationFails(Kind expected) {
    Map<String, ThrowingCallable> operations = new LinkedHashMap<>();
    operations.put("get", () -> store.get("key"));
    operations.put("getIfChanged", () -> store.getIfChanged("key", "\"1\""));
    operations.put("polling get", () -> pollingStore.get("key"));
    operations.put("polling getIfChanged", () -> pollingStore.getIfChanged("key", "\"1\""));
    operations.put("getRange", () -> readRange(store, "key", 0, 4));
    operations.put("getRange with the SDK", () -> readRange(sdkStore, "key", 0, 4));
    operations.put("openStream", () -> store.openStream("key").close());
    for (var condition :
        List.of(WriteCondition.NONE, WriteCondition.IF_ABSENT, WriteCondition.ifMatch("\"1\""))) {
      operations.put("put " + condition, () -> store.put("key", CONTENT, condition));
    }
    operations.put("delete", () -> store.delete("key"));
    operations.put("listPage", () -> store.listPage("", "", ""));
    operations.put("getStoreTime", store::getStoreTime);
    operations.put("createUpload", () -> store.createUpload("key"));
    operations.put("uploadPart", () -> store.uploadPart("key", "id", 1, CONTENT, 1));
    operations.put("completeUpload", () -> store.completeUpload("key", "id", List.of("1")));
    operations.put("abortUpload", () -> store.abortUpload("key", "id"));
    operations.put("listUploads", () -> store.listUploads(""));
    operations.forEach((name, operation) ->
        assertThatThrownBy(operation, name).hasFieldOrPropertyWithValue("kind", expected));
  }

  private static String formatError(String code) {
    return "<Error><Code>" + code + "</Code></Error>";
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 202, 206, 301, 302, 304, 400, 403, 404, 409, 412, 416, 499})
  void statusAloneProvesNothing(int status) throws IOException {
    startServer(status, "");
    assertEveryOperationFails(Kind.UNAVAILABLE);
  }

  @Test
  void acceptsNotModifiedOfCephInOneRequest() throws IOException {
    startServer(304, "", "x-amz-request-id", "tx01");
    assertThat(List.of(store, pollingStore))
        .map(client -> client.getIfChanged("key", "\"1\""))
        .containsOnly(new ConditionalRead.Unchanged());
    assertThat(requestHeaders).hasSize(2);
  }

  @Test
  void sendsIfMatchWithoutQuotesToAnEndpoint() throws IOException {
    startServer(200, "", "ETag", "\"2\"");
    store.put("key", CONTENT, WriteCondition.ifMatch("\"1\""));
    assertThat(requestHeaders).map(headers -> headers.getFirst("If-Match")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 403, 404})
  void staticPageOfAProxyProvesNothing(int status) throws IOException {
    startServer(
        status,
        "<html><body>Maintenance</body></html>",
        "Content-Type",
        "text/html",
        "ETag",
        "\"65a1b2c3-25\"",
        "Last-Modified",
        "Fri, 12 Jan 2024 21:44:35 GMT");
    assertEveryOperationFails(Kind.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({
    "499, ClientDisconnected, UNAVAILABLE",
    "404, NoRoute, UNAVAILABLE",
    "200, InternalError, UNAVAILABLE",
    "404, NoSuchBucket, REJECTED",
    "403, AccessDenied, REJECTED"
  })
  void errorCodeIsDefiniteOnlyWithARefusalStatus(int status, String code, Kind expected)
      throws IOException {
    startServer(status, formatError(code));
    assertEveryOperationFails(expected);
  }

  /** MinIO denies a write if a concurrent delete removes its directory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeIsRepeatedAfterAccessDenied(boolean isMultipart) throws IOException {
    startServer(200, "<Result><ETag>2</ETag></Result>", "ETag", "\"2\"");
    deniedRequestCount = 3;
    if (isMultipart) {
      store.completeUpload("key", "id", List.of("1"));
    } else {
      store.put("key", CONTENT, WriteCondition.IF_ABSENT);
    }
    assertThat(requestHeaders).hasSize(4);
  }

  @Test
  void signedUploadsCarryTheChecksumThatObjectLockRequires() throws IOException {
    startServer(200, "", "ETag", "\"1\"");
    store.put("key", CONTENT, WriteCondition.NONE);
    store.uploadPart("key", "id", 1, new byte[] {1, 2}, 1);

    assertThat(requestHeaders)
        .extracting(headers -> headers.getFirst("Content-MD5"))
        .hasSize(2)
        .containsOnly("VaVACK0bpYmqIQ0mKcHfQQ==");
  }

  @Test
  void missingKeyFailsOnlyTheIfMatchCondition() throws IOException {
    startServer(404, formatError("NoSuchKey"));
    assertThat(store.get("key")).isEmpty();
    assertFails(
        Kind.PRECONDITION_FAILED, () -> store.put("key", CONTENT, WriteCondition.ifMatch("\"1\"")));
    assertFails(Kind.UNAVAILABLE, () -> store.put("key", CONTENT, WriteCondition.IF_ABSENT));
  }

  @Test
  void bothClientsReadARangeAndRecognizeAShortObject() throws IOException {
    startServer(206, "da", "Content-Range", "bytes 0-1/2");
    for (ObjectStore client : List.of(store, sdkStore)) {
      assertFails(Kind.INVALID_RANGE, () -> readRange(client, "key", 0, 4));
      assertThat(readRange(client, "key", 0, 2)).asString(UTF_8).isEqualTo("da");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<IsTruncated>false</IsTruncated>",
        "<IsTruncated>true</IsTruncated></ListBucketResult>",
        "<IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents></ListBucketResult>"
      })
  void incompleteListingIsUnavailable(String content) throws IOException {
    startServer(200, "<ListBucketResult>" + content);
    assertFails(Kind.UNAVAILABLE, () -> store.listPage("", "", ""));
  }
}
