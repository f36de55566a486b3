package io.roost.cache.disk;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.memory.PageStore;
import io.roost.cache.peer.BufferAllocator;
import io.roost.cache.peer.RangeFutures;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this reader's share of the stored objects on a local disk. Thread-safe; no method but
 * {@link #close} blocks.
 *
 * <p>Invariant: the disk cannot change an answer. Callers name an immutable object that they have
 * resolved under the freshness rules. A block is used only if its checksum and its header show that
 * it was cut from verified bytes of that object and range, a restored page must also match the
 * caller's checksum, and any other outcome is a miss. Only the {@link DiskFiller} writes.
 */
public final class DiskTier implements LocalDisk, AutoCloseable {
  /** Each runs up to 32 reads at once. More workers would make smaller, costlier batches. */
  static final int PROBE_WORKER_COUNT = 2;

  /** Probes have workers of their own, so that they never queue behind a scan. */
  private static final int RANGE_WORKER_COUNT = 3;

  private final DiskSettings settings;
  private final BufferAllocator allocator;
  private final LongSupplier nanoClock;
  private final BlockStore store;
  private final RateTable rates = new RateTable();
  private final ReadPool<Probe.Part> probeReads;
  private final ReadPool<RangeRead> rangeReads;
  private final LongAdder readCount = new LongAdder();
  private final LongAdder readBytes = new LongAdder();
  private final LongAdder checkReadCount = new LongAdder();
  private volatile @Nullable DiskFiller filler;
  private volatile @Nullable Thread fillerThread;

  /**
   * Creates a tier that is empty until {@link #startFill}.
   *
   * @param probeThreadSetup runs first on each thread that checks wait for
   */
  public DiskTier(DiskSettings settings, BufferAllocator allocator, Runnable probeThreadSetup) {
    this(settings, allocator, probeThreadSetup, new BlockFiles(), System::nanoTime);
  }

  DiskTier(
      DiskSettings settings,
      BufferAllocator allocator,
      Runnable probeThreadSetup,
      BlockFiles files,
      LongSupplier nanoClock) {
    this.settings = settings;
    this.allocator = allocator;
    this.nanoClock = nanoClock;
    store = new BlockStore(settings, files);
    probeReads = new ReadPool<>(PROBE_WORKER_COUNT, store.failures, nanoClock);
    rangeReads = new ReadPool<>(RANGE_WORKER_COUNT, store.failures, nanoClock);
    for (int i = 0; i < PROBE_WORKER_COUNT; i++) {
      var worker = new ProbeWorker(store, probeReads, this::recordProbeTime);
      startThread(
          "roost-disk-probe",
          () -> {
            probeThreadSetup.run();
            worker.run();
          });
    }
    for (int i = 0; i < RANGE_WORKER_COUNT; i++) {
      var reader = new RangeReader(store);
      startThread(
          "roost-disk-read",
          () -> rangeReads.runWorker(1, _ -> 1, reads -> reads.getFirst().readBytes(reader)));
    }
  }

  /**
   * Opens the directory in the background, and keeps it filled from {@code source}.
   *
   * @param pauses maps the nanoseconds for which the fill has worked to those for which it pauses
   */
  public void startFill(PageSource source, FillEnvironment environment, LongUnaryOperator pauses) {
    DiskFiller created = createFiller(source, environment);
    fillerThread = startThread("roost-disk-fill", () -> created.runLoop(pauses));
  }

  DiskFiller createFiller(PageSource source, FillEnvironment environment) {
    var created =
        new DiskFiller(settings, store, wrapSource(source, false), environment, rates, nanoClock);
    filler = created;
    return created;
  }

  /** Starts to follow a segment's new version or its deletion. */
  public void onSegmentChange(String segment) {
    DiskFiller current = filler;
    if (current != null) {
      current.offerSegment(segment, /* isNewVersion= */ true);
    }
  }

  @Override
  public void applyRates(List<SegmentRate> newRates) {
    DiskFiller current = filler;
    for (SegmentRate rate : newRates) {
      if (rates.setRate(rate.segment(), rate.probeRate()) && current != null) {
        current.offerSegment(rate.segment(), /* isNewVersion= */ false);
      }
    }
  }

  @Override
  public boolean isTakingOver(Assignment assignment) {
    DiskFiller current = filler;
    long targetId = assignment.target().topology().getId();
    return current != null
        && targetId != assignment.serving().topology().getId()
        && store.isWritable()
        && current.plan.lacksReplicas(targetId);
  }

  @Override
  public FetchedRange writeThrough(RangeRequest request, FetchedRange range) {
    DiskFiller current = filler;
    return current == null ? range : current.writeThrough.offerRange(request, range);
  }

  @Override
  public boolean holdsKeys(SegmentVersion version, int firstKey, int lastKey) {
    int first = Math.max(firstKey, version.object().firstKey());
    int last = Math.min(lastKey, version.object().lastKey());
    DiskObject object = findObject(version, probeReads);
    return first > last
        || version.object().cardinality() == 0
        || (object != null && object.holdsKeys(first, last));
  }

  @Override
  public Lookup probeIds(SegmentVersion version, int[] sortedIds, boolean isCheck) {
    DiskObject object = findObject(version, probeReads);
    var probe = new Probe(store, version, object, sortedIds);
    if (object == null || probe.parts.isEmpty()) {
      DiskFiller current = filler;
      if (current != null && isCheck && probe.result.resultNow()[0] == PageStore.NOT_CACHED) {
        current.recordMiss();
      }
      return new Lookup(probe.result, false);
    }

    int blockCount = 0;
    for (Probe.Part part : probe.parts) {
      blockCount += part.getBlockCount();
    }
    readCount.add(probe.parts.size());
    checkReadCount.add(probe.parts.size());
    readBytes.add((long) blockCount * DiskBlock.LENGTH);

    var opening = new DirectoryRequest(version, CachedVersion.isReadWhole(version), Priority.CHECK);
    boolean hasPaid = object.recordProbe(blockCount, BlockWriter.countBlocks(opening.getLength()));

    probeReads.submitReads(probe.parts, isCheck);
    return new Lookup(probe.result, hasPaid && RangeRead.isHeldBy(object, opening));
  }

  /**
   * Returns a source that prefers the disk to {@code fallback}.
   *
   * @param writesThrough whether the disk is offered what {@code fallback} supplies
   */
  public PageSource wrapSource(PageSource fallback, boolean writesThrough) {
    return new PageSource() {
      @Override
      public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
        return readBytes(request, CompletableFuture.allOf(), () -> readFallback(request));
      }

      private CompletableFuture<FetchedRange> readFallback(RangeRequest request) {
        var result = new CompletableFuture<FetchedRange>();
        RangeFutures.forwardResult(
            fallback.readRange(request),
            range -> writesThrough ? writeThrough(request, range) : range,
            result);
        return result;
      }

      @Override
      public boolean isOnDisk(RangeRequest request) {
        return holdsBytes(request);
      }

      @Override
      public LocalDisk getDisk() {
        return DiskTier.this;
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
    if (!holdsBytes(request)) {
      return fallback.get();
    }
    var result = new CompletableFuture<FetchedRange>();
    var _ =
        bufferRequest.thenRun(() ->
            RangeFutures.fillBuffer(
                allocator.allocateBuffer(request.getLength(), request.priority()),
                bytes -> {
                  var read = new RangeRead(request, bytes);
                  rangeReads.submitReads(List.of(read), request.priority() == Priority.CHECK);
                  return read.result.thenRun(() -> countRead(request));
                },
                result,
                _ -> fallback.get()));
    return result;
  }

  private void recordProbeTime(long durationNanos) {
    DiskFiller current = filler;
    if (current != null) {
      current.budget.recordProbeTime(durationNanos);
    }
  }

  private static Thread startThread(String name, Runnable task) {
    return Thread.ofPlatform().name(name).daemon().start(task);
  }

  private boolean holdsBytes(RangeRequest request) {
    DiskObject object = findObject(request.version(), rangeReads);
    return object != null && RangeRead.isHeldBy(object, request);
  }

  private @Nullable DiskObject findObject(SegmentVersion version, ReadPool<?> pool) {
    return pool.isBypassed() ? null : store.findObject(ObjectId.of(version));
  }

  private void countRead(RangeRequest request) {
    readCount.increment();
    readBytes.add(request.getLength());
  }

  public DiskStatistics getStatistics() {
    DiskFiller current = filler;
    return new DiskStatistics(
        (long) store.index.blocks.getUsedCount() * DiskBlock.LENGTH,
        (long) store.getCapacityBlocks() * DiskBlock.LENGTH,
        store.index.getObjectCount(),
        current == null ? 0 : current.getBacklogCount(),
        readCount.sum(),
        checkReadCount.sum(),
        readBytes.sum(),
        current == null ? 0 : current.writer.writtenBytes.sum(),
        store.failures.getCounts());
  }

  /** Leaves the files for the next start. Waits up to a second for the index to be saved. */
  @Override
  public void close() {
    probeReads.close();
    rangeReads.close();
    DiskFiller current = filler;
    Thread thread = fillerThread;
    if (current != null && thread != null) {
      current.requestStop();
      try {
        var _ = thread.join(Duration.ofSeconds(1));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
