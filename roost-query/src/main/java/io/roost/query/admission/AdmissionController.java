package io.roost.query.admission;

import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides for all front ends which requests a reader runs, delays or refuses. Thread-safe.
 *
 * <p>A check that the local cache decides never reaches this class, and neither does a control
 * message. Any other check reserves its heap at once, and then waits in an {@link AdmissionQueue}
 * for the reads that it adds. So the backlog of an overload stays here, where it is fair and costs
 * no CPU time, and not on the cache thread or in the queue of store reads.
 *
 * <p>A forwarded part never needs a budget that its coordinator holds, and a scan takes budgets in
 * the order of their declaration, so readers cannot deadlock. See journal/decisions/admission.md.
 */
public final class AdmissionController {
  /** A scan of more stored bytes than this is large. */
  public static final long MAX_SMALL_SCAN_BYTES = 4 << 20;

  /** The longest queue delay of a new request, and so the time in which an overload ends. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Thousands of waiting checks slow the collector, and start no more reads than hundreds. */
  private static final long CHECK_OVERLOAD_DELAY_NANOS = MAX_DELAY_NANOS / 8;

  /** A request may queue here, then on a peer, and then needs time for its work. */
  private static final int DEADLINE_DIVISOR = 3;

  /** Batches share more reads the more of them run. These together end in this time. */
  private static final double BATCH_WINDOW_SECONDS = MAX_DELAY_NANOS / 1e9;

  /** Twice the store connections of checks, so that a read is ready when one becomes idle. */
  private static final int CHECK_READ_COUNT = 320;

  /** The reads in flight during saturation, so that the cache still adapts. */
  private static final int SATURATED_READ_COUNT = 64;

  /** Seven batches of at least this many probes share the batch threads with smaller ones. */
  private static final int LARGE_PROBE_COUNT = 65_536;

  private static final int DISK_READ_COUNT = 1024;
  private static final int MAX_BATCH_READ_COUNT = 32_768;

  /** The estimates until a queue has measured a backlog. */
  private static final double STORE_READS_PER_SECOND = 3200;

  private static final double DISK_READS_PER_SECOND = 50_000;
  private static final double PROBES_PER_SECOND = 1e8;
  private static final double SCAN_BYTES_PER_SECOND = 1e10;

  /** The heap of a page for which an admitted request waits. */
  private static final int READ_BYTES = 16;

  /** Three pages of a million ids, and headroom for small ones. */
  private static final long UNSENT_PAGE_BYTES = 8 << 20;

  private static final Executor TICK_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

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

  /** {@code missHeap} is the part of {@code heap} for requests that wait for the store. */
  private record Share(
      Budget heap,
      RoostException heapRefusal,
      Budget missHeap,
      AdmissionQueue storeReads,
      AdmissionQueue diskReads) {}

  private final LongSupplier nanoClock;
  private final Budget root = new Budget("reader", Long.MAX_VALUE);
  private final Budget checkHeap;
  private final Share checks;
  private final Share forwardedChecks;
  private final Share batches;
  private final Share forwardedBatches;
  private final AdmissionQueue probes;
  private final ScanBudgets scans;
  private final List<Budget> scanHeapBudgets;
  private final long maxScanHeapBytes;
  private volatile long saturationEndNanos;

  public AdmissionController(Limits limits, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    saturationEndNanos = nanoClock.getAsLong();
    checkHeap = root.addChild("all_checks", limits.checkBytes());
    checks = createShare("checks", RequestClass.CHECK);
    forwardedChecks = createShare("forwarded_checks", RequestClass.CHECK);
    batches = createShare("batches", RequestClass.BATCH);
    forwardedBatches = createShare("forwarded_batches", RequestClass.BATCH);
    probes = createQueue(root.addChild("batch_probes", 8 * LARGE_PROBE_COUNT), PROBES_PER_SECOND);

    long scanBytes = limits.scanBytes();
    Budget all = root.addChild("scans", Long.MAX_VALUE);
    scans =
        new ScanBudgets(
            all,
            all.addChild("unsent_pages", UNSENT_PAGE_BYTES),
            all.addChild("pending_scans", scanBytes / 8),
            createQueue(all.addChild("scan_requests", scanBytes / 4), SCAN_BYTES_PER_SECOND),
            createQueue(all.addChild("exports", scanBytes / 4), SCAN_BYTES_PER_SECOND),
            createQueue(all.addChild("chunk_counts", scanBytes / 8), SCAN_BYTES_PER_SECOND),
            createQueue(all.addChild("running_scans", scanBytes / 2), SCAN_BYTES_PER_SECOND),
            createQueue(
                all.addChild("scan_windows", limits.scanWindowBytes()), SCAN_BYTES_PER_SECOND));
    scanHeapBudgets =
        all.streamTree()
            .filter(budget -> !budget.equals(all) && !budget.equals(scans.windows.getBudget()))
            .toList();
    maxScanHeapBytes = scanHeapBudgets.stream().mapToLong(Budget::getLimitBytes).sum();
  }

