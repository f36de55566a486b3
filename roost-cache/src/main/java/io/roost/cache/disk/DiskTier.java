package io.roost.cache.disk;

import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.BufferAllocator;
import io.roost.cache.peer.RangeFutures;
import io.roost.storage.SegmentVersion;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this reader's share of the stored objects on a local disk. Thread-safe; no method but
 * {@link #close} blocks.
 *
 * <p>Invariant: the disk cannot change an answer. Callers name an immutable object that they have
 * resolved under the freshness rules, every read is verified against their checksums, and any other
 * outcome is a miss. A miss writes nothing: only the {@link DiskFiller} does.
 */
public final class DiskTier implements AutoCloseable {
  /** The memory outside the heap: 3 MiB of buffers, ten threads, classes and compiled code. */
  public static final long OFF_HEAP_BYTES = 8 << 20;

  /** About the store's latency, so a slow disk at most doubles the time of a miss. */
  static final Duration CHECK_TIMEOUT = Duration.ofMillis(50);

  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(1);
  private static final int TIMER_INTERVAL_MILLIS = 25;
  private static final int WORKERS_PER_POOL = 4;
  private static final int CHECK_BUFFER_BYTES = 128 << 10;
  private static final int BULK_BUFFER_BYTES = 512 << 10;

  private final DiskSettings settings;
  private final BufferAllocator allocator;
  private final LongSupplier nanoClock;
  private final ExtentFiles files;
  private final ScheduledExecutorService threads;

  /** Checks have workers of their own, so that they never queue behind a scan. */
  private final ReadPool checkReads;

  private final ReadPool bulkReads;
  private final LongAdder readCount = new LongAdder();
  private final LongAdder checkReadCount = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private volatile @Nullable DiskFiller filler;

  /** Creates a tier that is empty until {@link #startFill}. */
  public DiskTier(DiskSettings settings, BufferAllocator allocator, ThreadFactory threadFactory) {
    this(settings, allocator, threadFactory, FileChannel::open, System::nanoTime);
  }

  DiskTier(
      DiskSettings settings,
      BufferAllocator allocator,
      ThreadFactory threadFactory,
      ExtentFiles.FileOpener opener,
      LongSupplier nanoClock) {
    this.settings = settings;
    this.allocator = allocator;
    this.nanoClock = nanoClock;
    files = new ExtentFiles(settings, opener);
    checkReads = new ReadPool(files, nanoClock, CHECK_TIMEOUT);
    bulkReads = new ReadPool(files, nanoClock, BULK_TIMEOUT);
    // The filler and the timer take one thread each.
    threads = Executors.newScheduledThreadPool(2 * WORKERS_PER_POOL + 2, threadFactory);
    for (int i = 0; i < WORKERS_PER_POOL; i++) {
      threads.execute(() -> checkReads.runWorker(CHECK_BUFFER_BYTES));
      threads.execute(() -> bulkReads.runWorker(BULK_BUFFER_BYTES));
    }
    var _ =
        threads.scheduleWithFixedDelay(
            () -> List.of(checkReads, bulkReads).forEach(ReadPool::applyTimeouts),
            TIMER_INTERVAL_MILLIS,
            TIMER_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /** Opens the directory in the background, and keeps it filled from {@code source}. */
  public void startFill(PageSource source, FillEnvironment environment) {
    threads.execute(createFiller(source, environment)::runLoop);
  }

  DiskFiller createFiller(PageSource source, FillEnvironment environment) {
    var created = new DiskFiller(settings, files, wrapSource(source), environment, nanoClock);
    filler = created;
    return created;
  }

  /** Starts to load this reader's share of a newly published version. */
  public void onNewVersion(SegmentVersion version) {
    DiskFiller current = filler;
    if (current != null) {
      current.offerVersion(version);
    }
  }

  /** Returns a source that prefers the disk to {@code fallback}. */
  public PageSource wrapSource(PageSource fallback) {
    return new PageSource() {
      @Override
      public CompletableFuture<FetchedRange> readPages(PageRequest request) {
        return readBytes(request, CompletableFuture.allOf(), () -> fallback.readPages(request));
      }

      @Override
      public CompletableFuture<FetchedRange> readDirectory(DirectoryRequest request) {
        return readBytes(request, CompletableFuture.allOf(), () -> fallback.readDirectory(request));
      }

      @Override
      public boolean isOnDisk(RangeRequest request) {
        return !findExtents(request).isEmpty();
      }
    };
  }

  /**
   * Reads from the disk if it holds the whole range intact, and otherwise with {@code fallback}.
   *
   * @param bufferRequest a disk read takes no buffer until this completes
   */
  public CompletableFuture<FetchedRange> readBytes(
      RangeRequest request,
      CompletableFuture<?> bufferRequest,
      Supplier<CompletableFuture<FetchedRange>> fallback) {
    ReadPool pool = selectPool(request);
    List<Extent> extents = findExtents(request);
    if (extents.isEmpty()) {
      return fallback.get();
    }
    var result = new CompletableFuture<FetchedRange>();
    var _ =
        bufferRequest.thenRun(() ->
            RangeFutures.fillBuffer(
                allocator.allocateBuffer(request.getLength(), request.priority()),
                bytes -> pool.submitRead(request, extents, bytes).thenRun(() -> countRead(request)),
                result,
                _ -> fallback.get()));
    return result;
  }

  private ReadPool selectPool(RangeRequest request) {
    return request.priority() == Priority.CHECK ? checkReads : bulkReads;
  }

  private List<Extent> findExtents(RangeRequest request) {
    return selectPool(request).isBypassed()
        ? List.of()
        : files.index.findExtents(request.version(), request.getOffset(), request.getLength());
  }

  private void countRead(RangeRequest request) {
    readCount.increment();
    checkReadCount.add(request.priority() == Priority.CHECK ? 1 : 0);
    readBytes.add(request.getLength());
  }

  public DiskStatistics getStatistics() {
    DiskFiller current = filler;
    return new DiskStatistics(
        files.index.getUsedBytes(),
        files.getCapacityBytes(),
        files.index.getExtentCount(),
        current == null ? 0 : current.getBacklogCount(),
        readCount.sum(),
        checkReadCount.sum(),
        readBytes.sum(),
        current == null ? 0 : current.writtenBytes.sum(),
        files.failures.getCounts());
  }

  /** Leaves the files for the next start. Waits up to a second for the directory's release. */
  @Override
  public void close() {
    checkReads.close();
    bulkReads.close();
    // Interrupting a thread in a file operation blocks, with the pool's lock held, until that
    // system call returns.
    Runnable shutdown =
        () -> {
          threads.shutdownNow();
          threads.close();
        };
    try {
      var _ =
          Thread.ofPlatform()
              .daemon()
              .name("roost-disk-close")
              .start(shutdown)
              .join(Duration.ofSeconds(1));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
