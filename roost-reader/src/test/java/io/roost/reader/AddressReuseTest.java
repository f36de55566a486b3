package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.UnreachableException;
import io.roost.protocol.HostPort;
import io.roost.storage.StoreIdentity;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new process listens at the address of a reader that has stopped without draining. */
class AddressReuseTest {
  private static final int SEGMENT_COUNT = 40;

  private final ReaderFleet fleet = new ReaderFleet();
  private final ReaderFleet foreignFleet = new ReaderFleet();
  private final List<Socket> portReservations = new ArrayList<>();

  @BeforeEach
  void publishSegments() {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      fleet.publish("s" + index, 1);
      foreignFleet.publish("s" + index, 2);
    }
  }

  @AfterEach
  void closeFleets() throws IOException {
    fleet.close();
    foreignFleet.close();
    for (Socket reservation : portReservations) {
      reservation.close();
    }
  }

  @Test
  void peerAndClientAcceptNoAnswerFromAReaderOfAnotherStore() throws Exception {
    ReaderServer survivor = fleet.startReader();
    ReaderServer stopped = startReader(fleet, reserveAddress());
    try (RoostClient client = connectClient(survivor)) {
      waitUntil(() -> client.contains("s0", 1).getValue() && client.getReaders().size() == 2);
      stopped.close();
      startReader(foreignFleet, stopped.getAddress());

      var api = new DocumentedApi(survivor, "");
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        assertThat(api.getJson("/v1/contains?id=1&q=s" + index, 200).get("member").asBoolean())
            .isTrue();
      }
      assertAllAnswers(client);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientAcceptsNoAnswerFromASeedOfAnotherStore(boolean canReadStoreId) {
    ReaderServer seed = startReader(fleet, reserveAddress());
    if (!canReadStoreId) {
      foreignFleet.storeHook = AddressReuseTest::denyStoreIdRequest;
    }
    try (RoostClient client = RoostClient.connect(seed.getAddress().toString())) {
      seed.close();
      startReader(foreignFleet, seed.getAddress());

      assertStoreMismatch(client);
    }
  }

  @Test
  void readerOpensItsPortAndRegistersOnlyWhenItHasLoadedTheCatalog() {
    HostPort address = reserveAddress();
    var violations = new ConcurrentLinkedQueue<String>();
    // Every read of the head is held until then, which is within the timeout of the first poll.
    var releaseNanos = new CompletableFuture<Long>();
    fleet.storeHook =
        key -> {
          if (key.equals(CatalogHead.KEY)) {
            releaseNanos.complete(System.nanoTime() + 1_000_000_000);
          }
          if (key.equals(CatalogHead.KEY) && opensBefore(address, releaseNanos.join())) {
            violations.add("the port opened before the catalog was read");
          } else if (key.startsWith("members/v1/") && !isOpen(address)) {
            violations.add("the reader registered before its port opened");
          }
        };

    startReader(fleet, address);

    assertThat(releaseNanos).isCompleted();
    assertThat(violations).isEmpty();
  }

  @Test
  void readerOpensItsPortDuringAStoreOutage() {
    fleet.storeHook =
        _ -> {
          throw new StoreException(StoreException.Kind.THROTTLED, "the store is unavailable");
        };
    assertThat(isOpen(fleet.createReader(createSettings(reserveAddress())).getAddress())).isTrue();
  }

  private static boolean opensBefore(HostPort address, long deadlineNanos) {
    while (System.nanoTime() - deadlineNanos < 0) {
      if (isOpen(address)) {
        return System.nanoTime() - deadlineNanos < 0;
      }
      LockSupport.parkNanos(10_000_000);
    }
    return false;
  }

  @Test
  void readerPassesItsHealthProbeDuringALongDownloadOfTheCatalog() throws Exception {
    var download = new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.MINUTES);
    fleet.storeHook =
        key -> {
          if (key.equals(CatalogHead.KEY)) {
            download.join();
          }
        };
    ReaderServer reader = fleet.createReader(createSettings(reserveAddress()));
    var api = new DocumentedApi(reader, "");

    assertThat(download).isNotDone();
    api.sendRequest("GET", "/healthz", "", 200);
    assertThat(reader.isReady()).isFalse();

    download.complete(null);
    waitUntil(reader::isReady);
  }

  private static boolean isOpen(HostPort address) {
    try (var socket = new Socket()) {
      socket.connect(address.toSocketAddress());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** An answer without an id would leave the client free to bind to another store later. */
  @Test
  void readerAnswersNoQueryWhileTheStoreIdIsThrottled() throws Exception {
    fleet.storeHook = key -> failStoreIdRequest(key, StoreException.Kind.THROTTLED);
    ReaderServer seed = fleet.createReader(createSettings(reserveAddress()));
    waitUntil(() -> seed.getFleet().isJoined());
    var api = new DocumentedApi(seed, "");
    try (RoostClient client = RoostClient.connect(seed.getAddress().toString())) {
      assertThatThrownBy(() -> client.contains("s0", 1)).hasMessageContaining(StoreIdentity.KEY);
      api.getJson("/v1/contains?id=1&q=s0", 503);
      api.sendRequest("GET", "/metrics", "", 200);
      assertThat(seed.isReady()).isFalse();

      fleet.storeHook = _ -> {};
      waitUntil(seed::isReady);
      assertAllAnswers(client);
      seed.close();
      startReader(foreignFleet, seed.getAddress());

      assertStoreMismatch(client);
    }
  }

  @Test
  void clientBindsToAReaderThatIsDeniedTheStoreId() {
    fleet.storeHook = AddressReuseTest::denyStoreIdRequest;
    ReaderServer seed = startReader(fleet, reserveAddress());
    try (RoostClient client = RoostClient.connect(seed.getAddress().toString())) {
      assertAllAnswers(client);

      seed.close();
      startReader(foreignFleet, seed.getAddress());

      assertStoreMismatch(client);
    }
  }

  @Test
  void clientUsesAReaderThatStartedWhileTheStoreIdWasDeleted() {
    ReaderServer seed = startReader(fleet, reserveAddress());
    var runningServer = new StoreIdentity(fleet.store);
    runningServer.refreshIds();
    try (RoostClient client = connectClient(seed)) {
      seed.close();
      fleet.store.delete(StoreIdentity.KEY);
      startReader(fleet, seed.getAddress());
      runningServer.refreshIds();

      assertAllAnswers(client);
    }
  }

  @Test
  void httpRequestForAnotherStoreIsRefused() throws Exception {
    ReaderServer reader = fleet.startReader();
    String storeId = reader.getStoreIds().getFirst();
    String foreignId = foreignFleet.startReader().getStoreIds().getFirst();
    var api = new DocumentedApi(reader, "");

    for (String target :
        List.of("/v1/contains?id=1&q=s0", "/v1/export?q=s0", "/v1/segments/none")) {
      for (String clientId : Arrays.asList(null, storeId, foreignId)) {
        api.storeId = clientId;
        int expectedStatus = foreignId.equals(clientId) ? 503 : target.endsWith("none") ? 404 : 200;
        var response = api.sendRequest("GET", target, "", expectedStatus);
        assertThat(response.headers().allValues("Roost-Store-Id")).containsExactly(storeId);
      }
    }
  }

  @Test
  void clientFollowsARestartOfEveryReader() {
    ReaderServer seed = startReader(fleet, reserveAddress());
    ReaderServer other = startReader(fleet, reserveAddress());
    try (RoostClient client = connectClient(seed)) {
      assertAllAnswers(client);
      seed.close();
      other.close();
      startReader(fleet, seed.getAddress());
      startReader(fleet, other.getAddress());
      assertAllAnswers(client);
    }
  }

  private static void denyStoreIdRequest(String key) {
    failStoreIdRequest(key, StoreException.Kind.REJECTED);
  }

  private static void failStoreIdRequest(String key, StoreException.Kind kind) {
    if (key.equals(StoreIdentity.KEY)) {
      throw new StoreException(kind, "injected failure of " + key);
    }
  }

  private static void assertStoreMismatch(RoostClient client) {
    assertThatThrownBy(() -> client.contains("s0", 1))
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining("this client is bound to store");
  }

  private static void assertAllAnswers(RoostClient client) {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      assertThat(client.contains("s" + index, 1).getValue()).as("id 1 in s%d", index).isTrue();
    }
  }

  private static RoostClient connectClient(ReaderServer seed) {
    return RoostClient.builder(seed.getAddress().toString())
        .setCheckTimeout(Duration.ofMinutes(1))
        .connect();
  }

  /**
   * Returns an address whose port the kernel gives to no other process, even while no reader
   * listens on it. The reserving socket never listens, so {@code SO_REUSEADDR} lets a reader bind.
   */
  private HostPort reserveAddress() {
    var reservation = new Socket();
    portReservations.add(reservation);
    try {
      reservation.setReuseAddress(true);
      reservation.bind(null);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return new HostPort("127.0.0.1", reservation.getLocalPort());
  }

  private static ReaderServer startReader(ReaderFleet owner, HostPort address) {
    return owner.startReader(createSettings(address));
  }

  private static ReaderSettings createSettings(HostPort address) {
    return new ReaderSettings(
        address, null, null, "", ReaderFleet.MEMORY, 1, new ConnectionOptions("", null), null);
  }
}
