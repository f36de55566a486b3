package io.roost.query.scan;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.SegmentCache;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.scan.CountPartitioner.Readers;
import io.roost.query.scan.execution.ByteBudget;
import io.roost.query.scan.execution.PageCache;
import io.roost.query.scan.execution.ScanExecutor;
import io.roost.query.scan.execution.ScanSettings;
import io.roost.query.scan.plan.ResultEstimate;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import io.roost.query.scan.result.ExportSink;
import io.roost.query.scan.result.Exporter;
import io.roost.query.scan.result.PageCollector;
import io.roost.query.scan.result.ResultSplitter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Counts, pages, splits and exports the results of expressions. Thread-safe.
 *
 * <p>No method blocks or throws. A future fails with a {@link RoostException}, and cancelling it
 * stops the work on every reader. Each request runs on a virtual thread that only waits, for peers
 * and for the {@link ScanExecutor}.
 */
public final class ScanService implements AutoCloseable {
  public static final int MAX_MEMBERS_LIMIT = 1_000_000;
  public static final int MAX_PART_COUNT = 10_000;
  public static final int MAX_RANGE_COUNT = Chunks.KEY_COUNT;

  /** The heap charged for any request, which bounds the number of waiting requests. */
  private static final long REQUEST_BYTES = 96 << 10;

  /** The heap charged for each range of a count: the range, its copy in a part, and counts. */
  private static final long RANGE_BYTES = 96;

  /** The number of chunks whose cardinalities are counted at once, which bounds their heap. */
  private static final int CHUNK_BATCH_SIZE = 16_384;

  private final ScanFleet fleet;
  private final ScanExecutor executor;
  private final ByteBudget requestBudget;

  /** Separate, because clients that read slowly hold it for long and must not block counts. */
  private final ByteBudget exportBudget;

  private final SharedCounts fleetCounts = new SharedCounts();
  private final SharedCounts localCounts = new SharedCounts();
  private final LongAdder hedgeCount = new LongAdder();
  private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();

  /** Allocates 2 MiB off the heap in addition to the budgets in {@code settings}. */
  public ScanService(
      ScanSettings settings, SegmentCache cache, ScanFetcher fetcher, ScanFleet fleet) {
    this(settings, PageCache.of(cache), fetcher, fleet);
  }

  ScanService(ScanSettings settings, PageCache cache, ScanFetcher fetcher, ScanFleet fleet) {
    this.fleet = fleet;
    this.requestBudget = new ByteBudget("waiting requests", settings.heapBytes() / 4);
    this.exportBudget = new ByteBudget("open exports", settings.heapBytes() / 4);
    this.executor = new ScanExecutor(settings, settings.heapBytes() / 2, cache, fetcher);
  }

  /** Counts the result ids in {@code range}, on several readers if that is faster. */
  public CompletableFuture<Long> count(ScanQuery query, IdRange range) {
    CompletableFuture<long[]> counts = countRanges(query, List.of(range), true);
    CompletableFuture<Long> count = counts.thenApply(values -> values[0]);
    var _ = count.whenComplete((_, _) -> counts.cancel(true));
    return count;
  }

  /**
   * Counts the result ids in each of the ascending, disjoint {@code ranges}.
   *
   * @param forward whether peers may take parts; false for a request that is itself a part
   */
  public CompletableFuture<long[]> countRanges(
      ScanQuery query, List<IdRange> ranges, boolean forward) {
    if (query.expression().getRoot() instanceof Expression.Operand && ranges.size() == 1) {
      ObjectDescriptor object = query.versions().getFirst().object();
      if (ranges.getFirst().coversKeys(object.firstKey(), object.lastKey())) {
        return CompletableFuture.completedFuture(new long[] {object.cardinality()});
      }
    }
    Supplier<CompletableFuture<long[]>> start =
        () ->
            startRequest(
                REQUEST_BYTES + RANGE_BYTES * ranges.size(),
                () -> {
                  checkRanges(ranges);
                  return forward ? countOnFleet(query, ranges) : countLocally(query, ranges);
                });
    return (forward ? fleetCounts : localCounts).joinCount(query, ranges, start);
  }