  /** Returns why {@link #admit} would refuse a single check that reads the store, or null. */
  public @Nullable RoostException findMissRefusal(RequestContext context, boolean isForwarded) {
    AdmissionQueue queue = (isForwarded ? forwardedChecks : checks).storeReads;
    return queue.findRefusal(context.client(), 1, getMaxDelayNanos(context.deadline()));
  }

  /**
   * Returns why {@link #admit} would refuse any request of {@code heapBytes}, wherever its operands
   * are, or null.
   */
  public @Nullable RoostException findHeapRefusal(
      RequestContext context, boolean isForwarded, long heapBytes) {
    Share share = selectShare(context, isForwarded);
    if (share.heap.canReserveBytes(context.client(), limitHeapBytes(share.heap, heapBytes))) {
      return null;
    }
    share.heap.countRefusal();
    share.storeReads.reportOverflow();
    return share.heapRefusal;
  }

  private Share selectShare(RequestContext context, boolean isForwarded) {
    return context.requestClass() == RequestClass.CHECK
        ? (isForwarded ? forwardedChecks : checks)
        : (isForwarded ? forwardedBatches : batches);
  }

  /** The widest batch must fit beside small ones, but not beside another of its size. */
  private static long limitHeapBytes(Budget budget, long heapBytes) {
    return Math.min(heapBytes, budget.getLimitBytes() * 5 / 8);
  }

  /**
   * Admits a check or a batch that must wait, or fails with {@code overloaded}. The caller closes
   * the reservation when its last read has ended. Cancelling the future leaves the queue.
   *
   * @param onRelease runs once, when the request is refused, cancelled or its reservation closed
   */
  public CompletableFuture<Reservation> admit(
      RequestContext context, Price price, Runnable onRelease) {
    Share share = selectShare(context, price.isForwarded());
    boolean readsStore = price.storeReadCount() > 0;
    Budget budget = readsStore ? share.missHeap : share.heap;
    if (context.requestClass() == RequestClass.CHECK) {
      int readCount = isSaturated() ? SATURATED_READ_COUNT : CHECK_READ_COUNT;
      share.storeReads.getBudget().setLimitBytes((long) READ_BYTES * readCount);
    }
    Reservation heap =
        budget.tryReserveBytes(context.client(), limitHeapBytes(budget, price.heapBytes()));
    if (heap == null) {
      onRelease.run();
      if (readsStore) {
        share.storeReads.reportOverflow();
      }
      return CompletableFuture.failedFuture(budget.recordRefusal("too many requests wait", 0));
    }
    heap.addCloseAction(onRelease);
    int readCount = readsStore ? price.storeReadCount() : price.diskReadCount();
    long work = readCount > 0 ? readCount : price.probeCount();
    if (work == 0) {
      return CompletableFuture.completedFuture(heap);
    }
    AdmissionQueue queue = readsStore ? share.storeReads : readCount > 0 ? share.diskReads : probes;
    long byteCount = readCount > 0 ? READ_BYTES * work : Math.min(work, LARGE_PROBE_COUNT);
    var request = new QueueRequest(byteCount, work, getMaxDelayNanos(context.deadline()));
    return attachHeap(queue.requestAdmission(context.client(), request), heap);
  }

  /**
   * Returns the delay limit of a batch in an overload. It is long only in the first {@code
   * servedShare} of each period of the wall clock, so that all readers prefer the same batches.
   * Otherwise each would admit its parts of different ones, and few batches would finish.
   */
  private static long alignDelayLimit(long maxDelayNanos, double servedShare) {
    long periodMillis = TimeUnit.NANOSECONDS.toMillis(CHECK_OVERLOAD_DELAY_NANOS);
    double phase = (double) (System.currentTimeMillis() % periodMillis) / (double) periodMillis;
    return phase < servedShare ? 2 * maxDelayNanos : maxDelayNanos / 8;
  }

