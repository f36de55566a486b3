package io.roost.writer.service;

import static io.roost.writer.service.ArrivalOrderTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.roost.bitmap.IdSet;
import io.roost.storage.ObjectKey;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that are resent, abandoned or damaged on their way to a writer. */
@Timeout(120)
class RequestIntegrityTest {
  private static final ScopedValue<Duration> REQUEST_OFFSET = ScopedValue.newInstance();

  private volatile Duration storeClockOffset = Duration.ZERO;
  private volatile boolean postdatesSettings;
  private final ObjectStore backend =
      new InMemoryObjectStore(() -> Instant.now().plus(REQUEST_OFFSET.orElse(storeClockOffset)));

  /** The next {@code stalledOperation} under this prefix waits for {@code resumePermit}. */
  private final AtomicReference<String> stalledPrefix = new AtomicReference<>();

  private volatile Operation stalledOperation = Operation.PUT;

  /** If set, the next PUT of a marker fails, and this receives the request. */
  private final AtomicReference<CompletableFuture<Supplier<?>>> failedPut = new AtomicReference<>();

  /** If set, the next DELETE of a marker fails, and this receives the request. */
  private final AtomicReference<CompletableFuture<Supplier<?>>> failedDelete =
      new AtomicReference<>();

  private final Semaphore resumePermit = new Semaphore(0);
  private final Semaphore markerDeletions = new Semaphore(0);
  @AutoClose private WriterServer server;

