package io.roost.query.scan.execution;

import io.roost.bitmap.Page;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.AdmissionQueue;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.QueueRequest;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.scan.plan.ScanQuery;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Admits local scans and owns what they share: threads, CPU permits and buffers.
 *
 * <p>A scan takes heap, then fetch buffers, then a CPU permit, and never waits for an earlier
 * resource while it holds a later one, so scans cannot deadlock. They run on platform threads,
 * because long computations on virtual threads would delay the store requests of checks.
 *
 * <p>A request can be refused only in its first wait, {@link #awaitCapacity} or {@link
 * #runFirstScan}. Its later waits, and those of its parts on peers, end only by admission or
 * cancellation. A running scan never waits for a peer's part.
 */
public final class ScanExecutor implements AutoCloseable {
  /** Seven large scans, and small ones beside them. */
  private static final int THREAD_COUNT = 12;

  /**
   * A large scan reserves at least this fraction of a budget, so that seven fit below its headroom.
   */
  private static final int LARGE_SCAN_DIVISOR = 9;

  private static final int SMALL_SCAN_DIVISOR = 24;
  private static final int BACKLOG_WINDOW_DIVISOR = 4;

  /** Off-heap buffers that receive copies of cached pages: 2 MiB in all. */
  static final int PAGE_BUFFER_COUNT = 63;

  /** The key sets of one operand in a plan. */
  private static final long PLAN_BYTES_PER_OPERAND = 24 << 10;

  /** The body of a scan. Interruption cancels it. */
  public interface Task<T> {
    T run(LocalScan scan) throws InterruptedException, ExecutionException, IOException;
  }

  /** A task that needs no plan. */
  interface LeasedTask<T> {
    T run(CpuLease cpu) throws InterruptedException, ExecutionException, IOException;
  }

  final PageCache cache;
  final ScanFetcher fetcher;
  final long maxDirectoryBytes;
  final AdmissionQueue windows;
  final Queue<MemorySegment> pageBuffers = new ConcurrentLinkedQueue<>();

  private final Semaphore cpuPermits;
  private final AdmissionController admission;
  private final AdmissionQueue runningScans;
  private final AtomicInteger activeCount = new AtomicInteger();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().name("roost-scan-", 0).daemon().factory());

  public ScanExecutor(
      ScanSettings settings, AdmissionController admission, PageCache cache, ScanFetcher fetcher) {
    this.cache = cache;
    this.fetcher = fetcher;
    this.maxDirectoryBytes = settings.directoryBytes();
    this.admission = admission;
    this.runningScans = admission.getScanBudgets().running();
    this.windows = admission.getScanBudgets().windows();
    this.cpuPermits = new Semaphore(settings.threadCount(), true);
    MemorySegment memory = Arena.ofAuto().allocate((long) PAGE_BUFFER_COUNT * Page.MAX_LENGTH, 64);
    for (long i = 0; i < PAGE_BUFFER_COUNT; i++) {
      pageBuffers.add(memory.asSlice(i * Page.MAX_LENGTH, Page.MAX_LENGTH));
    }
  }

  /** Returns the least reservation from {@code queue} of a scan that reads {@code readBytes}. */
  public static long getMinimumReservation(AdmissionQueue queue, long readBytes) {
    return queue.getBudget().getLimitBytes()
        / (readBytes > AdmissionController.MAX_SMALL_SCAN_BYTES
            ? LARGE_SCAN_DIVISOR
            : SMALL_SCAN_DIVISOR);
  }

  /**
   * Waits until a scan of {@code keyCount} keys could start, or throws {@code overloaded}. It keeps
   * no reservation, because the caller may wait for peers whose parts wait for this reader.
   */
  public void awaitCapacity(ScanQuery query, long keyCount) throws InterruptedException {
    long heapBytes = SmallSetCounter.hasSmallOperands(query) ? 0 : estimateHeapBytes(query);
    reserveHeap(query, keyCount, heapBytes, getMaxDelayNanos(query)).close();
  }

  /**
   * As {@link #runScan}, for a request that has done no work and so can be refused, and whose reply
   * is the result of {@code task}.
   */
  public <T> T runFirstScan(ScanQuery query, long keyCount, long outputBytes, Task<T> task)
      throws InterruptedException, ExecutionException {
    long heapBytes = estimateHeapBytes(query) + outputBytes;
    Reservation heap = reserveHeap(query, keyCount, heapBytes, getMaxDelayNanos(query));
    return runOnThread(
        () -> query.releaseWithReply(heap), cpu -> task.run(new LocalScan(this, cpu, query)));
  }

  /**
   * Waits for admission and for the result of {@code task}. Interrupting the caller cancels it.
   *
   * @param keyCount the number of chunk keys that {@code task} is expected to visit
   * @param outputBytes the heap memory that {@code task} allocates for its result
   */
  public <T> T runScan(ScanQuery query, long keyCount, long outputBytes, Task<T> task)
      throws InterruptedException, ExecutionException {
    return runTask(
        query,
        keyCount,
        estimateHeapBytes(query) + outputBytes,
        cpu -> task.run(new LocalScan(this, cpu, query)));
  }

  /** As {@link #runScan}, for a task that allocates {@code heapBytes} in all. */
  <T> T runTask(ScanQuery query, long keyCount, long heapBytes, LeasedTask<T> task)
      throws InterruptedException, ExecutionException {
    Reservation heap = reserveHeap(query, keyCount, heapBytes, QueueRequest.UNLIMITED_DELAY);
    return runOnThread(heap::close, task);
  }

  /** Returns the limit of each wait of a {@code query} that has done no work. */
  public long getMaxDelayNanos(ScanQuery query) {
    return admission.getMaxDelayNanos(query.context().deadline());
  }

  private Reservation reserveHeap(
      ScanQuery query, long keyCount, long heapBytes, long maxDelayNanos)
      throws InterruptedException {
    long readBytes = query.estimateReadBytes(keyCount);
    long runningBytes = Math.max(heapBytes, getMinimumReservation(runningScans, readBytes));
    return runningScans.awaitAdmission(
        query.context().client(), new QueueRequest(runningBytes, readBytes, maxDelayNanos));
  }

  private <T> T runOnThread(Runnable releaseHeap, LeasedTask<T> task)
      throws InterruptedException, ExecutionException {
    var result =
        new FutureTask<T>(() -> {
          try (var cpu = new CpuLease(cpuPermits, admission::isSaturated)) {
            return task.run(cpu);
          }
        });
    threads.execute(() -> {
      try {
        activeCount.incrementAndGet();
        result.run();
        activeCount.decrementAndGet();
      } finally {
        releaseHeap.run();
      }
    });
    try {
      return result.get();
    } finally {
      result.cancel(true);
    }
  }

  public int getActiveCount() {
    return activeCount.get();
  }

  /** Returns the fetch buffers that one scan's read-ahead may hold. */
  long getWindowShareBytes() {
    // The other buffers serve prefetch and the disk's fill, which end the backlog.
    int divisor = admission.hasCheckBacklog() ? BACKLOG_WINDOW_DIVISOR : 1;
    return windows.getBudget().getLimitBytes() / divisor / getActiveCount();
  }

  /** Returns whether another scan waits for memory. */
  public boolean hasWaiters() {
    return runningScans.getWaiterCount() + windows.getWaiterCount() > 0;
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  private long estimateHeapBytes(ScanQuery query) {
    long directoryBytes = query.sumDirectoryLengths();
    if (directoryBytes > maxDirectoryBytes) {
      directoryBytes = 2 * maxDirectoryBytes; // Reads in flight, slices and their copies.
    }
    return directoryBytes + PLAN_BYTES_PER_OPERAND * query.versions().size();
  }
}