  /** Uses no dependent stage, which would give each refusal a stack trace. */
  private static CompletableFuture<Reservation> attachHeap(
      CompletableFuture<Reservation> admission, Reservation heap) {
    var result = new CompletableFuture<Reservation>();
    var _ =
        admission.handle((reservation, failure) -> {
          if (failure != null) {
            heap.close();
            return result.completeExceptionally(failure);
          }
          heap.addCloseAction(reservation::close);
          if (!result.complete(heap)) {
            heap.close();
          }
          return true;
        });
    return Cancellation.linkSource(result, admission);
  }

  /** Returns how long a request that has done no work may wait in one queue. */
  public long getMaxDelayNanos(Deadline deadline) {
    long remainingNanos = deadline.getRemainingNanos(nanoClock.getAsLong());
    return Math.clamp(remainingNanos / DEADLINE_DIVISOR, 0, MAX_DELAY_NANOS);
  }

  public ScanBudgets getScanBudgets() {
    return scans;
  }

  /** Returns the sum of the initial heap budgets of scans. */
  public long getMaxScanHeapBytes() {
    return maxScanHeapBytes;
  }

  /**
   * Sets each heap budget of scans to {@code share} of its initial limit. They shrink separately,
   * because requests that fill a common parent would wait for their own scans for ever.
   */
  public void scaleScanHeap(double share) {
    scanHeapBudgets.forEach(budget -> budget.scaleLimits(share));
  }

  /** Returns the parent of the heap budgets of single checks and batches. */
  public Budget getCheckBudget() {
    return checkHeap;
  }

  public Budget getRootBudget() {
    return root;
  }

  /**
   * Reports that an event loop has fallen behind. Fewer misses then run and scans are slowed for a
   * moment, because each costs as much as hundreds of hits.
   */
  public void reportSaturation() {
    saturationEndNanos = nanoClock.getAsLong() + CHECK_OVERLOAD_DELAY_NANOS;
  }

  public boolean isSaturated() {
    return nanoClock.getAsLong() - saturationEndNanos < 0;
  }

  /** Returns whether single checks wait for the CPU or for a turn to read the store. */
  public boolean hasCheckBacklog() {
    return isSaturated()
        || checks.storeReads.getWaiterCount() + forwardedChecks.storeReads.getWaiterCount() > 0;
  }

  private Share createShare(String name, RequestClass requestClass) {
    Budget heap = checkHeap.addChild(name, checkHeap.getLimitBytes() * 9 / 16);
    Budget storeReads = root.addChild(name + "_store_reads", 0);
    boolean isCheck = requestClass == RequestClass.CHECK;
    DoubleConsumer windowSetter =
        readsPerSecond -> {
          if (!isCheck) {
            double readCount = readsPerSecond * BATCH_WINDOW_SECONDS;
            storeReads.setLimitBytes(
                READ_BYTES * (long) Math.clamp(readCount, CHECK_READ_COUNT, MAX_BATCH_READ_COUNT));
          }
        };
    windowSetter.accept(STORE_READS_PER_SECOND);
    return new Share(
        heap,
        Overload.createRefusal("The budget " + name + " is full: too many requests wait"),
        heap.addChild(name + "_misses", heap.getLimitBytes() * 3 / 4),
        new AdmissionQueue(
            storeReads,
            STORE_READS_PER_SECOND,
            isCheck
                ? (limit, _) -> Math.min(limit, CHECK_OVERLOAD_DELAY_NANOS)
                : AdmissionController::alignDelayLimit,
            windowSetter,
            nanoClock,
            TICK_EXECUTOR),
        createQueue(
            root.addChild(name + "_disk_reads", (long) READ_BYTES * DISK_READ_COUNT),
            DISK_READS_PER_SECOND));
  }

  private AdmissionQueue createQueue(Budget budget, double workPerSecond) {
    return new AdmissionQueue(
        budget, workPerSecond, (limit, _) -> limit, _ -> {}, nanoClock, TICK_EXECUTOR);
  }
}
