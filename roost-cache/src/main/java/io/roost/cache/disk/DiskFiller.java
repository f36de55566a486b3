package io.roost.cache.disk;

import io.roost.bitmap.CorruptDataException;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.RangeFutures;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Placement;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the {@link FillPlan} selects and writes it to disk, within the write rate. One thread
 * runs it, and nothing waits for that thread, so a disk that hangs only stops the fill.
 */
final class DiskFiller {
  /** How often the directory is checked and the catalog is ranked. */
  static final Duration PLAN_INTERVAL = Duration.ofSeconds(15);

  /** Unused write budget accumulates for this long, so that a new version loads at full speed. */
  static final Duration MAX_BURST = Duration.ofSeconds(2);

  /** Per segment and plan interval, so that one segment cannot use the whole write budget. */
  static final int MAX_RELOAD_COUNT = 3;

  /** The interval after a change of placement or a failure. */
  private static final Duration MIN_PLAN_INTERVAL = Duration.ofSeconds(2);

  private static final Duration MAX_PLAN_INTERVAL = Duration.ofMinutes(1);

  /** Ranking a large catalog takes at most one part in this many of the time. */
  private static final int PLAN_TIME_DIVISOR = 20;

  private static final int MAX_PENDING_READS = 16;

  /** No read starts above this, so the fill holds under twice as much of the fetch buffers. */
  private static final int MAX_PENDING_BYTES = 3 << 20;

  private static final int MAX_QUEUED_VERSIONS = 1024;

  /** A read in flight. {@code diskBytes} is 0 if its bytes are already on disk. */
  private record PendingRead(
      VersionShare share,
      RangeRequest request,
      int diskBytes,
      CompletableFuture<FetchedRange> result) {
    /** A directory stays on the heap until its pages are loaded, so it counts as more. */
    int getWeight() {
      return request instanceof DirectoryRequest
          ? Math.min(request.version().object().length(), VersionShare.MAX_WHOLE_OBJECT_BYTES)
          : request.getLength();
    }
  }

  final LongAdder writtenBytes = new LongAdder();
  private final ExtentFiles files;
  private final FillPlan plan;
  private final PageSource source;
  private final FillEnvironment environment;
  private final LongSupplier nanoClock;
  private final double nanosPerByte;
  private final Queue<SegmentVersion> newVersions = new ArrayBlockingQueue<>(MAX_QUEUED_VERSIONS);
  private final Semaphore wakeUps = new Semaphore(0);
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private final Map<String, Integer> reloadCounts = new HashMap<>();

  /** The target placement of the last plan, or null if that plan failed. */
  private @Nullable Placement plannedPlacement;

  private long earliestPlanNanos;
  private long periodicPlanNanos;

  /** The time at which the write budget covers all reads started so far. */
  private long budgetNanos;

  private volatile int backlogCount;

  DiskFiller(
      DiskSettings settings,
      ExtentFiles files,
      PageSource source,
      FillEnvironment environment,
      LongSupplier nanoClock) {
    this.files = files;
    this.source = source;
    this.environment = environment;
    this.nanoClock = nanoClock;
    plan = new FillPlan(files, environment, settings.indexBytes());
    nanosPerByte = 1e9 / settings.writeBytesPerSecond();
    budgetNanos = nanoClock.getAsLong();
    earliestPlanNanos = budgetNanos;
    periodicPlanNanos = budgetNanos;
  }

  /** Thread-safe. If the queue is full, the next plan finds the version. */
  void offerVersion(SegmentVersion version) {
    if (newVersions.offer(version)) {
      wakeUps.release();
    }
  }

  /** Thread-safe. */
  int getBacklogCount() {
    return backlogCount;
  }

