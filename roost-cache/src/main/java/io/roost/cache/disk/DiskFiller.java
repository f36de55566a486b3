package io.roost.cache.disk;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDeriver;
import io.roost.cache.disk.Candidates.Candidate;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.RangeFutures;
import io.roost.protocol.ErrorCode;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link FillPlan}'s candidates in the order of their ranks, within the write rate and a
 * limit on reads in flight. One thread runs it and makes every change to the disk. Nothing waits
 * for that thread, so a disk that hangs only stops the fill.
 */
final class DiskFiller {

  /** How often the files are checked, and opened again after a failure. */
  static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);

  /** The longest wait between two steps while there is a backlog. */
  static final Duration STEP_INTERVAL = Duration.ofMillis(25);

  /** A crash loses what was written in this time. */
  private static final Duration SAVE_INTERVAL = Duration.ofMillis(500);

  /** New versions and finished reads wait for at most this many steps. */
  private static final int MAX_STEPS_IN_A_ROW = 32;

  /** About the CPU time of a check's read from the store, which the fill makes unnecessary. */
  private static final Duration MISS_COST = Duration.ofMillis(1);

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

  private record SegmentEvent(String segment, boolean isNewVersion) {}

  final BlockStore store;
  final FillPlan plan;
  final BlockWriter writer;
  final RangeReader reader;
  final WriteThrough writeThrough;
  final WriteBudget budget;
  final PageDeriver deriver = new PageDeriver();
  final MemorySegment derivedPages =
      MemorySegment.ofArray(new byte[VersionFill.MAX_DERIVED_LENGTH + Page.MAX_LENGTH]);
  private final PageSource source;
  private final FillEnvironment environment;
  private final LongSupplier nanoClock;
  private final Queue<SegmentEvent> segmentEvents = new ArrayBlockingQueue<>(4096);
  private final AtomicBoolean hasMissedChanges = new AtomicBoolean();
  private final AtomicLong missCreditNanos = new AtomicLong();
  private final Semaphore wakeUps = new Semaphore(0);
  private final Semaphore changedIdBudget = new Semaphore(ChangeChain.MAX_TOTAL_ID_COUNT);
  private final List<PendingRead> pendingReads = new ArrayList<>();
  private final Map<String, VersionFill> fillsBySegment = new HashMap<>();

  /** The blocks that {@link #pendingReads} will write. */
  private int reservedBlockCount;

  private long refreshNanos;
  private long saveNanos;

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
    plan = new FillPlan(store, environment, rates, settings.indexBytes(), nanoClock);
    writer = new BlockWriter(store);
    reader = new RangeReader(store);
    writeThrough = new WriteThrough(this, wakeUps::release);
    budget = new WriteBudget(settings.writeBytesPerSecond(), nanoClock);
    refreshNanos = nanoClock.getAsLong();
    saveNanos = refreshNanos;
  }

  /** Reports a new version, a deletion or a higher rate. Thread-safe. */
  void offerSegment(String segment, boolean isNewVersion) {
    if (!segmentEvents.offer(new SegmentEvent(segment, isNewVersion))) {
      hasMissedChanges.set(true);
    }
    wakeUps.release();
  }

  /** Reports a check that the disk could not answer. Thread-safe. */
  void recordMiss() {
    if (missCreditNanos.get() < SAVE_INTERVAL.toNanos()) {
      missCreditNanos.addAndGet(MISS_COST.toNanos());
    }
  }

  /**
   * Returns the part of a step that must be followed by a pause. The fill works without one for as
   * long as the misses take, since a pause would prolong them and so save no CPU time.
   */
  long deductMissCredit(long stepNanos) {
    long creditNanos = Math.min(stepNanos, missCreditNanos.get());
    missCreditNanos.addAndGet(-creditNanos);
    return stepNanos - creditNanos;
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

  /** {@code pauses} maps the duration of a step to the pause after it, in nanoseconds. */
  void runLoop(LongUnaryOperator pauses) {
    try {
      while (!isStopping) {
        long startNanos = nanoClock.getAsLong();
        boolean hasMoreWork = false;
        try {
          hasMoreWork = runStep();
        } catch (RuntimeException failure) {
          store.stopWrites(failure);
        }
        long pauseNanos = pauses.applyAsLong(deductMissCredit(nanoClock.getAsLong() - startNanos));
        TimeUnit.NANOSECONDS.sleep(Math.min(pauseNanos, SAVE_INTERVAL.toNanos()));
        if (!hasMoreWork) {
          var _ =
              wakeUps.tryAcquire(
                  backlogCount == 0 ? 500 : STEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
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
    writeThrough.close();
    store.saveIndex();
    store.closeFiles();
  }

  /** Returns whether the next step has work without waiting. */
  boolean runStep() {
    finishReads();
    maintainFiles();
    for (SegmentEvent event; (event = segmentEvents.poll()) != null; ) {
      plan.considerSegment(event.segment, event.isNewVersion);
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

  /** Frees space for {@code length} bytes, or fails the fill. */
  private boolean freeSpace(VersionFill fill, int length) {
    if (!tryFreeSpace(length, fill.rank)) {
      fill.hasFailed = true;
      plan.rejectRank(fill.rank);
      plan.retireBases(fill.share);
      return false;
    }
    return true;
  }

  /** As {@link #freeSpace}, and charges the write budget. */
  boolean reserveSpace(VersionFill fill, int length) {
    return freeSpace(fill, length) && tryReserveSpace(length, fill.rank);
  }

  boolean tryReserveSpace(int length, int rank) {
    if (!tryFreeSpace(length, rank)) {
      return false;
    }
    budget.chargeBlocks(countBlocks(length), rank);
    return true;
  }

  private boolean tryFreeSpace(int length, int rank) {
    return plan.space.freeBlocks(
        reservedBlockCount + writer.getBufferedCount() + countBlocks(length), rank);
  }

  /** A whole object's directory starts a block of its own. */
  private static int countBlocks(int length) {
    return BlockWriter.countBlocks(length) + 1;
  }

  boolean canWriteThrough() {
    return store.isWritable() && plan.hasRanks() && budget.allowsWriteThrough();
  }

  @Nullable VersionFill findFill(VersionShare share) {
    VersionFill fill = fillsBySegment.get(share.version.segment());
    return fill != null && fill.share.id.equals(share.id) ? fill : null;
  }

  /**
   * Passes the bytes to {@code consumer} in a later step, or fails the fill.
   *
   * @param spaceBytes the disk space to keep free meanwhile, or 0 if the bytes are not written
   */
  void startRead(VersionFill fill, RangeRequest request, int spaceBytes, BytesConsumer consumer) {
    if (spaceBytes > 0
        && !(freeSpace(fill, spaceBytes) && reserveSpace(fill, request.getLength()))) {
      return;
    }

    CompletableFuture<FetchedRange> result = source.readRange(request);
    addRead(
        new PendingRead(
            fill,
            request.getLength(),
            spaceBytes > 0 ? countBlocks(spaceBytes) : 0,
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
    reservedBlockCount += read.blockCount;
    read.fill.pendingCount++;
    read.fill.queue.addReads(1, read.length);
    var _ = read.result.whenComplete((_, _) -> wakeUps.release());
  }

  /** Writes all bytes that have arrived together. */
  private void finishReads() {
    List<PendingRead> finished = new ArrayList<>();
    pendingReads.removeIf(read -> read.result.isDone() && finished.add(read));
    for (PendingRead read : finished) {
      reservedBlockCount -= read.blockCount;
      read.fill.queue.addReads(-1, read.length);
      read.action.run();
    }
    try {
      writeThrough.writeRanges();
      writer.flushBlocks();
    } catch (IOException | RuntimeException failure) {
      store.stopWrites(failure);
      finished.forEach(read -> dropFill(read.fill));
    }
    for (PendingRead read : finished) {
      read.fill.pendingCount--;
      continueFill(read.fill);
    }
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
      ErrorCode code = RoostException.from(failure).getCode();
      fill.wasRefused = code == ErrorCode.OVERLOADED;
      if (code.isRetryable()) {
        fill.queue.dropRank(fill.wasRefused ? 0 : fill.rank);
        budget.pauseAfterRefusal();
      }
    } catch (IOException | RuntimeException failure) {
      failWrite(fill, failure);
    }
  }

  private void failWrite(VersionFill fill, Exception cause) {
    dropFill(fill);
    store.stopWrites(cause);
  }

  private static void dropFill(VersionFill fill) {
    fill.hasFailed = true;
    fill.queue.dropRank(fill.rank);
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
        || !budget.allowsRead(queue.getBestRank())) {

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
      writer.flushBlocks();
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
      if (!fill.hasFailed || fill.wasRefused || fill.isSuperseded) {
        plan.considerSegment(segment, fill.isSuperseded);
      }
    }
  }
}
