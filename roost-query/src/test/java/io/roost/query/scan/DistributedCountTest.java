package io.roost.query.scan;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @ValueSource(strings = {"count", "page", "split", "export"})
  void busyCoordinatorRefusesAfterTwoSecondsAndBeforeAnyWork(String operation) {
    ScanService coordinator = startReaders(3, 16 * WINDOW_BYTES);
    var forwardedParts = fillRunningScans(coordinator);
    CompletableFuture<?> request =
        switch (operation) {
          case "count" -> coordinator.count(query, IdRange.ALL);
          case "page" -> coordinator.readMembers(query, IdRange.ALL, 1_000_000);
          case "split" -> coordinator.split(query, IdRange.ALL, 4);
          default ->
              coordinator.export(
                  query,
                  IdRange.ALL,
                  ExportFormat.ROARING,
                  createSink(new ByteArrayOutputStream(), CompletableFuture.allOf()));
        };
    waitUntil(() -> coordinator.getStatistics().queuedCount() == 1);
    admissionClockNanos.addAndGet(Duration.ofSeconds(10).toNanos());
    RoostException refusal = assertFailure(request, ErrorCode.OVERLOADED);
    forwardedParts.forEach(part -> part.cancel(false));

    assertThat(refusal).hasMessageContainingAll("running_scans", "queued for 2000 ms");
    assertThat(sentParts).isEmpty();
  }

  @Test
  void countThatHasBegunAndAForwardedPartAreNeverRefused() throws Exception {
    ScanService coordinator = startReaders(3, 16 * WINDOW_BYTES);
    var peerFailure = new CompletableFuture<long[]>();
    peerBehavior = (_, _) -> peerFailure.copy();
    CompletableFuture<Long> count = coordinator.count(query, IdRange.ALL);
    waitUntil(() -> !sentParts.isEmpty());
    List<IdRange> peerRanges = sentParts.getFirst().ranges();
    waitUntil(
        () -> storage.requestCount.get() > 0 && coordinator.getStatistics().activeCount() == 0);
    fillRunningScans(coordinator);
    var forwardedPart = coordinator.countRanges(query, peerRanges, false);
    waitUntil(() -> coordinator.getStatistics().queuedCount() == 1);
    peerFailure.completeExceptionally(new RoostException(ErrorCode.OVERLOADED, "refused"));
    admissionClockNanos.addAndGet(Duration.ofMinutes(1).toNanos());

    storage.gate.complete(null);
    assertThat(forwardedPart).succeedsWithin(Duration.ofMinutes(1));
    assertThat(count.get()).isEqualTo(expected.getLongCardinality());
  }

  /**
   * Starts seven large forwarded parts that wait for the store. The reader's windows must hold all
   * of them, because the refusal of one would release {@code running_scans}.
   */
  private List<CompletableFuture<long[]>> fillRunningScans(ScanService reader) {
    storage.gate = new CompletableFuture<>();
    var parts =
        LongStream.range(1, 8)
            .mapToObj(id -> reader.countRanges(query, List.of(new IdRange(id, 400 << 16)), false))
            .toList();
    waitUntil(() -> reader.getStatistics().activeCount() == parts.size());
    return parts;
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