  /** Returns the first result ids in {@code range}, as many as both limits allow. */
  public CompletableFuture<ResultPage> readPage(
      ScanQuery query, IdRange range, int maxIds, int maxBytes) {
    return startRequest(
        REQUEST_BYTES,
        () -> {
          Arguments.checkRange("maxIds", maxIds, 1, Integer.MAX_VALUE);
          Arguments.checkRange(
              "maxBytes", maxBytes, ResultPage.MAX_CHUNK_LENGTH, ResultPage.MAX_REQUEST_BYTES);
          return collectPage(query, range, new PageCollector(maxIds, maxBytes));
        });
  }

  /** Returns the first {@code limit} result ids in {@code range}, or all if there are fewer. */
  public CompletableFuture<ResultPage> readMembers(ScanQuery query, IdRange range, int limit) {
    return startRequest(
        REQUEST_BYTES,
        () -> {
          Arguments.checkRange("limit", limit, 1, MAX_MEMBERS_LIMIT);
          return collectPage(query, range, new PageCollector(limit, Integer.MAX_VALUE));
        });
  }

  /**
   * Cuts {@code range} into {@code partCount} consecutive ranges whose result counts differ by at
   * most one. A result with fewer ids than that has one part an id, and an empty result one part.
   */
  public CompletableFuture<List<ResultPart>> split(ScanQuery query, IdRange range, int partCount) {
    return startRequest(
        Exporter.HEAP_BYTES,
        () -> {
          Arguments.checkRange("parts", partCount, 1, MAX_PART_COUNT);
          var splitter = new ResultSplitter(range, countChunks(query, range), partCount);
          return executor.runScan(query, 2 * RANGE_BYTES * partCount, splitter::findParts);
        });
  }

  /**
   * Streams the result ids in {@code range} to {@code sink}. If the future fails, the output is
   * truncated, and the caller must not let it look complete.
   */
  public CompletableFuture<Void> export(
      ScanQuery query, IdRange range, ExportFormat format, ExportSink sink) {
    CompletableFuture<ExportFormat> export =
        startRequest(
            exportBudget,
            Exporter.HEAP_BYTES,
            () -> {
              var exporter = new Exporter(executor, query, range, sink);
              switch (format) {
                case TEXT -> exporter.exportText();
                case ROARING -> exporter.exportRoaring(countChunks(query, range));
              }
              return format;
            });
    CompletableFuture<Void> completion = CompletableFuture.allOf(export);
    var _ = completion.whenComplete((_, _) -> export.cancel(true));
    return completion;
  }

  /**
   * Reports that the reader has just refused cache hits for lack of CPU time. For the next second
   * scans run at a twentieth of their speed, because they evict the checks' data from CPU caches.
   */
  public void reportSaturation() {
    executor.reportSaturation();
  }

  public ScanStatistics getStatistics() {
    List<ByteBudget> budgets =
        List.of(requestBudget, exportBudget, executor.heapBudget, executor.windowBudget);
    return new ScanStatistics(
        executor.getActiveCount(),
        executor.heapBudget.getWaiterCount(),
        budgets.stream().mapToLong(ByteBudget::getReservedBytes).sum(),
        budgets.stream().mapToLong(ByteBudget::getRefusedCount).sum(),
        hedgeCount.sum());
  }

  /** Fails all requests with {@code overloaded}, so that clients retry on another reader. */
  @Override
  public void close() {
    requestThreads.shutdownNow();
    executor.close();
  }

  private long[] countLocally(ScanQuery query, List<IdRange> ranges)
      throws InterruptedException, ExecutionException {
    return executor.runScan(query, 0, scan -> scan.countRanges(ranges));
  }

