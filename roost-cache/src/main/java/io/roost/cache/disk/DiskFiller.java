package io.roost.cache.disk;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDeriver;
import io.roost.cache.disk.FillQueue.Candidate;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.RangeFutures;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment.Role;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs the {@link FillPlan}'s candidates in the order of their ranks, within the write rate and a
 * limit on reads in flight. One thread runs it and makes every change to the disk. Nothing waits
 * for that thread, so a disk that hangs only stops the fill.
 */
final class DiskFiller {
  /** Unused write budget accumulates for this long, so that a new version loads at full speed. */
  private static final Duration MAX_BURST = Duration.ofSeconds(2);

  /** How often the files are checked, and opened again after a failure. */
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

  /** A crash loses what was written in this time. */
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);

  /** No read starts for this long after the store or a peer has refused one. */
  private static final Duration REFUSAL_PAUSE = Duration.ofMillis(100);

  /** New versions and finished reads wait for at most this many steps. */
  private static final int MAX_STEPS_IN_A_ROW = 32;

  interface BytesConsumer {
    void acceptBytes(MemorySegment bytes) throws IOException;
  }

  /** {@code action} runs once {@code result} is done, and {@code discard} instead at a shutdown. */
  private record PendingRead(
      VersionFill fill,
      int length,
      int blockCount,
      CompletableFuture<?> result,
      Runnable action,
      Runnable discard) {}

  final BlockStore store;
  final FillPlan plan;
  final BlockWriter writer;
  final RangeReader reader;
  final PageDeriver deriver = new PageDeriver();
  final MemorySegment derivedPages =
      MemorySegment.ofArray(new byte[VersionFill.MAX_DERIVED_LENGTH + Page.MAX_LENGTH]);
  private final PageSource source;
  private final FillEnvironment environment;
  private final LongSupplier nanoClock;
  private final double nanosPerBlock;
  private final Queue<String> changedSegments = new ArrayBlockingQueue<>(4096);
  private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
  private final Semaphore wakeUps = new Semaphore(0);
  private final Semaphore changedIdBudget = new Semaphore(ChangeChain.MAX_TOTAL_ID_COUNT);
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private final Map<String, VersionFill> fillsBySegment = new HashMap<>();

  private long refreshNanos;
  private long saveNanos;

  /** The time at which the write budget covers all reads started so far. */
  private long budgetNanos;

  private volatile int backlogCount = 1;
  private volatile boolean isStopping;

  DiskFiller(
      DiskSettings settings,
      BlockStore store,
      PageSource source,
      FillEnvironment environment,
      RateTable rates,
      LongSupplier nanoClock) {
    this.store = store;
    this.source = source;
    this.environment = environment;
    this.nanoClock = nanoClock;
    plan = new FillPlan(store, environment, rates, nanoClock);
    writer = new BlockWriter(store);
    reader = new RangeReader(store);
    nanosPerBlock = 1e9 * DiskBlock.LENGTH / (double) settings.writeBytesPerSecond();
    budgetNanos = nanoClock.getAsLong();
    refreshNanos = budgetNanos;
    saveNanos = budgetNanos;
  }

  /** Thread-safe. */
  void offerChangedSegment(String segment) {
    if (!changedSegments.offer(segment)) {
      hasMissedChanges.set(true);
    }
    wakeUps.release();
  }

  /** Thread-safe. */
  int getBacklogCount() {
    return backlogCount;
  }

  /** Thread-safe. */
  void requestStop() {
    isStopping = true;
    wakeUps.release();
  }

  void runLoop() {
    try {
      while (!isStopping) {
        boolean hasMoreWork = false;
        try {
          hasMoreWork = runStep();
        } catch (RuntimeException failure) {
          store.stopWrites(failure);
        }
        if (!hasMoreWork) {
          var _ = wakeUps.tryAcquire(backlogCount == 0 ? 500 : 10, TimeUnit.MILLISECONDS);
        }
        var _ = wakeUps.drainPermits();
      }
    } catch (InterruptedException _) {
      // Nothing but the end of the process interrupts this thread.
    }
    close();
  }

  void close() {
    pendingReads.forEach(read -> read.discard.run());
    pendingReads.clear();
    store.saveIndex();
    store.closeFiles();
  }

  /** Returns whether the next step has work without waiting. */
  boolean runStep() {
    for (PendingRead read : pendingReads.stream().filter(read -> read.result.isDone()).toList()) {
      pendingReads.remove(read);
      read.fill.pendingCount--;
      read.fill.queue.addReads(-1, read.length);
      read.action.run();
      continueFill(read.fill);
    }
    maintainFiles();
    for (String segment; (segment = changedSegments.poll()) != null; ) {
      plan.considerSegment(segment, true);
    }
    if (hasMissedChanges.getAndSet(false)) {
      plan.requestSweep();
    }
    boolean hasMoreWork = store.isWritable() && plan.updatePlan();
    int stepCount = 0;
    while (stepCount < MAX_STEPS_IN_A_ROW && runBestStep()) {
      stepCount++;
    }
    backlogCount = store.isWritable() ? plan.countBacklog() + fillsBySegment.size() : 0;
    return hasMoreWork || stepCount == MAX_STEPS_IN_A_ROW;
  }

  /** Frees space for {@code length} bytes and charges the write budget, or fails the fill. */
  boolean reserveSpace(VersionFill fill, int length) {
    // A whole object's directory starts a block of its own.
    int blockCount = BlockWriter.countBlocks(length) + 1;
    int reservedCount = pendingReads.stream().mapToInt(PendingRead::blockCount).sum();
    if (!plan.space.freeBlocks(reservedCount + blockCount, fill.rank)) {
      fill.hasFailed = true;
      plan.rejectRank(fill.rank);
      plan.retireBases(fill.share);
      return false;
    }
    long now = nanoClock.getAsLong();
    long unusedNanos = Math.min(now - budgetNanos, MAX_BURST.toNanos());
    budgetNanos = now - unusedNanos + (long) (blockCount * nanosPerBlock);
    return true;
  }

  /** Passes the bytes to {@code consumer} in a later step, or fails the fill. */
  void startRead(
      VersionFill fill, RangeRequest request, boolean willWrite, BytesConsumer consumer) {
    if (willWrite && !reserveSpace(fill, request.getLength())) {
      return;
    }
    CompletableFuture<FetchedRange> result = source.readRange(request);
    addRead(
        new PendingRead(
            fill,
            request.getLength(),
            willWrite ? BlockWriter.countBlocks(request.getLength()) + 1 : 0,
            result,
            () -> finishRead(fill, result, consumer),
            () -> RangeFutures.discardResult(result)));
  }

  /** Its reads do not pass through the queue of data reads, so it counts as a long one. */
  ChangeChain startChangeRead(VersionFill fill, Consumer<Optional<VersionChange>> consumer) {
    var chain = new ChangeChain(fill.share, store.index, environment, changedIdBudget);
    var result = chain.readChange();
    Runnable action = () -> consumer.accept(result.join());
    addRead(new PendingRead(fill, VersionFill.MAX_READ_LENGTH / 4, 0, result, action, () -> {}));
    return chain;
  }

  private void addRead(PendingRead read) {
    pendingReads.add(read);
    read.fill.pendingCount++;
    read.fill.queue.addReads(1, read.length);
    var _ = read.result.whenComplete((_, _) -> wakeUps.release());
  }

  private void finishRead(
      VersionFill fill, CompletableFuture<FetchedRange> result, BytesConsumer consumer) {
    try (FetchedRange range = result.join()) {
      fill.hasFailed |= !store.isWritable();
      if (store.isWritable()) {
        consumer.acceptBytes(range.getBytes());
      }
    } catch (CompletionException | CancellationException | CorruptDataException failure) {
      // The source reports its own failures.
      fill.hasFailed = true;
      if (RoostException.from(failure).getCode().isRetryable()) {
        fill.queue.dropRank(fill.rank);
        long pauseEndNanos = nanoClock.getAsLong() + REFUSAL_PAUSE.toNanos();
        budgetNanos += Math.max(0, pauseEndNanos - budgetNanos);
      }
    } catch (IOException | RuntimeException failure) {
      failWrite(fill, failure);
    }
  }

  private void failWrite(VersionFill fill, Exception cause) {
    fill.hasFailed = true;
    fill.queue.dropRank(fill.rank);
    store.stopWrites(cause);
  }

  private void maintainFiles() {
    long now = nanoClock.getAsLong();
    if (now - refreshNanos >= 0) {
      refreshNanos = now + REFRESH_INTERVAL.toNanos();
      if (store.refreshFiles()) {
        plan.resetRanks();
      }
    }
    store.removeDamagedRuns(segment -> plan.considerSegment(segment, false));
    if (now - saveNanos >= 0) {
      saveNanos = now + SAVE_INTERVAL.toNanos();
      store.saveIndex();
    }
  }

  /** Returns false if nothing can be done now. */
  private boolean runBestStep() {
    FillQueue queue = plan.selectQueue();
    if (queue == null
        || !store.isWritable()
        || !plan.hasRanks()
        || nanoClock.getAsLong() - budgetNanos < 0) {
      return false;
    }
    Candidate candidate = queue.pollCandidate();
    if (candidate != null) {
      startFill(candidate);
      return true;
    }
    VersionFill fill = queue.readyFills.last();
    try {
      fill.runNextStep();
    } catch (IOException | RuntimeException failure) {
      failWrite(fill, failure);
    }
    continueFill(fill);
    return true;
  }

  private void startFill(Candidate candidate) {
    VersionShare share = plan.findLatestShare(candidate.segment());
    Role role =
        share == null ? Role.NONE : share.findIncompleteRole(store.index.findObject(share.id));
    if (share == null || role == Role.NONE) {
      return;
    }
    VersionFill fill = fillsBySegment.get(candidate.segment());
    if (fill == null) {
      fill = new VersionFill(this, share, role, candidate.isNewVersion());
      fillsBySegment.put(candidate.segment(), fill);
      fill.startFirstReads();
    } else {
      fill.isSuperseded |= !fill.share.id.equals(share.id) || fill.rank < share.getRank(role);
    }
    continueFill(fill);
  }

  private void continueFill(VersionFill fill) {
    String segment = fill.share.version.segment();
    if (fill.hasNextStep()) {
      fill.queue.readyFills.add(fill);
      return;
    }
    fill.queue.readyFills.remove(fill);
    if (fill.pendingCount == 0) {
      fillsBySegment.remove(segment);
      fill.releaseChange();
      if (!fill.hasFailed || fill.isSuperseded) {
        plan.considerSegment(segment, fill.isSuperseded);
      }
    }
  }
}
