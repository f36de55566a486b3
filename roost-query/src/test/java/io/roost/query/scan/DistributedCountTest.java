package io.roost.query.scan;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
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

  /** A known issue: the inner assertions are the promises. */
  @Test
  void expectedFailureBusyCoordinatorRefusesAfterTwoSecondsAndBeforeAnyWork() throws Exception {
    // No part may wait for a window, because its refusal would release running_scans.
    ScanService coordinator = startReaders(3, 16 * WINDOW_BYTES);
    storage.gate = new CompletableFuture<>();
    peerBehavior = (_, _) -> CompletableFuture.completedFuture(new long[1]);
    var forwardedParts =
        LongStream.range(1, 8)
            .mapToObj(
                id -> coordinator.countRanges(query, List.of(new IdRange(id, 400 << 16)), false))
            .toList();
    waitUntil(() -> coordinator.getStatistics().activeCount() == forwardedParts.size());
    CompletableFuture<Long> count = coordinator.count(query, IdRange.ALL);
    waitUntil(() -> coordinator.getStatistics().queuedCount() == 1);
    admissionClockNanos.addAndGet(Duration.ofSeconds(10).toNanos());
    RoostException refusal = assertFailure(count, ErrorCode.OVERLOADED);
    forwardedParts.forEach(part -> part.cancel(false));

    assertThat(refusal).hasMessageContaining("running_scans");
    assertThatThrownBy(() -> assertThat(refusal).hasMessageContaining("queued for 2000 ms"))
        .isInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> assertThat(sentParts).isEmpty()).isInstanceOf(AssertionError.class);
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
