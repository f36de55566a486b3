package io.roost.query.scan;

import io.roost.bitmap.Chunks;
import io.roost.protocol.IdRange;
import io.roost.protocol.Partitioning;
import io.roost.protocol.RoostException;
import io.roost.query.scan.CountPartitioner.Readers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;

/**
 * One count that is spread over readers. It blocks, and is confined to one thread.
 *
 * <p>Invariant: the parts are disjoint and cover the ranges, every attempt carries the query's
 * exact versions, and only the first successful attempt of a part is added. So retries and hedges
 * can cost time but cannot change the answer.
 */
final class DistributedCount {
  /** Keys are assigned in aligned blocks of this size, the width of the narrowest partition. */
  private static final int BLOCK_KEY_COUNT = 1 << (Partitioning.COLOCATED_SHIFT - 16);

  /** The assigned reader, another reader, and finally this reader. */
  private static final int MAX_ATTEMPTS = 3;

  /** A part is a straggler once it has taken twice the median part's time plus this margin. */
  private static final long HEDGE_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The hedging delay while fewer than half of the parts have finished. */
  private static final long INITIAL_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Starts the count of some ranges on the reader with a member index. Cancellable. */
  interface PartSender {
    CompletableFuture<long[]> sendPart(int memberIndex, List<IdRange> ranges);
  }

  private static final class Part {
    final List<IdRange> ranges = new ArrayList<>();
    final List<Attempt> attempts = new ArrayList<>();
    int failureCount;

    void cancelAttempts() {
      attempts.forEach(attempt -> attempt.result().cancel(true));
    }
  }

  private record Attempt(Part part, int memberIndex, CompletableFuture<long[]> result) {}

  private final List<IdRange> ranges;
  private final Readers readers;
  private final PartSender sender;
  private final LongAdder hedgeCount;
  private final long[] counts;
  private final List<Part> pendingParts = new ArrayList<>();
  private final Deque<Integer> idleMembers = new ArrayDeque<>();
  private final BlockingQueue<Attempt> finishedAttempts = new LinkedBlockingQueue<>();

  DistributedCount(List<IdRange> ranges, Readers readers, PartSender sender, LongAdder hedgeCount) {
    this.ranges = ranges;
    this.readers = readers;
    this.sender = sender;
    this.hedgeCount = hedgeCount;
    this.counts = new long[ranges.size()];
  }

  /** Returns the count of each range. {@code assignment} maps a chunk key to a member index. */
  long[] countRanges(IntUnaryOperator assignment) throws InterruptedException {
    try {
      createParts(assignment)
          .forEach((memberIndex, part) -> {
            pendingParts.add(part);
            startAttempt(part, memberIndex);
          });
      awaitParts();
      return counts;
    } finally {
      pendingParts.forEach(Part::cancelAttempts);
    }
  }

  private Map<Integer, Part> createParts(IntUnaryOperator assignment) {
    int[] memberByBlock = new int[Chunks.KEY_COUNT / BLOCK_KEY_COUNT];
    Arrays.setAll(memberByBlock, block -> assignment.applyAsInt(block * BLOCK_KEY_COUNT));
    var partsByMember = new HashMap<Integer, Part>();
    for (IdRange range : ranges) {
      int lastBlock = range.getLastKey() / BLOCK_KEY_COUNT;
      int startBlock = range.getFirstKey() / BLOCK_KEY_COUNT;
      for (int block = startBlock; block <= lastBlock; block++) {
        if (block == lastBlock || memberByBlock[block + 1] != memberByBlock[block]) {
          Part part = partsByMember.computeIfAbsent(memberByBlock[block], _ -> new Part());
          part.ranges.add(
              range.clipToKeys(
                  (long) startBlock * BLOCK_KEY_COUNT, (block + 1L) * BLOCK_KEY_COUNT - 1));
          startBlock = block + 1;
        }
      }
    }
    return partsByMember;
  }

  private void awaitParts() throws InterruptedException {
    int partCount = pendingParts.size();
    long startNanos = System.nanoTime();
    long hedgeDelayNanos = partCount > 1 ? INITIAL_HEDGE_DELAY_NANOS : Long.MAX_VALUE;
    while (!pendingParts.isEmpty()) {
      long timeoutNanos = hedgeDelayNanos - (System.nanoTime() - startNanos);
      Attempt attempt = finishedAttempts.poll(timeoutNanos, TimeUnit.NANOSECONDS);
      if (attempt == null) {
        // A quarter of the parts at a time, so that hedges cannot double a busy fleet's load.
        pendingParts.stream()
            .sorted(Comparator.comparingInt(part -> part.attempts.size()))
            .limit(Math.ceilDiv(partCount, 4))
            .forEach(this::retryPart);
        hedgeDelayNanos *= 2;
      } else if (finishAttempt(attempt) && pendingParts.size() == partCount / 2) {
        hedgeDelayNanos = 2 * (System.nanoTime() - startNanos) + HEDGE_MARGIN_NANOS;
      }
    }
  }

  /** Returns whether {@code attempt} completed its part. */
  private boolean finishAttempt(Attempt attempt) {
    Part part = attempt.part();
    if (!pendingParts.contains(part)) {
      return false;
    }
    if (attempt.result().state() == Future.State.FAILED) {
      RoostException error = RoostException.from(attempt.result().exceptionNow());
      // Only this reader's own errors are final: a peer's may come from its connection.
      boolean isFinal =
          attempt.memberIndex() == readers.selfIndex()
              && (!error.getCode().isRetryable() || readers.available().cardinality() < 2);
      if (isFinal || ++part.failureCount == MAX_ATTEMPTS) {
        throw error;
      }
      retryPart(part);
      return false;
    }
    addCounts(part.ranges, attempt.result().resultNow());
    pendingParts.remove(part);
    part.cancelAttempts();
    idleMembers.add(attempt.memberIndex());
    return true;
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

  private void retryPart(Part part) {
    if (part.attempts.size() < MAX_ATTEMPTS) {
      hedgeCount.increment();
      startAttempt(part, chooseNextMember(part));
    }
  }

  private int chooseNextMember(Part part) {
    int[] untried =
        readers.available().stream()
            .filter(index ->
                part.attempts.stream().noneMatch(attempt -> attempt.memberIndex() == index))
            .toArray();
    if (untried.length == 0 || part.attempts.size() == MAX_ATTEMPTS - 1) {
      return readers.selfIndex();
    }
    return idleMembers.isEmpty()
        ? untried[ThreadLocalRandom.current().nextInt(untried.length)]
        : idleMembers.removeFirst();
  }

  private void startAttempt(Part part, int memberIndex) {
    var attempt = new Attempt(part, memberIndex, sender.sendPart(memberIndex, part.ranges));
    part.attempts.add(attempt);
    var _ = attempt.result().whenComplete((_, _) -> finishedAttempts.add(attempt));
  }
}
