package io.roost.query.scan.execution;

import io.roost.bitmap.Page;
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
 */
public final class ScanExecutor implements AutoCloseable {
  static final int MAX_ACTIVE_SCANS = 8;

  /** Off-heap buffers that receive copies of cached pages: 2 MiB in all. */
  static final int PAGE_BUFFER_COUNT = 63;

  /** The key sets of one operand in a plan. */
  private static final long PLAN_BYTES_PER_OPERAND = 24 << 10;

  private static final long SATURATION_NANOS = 1_000_000_000;

  /** The body of a scan. Interruption cancels it. */
  public interface Task<T> {
    T run(LocalScan scan) throws InterruptedException, ExecutionException, IOException;
  }

  public final PageCache cache;
  final ScanFetcher fetcher;
  final long maxDirectoryBytes;
  public final ByteBudget heapBudget;
  public final ByteBudget windowBudget;
  final Queue<MemorySegment> pageBuffers = new ConcurrentLinkedQueue<>();

  private final Semaphore cpuPermits;
  private volatile long saturationEndNanos = System.nanoTime();
  private final AtomicInteger activeCount = new AtomicInteger();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          MAX_ACTIVE_SCANS, Thread.ofPlatform().name("roost-scan-", 0).daemon().factory());

  public ScanExecutor(ScanSettings settings, long heapBytes, PageCache cache, ScanFetcher fetcher) {
    this.cache = cache;
    this.fetcher = fetcher;
    this.maxDirectoryBytes = settings.directoryBytes();
    this.heapBudget = new ByteBudget("running scans", heapBytes);
    this.windowBudget = new ByteBudget("store reads", settings.windowBytes());
    this.cpuPermits = new Semaphore(settings.threadCount(), true);
    MemorySegment memory = Arena.ofAuto().allocate((long) PAGE_BUFFER_COUNT * Page.MAX_LENGTH, 64);
    for (long i = 0; i < PAGE_BUFFER_COUNT; i++) {
      pageBuffers.add(memory.asSlice(i * Page.MAX_LENGTH, Page.MAX_LENGTH));
    }
  }

  /**
   * Waits for admission and for the result of {@code task}. Interrupting the caller cancels it.
   *
   * @param outputBytes the heap memory that {@code task} allocates for its result
   */
  public <T> T runScan(ScanQuery query, long outputBytes, Task<T> task)
      throws InterruptedException, ExecutionException {
    var result =
        new FutureTask<T>(() -> {
          try (var cpu = new CpuLease(cpuPermits, this::isSaturated)) {
            return task.run(new LocalScan(this, cpu, query));
          }
        });
    ByteBudget.Reservation heap =
        heapBudget.awaitReservation(estimateHeapBytes(query, outputBytes));
    threads.execute(() -> {
      try (heap) {
        activeCount.incrementAndGet();
        result.run();
        activeCount.decrementAndGet();
      }
    });
    try {
      return result.get();
    } finally {
      result.cancel(true);
    }
  }

  public void reportSaturation() {
    saturationEndNanos = System.nanoTime() + SATURATION_NANOS;
  }

  private boolean isSaturated() {
    return System.nanoTime() - saturationEndNanos < 0;
  }

  public int getActiveCount() {
    return activeCount.get();
  }

  /** Returns whether another scan waits for memory. */
  public boolean hasWaiters() {
    return heapBudget.getWaiterCount() + windowBudget.getWaiterCount() > 0;
  }

  @Override
  public void close() {
    threads.shutdown();
  }

  /** A scan whose worst-case plan exceeds the budget runs alone. */
  private long estimateHeapBytes(ScanQuery query, long outputBytes) {
    int capacityBytes = heapBudget.getCapacityBytes();
    long directoryBytes = query.sumDirectoryLengths();
    if (directoryBytes > maxDirectoryBytes) {
      directoryBytes = 2 * maxDirectoryBytes; // Reads in flight, slices and their copies.
    }
    long planBytes = PLAN_BYTES_PER_OPERAND * query.versions().size();
    return Math.clamp(
        directoryBytes + planBytes + outputBytes, capacityBytes / MAX_ACTIVE_SCANS, capacityBytes);
  }
}