  @BeforeEach
  void startServer() {
    try (var publisher = new Publisher(backend)) {
      publisher.publishSegment("a", IdSet.of(1, 7));
    }
    ObjectStore store =
        new InterceptingObjectStore(backend) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (operation == Operation.DELETE && key.startsWith("requests/")) {
              failRequest(failedDelete, request);
              TimeSource.SYSTEM.sleep(Duration.ofMillis(50));
              T result = request.get();
              markerDeletions.release();
              return result;
            }
            if (operation == Operation.PUT && key.startsWith("requests/")) {
              failRequest(failedPut, request);
            }
            if (postdatesSettings && operation == Operation.PUT && key.startsWith("settings/")) {
              return ScopedValue.where(REQUEST_OFFSET, Duration.ofMinutes(10)).call(request::get);
            }
            String prefix = stalledPrefix.get();
            if (operation == stalledOperation
                && prefix != null
                && key.startsWith(prefix)
                && stalledPrefix.compareAndSet(prefix, null)) {
              resumePermit.acquireUninterruptibly();
            }
            return request.get();
          }
        };
    server = WriterServerTest.startServer(store, null, Duration.ofHours(1));
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, ?mode=remove",
    "PUT, ''",
    "PUT, ?base=1",
    "DELETE, ''",
    "POST, /rollback?version=1"
  })
  void copyOfAnUnansweredRequestGetsItsResult(String method, String target) throws Exception {
    abandonRequest(formatLoad(method, target), "pointers/");

    assertThat(sendRequest(formatLoad(method, target))).contains("200 OK", "\"version\":2");
    assertThat(readVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"PUT, ?mode=remove", "PUT, ''", "DELETE, ''", "POST, /rollback?version=1"})
  void copyUndoesNoLaterLoad(String method, String target) throws Exception {
    abandonRequest(formatLoad(method, target), "pointers/");
    assertThat(sendRequest(formatRequest("PUT", "", "7\n8\n"))).contains("\"version\":3");

    assertThat(sendRequest(formatLoad(method, target))).contains("outcome_unknown");
    assertThat(readVersion()).isEqualTo(3);
  }

  @Test
  void identicalRequestAfterAResponseIsANewLoad() throws Exception {
    for (int version = 2; version < 8; version++) {
      String target = version % 2 == 0 ? "?mode=remove" : "?mode=add";
      assertThat(sendRequest(formatRequest("PUT", target, "7\n")))
          .contains("\"version\":" + version);
      while (!backend.list("requests/").isEmpty()) {
        Thread.sleep(1);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"PUT, ?mode=remove", "POST, /rollback?version=1"})
  void loadIsDroppedIfItsCallerLeavesDuringTheUpload(String method, String target)
      throws Exception {
    assertThat(abandonRequest(formatLoad(method, target), "data/")).contains("dropped");
    assertThat(readVersion()).isOne();
  }

  @Test
  void copyOfAnAdditionSucceedsAfterUpdatesOfOtherIds() throws Exception {
    abandonRequest(formatRequest("PUT", "?mode=add", "8\n"), "pointers/");
    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "9\n"))).contains("200 OK");
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "7\n"))).contains("200 OK");

    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "8\n")))
        .contains("200 OK", "\"version\":5");
  }

  @ParameterizedTest
  @CsvSource({"?mode=remove, 8", "?allow_removals=true, 1"})
  void copyOfAnAdditionAddsNoRemovedIdBack(String target, String id) throws Exception {
    abandonRequest(formatRequest("PUT", "?mode=add", "8\n"), "pointers/");
    assertThat(sendRequest(formatRequest("PUT", target, id + "\n"))).contains("200 OK");

    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "8\n"))).contains("outcome_unknown");
    assertThat(readVersion()).isEqualTo(3);
  }

  @Test
  void requestWhoseLoadIdAnEarlierOneUsedIsNotAcknowledged() throws Exception {
    String removal = formatRequest("PUT", "?mode=remove", "7\n");
    stalledPrefix.set("requests/");
    try (Socket first = writeRequest(removal)) {
      waitUntilStalled();
      try (Socket addition = writeRequest(formatRequest("PUT", "?mode=add", "7\n"))) {
        waitUntilQueued(1);
        try (Socket last = writeRequest(removal)) {
          waitUntilQueued(2);
          resumePermit.release();

          assertThat(List.of(first, addition, last))
              .map(socket -> new String(socket.getInputStream().readNBytes(12), UTF_8))
              .containsExactly("HTTP/1.1 200", "HTTP/1.1 200", "HTTP/1.1 503");
        }
      }
    }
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

  @Test
  void abandonedPolicyChangeOverwritesNoLaterOne() throws Exception {
    try (var publisher = new Publisher(backend)) {
      abandonRequest(
          formatRequest("PATCH", "/policy?max_removed_share=0.5", ""),
          "pointers/",
          () -> publisher.updatePolicy("a", policy -> policy.withChanges(0.0, null)));

      assertThat(publisher.readPointer("a").policy().maxRemovedShare()).isZero();
    }
  }

  /** The store's clock dates the policy change before or after the request's arrival. */
  @ParameterizedTest
  @CsvSource({
    "?load_id=x, 10, dropped, 1",
    "?load_id=x&base=1, 10, dropped, 1",
    "?mode=remove&base=1, 10, dropped, 1",
    "'', 10, dropped, 1",
    "?load_id=x, -10, 200 OK, 2",
    "?mode=add&base=1, 10, 200 OK, 2"
  })
  void abandonedLoadIsDroppedIfThePolicyChangedAfterItsArrival(
      String target, int offsetMinutes, String expectedText, int expectedVersion) throws Exception {
    String response =
        abandonRequest(
            formatRequest("PUT", target, "7\n"), "data/", () -> changePolicy(offsetMinutes));

    assertThat(response).contains(expectedText);
    assertThat(readVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void loadWhoseCallerWaitsOutlastsAPolicyChange() throws Exception {
    changePolicy(10);

    assertThat(sendRequest(formatRequest("PUT", "?load_id=x", "7\n"))).contains("200 OK");
  }

  @Test
  void abandonedFirstLoadOfASegmentCommits() throws Exception {
    String request = formatRequest("PUT", "?load_id=x", "7\n").replace("segments/a", "segments/b");
    storeClockOffset = Duration.ofMinutes(10); // Dates its settings after its arrival.

    assertThat(abandonRequest(request, "data/", () -> storeClockOffset = Duration.ZERO))
        .contains("200 OK");
  }

  @ParameterizedTest
  @CsvSource({"segments/a", "segments/new"})
  void abandonedFirstLoadAfterARestoreCommits(String path) throws Exception {
    new RestoreGuard(backend, StoreRetrier.NONE).finishRestore(true, StorageEnvironment.SYSTEM);
    String request = formatRequest("PUT", "?load_id=x", "7\n").replace("segments/a", path);
    postdatesSettings = true; // The load's version floor rewrites them.

    assertThat(abandonRequest(request, "data/")).contains("200 OK");
  }

  @Test
  void abandonedFirstLoadAfterARestoreIsDroppedIfThePolicyChanged() throws Exception {
    new RestoreGuard(backend, StoreRetrier.NONE).finishRestore(true, StorageEnvironment.SYSTEM);

    assertThat(
            abandonRequest(
                formatRequest("PUT", "?load_id=x", "7\n"), "data/", () -> changePolicy(10)))
        .contains("was dropped");
    assertThat(readVersion()).isEqualTo(1);
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureAbandonedLoadIsDroppedIfThePolicyChangedAfterItsVersionFloor()
      throws Exception {
    long floor =
        new RestoreGuard(backend, StoreRetrier.NONE)
            .finishRestore(true, StorageEnvironment.SYSTEM)
            .orElseThrow();
    String uploadPrefix = ObjectKey.getSegmentPrefix("a") + floor;

    String response =
        abandonRequest(
            formatRequest("PUT", "?load_id=x", "7\n"), uploadPrefix, () -> changePolicy(10));

    assertThatThrownBy(() -> assertThat(response).contains("was dropped"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void requestDoesNotTakeTheStartOfALaterIdenticalOne() throws Exception {
    String removal = formatRequest("PUT", "?mode=remove", "7\n");
    stalledPrefix.set("requests/");
    try (Socket first = writeRequest(removal);
        var publisher = new Publisher(backend)) {
      waitUntilStalled();
      publisher.addIds("a", IdSet.of(7), LoadOptions.DEFAULT);
      try (Socket _ = writeRequest(removal)) {
        waitUntilQueued(1);
      }
      resumePermit.release();

      assertThat(first.getInputStream().readAllBytes()).asString(UTF_8).contains("outcome_unknown");
    }
  }

  @Test
  void copyOfAnAdditionUndoesNoRemovalThatIsQueuedBeforeIt() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "8\n");
    abandonRequest(addition, "pointers/");
    stalledPrefix.set("pointers/");
    try (Socket _ = writeRequest(formatRequest("PUT", "?mode=remove", "8\n"))) {
      waitUntilStalled();
      try (Socket copy = writeRequest(addition)) {
        waitUntilQueued(1);
        resumePermit.release();

        assertThat(copy.getInputStream().readAllBytes())
            .asString(UTF_8)
            .contains("outcome_unknown");
        assertThat(readVersion()).isEqualTo(3);
      }
    }
  }

  @Test
  void additionDoesNotWaitForALostMarkerResponse() throws Exception {
    stalledPrefix.set("requests/");

    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "8\n"))).contains("200 OK");
    markerDeletions.acquire();
    resumePermit.release(); // The first PUT creates the marker again.
    markerDeletions.acquire();
  }

  @ParameterizedTest
  @CsvSource({
    "GET, pointers/, ?mode=add",
    "GET, history/a/loads/, ?mode=add&load_id=x",
    "GET, catalog/tickets/, ?mode=add",
    "LIST, requests/, ?mode=add",
    "PUT, requests/, ?mode=remove"
  })
  void updateDoesNotWaitForALostResponse(Operation operation, String keyPrefix, String target)
      throws Exception {
    // A load id is looked up in the store only beyond the pointer's short history.
    for (int index = 0; index < 10; index++) {
      assertThat(sendRequest(formatRequest("PUT", "?mode=add&load_id=a" + index, "8\n")))
          .contains("200 OK");
    }
    stalledOperation = operation;
    stalledPrefix.set(keyPrefix);
    try (Socket socket = writeRequest(formatRequest("PUT", target, "7\n"))) {
      socket.setSoTimeout(30_000);

      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
      assertThat(stalledPrefix).hasNullValue();
    } finally {
      resumePermit.release();
    }
  }

  /** A known issue, which fills the queue of additions: the inner assertion is the promise. */
  @Test
  void expectedFailureAdditionDoesNotWaitForALostResponseToItsUpload() throws Exception {
    stalledPrefix.set("data/");
    try (Socket socket = writeRequest(formatRequest("PUT", "?mode=add&load_id=x", "8\n"))) {
      waitUntilStalled();
      socket.setSoTimeout(1000); // A hedged request is sent again after 400 ms.

      assertThatThrownBy(() -> assertThat(socket.getInputStream().read()).isPositive())
          .isInstanceOf(SocketTimeoutException.class);
    } finally {
      resumePermit.release();
    }
  }

  @Test
  void copyAfterAnAnsweredDuplicateAddsNoIdBack() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "8\n");
    abandonRequest(addition, "pointers/");
    assertThat(sendRequest(addition)).contains("200 OK");
    markerDeletions.acquire();
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "8\n"))).contains("200 OK");

    assertThat(sendRequest(addition)).contains("outcome_unknown");
  }

  @ParameterizedTest
  @CsvSource({"PUT, ?mode=remove", "PUT, ''", "DELETE, ''", "POST, /rollback?version=1"})
  void copyAfterAnAnsweredDuplicateUndoesNoLaterLoad(String method, String target)
      throws Exception {
    String request = formatLoad(method, target);
    abandonRequest(request, "pointers/");
    assertThat(sendRequest(request)).contains("200 OK");
    markerDeletions.acquire();
    assertThat(sendRequest(formatRequest("PUT", "", "7\n8\n"))).contains("\"version\":3");

    assertThat(sendRequest(request)).contains("outcome_unknown");
    assertThat(readVersion()).isEqualTo(3);
  }

  /** The first request has the primary marker, and its response is received last. */
  @ParameterizedTest
  @CsvSource({"?mode=add, ?mode=remove", "?mode=remove, ?mode=add", "?mode=replace, ?mode=add"})
  void answeredRequestKeepsTheMarkerOfALaterDuplicate(String target, String laterTarget)
      throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    try (Socket first = writeRequest(request)) {
      assertThat(first.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
      try (Socket duplicate = writeRequest(request)) {
        assertThat(duplicate.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
        first.shutdownOutput();
        markerDeletions.acquire();
        assertThat(sendRequest(formatRequest("PUT", laterTarget, "7\n"))).contains("200 OK");

        assertThat(sendRequest(request)).contains("outcome_unknown");
      }
    }
  }

  @Test
  void concurrentAdditionsShareAMarkerUntilAllAreAnswered() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "8\n");
    stalledPrefix.set("pointers/");
    try (Socket first = writeRequest(addition)) {
      waitUntilStalled();
      try (Socket _ = writeRequest(addition)) {
        waitUntilQueued(1);
      }
      assertThat(sendRequest("GET /healthz HTTP/1.1\r\n\r\n")).contains("200 OK");
      assertThat(backend.list("requests/")).hasSize(1);
      resumePermit.release();
      assertThat(first.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
    }
    while (readVersion() < 3) {
      Thread.sleep(1);
    }
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "8\n"))).contains("200 OK");

    assertThat(sendRequest(addition)).contains("outcome_unknown");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add", "?mode=remove", "?mode=replace"})
  void answeredDuplicatesLeaveNoMarker(String target) throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    try (Socket first = writeRequest(request)) {
      assertThat(first.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
      assertThat(sendRequest(request)).contains("200 OK");
    }

    assertThat(server.drainLoads(Duration.ofMinutes(1))).isTrue();
    assertThat(backend.list("requests/")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8, dropped, 3", "7, 200 OK, 4"})
  void abandonedAdditionAddsNoIdBackThatWasRemovedAfterItsArrival(
      int removedId, String expectedText, int expectedVersion) throws Exception {
    String response =
        abandonRequest(
            formatRequest("PUT", "?mode=add", "8\n"),
            "pointers/",
            () -> {
              try (var publisher = new Publisher(backend)) {
                publisher.addIds("a", IdSet.of(8), LoadOptions.DEFAULT);
                publisher
                    .beginLoad("a", LoadOptions.DEFAULT)
                    .publishUpdate(IdUpdate.of(null, IdSet.of(removedId)));
              }
            });

    assertThat(response).contains(expectedText);
    assertThat(readVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void abandonedAdditionFollowsAnEarlierRemoval() throws Exception {
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "7\n"))).contains("200 OK");

    assertThat(abandonRequest(formatRequest("PUT", "?mode=add", "7\n"), "catalog/tickets/"))
        .contains("200 OK");
  }

  /** Bit 1 of the last byte turns start version 1 into 3, and bit 7 makes the text invalid. */
  @ParameterizedTest
  @CsvSource({
    "?mode=remove, ?mode=add, 2",
    "?mode=remove, ?mode=add, 128",
    "?mode=add, ?mode=remove, 2"
  })
  void damagedMarkerStillRefusesACopy(String target, String laterTarget, int bitMask)
      throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    abandonRequest(request, "pointers/");
    String key = backend.list("requests/").getFirst().key();
    byte[] content = backend.get(key).orElseThrow().content().clone();
    content[content.length - 1] ^= (byte) bitMask;
    backend.put(key, content, WriteCondition.NONE);
    assertThat(sendRequest(formatRequest("PUT", laterTarget, "7\n"))).contains("200 OK");

    assertThat(sendRequest(request)).contains("store_unavailable", "damaged");
    assertThat(readVersion()).isEqualTo(3);
    storeClockOffset = Duration.ofMinutes(16);
    assertThat(sendRequest(request)).contains("200 OK");
  }

  @Test
  void markerOfAnEarlierReleaseIsRecognized() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "7\n");
    abandonRequest(addition, "pointers/");
    backend.put(
        backend.list("requests/").getFirst().key(),
        "3f2b8c1e-7a44-4d09-9b1c-5e6f70818293.after-1".getBytes(UTF_8),
        WriteCondition.NONE);
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "7\n"))).contains("200 OK");

    assertThat(sendRequest(addition)).contains("outcome_unknown");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add, ?mode=remove", "?mode=remove, ?mode=add"})
  void markerThatAFailedPutCreatesLateRefusesNoRequest(String target, String laterTarget)
      throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    var latePut = new CompletableFuture<Supplier<?>>();
    failedPut.set(latePut);
    assertThat(sendRequest(request)).contains("200 OK");
    markerDeletions.acquire();
    var _ = latePut.get().get();
    assertThat(sendRequest(formatRequest("PUT", laterTarget, "7\n"))).contains("200 OK");

    assertThat(sendRequest(request)).contains("200 OK", "\"version\":4");
  }

  @Test
  void retryOfAnAdditionSucceedsAfterManyVersions() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "8\n");
    abandonRequest(addition, "pointers/");
    try (var publisher = new Publisher(backend)) {
      for (int count = 0; count < 1030; count++) {
        publisher.addIds("a", IdSet.of(9), LoadOptions.DEFAULT);
      }
    }

    assertThat(sendRequest(addition)).contains("200 OK");
  }

  /** A partition cannot be simulated here, so this reads the socket's timer from the kernel. */
  @ParameterizedTest
  @CsvSource({
    "PUT, ?mode=add, true",
    "PUT, ?mode=remove, true",
    "PUT, '', true",
    "PUT, ?mode=add&load_id=x, false",
    "PATCH, /policy?max_removed_share=0, true"
  })
  void probesTheCallerOfARequestWithoutALoadId(String method, String target, boolean expectsProbes)
      throws Exception {
    assumeTrue(Epoll.isAvailable());
    stalledPrefix.set("pointers/");
    String body = method.equals("PUT") ? "7\n" : "";
    try (Socket socket = writeRequest(formatRequest(method, target, body))) {
      waitUntilStalled();
      Pattern socketLine =
          Pattern.compile(":%04X \\w+:%04X 01 ".formatted(socket.getPort(), socket.getLocalPort()));
      String line = "";
      // A read of the kernel's table can skip a socket while others are opened or closed.
      while (line.isEmpty()) {
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
          if (line.isEmpty() && Files.exists(table)) {
            line =
                Files.readAllLines(table).stream()
                    .filter(socketLine.asPredicate())
                    .findAny()
                    .orElse("");
          }
        }
      }

      assertThat(line.contains(" 02:0")).as(line).isEqualTo(expectsProbes);
    } finally {
      resumePermit.release();
    }
  }

  @Test
  void deletionOfAVoidedMarkerKeepsTheEvidenceOfItsSuccessor() throws Exception {
    String removal = formatRequest("PUT", "?mode=remove", "7\n");
    var latePut = new CompletableFuture<Supplier<?>>();
    failedPut.set(latePut);
    assertThat(sendRequest(removal)).contains("200 OK");
    markerDeletions.acquire();
    var _ = latePut.get().get();
    while (backend.list("requests/").size() < 2) {
      Thread.sleep(1);
    }
    String primaryKey = backend.list("requests/").getFirst().key();
    assertThat(abandonRequest(removal, "pointers/")).contains("\"version\":3");
    backend.delete(primaryKey); // As a slow DELETE of the voided marker does.
    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "7\n"))).contains("200 OK");

    assertThat(sendRequest(removal)).contains("outcome_unknown");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add, ?mode=remove", "?mode=remove, ?mode=add"})
  void lateDeleteKeepsTheEvidenceOfTheNextRequest(String target, String laterTarget)
      throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    Supplier<?> lateDelete = sendRequestWithFailedDelete(request);
    assertThat(abandonRequest(request, "pointers/")).contains("\"version\":3");
    var _ = lateDelete.get();
    assertThat(sendRequest(formatRequest("PUT", laterTarget, "7\n"))).contains("200 OK");

    assertThat(sendRequest(request)).contains("outcome_unknown");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add, ?mode=remove", "?mode=remove, ?mode=add"})
  void markerWhoseDeleteFailedRefusesNoRequest(String target, String laterTarget) throws Exception {
    String request = formatRequest("PUT", target, "7\n");
    var _ = sendRequestWithFailedDelete(request);
    assertThat(sendRequest(formatRequest("PUT", laterTarget, "7\n"))).contains("200 OK");

    assertThat(sendRequest(request)).contains("200 OK", "\"version\":4");
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureLateDeleteKeepsTheEvidenceOfTheRequestAfterNext() throws Exception {
    String removal = formatRequest("PUT", "?mode=remove", "7\n");
    Supplier<?> lateDelete = sendRequestWithFailedDelete(removal);
    assertThat(sendRequest(removal)).contains("\"version\":3");
    while (!backend.list("requests/").stream()
        .allMatch(object -> object.key().endsWith(".answered"))) {
      Thread.sleep(1);
    }
    assertThat(abandonRequest(removal, "pointers/")).contains("\"version\":4");
    var _ = lateDelete.get();
    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "7\n"))).contains("200 OK");
    String response = sendRequest(removal);

    assertThatThrownBy(() -> assertThat(response).contains("outcome_unknown"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void secondaryMarkerExpires() throws Exception {
    String addition = formatRequest("PUT", "?mode=add", "8\n");
    abandonRequest(addition, "pointers/");
    abandonRequest(addition, "pointers/");
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove", "8\n"))).contains("200 OK");
    markerDeletions.acquire();
    assertThat(backend.list("requests/")).hasSize(2);
    String secondaryKey = backend.list("requests/").getLast().key();
    assertThat(secondaryKey).contains("secondary");
    storeClockOffset = Duration.ofMinutes(16);

    assertThat(sendRequest(addition)).contains("200 OK");
    new RequestMarkers(backend).deleteExpiredMarkers();
    assertThat(backend.get(secondaryKey)).isEmpty();
    // The last request's own marker goes after its response. A leak fails by the test's timeout.
    while (backend.list("requests/").stream()
        .anyMatch(marker -> marker.key().contains("secondary"))) {
      Thread.sleep(1);
    }
  }

  @Test
  void markerOfAnUnansweredRequestExpires() throws Exception {
    abandonRequest(formatRequest("PUT", "", "7\n"), "pointers/");
    storeClockOffset = Duration.ofMinutes(16);

    assertThat(sendRequest(formatRequest("PUT", "", "7\n"))).contains("\"version\":3");
  }

  @Test
  void drainLeavesNoMarkerOfAnAnsweredRequest() throws Exception {
    assertThat(sendRequest(formatRequest("PUT", "", "7\n"))).contains("\"version\":2");

    assertThat(server.drainLoads(Duration.ofMinutes(1))).isTrue();
    assertThat(backend.list("requests/")).isEmpty();
  }

  @Test
  void identicalFreezeDoesNotShareTheResultOfOtherOperandVersions() throws Exception {
    String freeze = formatRequest("POST", "/freeze", "{\"q\": \"b\"}");
    try (var publisher = new Publisher(backend)) {
      publisher.publishSegment("b", IdSet.of(1, 2));
      stalledPrefix.set("pointers/");
      try (Socket first = writeRequest(freeze)) {
        waitUntilStalled();
        publisher.publishSegment("b", IdSet.of(1));

        assertThat(sendRequest(freeze)).contains("\"cardinality\":1");
        resumePermit.release();
        assertThat(first.getInputStream().readAllBytes())
            .asString(UTF_8)
            .contains("outcome_unknown");
      }
    }
  }

  @Test
  void readOfAStartVersionBindsItsLoadId() throws IOException {
    String read = formatRequest("GET", "/version?load_id=x", "");
    assertThat(sendRequest(read)).contains("\"version\":1,\"age_ms\":");
    assertThat(sendRequest(formatRequest("PUT", "?mode=add", "7\n"))).contains("\"version\":2");

    assertThat(sendRequest(read)).contains("\"version\":1,");
    assertThat(sendRequest(formatRequest("PUT", "?mode=remove&load_id=x", "7\n"))).contains("409");
  }

  @ParameterizedTest
  @CsvSource({
    "Content-MD5: U9oM44kiKfAPbZZo5mFErg==",
    "Content-Digest: sha-256=:kNEWhfpRjmllKAIADrBnr3YXBAnabY3KP212z0kclzU=:"
  })
  void verifiesTheDigestOfABody(String header) throws IOException {
    String request =
        formatRequest("PUT", "", "2002\n").replaceFirst("\r\n", "\r\n" + header + "\r\n");

    assertThat(sendRequest(request.replace("2002\n", "2003\n"))).contains("400 Bad", "digest");
    assertThat(sendRequest(request)).contains("\"version\":2");
  }

  @ParameterizedTest
  @CsvSource({"?mode=add", "?mode=replace"})
  void refusesBytesBeyondContentLength(String target) throws IOException {
    String request = formatRequest("PUT", target, "30");

    assertThat(sendRequest(request + "03")).contains("400 Bad", "Content-Length");
    assertThat(sendRequest(request + "\r\n")).contains("\"version\":2");
  }

  private static void failRequest(
      AtomicReference<CompletableFuture<Supplier<?>>> nextReceiver, Supplier<?> request) {
    CompletableFuture<Supplier<?>> receiver = nextReceiver.getAndSet(null);
    if (receiver != null) {
      receiver.complete(request);
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "connection closed");
    }
  }

  /** Returns the DELETE of the marker of {@code request}, which has failed and not yet run. */
  private Supplier<?> sendRequestWithFailedDelete(String request) throws Exception {
    var lateDelete = new CompletableFuture<Supplier<?>>();
    failedDelete.set(lateDelete);
    assertThat(sendRequest(request)).contains("200 OK");
    // The writer either deletes the marker or adds a tombstone.
    while (backend.list("requests/").stream()
        .map(object -> object.key().endsWith(".answered"))
        .toList()
        .equals(List.of(false))) {
      Thread.sleep(1);
    }
    return lateDelete.get();
  }

  /** Half-closes the connection during a PUT under {@code keyPrefix}, and returns the response. */
  private String abandonRequest(String request, String keyPrefix) throws Exception {
    return abandonRequest(request, keyPrefix, () -> {});
  }

  private String abandonRequest(String request, String keyPrefix, Runnable beforeResume)
      throws Exception {
    stalledPrefix.set(keyPrefix);
    try (Socket socket = writeRequest(request)) {
      waitUntilStalled();
      socket.shutdownOutput();
      // The event loop reads the end of the stream before it answers a later request.
      assertThat(sendRequest("GET /healthz HTTP/1.1\r\n\r\n")).contains("200 OK");
      beforeResume.run();
      resumePermit.release();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static String formatLoad(String method, String target) {
    return formatRequest(method, target, method.equals("PUT") ? "7\n" : "");
  }

  private void changePolicy(int offsetMinutes) {
    storeClockOffset = Duration.ofMinutes(offsetMinutes);
    try (var publisher = new Publisher(backend)) {
      publisher.updatePolicy("a", policy -> policy.withChanges(0.9, null));
    }
    storeClockOffset = Duration.ZERO;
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

  private void waitUntilStalled() throws InterruptedException {
    while (stalledPrefix.get() != null) {
      Thread.sleep(1);
    }
  }

  private void waitUntilQueued(int loadCount) throws Exception {
    String request = formatRequest("GET", "", "").replace("/v1/segments/a", "/metrics");
    while (!sendRequest(request).contains("queued_loads " + loadCount)) {
      Thread.sleep(5);
    }
  }

  private long readVersion() {
    return new MetadataReader(backend).readPointer("a").pointer().getVersion();
  }
}
