package io.roost.query.admission;

import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A reader's tree of budgets and the queues in front of them, shared by all front ends.
 * Thread-safe.
 *
 * <p>A check that the local cache decides never reaches this class, and neither does a control
 * message. A single check that must wait is admitted or refused at once. Batches and scans wait in
 * an {@link AdmissionQueue}. A request takes budgets in the order of their declaration here, and a
 * forwarded part never needs a budget that its coordinator holds, so readers cannot deadlock.
 */
public final class AdmissionController {
  /** The Java client gives a batch of up to this many probes only the timeout of a check. */
  public static final int MAX_SMALL_BATCH_PROBE_COUNT = 1000;

  /** A scan of more stored bytes than this is large. */
  public static final long MAX_SMALL_SCAN_BYTES = 4 << 20;

  /** One batch can occupy all the store connections that batches may use. */
  private static final int MAX_READS_PER_BATCH = 128;

  /** Two large batches, so that one uses the connections that the other's last reads leave idle. */
  private static final int MAX_BATCH_READS = 3 * MAX_READS_PER_BATCH;

  /** The heap of one store read that is queued or in flight. */
  private static final int READ_BYTES = 400;

  /** Three pages of a million ids, and headroom for small ones. */
  private static final long UNSENT_PAGE_BYTES = 7 << 20;

  /** About 60 misses, so that the cache of a saturated reader still adapts. */
  private static final long SATURATED_MISS_BYTES = 64 << 10;

  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TICK_MILLIS = 20;
  private static final int CHECK_RETRY_AFTER_MILLIS = 100;
  private static final int SCAN_RETRY_AFTER_MILLIS = 500;

  /**
   * The memory that requests may hold.
   *
   * @param checkBytes heap for single checks and batches that wait
   * @param scanBytes heap for the requests, plans and results of scans
   * @param scanWindowBytes fetch buffers for scans; at least 12 MiB for 256 operands
   */
  public record Limits(long checkBytes, long scanBytes, long scanWindowBytes) {}

  /**
   * The budgets of scans.
   *
   * @param all the parent of the others
   * @param unsentPages result pages, until their clients have read them
   * @param pending the expressions and versions of all unfinished scans
   * @param requests counts, pages and splits that this reader coordinates
   * @param exports separate from {@code requests}, because slow clients hold it for long
   * @param chunkCounts the ranges with which splits and exports count each chunk
   * @param running the directories, plans and results of scans that have a thread
   * @param windows fetch buffers
   */
  public record ScanBudgets(
      Budget all,
      Budget unsentPages,
      Budget pending,
      AdmissionQueue requests,
      AdmissionQueue exports,
      AdmissionQueue chunkCounts,
      AdmissionQueue running,
      AdmissionQueue windows) {}

  private final LongSupplier nanoClock;
  private final Budget root;
  private final Budget checks;
  private final Budget singleChecks;
  private final AdmissionQueue batches;
  private final AdmissionQueue forwardedBatches;
  private final AdmissionQueue batchReads;
  private final AdmissionQueue forwardedBatchReads;
  private final ScanBudgets scans;
  private volatile long saturationEndNanos;

  public AdmissionController(Limits limits, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    saturationEndNanos = nanoClock.getAsLong();
    long checkBytes = limits.checkBytes();
    long scanBytes = limits.scanBytes();
    long readBytes = (long) MAX_BATCH_READS * READ_BYTES;
    long allScanBytes = scanBytes + limits.scanWindowBytes() + UNSENT_PAGE_BYTES;
    root =
        new Budget("reader", checkBytes + 2 * readBytes + allScanBytes, CHECK_RETRY_AFTER_MILLIS);

    // Queued batches retain the remaining eighth. Neither kind of check can take all of the rest.
    checks = root.addChild("checks", checkBytes * 7 / 8);
    singleChecks = checks.addChild("single_checks", checkBytes * 13 / 16);
    batches = createQueue(checks.addChild("batches", checkBytes * 9 / 16), checkBytes / 16);
    forwardedBatches =
        createQueue(checks.addChild("forwarded_batches", checkBytes * 3 / 16), checkBytes / 16);
    // These waiters hold reservations from batches, and must leave some to cached batches.
    batchReads = createQueue(root.addChild("batch_reads", readBytes), checkBytes * 3 / 8);
    forwardedBatchReads =
        createQueue(root.addChild("forwarded_batch_reads", readBytes), checkBytes);

    Budget allScans = root.addChild("scans", allScanBytes, SCAN_RETRY_AFTER_MILLIS);
    long waitingBytes = scanBytes / 8;
    scans =
        new ScanBudgets(
            allScans,
            allScans.addChild("unsent_pages", UNSENT_PAGE_BYTES),
            allScans.addChild("pending_scans", scanBytes / 8),
            createQueue(allScans.addChild("scan_requests", scanBytes / 4), waitingBytes),
            createQueue(allScans.addChild("exports", scanBytes / 4), waitingBytes),
            createQueue(allScans.addChild("chunk_counts", scanBytes / 8), waitingBytes),
            createQueue(
                allScans.addChild("running_scans", scanBytes / 2),
                waitingBytes,
                MAX_SMALL_SCAN_BYTES),
            createQueue(allScans.addChild("scan_windows", limits.scanWindowBytes()), waitingBytes));
  }

