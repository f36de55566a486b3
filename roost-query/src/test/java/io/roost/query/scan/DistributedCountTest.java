package io.roost.query.scan;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.Partitioning;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Assignment, retries, hedging and cancellation of a count over three readers. */
class DistributedCountTest extends ScanFixture {
  private final ScanService service = startReaders(3, WINDOW_BYTES);
  private final RoaringBitmap expected =
      RoaringBitmap.and(addDenseSegment("a", 2048), addDenseSegment("b", 2000));
  private final ScanQuery query = storage.createQuery("a AND b");

  @Test
  void coldCountUsesOneContiguousRangePerReader() throws Exception {
    assertExactCount();
    assertThat(sentParts)
        .hasSizeGreaterThanOrEqualTo(2)
        .allMatch(part -> part.ranges().size() == 1);
  }

  @Test
  void countsOfRangesThatSpanPartsAreSummed() throws Exception {
    List<IdRange> ranges =
        LongStream.range(0, 14)
            .mapToObj(i -> new IdRange(i * 10_000_000, i * 10_000_000 + 9_999_990))
            .toList();
    assertThat(service.countRanges(query, ranges, true).get())
        .isEqualTo(
            ranges.stream()
                .mapToLong(range -> expected.rangeCardinality(range.from(), range.to() + 1))
                .toArray());
  }

  @Test
  void colocatedOperandsGoToTheirOwnersOnceCachedOrRepeated() {
    var object = new ObjectDescriptor(328_000_000, 0, 0, 0, 2_000_000_000, 0, 39_999);
    var largeQuery =
        new ScanQuery(
            query.expression(),
            Stream.of("a", "b").map(name -> new SegmentVersion(name, 1, 0, 0, object)).toList());
    var readers = new CountPartitioner.Readers(placement, 0, BitSet.valueOf(new long[] {0b111}));
    var partitioner = new CountPartitioner(storage);
    BooleanSupplier followsOwners =
        () -> {
          IntUnaryOperator assignment =
              partitioner.assignKeys(largeQuery, List.of(IdRange.ALL), readers);
          return IntStream.range(0, 40_000)
              .allMatch(key ->
                  assignment.applyAsInt(key)
                      == placement.getOwnerIndex(
                          Partitioning.getSlot(
                              "b", Partitioning.chooseLayout(300 << 20, 0, 39_999), 1, key << 16)));
        };

    storage.freeBytes = 300_000_000;
    assertThat(followsOwners.getAsBoolean()).as("first count").isFalse();
    assertThat(followsOwners.getAsBoolean()).as("repeated, with free cache space").isTrue();
    storage.freeBytes = 0;
    assertThat(followsOwners.getAsBoolean()).as("repeated, with a full cache").isFalse();
    storage.isCached = _ -> true;
    assertThat(followsOwners.getAsBoolean()).as("cached").isTrue();
  }

  @Test
  void readerWithoutWorkingPeersCountsAlone() throws Exception {
    peerBehavior =
        (_, _) ->
            CompletableFuture.failedFuture(new RoostException(ErrorCode.OVERLOADED, "refused"));
    assertExactCount();
    assertThat(service.getStatistics().hedgeCount()).isPositive();
  }

  @Test
  void silentPeerIsHedgedAndCancelled() throws Exception {
    var silentReplies = new CopyOnWriteArrayList<CompletableFuture<long[]>>();
    peerBehavior =
        (peerId, execution) ->
            peerId.equals("r1") ? addSilentReply(silentReplies) : execution.get();
    assertExactCount();
    assertThat(silentReplies).isNotEmpty().allMatch(Future::isCancelled);
  }

  @Test
  void cancellationReachesEveryPeer() throws Exception {
    var silentReplies = new CopyOnWriteArrayList<CompletableFuture<long[]>>();
    peerBehavior = (_, _) -> addSilentReply(silentReplies);
    CompletableFuture<Long> count = service.count(query, IdRange.ALL);
    waitUntil(() -> silentReplies.size() >= 2);
    assertThat(count.cancel(false)).isTrue();
    waitUntil(() -> silentReplies.stream().allMatch(Future::isCancelled));
  }

  private static CompletableFuture<long[]> addSilentReply(List<CompletableFuture<long[]>> replies) {
    var reply = new CompletableFuture<long[]>();
    replies.add(reply);
    return reply;
  }

  private void assertExactCount() throws Exception {
    assertThat(service.count(query, IdRange.ALL).get()).isEqualTo(expected.getLongCardinality());
  }
}
