package io.roost.query.scan;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.cache.SegmentCache;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.AdmissionController.ScanBudgets;
import io.roost.query.admission.AdmissionQueue;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Cancellation;
import io.roost.query.admission.Overload;
import io.roost.query.admission.QueueRequest;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.scan.CountPartitioner.Readers;
import io.roost.query.scan.execution.PageCache;
import io.roost.query.scan.execution.ScanExecutor;
import io.roost.query.scan.execution.ScanSettings;
import io.roost.query.scan.execution.SmallSetCounter;
import io.roost.query.scan.plan.ResultEstimate;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import io.roost.query.scan.result.ExportSink;
import io.roost.query.scan.result.Exporter;
import io.roost.query.scan.result.PageCollector;
import io.roost.query.scan.result.ResultSplitter;
import io.roost.storage.VirtualThreads;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** The heap charged for each range of a count: the range, its copy in a part, and counts. */
  private static final long RANGE_BYTES = 96;

  /** The number of chunks whose cardinalities are counted at once, which bounds their heap. */
  private static final int CHUNK_BATCH_SIZE = 16_384;

  /** The heap of a split's count for each chunk key. */
  private static final long SPLIT_BYTES = (long) Integer.BYTES * Chunks.KEY_COUNT;

  /** The share of {@code chunk_counts} of a split or a Roaring export that starts alone. */
  private static final double CHUNK_COUNT_SHARE = 0.4;

  /** The share of each further one. Seven fit beside the first, and two more in the headroom. */
  private static final double SMALL_BATCH_SHARE = 1.0 / 16;

  private final ScanFleet fleet;
  private final ScanExecutor executor;
  private final SmallSetCounter smallSets;
  private final ScanBudgets budgets;

  private final SharedCounts fleetCounts = new SharedCounts();
  private final SharedCounts localCounts = new SharedCounts();
  private final LongAdder hedgeCount = new LongAdder();
  private final AtomicInteger countingRequestCount = new AtomicInteger();
  private final ExecutorService requestThreads = VirtualThreads.createExecutor();

  /** Allocates 2 MiB off the heap in addition to the budgets of {@code admission}. */
  public ScanService(
      ScanSettings settings,
      AdmissionController admission,
      SegmentCache cache,
      ScanFetcher fetcher,
      ScanFleet fleet) {
    this(settings, admission, PageCache.of(cache), fetcher, fleet);
  }

  ScanService(
      ScanSettings settings,
      AdmissionController admission,
      PageCache cache,
      ScanFetcher fetcher,
      ScanFleet fleet) {
    this.fleet = fleet;
    this.budgets = admission.getScanBudgets();
    this.executor = new ScanExecutor(settings, admission, cache, fetcher);
    this.smallSets = new SmallSetCounter(executor, settings.smallSetBytes());
  }

  /** Counts the result ids in {@code range}, on several readers if that is faster. */
  public CompletableFuture<Long> count(ScanQuery query, IdRange range) {
    CompletableFuture<long[]> counts = countRanges(query, List.of(range), true);
    return Cancellation.linkSource(counts.thenApply(values -> values[0]), counts);
  }

  /**
   * Counts the result ids in each of the ascending, disjoint {@code ranges}, whose heap the caller
   * has reserved.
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
    try {
      checkRanges(ranges);
      long[] counts = smallSets.tryCountInline(query, ranges);
      if (counts != null) {
        return CompletableFuture.completedFuture(counts);
      }
      return forward ? joinFleetCount(query, ranges) : joinLocalCount(query, ranges);
    } catch (RoostException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  /** Returns the first result ids in {@code range}, as many as both limits allow. */
  public CompletableFuture<ResultPage> readPage(
      ScanQuery query, IdRange range, int maxIds, int maxBytes) {
    return collectPage(
        query,
        range,
        () -> {
          Arguments.checkRange("maxIds", maxIds, 1, Integer.MAX_VALUE);
          Arguments.checkRange(
              "maxBytes", maxBytes, ResultPage.MAX_CHUNK_LENGTH, ResultPage.MAX_REQUEST_BYTES);
          return new PageCollector(maxIds, maxBytes);
        });
  }

  /** Returns the first {@code limit} result ids in {@code range}, or all if there are fewer. */
  public CompletableFuture<ResultPage> readMembers(ScanQuery query, IdRange range, int limit) {
    return collectPage(
        query,
        range,
        () -> {
          Arguments.checkRange("limit", limit, 1, MAX_MEMBERS_LIMIT);
          return new PageCollector(limit, Integer.MAX_VALUE);
        });
  }

  /**
   * Cuts {@code range} into {@code partCount} consecutive ranges whose result counts differ by at
   * most one. A result with fewer ids than that has one part an id, and an empty result one part.
   */
  public CompletableFuture<List<ResultPart>> split(ScanQuery query, IdRange range, int partCount) {
    return admitRequest(
        budgets.requests(),
        query,
        countKeys(List.of(range)),
        SPLIT_BYTES,
        () -> {
          Arguments.checkRange("parts", partCount, 1, MAX_PART_COUNT);
          executor.awaitCapacity(query, countKeys(List.of(range)));
          int[] cardinalityByKey = countChunksInBatches(query, range);
          return executor.runScan(
              query,
              partCount,
              2 * RANGE_BYTES * partCount,
              scan -> new ResultSplitter(range, cardinalityByKey, partCount).findParts(scan));
        });
  }

  /**
   * Streams the result ids in {@code range} to {@code sink}. If the future fails, the output is
   * truncated, and the caller must not let it look complete.
   */
  public CompletableFuture<Void> export(
      ScanQuery query, IdRange range, ExportFormat format, ExportSink sink) {
    CompletableFuture<ExportFormat> export =
        admitRequest(
            budgets.exports(),
            query,
            countKeys(List.of(range)),
            Exporter.HEAP_BYTES,
            () -> {
              executor.awaitCapacity(query, countKeys(List.of(range)));
              var exporter = new Exporter(executor, query, range, sink);
              switch (format) {
                case TEXT -> exporter.exportText();
                case ROARING -> exporter.exportRoaring(countChunksInBatches(query, range));
              }
              return format;
            });
    return Cancellation.linkSource(CompletableFuture.allOf(export), export);
  }

  public ScanStatistics getStatistics() {
    return new ScanStatistics(
        executor.getActiveCount(),
        budgets.requests().getWaiterCount()
            + budgets.exports().getWaiterCount()
            + budgets.chunkCounts().getWaiterCount()
            + budgets.running().getWaiterCount(),
        budgets.all().getUsedBytes(),
        budgets.all().streamTree().mapToLong(Budget::getRefusedCount).sum(),
        hedgeCount.sum());
  }

  /** Fails all requests with {@code overloaded}, so that clients retry on another reader. */
  @Override
  public void close() {
    requestThreads.shutdownNow();
    executor.close();
  }

  private CompletableFuture<long[]> joinFleetCount(ScanQuery query, List<IdRange> ranges) {
    Callable<long[]> body =
        () -> {
          executor.awaitCapacity(query, countKeys(ranges));
          return SmallSetCounter.hasSmallOperands(query)
              ? countLocally(query, ranges)
              : countOnFleet(query, ranges);
        };
    long heapBytes = RANGE_BYTES * ranges.size();
    return fleetCounts.joinCount(
        query,
        ranges,
        () -> admitRequest(budgets.requests(), query, countKeys(ranges), heapBytes, body));
  }

  /** Starts a part of a count that its coordinator has admitted. */
  private CompletableFuture<long[]> joinLocalCount(ScanQuery query, List<IdRange> ranges) {
    return localCounts.joinCount(
        query, ranges, () -> startRequest(() -> countLocally(query, ranges)));
  }

  private long[] countLocally(ScanQuery query, List<IdRange> ranges)
      throws InterruptedException, ExecutionException {
    return SmallSetCounter.hasSmallOperands(query)
        ? smallSets.countRanges(query, ranges)
        : executor.runScan(query, countKeys(ranges), 0, scan -> scan.countRanges(ranges));
  }

  private long[] countOnFleet(ScanQuery query, List<IdRange> ranges) throws InterruptedException {
    var runner =
        new DistributedCount.Runner() {
          @Override
          public CompletableFuture<long[]> startLocalCount(List<IdRange> partRanges) {
            return joinLocalCount(query, partRanges);
          }

          @Override
          public CompletableFuture<long[]> startCount(DistributedCount count) {
            hedgeCount.increment();
            return startRequest(count::countRanges);
          }
        };
    return new DistributedCount(fleet, runner, query, ranges, Readers.of(fleet)).countRanges();
  }

  private int[] countChunksInBatches(ScanQuery query, IdRange range) throws InterruptedException {
    boolean isFirst = countingRequestCount.getAndIncrement() == 0;
    try {
      return countChunks(query, range, isFirst ? CHUNK_COUNT_SHARE : SMALL_BATCH_SHARE);
    } finally {
      countingRequestCount.decrementAndGet();
    }
  }

  /** Returns the number of result ids inside {@code range} for each of the 65,536 chunk keys. */
  private int[] countChunks(ScanQuery query, IdRange range, double budgetShare)
      throws InterruptedException {
    int[] cardinalityByKey = new int[Chunks.KEY_COUNT];
    IdRange span = ResultEstimate.of(query).clipRange(range);
    if (span == null) {
      return cardinalityByKey;
    }
    long keyCount = countKeys(List.of(span));
    long maxBytes = (long) (budgets.chunkCounts().getBudget().getLimitBytes() * budgetShare);
    int batchSize = (int) Math.min(Math.min(CHUNK_BATCH_SIZE, keyCount), maxBytes / RANGE_BYTES);
    // One reservation covers all batches, so a request waits only once, before it reads anything.
    var price =
        new QueueRequest(
            RANGE_BYTES * batchSize,
            query.estimateReadBytes(keyCount),
            executor.getMaxDelayNanos(query));
    try (var _ = budgets.chunkCounts().awaitAdmission(query.context().client(), price)) {
      for (int firstKey = span.getFirstKey();
          firstKey <= span.getLastKey();
          firstKey += batchSize) {
        int endKey = Math.min(firstKey + batchSize, span.getLastKey() + 1);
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

  private CompletableFuture<ResultPage> collectPage(
      ScanQuery query, IdRange range, Supplier<PageCollector> collectorFactory) {
    PageCollector collector;
    try {
      collector = collectorFactory.get();
    } catch (RoostException invalidArgument) {
      return CompletableFuture.failedFuture(invalidArgument);
    }
    ResultEstimate estimate = ResultEstimate.of(query);
    IdRange span = estimate.clipRange(range);
    if (span == null) {
      return CompletableFuture.completedFuture(
          new ResultPage(ByteBuffer.allocate(0), ResultPage.NO_NEXT_ID));
    }
    long keyCount = Math.min(collector.estimateKeyCount(estimate), countKeys(List.of(span)));
    ScanExecutor.Task<ResultPage> task = scan -> collector.collectPage(scan, span, estimate);
    return admitRequest(
        budgets.requests(),
        query,
        keyCount,
        0,
        () -> executor.runFirstScan(query, keyCount, collector.getMaxBytes(), task));
  }

  private static long countKeys(List<IdRange> ranges) {
    return ranges.stream().mapToLong(range -> range.getLastKey() + 1L - range.getFirstKey()).sum();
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

  /** Runs {@code body}, which scans about {@code keyCount} keys, once {@code queue} admits it. */
  private <T> CompletableFuture<T> admitRequest(
      AdmissionQueue queue, ScanQuery query, long keyCount, long heapBytes, Callable<T> body) {
    long readBytes = query.estimateReadBytes(keyCount);
    // A stalled export runs no scan, so twice as many may be open if their heap fits.
    int divisor = queue.equals(budgets.exports()) ? 2 : 1;
    long runningBytes =
        Math.max(heapBytes, ScanExecutor.getMinimumReservation(queue, readBytes) / divisor);
    return Cancellation.composeStages(
        queue.requestAdmission(
            query.context().client(),
            new QueueRequest(runningBytes, readBytes, executor.getMaxDelayNanos(query))),
        heap -> {
          CompletableFuture<T> result = startRequest(body);
          var _ = result.whenComplete((_, _) -> query.releaseWithReply(heap));
          return result;
        });
  }

  /** Runs {@code body} on a virtual thread, which cancelling the future interrupts. */
  private <T> CompletableFuture<T> startRequest(Callable<T> body) {
    var result = new CompletableFuture<T>();
    try {

      Future<?> thread =
          requestThreads.submit(() -> {
            try {
              result.complete(body.call());
            } catch (InterruptedException | RejectedExecutionException _) {
              result.completeExceptionally(Overload.createShutdownError());
            } catch (Throwable failure) {
              result.completeExceptionally(RoostException.from(failure));
            }
          });
      var _ = result.whenComplete((_, _) -> thread.cancel(result.isCancelled()));
    } catch (RejectedExecutionException _) {
      result.completeExceptionally(Overload.createShutdownError());
    }
    return result;
  }
}
