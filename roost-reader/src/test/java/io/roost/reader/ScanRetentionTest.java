package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.FetchStatistics;
import io.roost.query.version.RequestedVersions;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Garbage collection runs while scans of the replaced version are in progress. */
class ScanRetentionTest {
  /** The object, at 2 bytes an id, exceeds the 16 MiB cache plus the 16 MiB of read-ahead. */
  private static final int ID_COUNT = 26_000_000;

  private static final int ID_STRIDE = 16;

  @Test
  void scanOfAReplacedMonthOldVersionFinishesWithinRetentionAndExpiresAfterIt() {
    try (var fleet = new ReaderFleet()) {
      fleet.publish("wide", IntStream.range(0, ID_COUNT).map(index -> ID_STRIDE * index).toArray());
      fleet.collectGarbageAfter(Duration.ofDays(30));
      String address = fleet.startReader().getAddress().toString();
      try (var client =
              RoostClient.builder(address).setCheckTimeout(Duration.ofMinutes(1)).connect();
          var shortScan = client.iterateMembers("wide").getValue();
          var longScan = client.iterateMembers("wide").getValue()) {
        fleet.publish("wide", 1);
        fleet.collectGarbageAfter(Duration.ZERO);
        fleet.collectGarbageAfter(Duration.ofMinutes(10));
        assertThat(countExpectedIds(shortScan)).isEqualTo(ID_COUNT);

        assertThat(fleet.collectGarbageAfter(Duration.ofMinutes(6))).isGreaterThan(2L * ID_COUNT);
        assertThatExceptionOfType(RoostException.class)
            .isThrownBy(() -> countExpectedIds(longScan))
            .withMessageContaining("@1 has expired")
            .extracting(RoostException::getCode)
            .isEqualTo(ErrorCode.VERSION_EXPIRED);
      }
    }
  }

  @Test
  void collectedVersionIsNotAnsweredFromItsRecordOrTheCache() throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader();
      var api = new DocumentedApi(reader, "");
      api.getJson("/v1/contains?q=opted-out&id=6", 200);
      fleet.publish("opted-out", 1, 6, 12, -1);
      api.getJson("/v1/count?q=opted-out@2", 200);
      fleet.collectGarbageAfter(Duration.ZERO);
      assertThat(fleet.collectGarbageAfter(Duration.ofMinutes(16))).isPositive();

      api.getJson("/v1/count?q=opted-out@1", 410);
      api.getJson("/v1/members?q=opted-out@1", 410);
      assertThat(countCorruptReads(reader)).isZero();
      fleet.publish("opted-out", 1, 2, 6, 12, -1);
      api.getJson("/v1/count?q=opted-out@3", 200);
      assertThat(api.getJson("/v1/count?q=opted-out@2", 200).get("count").asInt()).isEqualTo(4);
    }
  }

  @Test
  void cachedCheckOfACollectedVersionIsRefusedAfterABackgroundRead() throws Exception {
    try (var fleet = new ReaderFleet()) {
      // A planner's rate would make the cache load the successor.
      fleet.denyFleetObjects();
      ReaderServer reader = fleet.startReader();
      var api = new DocumentedApi(reader, "");
      fleet.publish("opted-out", 1);
      // Without a cached successor, the cache does not retire the version.
      waitUntil(
          () -> reader.getServices().resolver().findLatestVersion("opted-out").version() == 2);
      // The cache hears of a version after the resolver, but before the next poll.
      fleet.publish("later", 1);
      waitUntil(() -> reader.getServices().resolver().findLatestVersion("later") != null);
      api.getJson("/v1/contains?q=opted-out@1&id=6", 200);
      fleet.collectGarbageAfter(Duration.ZERO);
      assertThat(fleet.collectGarbageAfter(Duration.ofMinutes(16))).isPositive();

      SegmentVersion collected = reader.getServices().resolver().listEarlierVersions().getFirst();
      waitUntil(() ->
          reader
              .getServices()
              .resolver()
              .resolve(Expression.parse("opted-out@1"), RequestedVersions.NONE)
              .isCompletedExceptionally());

      assertThat(reader.getServices().cache().hasVersion(collected)).isTrue();
      api.getJson("/v1/contains?q=opted-out@1&id=6", 410);
      api.getJson("/v1/contains?q=opted-out&id=1", 200);
    }
  }

  /** A known issue, the check is answered until a background read finds the object missing. */
  @Test
  void expectedFailureCachedCheckOfACollectedVersionIsRefused() throws Exception {
    String check = "*3\r\n$6\r\nGETBIT\r\n$11\r\nopted-out@1\r\n$1\r\n6\r\n";
    try (var fleet = new ReaderFleet();
        var socket = new TextSocket(fleet.startReader().getAddress())) {
      socket.sendText(check);
      assertThat(socket.readLine()).isEqualTo(":1");
      var backgroundReadDelay = new CompletableFuture<Boolean>();
      fleet.storeHook =
          _ -> {
            if (Thread.currentThread().getName().startsWith("roost-retention")) {
              backgroundReadDelay.join();
            }
          };
      fleet.publish("opted-out", 1);
      fleet.collectGarbageAfter(Duration.ZERO);
      assertThat(fleet.collectGarbageAfter(Duration.ofMinutes(16))).isPositive();
      socket.sendText(check);
      String reply = socket.readLine();
      backgroundReadDelay.complete(true);

      assertThat(reply).matches(":1|-ROOSTERR version_expired.*");
      assertThatThrownBy(() -> assertThat(reply).contains("version_expired"))
          .isInstanceOf(AssertionError.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void missingOrTruncatedCurrentObjectCountsAsACorruptRead(boolean isMissing) throws Exception {
    try (var fleet = new ReaderFleet()) {
      for (var object : fleet.store.list("data/")) {
        fleet.store.delete(object.key());
        if (!isMissing) {
          fleet.store.put(object.key(), new byte[1], WriteCondition.NONE);
        }
      }
      ReaderServer reader = fleet.startReader();
      new DocumentedApi(reader, "").getJson("/v1/contains?q=even&id=2", isMissing ? 410 : 500);

      assertThat(countCorruptReads(reader)).isPositive();
    }
  }

  private static long countCorruptReads(ReaderServer reader) {
    return reader.getStatistics().fetches().getCount(FetchStatistics.Counter.CORRUPT_READS);
  }

  private static long countExpectedIds(ResultIterator ids) {
    long matchCount = 0;
    while (ids.hasNext() && ids.nextLong() == ID_STRIDE * matchCount) {
      matchCount++;
    }
    return matchCount;
  }
}