  /** Returns why a batch must be refused before it is probed, or null. */
  public @Nullable RoostException findBatchRefusal(RequestContext context, long probeCount) {
    return isSaturated() ? batches.getBudget().recordRefusal("an event loop is saturated") : null;
  }

  /**
   * Admits a check or a batch that must wait, or fails with {@code overloaded}. The caller closes
   * the reservation when its last read has ended. Cancelling the future leaves the queue.
   */
  public CompletableFuture<Reservation> admit(RequestContext context, Price price) {
    if (context.requestClass() != RequestClass.CHECK) {
      return admitBatch(
          context.client(),
          new QueueRequest(price.heapBytes(), 0, price.probeCount(), price.isForwarded()));
    }
    try {
      RoostException refusal = price.storeReadCount() > 0 ? findMissRefusal(0) : null;
      return refusal == null
          ? CompletableFuture.completedFuture(admitSingleCheck(context.client(), price.heapBytes()))
          : CompletableFuture.failedFuture(refusal);
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  /** Reserves heap for a single check that waits, or throws {@code overloaded}. */
  public Reservation admitSingleCheck(Object client, long byteCount) {
    return singleChecks.reserveBytes(client, byteCount);
  }

  /** Returns why a single check that holds {@code ownBytes} must not read the store, or null. */
  public @Nullable RoostException findMissRefusal(long ownBytes) {
    // Misses leave a quarter of the budget to checks that peers can answer from their caches.
    long maxBytes = isSaturated() ? SATURATED_MISS_BYTES : singleChecks.getLimitBytes() * 3 / 4;
    return singleChecks.getUsedBytes() - ownBytes < maxBytes
        ? null
        : singleChecks.recordRefusal("cache misses may now use " + maxBytes + " bytes");
  }

  /** Queues a batch for its heap. The unit of its work is one probe. */
  public CompletableFuture<Reservation> admitBatch(Object client, QueueRequest price) {
    return (price.isContinuation() ? forwardedBatches : batches)
        .requestAdmission(client, limitSmallBatchDelay(price));
  }

  /** Queues a batch that holds {@code heldBytes} for its {@code readCount} store reads. */
  public CompletableFuture<Reservation> admitBatchReads(
      Object client, long readCount, long heldBytes, boolean isForwarded) {
    long runningBytes = READ_BYTES * Math.min(readCount, MAX_READS_PER_BATCH);
    // The widest batch must be able to wait too.
    long waitingBytes = Math.min(heldBytes, checks.getLimitBytes() / 4);
    var price = new QueueRequest(runningBytes, waitingBytes, readCount, isForwarded);
    return (isForwarded ? forwardedBatchReads : batchReads)
        .requestAdmission(client, limitSmallBatchDelay(price));
  }

  /**
   * A small forwarded part may belong to a small batch, whose caller must get the refusal before
   * its timeout. The coordinator of a large batch sends a refused part again.
   */
  private static QueueRequest limitSmallBatchDelay(QueueRequest price) {
    return price.work() <= MAX_SMALL_BATCH_PROBE_COUNT
        ? price.withMaxDelay(AdmissionQueue.MAX_DELAY)
        : price;
  }

  public ScanBudgets getScanBudgets() {
    return scans;
  }

  /** Returns the parent of the heap budgets of single checks and batches. */
  public Budget getCheckBudget() {
    return checks;
  }

  public Budget getRootBudget() {
    return root;
  }

  /**
   * Reports that an event loop's queue delay has made it refuse cache hits. For the next second
   * most misses are refused and scans are slowed, because each costs as much as hundreds of hits.
   */
  public void reportSaturation() {
    saturationEndNanos = nanoClock.getAsLong() + SATURATION_NANOS;
  }

  public boolean isSaturated() {
    return nanoClock.getAsLong() - saturationEndNanos < 0;
  }

  private AdmissionQueue createQueue(Budget budget, long maxWaitingBytes) {
    return createQueue(budget, maxWaitingBytes, Long.MAX_VALUE);
  }

  private AdmissionQueue createQueue(Budget budget, long maxWaitingBytes, long maxShortWork) {
    Executor tickExecutor = CompletableFuture.delayedExecutor(TICK_MILLIS, TimeUnit.MILLISECONDS);
    return new AdmissionQueue(budget, maxWaitingBytes, maxShortWork, nanoClock, tickExecutor);
  }
}
