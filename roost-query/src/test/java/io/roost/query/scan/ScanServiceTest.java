package io.roost.query.scan;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import io.roost.query.scan.result.ExportSink;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** Pruning, limits, cancellation, back-pressure and failures on one reader. */
class ScanServiceTest extends ScanFixture {
  private final ScanService service = startReaders(1, WINDOW_BYTES);

  @Test
  void smallOperandPrunesTheLargeOne() throws Exception {
    RoaringBitmap large = addDenseSegment("large", 2048);
    var small = new RoaringBitmap();
    LongStream.of(5, 60_000_000, 134_000_000).forEach(id -> small.add(id, id + 333));
    storage.addSegment("small", small);

    assertThat(countAll("small AND large").get())
        .isEqualTo(RoaringBitmap.andCardinality(small, large));
    assertThat(storage.fetchedBytes.getAndSet(0)).isLessThan(2048 * 8192 / 100);
    assertThat(countAll("large EXCLUDING small").get())
        .isEqualTo(RoaringBitmap.andNotCardinality(large, small));
    assertThat(storage.fetchedBytes).hasValueLessThan(2048 * 8192 / 100);
  }

  @Test
  void aScatteredOperandOfSeveralMibPrunesACount() throws Exception {
    RoaringBitmap small = addScatteredOperands();
    assertThat(countAll("small AND large").get()).isEqualTo(small.getLongCardinality());
    assertThat(storage.fetchedBytes).hasValueLessThan(20L << 20);
  }

  /**
   * The limit should be that of the count. See journal/bugs/small-operand-reads-most-of-large.md.
   */
  @Test
  void expectedFailureAScatteredOperandOfSeveralMibPrunesAnExport() throws Exception {
    RoaringBitmap small = addScatteredOperands();
    var output = new ByteArrayOutputStream();
    exportAll(
            "small AND large", ExportFormat.ROARING, createSink(output, CompletableFuture.allOf()))
        .get();
    assertSameIds(parseRoaring(output), small);
    assertThatThrownBy(() -> assertThat(storage.fetchedBytes).hasValueLessThan(40L << 20))
        .isInstanceOf(AssertionError.class);
  }

  /** Adds {@code large}, and {@code small} with every 42nd of its chunks, which it returns. */
  private RoaringBitmap addScatteredOperands() {
    RoaringBitmap large = addDenseSegment("large", 12_000);
    var small = new RoaringBitmap();
    LongStream.range(0, 280)
        .forEach(i -> small.or(large.selectRange((42 * i) << 16, (42 * i + 1) << 16)));
    storage.addSegment("small", small);
    return small;
  }

  @Test
  void readsThatASparsePageSkipsTakeNoBuffer() throws Exception {
    RoaringBitmap large = addDenseSegment("large", 8192);
    // Over 2 MiB, so that an export does not read its exact keys first.
    RoaringBitmap audience = large.selectRange(0, 300L << 16);
    // These two ids share a page, whose keys span over two windows of the large operand.
    audience.add(new int[] {4096 << 16, large.last()});
    storage.addSegment("audience", audience);

    assertThat(countAll("audience AND large").get())
        .isEqualTo(RoaringBitmap.andCardinality(audience, large));
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);