  /** Fills until the thread is interrupted. */
  void runLoop() {
    try {
      while (true) {
        try {
          runStep();
        } catch (RuntimeException failure) {
          files.failures.recordFailure(DiskFailure.WRITE, failure.toString());
        }
        var _ = wakeUps.tryAcquire(backlogCount == 0 ? 500 : 20, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      close();
    }
  }

  void close() {
    pendingReads.forEach(read -> RangeFutures.discardResult(read.result));
    files.releaseLock();
  }

  void runStep() {
    for (PendingRead read : List.copyOf(pendingReads)) {
      if (read.result.isDone()) {
        pendingReads.remove(read);
        finishRead(read);
      }
    }
    updatePlan();
    for (SegmentVersion version; (version = newVersions.poll()) != null; ) {
      if (reloadCounts.size() < MAX_QUEUED_VERSIONS
          && reloadCounts.merge(version.segment(), 1, Integer::sum) <= MAX_RELOAD_COUNT) {
        plan.replaceVersion(version);
      }
    }
    for (VersionShare share; canStartRead() && (share = plan.pollCandidate()) != null; ) {
      startRead(share);
    }
    backlogCount = plan.getCandidateCount() + pendingReads.size();
  }

  private void updatePlan() {
    long now = nanoClock.getAsLong();
    Placement placement = environment.assignment().get().getAssignment().target();
    // Without an assignment, every extent would count as another reader's.
    if (now - earliestPlanNanos < 0 || placement.topology().getMemberCount() == 0) {
      return;
    }
    if (now - periodicPlanNanos >= 0) {
      periodicPlanNanos = now + PLAN_INTERVAL.toNanos();
      reloadCounts.clear();
    } else if (placement.equals(plannedPlacement) && !files.isLockLost()) {
      return;
    }
    plannedPlacement = null;
    files.refreshDirectory();
    long startNanos = nanoClock.getAsLong();
    try {
      if (files.isWritable()) {
        plan.rankCatalog();
        plannedPlacement = placement;
      }
    } catch (RoostException _) {
      // The catalog is not fresh, so the files stay until the next attempt.
    }
    long pauseNanos =
        Math.clamp(
            PLAN_TIME_DIVISOR * (nanoClock.getAsLong() - startNanos),
            MIN_PLAN_INTERVAL.toNanos(),
            MAX_PLAN_INTERVAL.toNanos());
    earliestPlanNanos = startNanos + pauseNanos;
    // The limit may be lower than before a restart, or the file system may have filled up.
    plan.invalidateEvictionOrder();
    var _ = plan.freeSpace(0, 0, Float.POSITIVE_INFINITY);
  }

  private boolean canStartRead() {
    return files.isWritable()
        && nanoClock.getAsLong() - budgetNanos >= 0
        && pendingReads.size() < MAX_PENDING_READS
        && pendingReads.stream().mapToInt(PendingRead::getWeight).sum() < MAX_PENDING_BYTES;
  }

  /** Drops the share until the next plan if its next extent does not fit. */
  private void startRead(VersionShare share) {
    RangeRequest request = share.takeNextRequest();
    int diskBytes = overlapsExtent(request) ? 0 : Extent.getDiskBytes(request.getLength());
    long reservedBytes = pendingReads.stream().mapToLong(PendingRead::diskBytes).sum();
    if (diskBytes > 0
        && !plan.freeSpace(reservedBytes + diskBytes, pendingReads.size() + 1, share.rank)) {
      return;
    }
    long now = nanoClock.getAsLong();
    budgetNanos =
        now - Math.min(now - budgetNanos, MAX_BURST.toNanos()) + (long) (diskBytes * nanosPerByte);
    CompletableFuture<FetchedRange> result = source.readRange(request);
    pendingReads.add(new PendingRead(share, request, diskBytes, result));
    var _ = result.whenComplete((_, _) -> wakeUps.release());
    plan.resumeShare(share);
  }

  private void finishRead(PendingRead read) {
    RangeRequest request = read.request;
    try (FetchedRange range = read.result.join()) {
      if (read.diskBytes > 0
          && !overlapsExtent(request)
          && plan.freeSpace(read.diskBytes, 1, read.share.rank)
          && files.isWritable()) {
        // A source verifies only the directory of a whole object.
        request.verifyBytes(range.getBytes());
        var extent = new Extent(request.version(), request.getOffset(), request.getLength());
        extent.rank = read.share.rank;
        if (files.writeExtent(extent, range.getBytes())) {
          writtenBytes.add(read.diskBytes);
        }
      }
      if (request instanceof DirectoryRequest directory && !directory.includesPages()) {
        read.share.setDirectory(directory.parseDirectory(range.getBytes()), files.index);
        plan.resumeShare(read.share);
      }
    } catch (CompletionException | CorruptDataException _) {
      // The source reports its own failures, and the next plan finds the missing bytes.
    }
  }

  private boolean overlapsExtent(RangeRequest request) {
    return files.index.findOverlap(request.version(), request.getOffset(), request.getLength())
        != null;
  }
}
