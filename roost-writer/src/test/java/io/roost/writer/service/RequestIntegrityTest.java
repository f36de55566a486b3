package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are resent, abandoned or damaged on their way to a writer. */
@Timeout(120)
class RequestIntegrityTest {
  private final ObjectStore backend = new InMemoryObjectStore();

  /** The next {@code stalledOperation} under this prefix waits for {@code isResumed}. */
  private final AtomicReference<String> stalledPrefix = new AtomicReference<>();

  private volatile Operation stalledOperation = Operation.PUT;

  /** If so, the hedge of a stalled PUT waits too. It has the same content. */
  private volatile boolean stallsHedge = true;

  private final AtomicReference<byte[]> stalledContent = new AtomicReference<>();
  private final CompletableFuture<Boolean> isResumed = new CompletableFuture<>();
  @AutoClose private WriterServer server;

  @BeforeEach
  void startServer() {
    try (var publisher = new Publisher(backend)) {
      publisher.publishSegment("a", IdSet.of(1, 7));
    }
    ObjectStore store =
        new InterceptingObjectStore(backend) {
          @Override
          public String put(String key, byte[] content, WriteCondition condition) {
            synchronized (stalledContent) {
              if (stallsHedge && claimStall(Operation.PUT, key)) {
                stalledContent.set(content);
              }
            }
            if (Arrays.equals(content, stalledContent.get())) {
              isResumed.join();
            }
            return super.put(key, content, condition);
          }

          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (!stallsHedge && claimStall(operation, key)) {
              isResumed.join();
            }
            return request.get();
          }
        };
    server = WriterServerTest.startServer(store, null, Duration.ofHours(1));
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, ?mode=add, load_id",
    "PUT, ?mode=remove, start_version=N",
    "PUT, ?mode=remove&load_id=x, start_version=N",
    "PUT, '', start_version=N",
    "PUT, ?load_id=x&allow_removals=true, start_version=N",
    "POST, /freeze, start_version=N",
    "DELETE, ?load_id=x, start_version=N",
    "POST, /rollback?version=1, start_version=N",
    "PATCH, /policy?max_removed_share=0, revision=N"
  })
  void writeWithoutItsPreconditionChangesNothing(String method, String target, String expectedText)
      throws Exception {
    String response = sendRequest(formatLoad(method, target));

    assertThat(response).startsWith("HTTP/1.1 428");
    assertThat(response.substring(response.indexOf('{')))
        .contains("precondition_required", "GET /v1/segments/a/", method, expectedText)
        .doesNotContainPattern("[^v]\\d");
    assertThat(readVersion()).isOne();
    assertThat(sendRequest(formatLoad("GET", "/policy"))).contains("\"revision\":0");
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, ?start_version=1, ?base=2",
    "PUT, ?base=1, ?base=2",
    "PUT, ?base=0, ?start_version=2&allow_removals=true",
    "PUT, ?mode=remove&base=1, ?mode=remove&start_version=2",
    "PUT, ?mode=add&base=1, ?mode=add",
    "DELETE, ?base=1, ?base=2",
    "POST, /freeze?base=1, /freeze?base=2",
    "POST, /rollback?version=1&base=1, /rollback?version=1&start_version=1"
  })
  void loadIdThatGotAConflictNeverCommits(String method, String first, String second)
      throws Exception {
    assertThat(sendRequest(formatRequest("PUT", "?mode=add&load_id=y", "9\n"))).contains("200 OK");

    assertThat(sendRequest(formatLoad(method, first + "&load_id=x"))).contains(" 409 ");
    assertThat(sendRequest(formatLoad(method, second + "&load_id=x"))).contains(" 409 ");
    assertThat(readVersion()).isEqualTo(2);
  }

  @Test
  void copyOfACreationWithAFutureStartUndoesNoDeletion() throws Exception {
    String creation = formatLoad("PUT", "?base=0&start_version=2");
    assertThat(sendRequest(creation)).contains(" 400 ");
    assertThat(sendRequest(formatLoad("DELETE", "?base=1"))).contains("200 OK");

    assertThat(sendRequest(creation)).contains(" 400 ");
    assertThat(readVersion()).isEqualTo(2);
  }

  @Test
  void defaultStartOfARemovalIsRecordedOnlyWhileTheSegmentHasHadNoAddition() throws Exception {
    assertThat(sendRequest(formatLoad("GET", "/version?mode=remove&load_id=x"))).contains("200 OK");
    assertThat(sendRequest(formatLoad("PUT", "?mode=add&load_id=y"))).contains("200 OK");

    assertThat(sendRequest(formatLoad("GET", "/version?mode=remove&load_id=z"))).contains(" 428 ");
    assertThat(sendRequest(formatLoad("GET", "/version?mode=remove&load_id=x")))
        .contains("\"version\":1");
  }

  @Test
  void loadIdOfARefusedBareReplacementWorksWithAStartVersion() throws Exception {
    assertThat(sendRequest(formatLoad("PUT", "?load_id=x"))).contains(" 428 ");

    assertThat(sendRequest(formatLoad("PUT", "?load_id=x&start_version=1"))).contains("200 OK");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?base=0", "?mode=add&base=0", "?load_id=x"})
  void copyOfACreationGetsItsVersionAndUndoesNoDeletion(String target) throws Exception {
    String creation = formatLoad("PUT", target).replace("segments/a", "segments/b");
    assertThat(sendRequest(creation)).contains("\"version\":1");
    try (var publisher = new Publisher(backend)) {
      publisher.deleteSegment("b", LoadOptions.DEFAULT);

      assertThat(sendRequest(creation)).contains("200 OK", "\"version\":1");
      assertThat(sendRequest(creation.replace("7\n", "8\n")))
          .startsWith(target.contains("load_id") ? "HTTP/1.1 400" : "HTTP/1.1 428");
      assertThat(publisher.readVersion("b")).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, ?start_version=1&mode=add",
    "PUT, ?load_id=x&mode=add",
    "PUT, ?start_version=1&mode=remove",
    "PUT, ?start_version=1",
    "PUT, ?base=1",
    "POST, /freeze?start_version=1",
    "DELETE, ?start_version=1",
    "POST, /rollback?version=1&start_version=1"
  })
  void copyGetsTheFirstResultAndUndoesNoLaterLoad(String method, String target) throws Exception {
    abandonRequest(formatLoad(method, target), "pointers/");
    assertThat(sendRequest(formatRequest("PUT", "?start_version=2&allow_removals=true", "8\n")))
        .contains("\"version\":3");

    assertThat(sendRequest(formatLoad(method, target))).contains("200 OK", "\"version\":2");
    assertThat(readVersion()).isEqualTo(3);
  }

  @Test
  void requestWithAnotherStartVersionOrBodyIsANewLoad() throws Exception {
    for (int version = 1; version < 5; version++) {
      String target =
          "?start_version=" + version + (version % 2 == 0 ? "&mode=add" : "&mode=remove");
      assertThat(sendRequest(formatLoad("PUT", target))).contains("\"version\":" + (version + 1));
    }

    assertThat(sendRequest(formatRequest("PUT", "?start_version=4&mode=add", "8\n")))
        .contains("\"version\":6");
  }

  @ParameterizedTest
  @CsvSource({"PUT, ?mode=remove&start_version=1", "POST, /rollback?version=1&start_version=1"})
  void loadIsDroppedIfItsCallerLeavesDuringTheUpload(String method, String target)
      throws Exception {
    assertThat(abandonRequest(formatLoad(method, target), "data/")).contains("dropped");
    assertThat(readVersion()).isOne();
    // A balancer closes its connection before it resends a request.
    assertThat(sendRequest(formatLoad(method, target))).contains("200 OK");
  }

  @ParameterizedTest
  @CsvSource({"1, dropped, 3", "3, 200 OK, 4"})
  void abandonedAttemptOfAnAdditionUndoesNoLaterRollback(
      int startVersion, String expectedText, int expectedVersion) throws Exception {
    try (var publisher = new Publisher(backend)) {
      publisher.addIds("a", IdSet.of(8), LoadOptions.DEFAULT.withLoadId("x"));
      publisher.rollBackSegment("a", 1, LoadOptions.DEFAULT);
    }
    String target = "?mode=add&load_id=x&start_version=" + startVersion;

    assertThat(abandonRequest(formatRequest("PUT", target, "8\n"), "catalog/tickets/"))
        .contains(expectedText);
    assertThat(readVersion()).isEqualTo(expectedVersion);
  }

  @ParameterizedTest
  @CsvSource({"PUT, ?mode=add&", "PUT, ?", "DELETE, ?"})
  void cancellationEndsALoadThatHasSentItsCommit(String method, String target) throws Exception {
    stalledPrefix.set("pointers/");
    try (Socket stalled =
        writeRequest(formatLoad(method, target + "start_version=1&load_id=x/y"))) {
      waitUntilStalled();
      assertThat(sendRequest(formatLoad("DELETE", "/loads/x%2Fy"))).contains("\"cancelled\":true");
      isResumed.complete(true);

      assertThat(stalled.getInputStream().readAllBytes()).asString(UTF_8).contains("409 Conflict");
    }
    assertThat(readVersion()).isOne();
  }

  @Test
  void cancellationReturnsTheVersionOfALoadThatHasWon() throws Exception {
    sendRequest(formatLoad("PUT", "?mode=add&load_id=x"));

    assertThat(sendRequest(formatLoad("DELETE", "/loads/x")))
        .contains("\"cancelled\":false,\"version\":2");
  }

  @Test
  void cancellationRefusesAnUnescapedPlusSign() throws Exception {
    sendRequest(formatLoad("PUT", "?mode=add&load_id=10:00+00:00"));

    assertThat(sendRequest(formatLoad("DELETE", "/loads/10:00+00:00")))
        .contains("400 Bad Request", "%2B", "%20");
    assertThat(sendRequest(formatLoad("DELETE", "/loads/10:00%2000:00")))
        .contains("\"cancelled\":false,\"version\":2");
    assertThat(sendRequest(formatLoad("DELETE", "/loads/10:00%2B00:00")))
        .contains("\"cancelled\":true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"add", "remove", "replace"})
  void dryRunOfACancelledLoadConflicts(String mode) throws Exception {
    sendRequest(formatLoad("DELETE", "/loads/x"));

    assertThat(sendRequest(formatLoad("PUT", "?dry_run=true&load_id=x&mode=" + mode)))
        .contains("409 Conflict", "was cancelled");
  }

  @Test
  void dryRunRepeatsARefusalWhoseCauseHasEnded() throws Exception {
    String target = "?start_version=1&load_id=x";
    sendRequest(formatLoad("PATCH", "/policy?revision=0&max_removed_share=0"));
    assertThat(sendRequest(formatLoad("PUT", target))).contains("guard_refused");
    sendRequest(formatLoad("PATCH", "/policy?revision=1&max_removed_share=1"));

    assertThat(sendRequest(formatLoad("PUT", target + "&dry_run=true")))
        .contains("guard_refused", "already refused");
  }

  @Test
  void correctedInputMayReuseTheLoadIdOfARefusal() throws Exception {
    sendRequest(formatLoad("PATCH", "/policy?revision=0&max_removed_share=0"));
    String target = "?start_version=1&load_id=x";
    for (String body : List.of("", "1\nx\n", "1\n")) {
      assertThat(sendRequest(formatRequest("PUT", target, body))).startsWith("HTTP/1.1 4");
    }

    assertThat(sendRequest(formatRequest("PUT", target, "1\n7\n"))).contains("200 OK");
  }

  @Test
  void redeliveredAdditionSucceedsOnceItsSegmentExists() throws Exception {
    String addition = formatLoad("PUT", "b?mode=add&load_id=x");
    assertThat(sendRequest(addition)).contains("segment_not_found");
    sendRequest(formatLoad("PUT", "b"));

    assertThat(sendRequest(addition)).contains("200 OK");
  }

  @Test
  void stalledPolicyChangeOverwritesNoLaterChangeToTheCurrentValues() throws Exception {
    stalledPrefix.set("pointers/");
    try (Socket stalled =
        writeRequest(formatLoad("PATCH", "/policy?revision=0&max_removed_share=0.5"))) {
      waitUntilStalled();
      assertThat(sendRequest(formatLoad("PATCH", "/policy?revision=0&max_removed_share=1")))
          .contains("200 OK");
      isResumed.complete(true);

      assertThat(stalled.getInputStream().readAllBytes()).asString(UTF_8).contains("409 Conflict");
    }
    assertThat(sendRequest(formatLoad("GET", "/policy"))).contains("\"max_removed_share\":1.0");
  }

  @ParameterizedTest
  @CsvSource({
    "GET, pointers/, ?mode=add&load_id=x",
    "GET, history/a/loads/, ?mode=add&load_id=x",
    "GET, catalog/tickets/, ?mode=add&load_id=x",
    "PUT, data/, ?mode=add&load_id=x",
    "PUT, pointers/, ?mode=add&load_id=x",
    "PUT, history/, ?mode=add&load_id=x",
    "PUT, catalog/head, ?mode=add&load_id=x"
  })
  void updateDoesNotWaitForALostResponse(Operation operation, String keyPrefix, String target)
      throws Exception {
    // A load id is looked up in the store only beyond the pointer's short history.
    for (int index = 0; index < 10; index++) {
      assertThat(sendRequest(formatRequest("PUT", "?mode=add&load_id=a" + index, "8\n")))
          .contains("200 OK");
    }
    stallsHedge = false;
    stalledOperation = operation;
    stalledPrefix.set(keyPrefix);
    try (Socket socket = writeRequest(formatRequest("PUT", target, "7\n"))) {
      socket.setSoTimeout(30_000);

      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
      assertThat(stalledPrefix).hasNullValue();
    } finally {
      isResumed.complete(true);
    }
  }

  @Test
  void readOfAStartVersionBindsItsLoadId() throws IOException {
    String read = formatRequest("GET", "/version?load_id=x", "");
    assertThat(sendRequest(read)).contains("\"version\":1,\"age_ms\":");
    assertThat(sendRequest(formatLoad("PUT", "?mode=add&load_id=y"))).contains("\"version\":2");

    assertThat(sendRequest(read)).contains("\"version\":1,");
    assertThat(sendRequest(formatLoad("PUT", "?mode=remove&load_id=x&start_version=2")))
        .contains("409");
  }

  @ParameterizedTest
  @CsvSource({
    "Content-MD5: U9oM44kiKfAPbZZo5mFErg==",
    "Content-Digest: sha-256=:kNEWhfpRjmllKAIADrBnr3YXBAnabY3KP212z0kclzU=:"
  })
  void verifiesTheDigestOfABody(String header) throws IOException {
    String request =
        formatRequest("PUT", "?start_version=1", "2002\n")
            .replaceFirst("\r\n", "\r\n" + header + "\r\n");

    assertThat(sendRequest(request.replace("2002\n", "2003\n"))).contains("400 Bad", "digest");
    assertThat(sendRequest(request)).contains("\"version\":2");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add&load_id=x", "?mode=add&start_version=1", "?start_version=1"})
  void refusesBytesBeyondContentLength(String target) throws IOException {
    String request = formatRequest("PUT", target, "30");

    assertThat(sendRequest(request + "03")).contains("400 Bad", "Content-Length");
    assertThat(sendRequest(request + "\r\n")).contains("\"version\":2");
  }

  /** Half-closes the connection during a PUT under {@code keyPrefix}, and returns the response. */
  private String abandonRequest(String request, String keyPrefix) throws Exception {
    stalledPrefix.set(keyPrefix);
    try (Socket socket = writeRequest(request)) {
      waitUntilStalled();
      socket.shutdownOutput();
      // The event loop reads the end of the stream before it answers a later request.
      assertThat(sendRequest("GET /healthz HTTP/1.1\r\n\r\n")).contains("200 OK");
      isResumed.complete(true);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String formatLoad(String method, String target) {
    String body = target.startsWith("/freeze") ? "{\"q\": \"a\"}" : "";
    return formatRequest(method, target, method.equals("PUT") ? "7\n" : body);
  }

  static String formatRequest(String method, String targetSuffix, String body) {
    return "%s /v1/segments/a%s HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(method, targetSuffix, body.length(), body);
  }

  private String sendRequest(String request) throws IOException {
    try (Socket socket = writeRequest(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Socket writeRequest(String request) throws IOException {
    var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port());
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private boolean claimStall(Operation operation, String key) {
    String prefix = stalledPrefix.get();
    return operation == stalledOperation
        && prefix != null
        && key.startsWith(prefix)
        && stalledPrefix.compareAndSet(prefix, null);
  }

  private void waitUntilStalled() throws InterruptedException {
    while (stalledPrefix.get() != null) {
      Thread.sleep(1);
    }
  }

  private long readVersion() {
    return new MetadataReader(backend).readPointer("a").pointer().getVersion();
  }
}