    var output = new ByteArrayOutputStream();
    exportAll(
            "audience AND large",
            ExportFormat.ROARING,
            createSink(output, CompletableFuture.allOf()))
        .get();
    assertSameIds(parseRoaring(output), RoaringBitmap.and(audience, large));
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);
  }

  @Test
  void countsDecodedSmallSegmentsOnTheCallingThread() throws Exception {
    int[] universe = random.ints(12_000).toArray();
    var sets = new ArrayList<RoaringBitmap>();
    for (int size : new int[] {1000, 1000, 0, 9000}) {
      var ids =
          RoaringBitmap.bitmapOfUnordered(
              random.ints(size, 0, universe.length).map(i -> universe[i]).toArray());
      storage.addSegment("s" + sets.size(), ids);
      sets.add(ids);
    }
    storage.isCached = key -> key % 2 == 0;
    Map<String, BinaryOperator<RoaringBitmap>> operators =
        Map.of(
            " AND ", (left, right) -> RoaringBitmap.and(left, right),
            " OR ", (left, right) -> RoaringBitmap.or(left, right),
            " XOR ", (left, right) -> RoaringBitmap.xor(left, right),
            " EXCLUDING ", (left, right) -> RoaringBitmap.andNot(left, right));
    long from = Integer.toUnsignedLong(sets.getFirst().select(100));
    long to = Integer.toUnsignedLong(sets.getFirst().select(900));
    for (var operator : operators.entrySet()) {
      for (List<Integer> indexes : List.of(List.of(0, 1, 3), List.of(3, 2, 0, 1))) {
        String text = String.join(operator.getKey(), indexes.stream().map(i -> "s" + i).toList());
        RoaringBitmap expected =
            indexes.stream().map(sets::get).reduce(operator.getValue()).orElseThrow();
        assertThat(service.count(storage.createQuery(text), new IdRange(from, to)).get())
            .as(text)
            .isEqualTo(expected.rangeCardinality(from, to + 1));
      }
    }
    assertThat(countAll("s0 AND s1").resultNow())
        .isEqualTo(RoaringBitmap.andCardinality(sets.get(0), sets.get(1)));
  }

  @Test
  void fullAndEmptySetsNeedNoPages() throws Exception {
    storage.addSegment("full", RoaringBitmap.bitmapOfRange(0, 1L << 32));
    storage.addSegment("empty", new RoaringBitmap());
    addDenseSegment("dense", 8);

    assertThat(countAll("full").get()).isEqualTo(1L << 32);
    assertThat(countAll("full OR dense EXCLUDING empty").get()).isEqualTo(1L << 32);
    assertThat(countAll("dense EXCLUDING full").get()).isZero();
    assertThat(countAll("dense AND empty").get()).isZero();
    assertThat(storage.requestCount).hasValue(0);
  }

  @Test
  void adjacentPagesShareLargeReads() throws Exception {
    addDenseSegment("a", 1024);
    addDenseSegment("b", 1024);
    countAll("a AND b").get();
    assertThat(storage.fetchedBytes.get() / storage.requestCount.get()).isGreaterThan(1_000_000);
  }

  @Test
  void shortPageReadsOnePagePerOperand() throws Exception {
    addDenseSegment("a", 256);
    addDenseSegment("b", 256);
    service.readMembers(storage.createQuery("a AND b"), IdRange.ALL, 10).get();
    assertThat(storage.fetchedBytes).hasValueBetween(1, 2L * Page.MAX_LENGTH);
  }

  @Test
  void pageOfSmallSegmentsReadsEachOnce() throws Exception {
    storage.addSegment("a", RoaringBitmap.bitmapOf(0, 1, 1 << 31, -1));
    storage.addSegment("b", RoaringBitmap.bitmapOfRange(0, 60_000));
    var page = service.readMembers(storage.createQuery("a OR b"), IdRange.ALL, 70_000).get();
    assertThat(page.getIdCount()).isEqualTo(60_002);
    assertThat(storage.requestCount).hasValue(2);
  }

  @Test
  void unionOf256SegmentsStaysInsideTheWindow() throws Exception {
    var expected = new RoaringBitmap();
    var names = new ArrayList<String>();
    for (int i = 0; i < 256; i++) {
      int residue = 2 * i;
      var ids =
          RoaringBitmap.bitmapOf(IntStream.range(0, 50_000).map(n -> n * 601 + residue).toArray());
      names.add(storage.addSegment("s" + i, ids).segment());
      expected.or(ids);
    }
    storage.isCached = key -> key == 0;

    assertThat(countAll(String.join(" OR ", names)).get()).isEqualTo(expected.getLongCardinality());
    assertThat(storage.fetchedBytes).hasValueGreaterThan(WINDOW_BYTES);
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);
  }

  @Test
  void counts256SegmentsWhoseDirectoriesExceedTheHeapBudget() throws Exception {
    RoaringBitmap large = addDenseSegment("s0", 9000);
    RoaringBitmap expected = RoaringBitmap.xor(large, addDenseSegment("s255", 64));
    IntStream.range(1, 255).forEach(i -> storage.copySegment("s0", "s" + i));
    ScanQuery query =
        storage.createQuery(
            String.join(" XOR ", IntStream.range(0, 256).mapToObj(i -> "s" + i).toList()));

    assertThat(query.sumDirectoryLengths()).isGreaterThan(8 << 20);
    assertThat(service.count(query, new IdRange(5, 6_000_000)).get())
        .isEqualTo(expected.rangeCardinality(5, 6_000_001));
  }

  @Test
  void countSendsRequestsBeyondItsWindow() throws Exception {
    long expected =
        RoaringBitmap.andCardinality(addDenseSegment("a", 1024), addDenseSegment("b", 1024));
    storage.gate = new CompletableFuture<>();
    var count = countAll("a AND b");
    waitUntil(() -> storage.fetchedBytes.get() >= 16 << 20);
    storage.gate.complete(null);

    assertThat(count.get()).isEqualTo(expected);
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);
  }

  @Test
  void countLeavesMostBuffersFreeWhileChecksWait() throws Exception {
    long expected =
        RoaringBitmap.andCardinality(addDenseSegment("a", 1024), addDenseSegment("b", 1024));
    lastAdmission.reportSaturation();

    assertThat(countAll("a AND b").get()).isEqualTo(expected);
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES / 3);
  }

  @Test
  void scanResumesAfterARefusedRead() throws Exception {
    long expected =
        RoaringBitmap.andCardinality(addDenseSegment("a", 256), addDenseSegment("b", 256));
    var responseCount = new AtomicInteger();
    storage.responseFault =
        _ -> {
          if (responseCount.incrementAndGet() == 3) {
            throw new RoostException(ErrorCode.OVERLOADED, "injected refusal");
          }
        };

    assertThat(countAll("a AND b").get()).isEqualTo(expected);
    assertThat(responseCount).hasValueGreaterThan(4);
  }

  @Test
  void overloadRefusesWithRetryHint() throws Exception {
    RoaringBitmap expected =
        RoaringBitmap.and(addDenseSegment("a", 256), addDenseSegment("b", 256));
    ScanQuery query = storage.createQuery("a AND b");
    storage.gate = new CompletableFuture<>();
    var counts =
        IntStream.range(0, 30)
            .mapToObj(i -> service.count(query, new IdRange(i, Ids.MAX_ID)))
            .toList();
    admissionClockNanos.addAndGet(Duration.ofSeconds(2).toNanos());
    assertFailure(counts.getLast(), ErrorCode.OVERLOADED);
    storage.gate.complete(null);

    int answerCount = 0;
    for (int i = 0; i < counts.size(); i++) {
      if (counts.get(i).handle((count, _) -> count != null).get()) {
        assertThat(counts.get(i).get()).isEqualTo(expected.rangeCardinality(i, 1L << 32));
        answerCount++;
      } else {
        assertThat(assertFailure(counts.get(i), ErrorCode.OVERLOADED).getRetryAfterMillis())
            .isPositive();
      }
    }
    assertThat(answerCount).isEqualTo(7);
    assertThat(storage.peakHeldBytes).hasValueLessThanOrEqualTo(WINDOW_BYTES);
  }

  @Test
  void runsSevenLargeSplitsAndSmallScansBesideThem() throws Exception {
    ScanQuery smallQuery = createQueryOfAllChunks();
    addDenseSegment("large", 1024);
    ScanQuery query = storage.createQuery("a OR large");
    storage.gate = new CompletableFuture<>();
    var running =
        IntStream.range(0, 7)
            .mapToObj(i -> service.split(query, new IdRange(i, Ids.MAX_ID), 4))
            .toList();
    waitUntil(() -> service.getStatistics().activeCount() == 7);
    var refused = service.split(query, new IdRange(7, Ids.MAX_ID), 4);
    var smallSplit =
        service.split(
            new ScanQuery(
                smallQuery.expression(), smallQuery.versions(), FakeStorage.createContext(2)),
            IdRange.ALL,
            4);
    var export =
        service.export(
            new ScanQuery(
                smallQuery.expression(), smallQuery.versions(), FakeStorage.createContext(3)),
            new IdRange(3, Ids.MAX_ID),
            ExportFormat.ROARING,
            createSink(new ByteArrayOutputStream(), CompletableFuture.allOf()));
    waitUntil(
        () -> service.getStatistics().activeCount() + service.getStatistics().queuedCount() == 10);
    admissionClockNanos.addAndGet(Duration.ofSeconds(2).toNanos());

    assertThat(refused).failsWithin(Duration.ofSeconds(30));
    storage.gate.complete(null);
    assertThat(smallSplit.get()).hasSize(4);
    export.get();
    assertThat(assertFailure(refused, ErrorCode.OVERLOADED))
        .hasMessageContainingAll("scan_requests", "queued for 2000 ms");
    for (var split : running) {
      assertThat(split.get()).hasSize(4);
    }
  }

  @Test
  void splitWaitsForChunkCountsOnceAndForTwoSeconds() throws Exception {
    ScanQuery query = createQueryOfAllChunks();
    storage.gate = new CompletableFuture<>();
    var running =
        IntStream.range(0, 8)
            .mapToObj(i -> service.split(query, new IdRange(i, Ids.MAX_ID), 4))
            .toList();
    waitUntil(() -> service.getStatistics().activeCount() == 8);
    var refused = service.split(query, new IdRange(8, Ids.MAX_ID), 4);
    waitUntil(() -> service.getStatistics().queuedCount() == 1);
    admissionClockNanos.addAndGet(Duration.ofSeconds(2).toNanos());

    assertThat(refused).failsWithin(Duration.ofSeconds(30));
    storage.gate.complete(null);
    assertThat(assertFailure(refused, ErrorCode.OVERLOADED))
        .hasMessageContainingAll("chunk_counts", "queued for 2000 ms");
    for (var split : running) {
      assertThat(split.get()).hasSize(4);
    }
  }

  @Test
  void sevenRoaringExportsCountTheirChunksAtOnce() throws Exception {
    ScanQuery query = createQueryOfAllChunks();
    storage.gate = new CompletableFuture<>();
    var outputs = IntStream.range(0, 7).mapToObj(_ -> new ByteArrayOutputStream()).toList();
    var exports =
        IntStream.range(0, 7)
            .mapToObj(i ->
                service.export(
                    query,
                    new IdRange(i, Ids.MAX_ID),
                    ExportFormat.ROARING,
                    createSink(outputs.get(i), CompletableFuture.allOf())))
            .toList();
    waitUntil(() -> service.getStatistics().activeCount() == 7);
    storage.gate.complete(null);

    for (int i = 0; i < exports.size(); i++) {
      exports.get(i).get();
      assertThat(parseRoaring(outputs.get(i)).getCardinality()).isEqualTo(1 << 16);
    }
  }

  /** Returns an intersection that has one id in each chunk. */
  private ScanQuery createQueryOfAllChunks() {
    storage.addSegment(
        "a",
        RoaringBitmap.bitmapOf(
            IntStream.range(0, 1 << 16).map(key -> (key << 16) + 100).toArray()));
    storage.copySegment("a", "b");
    return storage.createQuery("a AND b");
  }

  @Test
  void identicalCountsShareAnEvaluationThatOutlivesItsFirstCaller() throws Exception {
    int expected = RoaringBitmap.andCardinality(addDenseSegment("a", 8), addDenseSegment("b", 8));
    storage.gate = new CompletableFuture<>();
    CompletableFuture<Long> first = countAll("a AND b");
    CompletableFuture<Long> second = countAll("a  and  b");
    first.cancel(false);
    storage.gate.complete(null);

    assertThat(second.get()).isEqualTo(expected);
    assertThat(storage.requestCount).hasValue(2);
  }

  @Test
  void cancellationDropsReadsInFlight() throws Exception {
    addDenseSegment("a", 8);
    addDenseSegment("b", 8);
    storage.gate = new CompletableFuture<>();
    CompletableFuture<Long> count = countAll("a AND b");
    waitUntil(() -> storage.requestCount.get() == 2);
    count.cancel(false);

    waitUntilIdle();
    assertThat(storage.heldBytes).hasValue(0);
  }

  @Test
  void stalledExportReleasesItsBuffersAndResumes() throws Exception {
    RoaringBitmap expected = addDenseSegment("a", 256);
    var output = new ByteArrayOutputStream();
    var writable = new CompletableFuture<Void>();
    var export = exportAll("a", ExportFormat.ROARING, createSink(output, writable));
    waitUntil(() -> output.size() > 0 && service.getStatistics().activeCount() == 0);
    assertThat(storage.heldBytes).hasValue(0);
    assertThat(output.size()).isLessThan(100_000);

    writable.complete(null);
    export.get();
    assertSameIds(parseRoaring(output), expected);
  }

  @Test
  void textExportThatStallsWithinAChunkHasOneUnsentBuffer() throws Exception {
    long firstId = 4_000_000_000L;
    long endId = firstId + 200_000;
    storage.addSegment("a", RoaringBitmap.bitmapOfRange(firstId, endId));
    var output = new ByteArrayOutputStream();
    var writable = new CompletableFuture<Void>();

    var export = exportAll("a", ExportFormat.TEXT, createSink(output, writable));
    waitUntil(() -> output.size() > 0 && service.getStatistics().activeCount() == 0);
    int unsentBytes = output.size();
    writable.complete(null);
    export.get();

    assertThat(unsentBytes).isLessThanOrEqualTo(64 << 10);
    assertThat(
            output.toString(StandardCharsets.US_ASCII).lines().mapToLong(Long::parseLong).toArray())
        .isEqualTo(LongStream.range(firstId, endId).toArray());
  }

  @Test
  void exportFailsIfAnyWriteFailed() {
    addDenseSegment("a", 8);
    var writeCount = new AtomicInteger();
    ExportSink sink =
        _ ->
            writeCount.incrementAndGet() == 1
                ? CompletableFuture.failedFuture(new IOException("connection closed"))
                : CompletableFuture.allOf();
    assertFailure(exportAll("a", ExportFormat.TEXT, sink), ErrorCode.INTERNAL);
    assertThat(writeCount).hasValue(1);
  }

  @Test
  void textExportHasOneDecimalIdPerLine() throws Exception {
    var ids = RoaringBitmap.bitmapOfRange(0, 120_000);
    LongStream.iterate(10, id -> id <= Ids.MAX_ID, id -> id * 10)
        .forEach(id -> ids.add(id - 1, id + 2));
    ids.add(Ids.MAX_ID - 5, 1L << 32);
    random.ints(10_000).forEach(ids::add);
    storage.addSegment("a", ids);
    var output = new ByteArrayOutputStream();
    exportAll("a", ExportFormat.TEXT, createSink(output, CompletableFuture.allOf())).get();

    assertThat(output.toString(StandardCharsets.US_ASCII))
        .isEqualTo(
            ids.stream()
                .mapToObj(id -> Integer.toUnsignedString(id) + "\n")
                .collect(Collectors.joining()));
  }

  @Test
  void corruptPageIsAnError() {
    addDenseSegment("a", 64);
    addDenseSegment("b", 64);
    storage.responseFault = bytes -> bytes.asSlice(bytes.byteSize() - 16).fill((byte) 0);
    assertThatThrownBy(countAll("a AND b")::get).hasRootCauseInstanceOf(CorruptDataException.class);
  }

  @Test
  void missingObjectIsAnError() {
    addDenseSegment("a", 8);
    addDenseSegment("b", 8);
    storage.gate =
        CompletableFuture.failedFuture(
            new RoostException(ErrorCode.VERSION_EXPIRED, "object is missing"));
    assertFailure(countAll("a OR b"), ErrorCode.VERSION_EXPIRED);
    assertFailure(
        exportAll("a", ExportFormat.TEXT, _ -> CompletableFuture.allOf()),
        ErrorCode.VERSION_EXPIRED);
  }

  @Test
  void invalidArgumentsNameTheParameter() {
    addDenseSegment("a", 1);
    ScanQuery query = storage.createQuery("a");
    Map.of(
            "limit must", service.readMembers(query, IdRange.ALL, 1_000_001),
            "maxIds must", service.readPage(query, IdRange.ALL, 0, 10_000),
            "maxBytes must", service.readPage(query, IdRange.ALL, 1, 10),
            "parts must", service.split(query, IdRange.ALL, 0),
            "number of ranges", service.countRanges(query, List.of(), true),
            "disjoint", service.countRanges(query, List.of(IdRange.ALL, IdRange.ALL), false))
        .forEach((text, future) ->
            assertThat(assertFailure(future, ErrorCode.INVALID_ARGUMENT))
                .hasMessageContaining(text));
  }

  private CompletableFuture<Long> countAll(String expression) {
    return service.count(storage.createQuery(expression), IdRange.ALL);
  }

  private CompletableFuture<Void> exportAll(
      String expression, ExportFormat format, ExportSink sink) {
    return service.export(storage.createQuery(expression), IdRange.ALL, format, sink);
  }

  @Test
  void finishedPagesStayReservedUntilTheirReplyExecutorRuns() throws Exception {
    addDenseSegment("audience", 4);
    ScanService service = startReaders(1, WINDOW_BYTES);
    ScanQuery direct = storage.createQuery("audience");
    List<Runnable> replyTasks = new CopyOnWriteArrayList<>();
    var query =
        new ScanQuery(direct.expression(), direct.versions(), direct.context(), replyTasks::add);

    service.readPage(query, IdRange.ALL, Integer.MAX_VALUE, ResultPage.MAX_REQUEST_BYTES).join();
    waitUntil(() -> replyTasks.size() == 2);
    assertThat(service.getStatistics().reservedBytes()).isGreaterThan(ResultPage.MAX_REQUEST_BYTES);

    replyTasks.forEach(Runnable::run);
  }
}
