package io.roost.query.scan;

import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.query.scan.CountPartitioner.Readers;
import io.roost.query.scan.ScanFleet.Part;
import io.roost.query.scan.plan.ScanQuery;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * One count that is spread over readers. It blocks, and is confined to one thread.
 *
 * <p>Invariant: the parts are disjoint and cover the ranges, every attempt carries the query's
 * exact versions, and each part is added once. So retries and hedges can cost time but cannot
 * change the answer. A part is retried as a count of its own, without the reader that failed it.
 */
final class DistributedCount {
  /** A part is a straggler once it has taken twice the median part's time plus this margin. */
  private static final long HEDGE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The hedging delay while fewer than half of the parts have finished. */
  private static final long INITIAL_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Starts work of the same query on this reader. The futures are cancellable. */
  interface Runner {
    CompletableFuture<long[]> startLocalCount(List<IdRange> ranges);

    /** Runs {@code count} on another thread. */
    CompletableFuture<long[]> startCount(DistributedCount count);
  }

  private final ScanFleet fleet;
  private final Runner runner;
  private final ScanQuery query;
  private final List<IdRange> ranges;
  private final Readers readers;
  private final long[] counts;
  private final Map<Part, List<IdRange>> pendingParts = new LinkedHashMap<>();
  private final BlockingQueue<Part> finishedParts = new LinkedBlockingQueue<>();

  DistributedCount(
      ScanFleet fleet, Runner runner, ScanQuery query, List<IdRange> ranges, Readers readers) {
    this.fleet = fleet;
    this.runner = runner;
    this.query = query;
    this.ranges = ranges;
    this.readers = readers;
    this.counts = new long[ranges.size()];
  }

  /** Returns the count of each range. */
  long[] countRanges() throws InterruptedException {
    try {
      CountPartitioner.assignRanges(query, ranges, readers)
          .forEach((memberIndex, partRanges) -> {
            Part part = startPart(memberIndex, partRanges);
            pendingParts.put(part, partRanges);
            var _ = part.counts().whenComplete((_, _) -> finishedParts.add(part));
          });
      awaitParts();
      return counts;
    } finally {
      pendingParts.keySet().forEach(part -> part.counts().cancel(true));
    }
  }

  private Part startPart(int memberIndex, List<IdRange> partRanges) {
    if (memberIndex == readers.selfIndex()) {
      return new Part(runner.startLocalCount(partRanges), () -> {});
    }
    return fleet.countRanges(
        readers.placement().topology().getMember(memberIndex),
        query,
        partRanges,
        () ->
            runner.startCount(
                new DistributedCount(
                    fleet, runner, query, partRanges, readers.excludeMember(memberIndex, fleet))));
  }

  private void awaitParts() throws InterruptedException {
    int partCount = pendingParts.size();
    var unhedgedParts = new ArrayDeque<>(pendingParts.keySet());
    long startNanos = System.nanoTime();
    long hedgeDelayNanos = INITIAL_HEDGE_DELAY_NANOS;
    while (!pendingParts.isEmpty()) {
      long timeoutNanos = hedgeDelayNanos - (System.nanoTime() - startNanos);
      Part part = finishedParts.poll(timeoutNanos, TimeUnit.NANOSECONDS);
      if (part == null) {
        // A quarter of the parts at a time, so that hedges cannot double a busy fleet's load.
        unhedgedParts.retainAll(pendingParts.keySet());
        for (int i = 0; i < Math.ceilDiv(partCount, 4) && !unhedgedParts.isEmpty(); i++) {
          unhedgedParts.remove().hedge().run();
        }
        hedgeDelayNanos *= 2;
      } else if (part.counts().state() == Future.State.FAILED) {
        throw RoostException.from(part.counts().exceptionNow());
      } else {
        addCounts(Objects.requireNonNull(pendingParts.remove(part)), part.counts().resultNow());
        if (pendingParts.size() == partCount / 2) {
          hedgeDelayNanos = 2 * (System.nanoTime() - startNanos) + HEDGE_MARGIN_NANOS;
        }
      }
    }
  }

  private void addCounts(List<IdRange> partRanges, long[] partCounts) {
    int rangeIndex = 0;
    for (int i = 0; i < partRanges.size(); i++) {
      while (ranges.get(rangeIndex).to() < partRanges.get(i).from()) {
        rangeIndex++;
      }
      counts[rangeIndex] += partCounts[i];
    }
  }
}
