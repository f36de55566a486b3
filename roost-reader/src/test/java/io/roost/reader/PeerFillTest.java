package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.peer.FillStatistics;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.client.rpc.CallListener;
import io.roost.protocol.Deadline;
import io.roost.protocol.IdRange;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Requests;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fill.PeerFills;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerFillTest {
  private static final int ID_COUNT = 400_000;

  @Test
  void aCountReadsDirectoryAndPagesFromThePeerThatCachesThem() {
    EventLoopGroup eventLoop = Transports.createEventLoopGroup("test-io", 1);
    try (var fleet = new ReaderFleet();
        var pool = new ConnectionPool(eventLoop, new ConnectionOptions("", null))) {
      List<ReaderServer> readers = List.of(fleet.startReader(), fleet.startReader());
      readers.forEach(reader -> ReaderFleet.waitForMemberCount(reader, 2));
      var readKeys = new CopyOnWriteArrayList<String>();
      fleet.storeHook = readKeys::add;
      fleet.publish("sparse", IntStream.range(0, ID_COUNT).map(index -> 101 * index).toArray());

      // The first round fills the replica's cache. A fill that times out needs another round.
      waitUntil(() -> {
        readKeys.clear();
        for (ReaderServer reader : readers) {
          var count = Requests.createCount(Query.forPeer("sparse", 1), listUnalignedRanges());
          assertThat(
                  LongStream.of(
                          pool.getEndpoint(reader.getAddress())
                              .send(count, Duration.ofMinutes(1))
                              .join()
                              .getValue())
                      .sum())
              .isEqualTo(ID_COUNT);
        }
        return readKeys.stream().noneMatch(key -> key.startsWith(ObjectKey.PREFIX));
      });
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderLeavesAPeerWhoseReadHangs(boolean isForwardedCheck) throws Exception {
    var storeAvailability = new CompletableFuture<Boolean>();
    try (var fleet = new ReaderFleet()) {
      List<ReaderServer> readers = List.of(fleet.startReader(), fleet.startReader());
      ReaderFleet.waitForMembers(readers);
      SegmentVersion version =
          readers.getFirst().getServices().resolver().resolveSegment("even").join();
      ReaderServer caller =
          readers.stream()
              .filter(reader ->
                  !reader
                      .getFleet()
                      .getAssignment()
                      .getRoles("even", version.chooseLayout())
                      .isServingReplica(version.object().firstKey()))
              .findFirst()
              .orElseThrow();
      // The loader's retries and hedges hang too, until the caller has given up on it.
      PeerFills fills = caller.getServices().fills();
      fleet.storeHook =
          key -> {
            if (key.startsWith(ObjectKey.PREFIX) && fills.getStatistics().failureCount() == 0) {
              storeAvailability.join();
            }
          };
      try {
        if (isForwardedCheck) {
          var api = new DocumentedApi(caller, "");
          assertThat(api.getJson("/v1/contains?id=2&q=even", 200).get("member").asBoolean())
              .isTrue();
        } else {
          fills
              .getPageSource()
              .readRange(new DirectoryRequest(version, true, Priority.CHECK))
              .join()
              .close();
        }
      } finally {
        storeAvailability.complete(true);
      }
      assertThat(fills.getStatistics().failureCount()).isPositive();
    }
  }

  @Test
  void repliesReportStalledReadsUntilOneEnds() {
    var storeAvailability = new CompletableFuture<Boolean>();
    EventLoopGroup eventLoop = Transports.createEventLoopGroup("test-io", 1);
    try (var fleet = new ReaderFleet();
        var pool = new ConnectionPool(eventLoop, new ConnectionOptions("", null))) {
      ReaderServer reader = fleet.startReader();
      ReaderFleet.waitForMembers(List.of(reader));
      fleet.storeHook =
          key -> {
            if (key.startsWith(ObjectKey.PREFIX)) {
              storeAvailability.join();
            }
          };
      var request = Requests.createContains(Query.forPeer("even", 1).withAcknowledgement(), 2);
      var isAnswered = new CompletableFuture<Boolean>();
      pool.getEndpoint(reader.getAddress())
          .startCall(
              request,
              RequestContext.of(Deadline.after(Duration.ofMinutes(1)), RequestClass.CHECK),
              new CallListener<>() {
                @Override
                public void onStoreStalled() {
                  storeAvailability.complete(true);
                }

                @Override
                public void onReply(Reply<boolean[]> reply, int epoch) {
                  isAnswered.complete(true);
                }

                @Override
                public void onFailure(RoostException failure) {
                  isAnswered.complete(false);
                }
              });

      isAnswered.join();
      assertThat(storeAvailability).isCompleted();
      waitUntil(() -> !reader.getServices().fills().isStoreStalled());
    } finally {
      storeAvailability.complete(true);
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  @Test
  void aReaderWaitsForThePeerThatReadsASlowStore() {
    try (var fleet = new ReaderFleet()) {
      List<ReaderServer> readers = List.of(fleet.startReader(), fleet.startReader());
      ReaderFleet.waitForMembers(readers);
      fleet.storeHook =
          key -> {
            if (key.startsWith(ObjectKey.PREFIX)) {
              new CompletableFuture<>().completeOnTimeout(key, 900, TimeUnit.MILLISECONDS).join();
            }
          };

      // A peer that misses a ping is bypassed, which needs another round.
      var roundCount = new AtomicInteger();
      waitUntil(() -> {
        String segment = "slow-" + roundCount.incrementAndGet();
        fleet.publish(segment, 1);
        VersionResolver resolver = readers.getFirst().getServices().resolver();
        waitUntil(() -> resolver.findLatestVersion(segment) != null);
        var request =
            new DirectoryRequest(resolver.findLatestVersion(segment), true, Priority.PREFETCH);
        List<PeerFills> fills =
            readers.stream().map(reader -> reader.getServices().fills()).toList();
        long initialFailureCount = sumStatistic(fills, FillStatistics::failureCount);
        long initialReceivedBytes = sumStatistic(fills, FillStatistics::receivedBytes);
        CompletableFuture.allOf(
                fills.stream()
                    .map(fill ->
                        fill.getPageSource().readRange(request).thenAccept(FetchedRange::close))
                    .toArray(CompletableFuture<?>[]::new))
            .join();
        return sumStatistic(fills, FillStatistics::failureCount) == initialFailureCount
            && sumStatistic(fills, FillStatistics::receivedBytes) > initialReceivedBytes;
      });
    }
  }

  private static long sumStatistic(
      List<PeerFills> fills, ToLongFunction<FillStatistics> statistic) {
    return fills.stream().map(PeerFills::getStatistics).mapToLong(statistic).sum();
  }

  /** Every page holds a boundary of these ranges, so a count needs them all. */
  private static List<IdRange> listUnalignedRanges() {
    return LongStream.range(0, 101)
        .mapToObj(index -> new IdRange(index * ID_COUNT, (index + 1) * ID_COUNT - 1))
        .toList();
  }
}