  private long[] countOnFleet(ScanQuery query, List<IdRange> ranges) throws InterruptedException {
    var runner =
        new DistributedCount.Runner() {
          @Override
          public CompletableFuture<long[]> startLocalCount(List<IdRange> partRanges) {
            return localCounts.joinCount(
                query, partRanges, () -> startRequest(0, () -> countLocally(query, partRanges)));
          }

          @Override
          public CompletableFuture<long[]> startCount(DistributedCount count) {
            hedgeCount.increment();
            return startRequest(0, count::countRanges);
          }
        };
    return new DistributedCount(fleet, runner, query, ranges, Readers.of(fleet)).countRanges();
  }

  /** Returns the number of result ids inside {@code range} for each of the 65,536 chunk keys. */
  private int[] countChunks(ScanQuery query, IdRange range) throws InterruptedException {
    int[] cardinalityByKey = new int[Chunks.KEY_COUNT];
    IdRange span = ResultEstimate.of(query).clipRange(range);
    if (span == null) {
      return cardinalityByKey;
    }
    int batchSize =
        (int) Math.min(CHUNK_BATCH_SIZE, requestBudget.getCapacityBytes() / 2 / RANGE_BYTES);
    for (int firstKey = span.getFirstKey(); firstKey <= span.getLastKey(); firstKey += batchSize) {
      int endKey = Math.min(firstKey + batchSize, span.getLastKey() + 1);
      try (var _ = requestBudget.awaitReservation(RANGE_BYTES * (endKey - firstKey))) {
        List<IdRange> chunks =
            IntStream.range(firstKey, endKey).mapToObj(key -> span.clipToKeys(key, key)).toList();
        long[] counts = countOnFleet(query, chunks);
        for (int i = 0; i < counts.length; i++) {
          cardinalityByKey[firstKey + i] = (int) counts[i];
        }
      }
    }
    return cardinalityByKey;
  }

  private ResultPage collectPage(ScanQuery query, IdRange range, PageCollector collector)
      throws InterruptedException, ExecutionException {
    ResultEstimate estimate = ResultEstimate.of(query);
    IdRange span = estimate.clipRange(range);
    return span == null
        ? new ResultPage(ByteBuffer.allocate(0), ResultPage.NO_NEXT_ID)
        : executor.runScan(
            query, collector.getMaxBytes(), scan -> collector.collectPage(scan, span, estimate));
  }

  private static void checkRanges(List<IdRange> ranges) {
    Arguments.checkRange("the number of ranges", ranges.size(), 1, MAX_RANGE_COUNT);
    for (int i = 1; i < ranges.size(); i++) {
      if (ranges.get(i).from() <= ranges.get(i - 1).to()) {
        throw Arguments.createError(
            "ranges must be ascending and disjoint, but %s follows %s"
                .formatted(ranges.get(i), ranges.get(i - 1)));
      }
    }
  }

  private <T> CompletableFuture<T> startRequest(long heapBytes, Callable<T> body) {
    return startRequest(requestBudget, heapBytes, body);
  }

  /** Runs {@code body} on a virtual thread, which cancelling the future interrupts. */
  private <T> CompletableFuture<T> startRequest(
      ByteBudget budget, long heapBytes, Callable<T> body) {
    var result = new CompletableFuture<T>();
    try {
      ByteBudget.Reservation heap =
          budget.reserveNow(Math.min(heapBytes, budget.getCapacityBytes()));
      Future<?> thread =
          requestThreads.submit(() -> {
            try {
              result.complete(body.call());
            } catch (InterruptedException | RejectedExecutionException _) {
              result.completeExceptionally(createShutdownError());
            } catch (Throwable failure) {
              result.completeExceptionally(RoostException.from(failure));
            }
          });
      var _ =
          result.whenComplete((_, _) -> {
            thread.cancel(result.isCancelled());
            heap.close();
          });
    } catch (RoostException refusal) {
      result.completeExceptionally(refusal);
    } catch (RejectedExecutionException _) {
      result.completeExceptionally(createShutdownError());
    }
    return result;
  }

  private static RoostException createShutdownError() {
    return new RoostException(ErrorCode.OVERLOADED, "the reader is shutting down");
  }
}
