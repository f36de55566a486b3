package io.roost.bench.store;

import com.sun.management.ThreadMXBean;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreSettings;
import io.roost.query.fetch.FetchScheduler;
import io.roost.query.fetch.FetchStatistics;
import io.roost.query.fetch.FetchStatistics.Counter;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.UploadStream;
import io.roost.storage.store.WriteCondition;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures a running test store's throughput, then the fetch scheduler's latency under its faults.
 * Arguments: the store's endpoint, and {@code throughput} or {@code faults}.
 */
public final class StoreBenchmark {
  private static final String KEY = "data/00/object";
  private static final int OBJECT_LENGTH = 320 << 20;
  private static final int PAGE_LENGTH = 32 << 10;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(5);
  private static final int FETCH_RATE = 1500;
  private static final int FETCH_COUNT = 30_000;

  private final ObjectStore store;
  private final StoreControlClient control;

  private StoreBenchmark(ObjectStore store, StoreControlClient control) {
    this.store = store;
    this.control = control;
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2 || !arguments[1].matches("throughput|faults")) {
      throw new IllegalArgumentException("usage: StoreBenchmark ENDPOINT throughput|faults");
    }
    StoreLocation location =
        StoreLocation.parse("s3://store-benchmark", arguments[0])
            .withCredentials("bench", "unused");
    try (ObjectStore store = location.open(2000, Duration.ofSeconds(30));
        var control = new StoreControlClient(location.endpoints(), null)) {
      StoreBenchmark benchmark = new StoreBenchmark(store, control);
      benchmark.uploadObject();
      if (arguments[1].equals("throughput")) {
        benchmark.measureThroughput();
      } else {
        benchmark.measureFaults();
      }
    }
  }

  private void uploadObject() {
    store.delete(KEY);
    long startNanos = System.nanoTime();
    try (UploadStream upload = new UploadStream(store, KEY, StoreRetrier.NONE)) {
      byte[] block = new byte[1 << 20];
      for (int written = 0; written < OBJECT_LENGTH; written += block.length) {
        upload.write(block);
      }
      upload.complete();
    }
    System.out.printf("upload of 320 MiB: %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
  }

  private void measureThroughput() {
    MemorySegment buffer = Arena.ofAuto().allocate(FetchScheduler.MAX_LENGTH);
    MemorySegment page = buffer.asSlice(0, PAGE_LENGTH);
    byte[] content = new byte[1024];
    for (int round = 0; round < 3; round++) {
      runClosedLoop(
          "PUT 1 KiB",
          400,
          () -> store.put("small/" + chooseOffset(), content, WriteCondition.NONE));
      runClosedLoop("GET 32 KiB", 1500, () -> store.getRange(KEY, chooseOffset(), page));
      runClosedLoop("GET 2 MiB", 200, () -> store.getRange(KEY, chooseOffset(), buffer));
    }
  }

  private static void runClosedLoop(String name, int threadCount, Runnable request) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getTotalThreadAllocatedBytes();
    long startCpuNanos = getProcessCpuNanos();
    long startNanos = System.nanoTime();
    LongAdder requestCount = new LongAdder();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      repeatUntil(
          executor,
          threadCount,
          startNanos + PHASE_DURATION.toNanos(),
          () -> {
            request.run();
            requestCount.increment();
          });
    }
    double count = requestCount.doubleValue();
    System.out.printf(
        "%-10s %4d connections: %,7.0f requests/s, client cost %5.0f us and %3.0f kB each%n",
        name,
        threadCount,
        count * 1e9 / (double) (System.nanoTime() - startNanos),
        (getProcessCpuNanos() - startCpuNanos) / 1e3 / count,
        (threads.getTotalThreadAllocatedBytes() - startBytes) / 1e3 / count);
  }

  private static void repeatUntil(
      ExecutorService executor, int threadCount, long endNanos, Runnable task) {
    for (int i = 0; i < threadCount; i++) {
      executor.execute(() -> {
        while (System.nanoTime() - endNanos < 0) {
          task.run();
        }
      });
    }
  }

  private void measureFaults() {
    MemorySegment page = Arena.ofAuto().allocate(PAGE_LENGTH);
    runClosedLoop("warm-up", 200, () -> store.getRange(KEY, chooseOffset(), page));
    runOpenLoop("no faults", 0);
    for (Fault fault : new Fault[] {Fault.LOST_RESPONSE, Fault.THROTTLE}) {
      control.addFault(FaultRule.of(fault, 0.05));
      runOpenLoop("5% " + fault, 0);
      control.clearFaults();
    }
    StoreSettings settings = control.getSettings();
    control.setSettings(settings.withRateLimits(2000, 0));
    runOpenLoop("limit of 2,000 GET/s, with scans", 200);
    control.setSettings(settings);
  }

  private void runOpenLoop(String name, int scanThreadCount) {
    Histogram latencies = new ConcurrentHistogram(3);
    LongAdder failureCount = new LongAdder();
    try (FetchScheduler scheduler = new FetchScheduler(store, 32 << 20)) {
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        long intervalNanos = 1_000_000_000 / FETCH_RATE;
        long startNanos = System.nanoTime();
        repeatUntil(
            executor,
            scanThreadCount,
            startNanos + FETCH_COUNT * intervalNanos,
            () -> tryFetchPage(scheduler, Priority.SCAN));
        for (int i = 0; i < FETCH_COUNT; i++) {
          long dueNanos = startNanos + i * intervalNanos;
          LockSupport.parkNanos(dueNanos - System.nanoTime());
          executor.execute(() -> {
            failureCount.add(tryFetchPage(scheduler, Priority.CHECK) ? 0 : 1);
            latencies.recordValue(Math.max(0, System.nanoTime() - dueNanos));
          });
        }
      }
      FetchStatistics statistics = scheduler.getStatistics();
      System.out.printf(
          "%s: %d of %d checks failed, p50 %.0f ms, p99 %.0f ms, max %.0f ms, %.3f GETs a check, %d scan fetches%n",
          name,
          failureCount.sum(),
          FETCH_COUNT,
          latencies.getValueAtPercentile(50) / 1e6,
          latencies.getValueAtPercentile(99) / 1e6,
          latencies.getMaxValue() / 1e6,
          (double) statistics.getCount(Priority.CHECK, Counter.REQUESTS) / FETCH_COUNT,
          statistics.getCount(Priority.SCAN, Counter.BYTES) / PAGE_LENGTH);
    }
  }

  private static boolean tryFetchPage(FetchScheduler scheduler, Priority priority) {
    return scheduler
        .fetch(KEY, chooseOffset(), PAGE_LENGTH, priority, _ -> {})
        .thenAccept(range -> range.close())
        .handle((_, failure) -> failure == null)
        .join();
  }

  private static int chooseOffset() {
    return ThreadLocalRandom.current().nextInt(OBJECT_LENGTH - FetchScheduler.MAX_LENGTH);
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
