package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.reader.ReaderFleet.AUDIENCE;
import static io.roost.reader.TextSocket.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.storage.store.StoreException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReaderServerTest {
  @Test
  void answersEveryNativeQuery() {
    try (var fleet = new ReaderFleet()) {
      HostPort address = fleet.startReader().getAddress();
      fleet.startReader();
      try (var client = connectClient(address)) {
        assertThat(client.contains(AUDIENCE, 18).getVersions())
            .isEqualTo(Map.of("even", 1L, "triple", 1L, "opted-out", 1L));
        assertThat(client.containsEach(AUDIENCE, 0, 1, 6, 18).getValue())
            .containsExactly(true, false, false, true);
        assertThat(client.explain(AUDIENCE, 18).getValue().isMember()).isTrue();
        assertThat(client.count(AUDIENCE).getValue()).isEqualTo(ReaderFleet.AUDIENCE_SIZE);
        assertThat(client.split(AUDIENCE, 3).getValue()).hasSize(3);
        LongStream.Builder members = LongStream.builder();
        try (var iterator = client.iterateMembers(AUDIENCE).getValue()) {
          iterator.forEachRemaining(members);
        }
        assertThat(members.build().toArray()).isEqualTo(ReaderFleet.listAudience());
        assertThat(client.getStatusAsync(address).join().segmentCount()).isEqualTo(3);
      }
    }
  }

  @Test
  void keepsAnsweringWhileReaderDrainsAndStops() throws Exception {
    try (var fleet = new ReaderFleet();
        var executor = Executors.newSingleThreadExecutor()) {
      fleet.startReader();
      ReaderServer leaving = fleet.startReader();
      try (var client = connectClient(leaving.getAddress())) {
        Future<String> drained =
            executor.submit(() -> {
              try (leaving) {
                leaving.drain();
                return new DocumentedApi(leaving, "").getJson("/readyz", 503).toString();
              }
            });
        waitUntil(() -> client.contains(AUDIENCE, 18).getValue() && drained.isDone());
        assertThat(drained.get()).contains("draining");
        assertThat(client.contains(AUDIENCE, 12).getValue()).isFalse();
      }
    }
  }

  @Test
  void endsAnHttpConnectionWhileItIsUnready() throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader();
      try (var socket =
          new Socket(InetAddress.ofLiteral("127.0.0.1"), reader.getAddress().port())) {
        socket.setSoTimeout(60_000);
        byte[] request =
            "GET /v1/contains?q=even&id=2 HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8);
        socket.getOutputStream().write(request);
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        fleet.storeHook =
            _ -> {
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
            };
        Thread.sleep(1000); // A younger connection is kept.
        waitUntil(() -> !reader.isReady());
        socket.getOutputStream().write(request);

        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .containsSubsequence("HTTP/1.1 503", "connection: close");
      }
    }
  }

  @Test
  void refusesARespClientWhoseUserNameNamesAnotherStore() throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader();
      String storeId =
          new DocumentedApi(reader, "")
              .sendRequest("GET", "/v1/contains?q=even&id=2", "", 200)
              .headers()
              .firstValue("Roost-Store-Id")
              .orElseThrow();
      try (var socket = new TextSocket(reader.getAddress())) {
        assertThat(socket.executeCommand("AUTH", "default", "none")).isEqualTo("+OK");
        assertThat(socket.executeCommand("AUTH", "roost-store-other", "none"))
            .contains("serves store " + storeId);
        assertThat(socket.executeCommand("HELLO", "3", "AUTH", "roost-store-other", "none"))
            .contains("serves store " + storeId);
        assertThat(socket.executeCommand("GETBIT", "even", "2")).startsWith("-NOAUTH");
        assertThat(socket.executeCommand("AUTH", "roost-store-" + storeId, "none"))
            .isEqualTo("+OK");
        assertThat(socket.executeCommand("GETBIT", "even", "2")).isEqualTo(":1");
      }
    }
  }

  @Test
  void failsReadinessButNotLivenessDuringStoreOutage() throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader();
      var api = new DocumentedApi(reader, "");
      api.getJson("/v1/contains?q=even&id=2", 200);
      fleet.storeHook =
          _ -> {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
          };
      waitUntil(() -> !reader.isReady());
      api.getJson("/readyz", 503);
      api.getJson("/healthz", 200);
      assertThat(
              api.sendRequest("GET", "/v1/contains?q=even&id=2", "", 503)
                  .headers()
                  .firstValueAsLong("Retry-After"))
          .hasValue(1);
      try (var socket = new TextSocket(reader.getAddress())) {
        assertThat(socket.executeCommand("GETBIT", "even", "2"))
            .startsWith("-TRYAGAIN store_unavailable retry_after_ms=");
        assertThat(socket.executeCommand("PING")).startsWith("-TRYAGAIN store_unavailable");
      }
      fleet.storeHook = _ -> {};
      waitUntil(reader::isReady);
      api.getJson("/v1/contains?q=even&id=2", 200);
    }
  }

  @Test
  void failsOpenOnlyIfNoPeerServes() throws Exception {
    try (var fleet = new ReaderFleet()) {
      List<AtomicBoolean> outages = List.of(new AtomicBoolean(), new AtomicBoolean());
      List<ReaderServer> readers = new ArrayList<>();
      for (AtomicBoolean isCutOff : outages) {
        readers.add(
            fleet.createReader(
                ReaderFleet.createSettings(new ConnectionOptions("", null), null),
                _ -> {
                  if (isCutOff.get()) {
                    throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
                  }
                }));
        waitUntil(readers.getLast()::isReady);
      }
      ReaderFleet.waitForMembers(readers);
      var first = new DocumentedApi(readers.getFirst(), "");
      var last = new DocumentedApi(readers.getLast(), "");

      outages.getLast().set(true);
      waitUntil(() -> !readers.getLast().isReady());
      first.getJson("/readyz?fail_open=1", 200);
      last.getJson("/readyz?fail_open=1", 503);

      outages.getFirst().set(true);
      waitUntil(() -> !readers.getFirst().isReady());
      for (DocumentedApi api : List.of(first, last)) {
        assertThat(api.getJson("/readyz?fail_open=1", 200).path("status").asString())
            .isEqualTo("stale");
        api.getJson("/readyz", 503);
      }
    }
  }

  @Test
  void refusesAnswersThatWaitedUntilStoreOutage() throws Exception {
    try (var fleet = new ReaderFleet()) {
      fleet.publish("counted", 1, 2, 3);
      ReaderServer reader = fleet.startReader();
      new DocumentedApi(reader, "").getJson("/v1/contains?q=opted-out&id=6", 200);
      Set<String> pendingKeys = ConcurrentHashMap.newKeySet();
      var dataRelease = new CompletableFuture<Void>();
      var isCatalogDown = new AtomicBoolean();
      fleet.storeHook =
          key -> {
            if (key.startsWith("data/")) {
              pendingKeys.add(key);
              dataRelease.join();
            } else if (isCatalogDown.get()) {
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
            }
          };
      try (var pipeline = new TextSocket(reader.getAddress());
          var check = new TextSocket(reader.getAddress());
          var count = new TextSocket(reader.getAddress())) {
        pipeline.sendText(
            encodeCommand("GETBIT", "even", "2")
                + encodeCommand("GETBIT", "opted-out", "6")
                + encodeCommand("SMISMEMBER", "opted-out", "6")
                + encodeCommand("PING"));
        check.sendText("GET /v1/contains?q=triple&id=3 HTTP/1.1\r\n\r\n");
        count.sendText("GET /v1/count?q=counted&from=2 HTTP/1.1\r\n\r\n");
        waitUntil(() -> pendingKeys.size() == 3);
        isCatalogDown.set(true);
        waitUntil(() -> !reader.isReady());
        dataRelease.complete(null);
        for (int index = 0; index < 3; index++) {
          assertThat(pipeline.readLine()).startsWith("-TRYAGAIN store_unavailable retry_after_ms=");
        }
        assertThat(pipeline.readLine()).isEqualTo("+PONG");
        assertThat(check.readLine()).startsWith("HTTP/1.1 503");
        assertThat(count.readLine()).startsWith("HTTP/1.1 503");
      }
    }
  }

  @Test
  void cutsExportThatFailsAfterItsFirstChunk() throws Exception {
    try (var fleet = new ReaderFleet()) {
      fleet.publish("large", IntStream.range(0, 12_000_000).map(index -> 20 * index).toArray());
      try (var socket = new TextSocket(fleet.startReader().getAddress())) {
        socket.sendText("GET /v1/export?q=large&from=1 HTTP/1.1\r\n\r\n");
        assertThat(socket.readLine()).isEqualTo("HTTP/1.1 200 OK");
        fleet.storeHook =
            key -> {
              if (key.startsWith("data/")) {
                throw new StoreException(StoreException.Kind.NOT_FOUND, "injected deletion");
              }
            };
        for (String line; (line = socket.readLine()) != null; ) {
          assertThat(line).as("the last chunk").isNotEqualTo("0");
        }
      }
    }
  }

  private static RoostClient connectClient(HostPort address) {
    return RoostClient.builder(address.toString())
        .setCheckTimeout(Duration.ofSeconds(30))
        .connect();
  }
}
