package io.roost.query.check;

import static io.roost.protocol.Expression.UNKNOWN;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.check.PeerRouter.Peer;
import io.roost.query.version.ResolvedVersions;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A check of one or more ids that waits for peers or the store.
 *
 * <p>{@code values} has one row per id and one column per segment. After the local probes, every
 * unknown cell that can still affect its row is requested from a replica or loaded, in parallel
 * within a window. The check completes as soon as every row is decided, even with requests in
 * flight, and fails only if a failed request leaves a row undecided. Its memory reservation lasts
 * until the last request has ended, because requests retain it. A batch is admitted for all its
 * store reads before it sends any request, so a refusal wastes none. For the same reason a large
 * batch sends a part again if a peer refuses it.
 *
 * <p>All state is confined to tasks that {@link #runSerially} runs one at a time, on whichever
 * thread delivered an event. No thread waits for another, and futures that are already complete do
 * not deepen the stack.
 */
final class PendingCheck {
  /** Bounds the fetches and peer requests that one large batch occupies. */
  private static final int MAX_REQUESTS_IN_FLIGHT = 256;

  /** Bounds the id arrays of peer requests: no further segment is routed beyond this. */
  private static final int MAX_ROUTED_ID_COUNT = 32_768;

  /** A batch load takes one request of the window per this many stored bytes, up to half of it. */
  private static final int BATCH_BYTES_PER_REQUEST = 32 << 10;

  /** A row of a batch with fewer unknown cells than this is evaluated after every reply. */
  private static final int EAGER_CELL_COUNT = 8;

  /** A part that is sent later could still be queued at the clients' timeout of 60 s. */
  private static final long MAX_RESEND_AGE_NANOS = TimeUnit.SECONDS.toNanos(40);

  /** Bounds the rate of requests to a peer whose queue is full. */
  private static final int MIN_RESEND_DELAY_MILLIS = 500;

  private static final int BASE_BYTES = 700;
  private static final int REQUEST_BYTES = 400;
  private static final int ROUTED_ID_BYTES = 16;

  /** The rows of one segment that go to the same peer, or to the local cache if that is null. */
  private static final class Lookup {
    final int segmentIndex;
    final @Nullable Peer peer;
    int[] rows = new int[1];
    int rowCount;

    Lookup(int segmentIndex, @Nullable Peer peer) {
      this.segmentIndex = segmentIndex;
      this.peer = peer;
    }

    void addRow(int row) {
      if (rowCount == rows.length) {
        rows = Arrays.copyOf(rows, 2 * rowCount);
      }
      rows[rowCount++] = row;
    }
  }

  private final CheckEngine engine;
  private final CheckRequest request;
  private final Reservation heap;
  private final PeerRouter router;
  private final Expression expression;
  private final ResolvedVersions versions;
  private final int[] ids;
  private final byte[] values;
  private final int segmentCount;
  private final long startNanos;
  private final CompletableFuture<CheckResult> result = new CompletableFuture<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  private final boolean[] members;
  private final boolean[] isDecided;
  private final BitSet relevantCells;
  private final int[] unknownCellCounts;
  private final Queue<Lookup> lookups = new ArrayDeque<>(2);
  private final Set<CompletableFuture<?>> pendingReplies =
      Collections.newSetFromMap(new IdentityHashMap<>(2));

  /** A batch's estimated store reads on this reader, by segment index. */
  private final int[] readCounts;

  private @Nullable Reservation reads;
  private int probedRowCount;
  private int undecidedCount;
  private int nextSegmentIndex;
  private int routedIdCount;
  private int requestsInFlight;

  private boolean isForwarded;
  private @Nullable RoostException failure;

  /** Creates a check that owns {@code heap} and {@code knownValues}, the cells known so far. */
  PendingCheck(
      CheckEngine engine, CheckRequest request, Reservation heap, byte @Nullable [] knownValues) {
    this.engine = engine;
    this.request = request;
    this.heap = heap;
    this.router = request.router();
    this.expression = request.expression();
    this.versions = request.versions();
    this.ids = request.ids();
    this.values = knownValues != null ? knownValues : new byte[request.getCellCount()];
    if (knownValues == null) {
      Arrays.fill(values, UNKNOWN);
    }
    this.segmentCount = versions.getSegmentCount();
    this.startNanos = engine.resolver.getTimeSource().nanoTime();
    this.members = new boolean[ids.length];
    this.isDecided = new boolean[ids.length];
    this.relevantCells = new BitSet(values.length);
    this.unknownCellCounts = new int[ids.length];
    this.undecidedCount = ids.length;
    this.readCounts = new int[segmentCount];
  }

  /** Returns an upper estimate of the heap that a check retains while it waits. */
  static long estimateBytes(Expression expression, int idCount) {
    long cellCount = (long) idCount * expression.getSegmentCount();
    return BASE_BYTES
        + 10L * idCount
        + expression.getText().length()
        + cellCount * 9 / 8
        + REQUEST_BYTES * Math.min(cellCount, MAX_REQUESTS_IN_FLIGHT)
        + ROUTED_ID_BYTES * Math.min(cellCount, MAX_ROUTED_ID_COUNT + idCount);
  }

  static byte toValue(boolean isMember) {
    return isMember ? Expression.TRUE : Expression.FALSE;
  }

  CompletableFuture<CheckResult> start() {
    runSerially(this::probeCache);
    Cancellation.onCancel(result, () -> runSerially(this::cancelRequests));
    return result;
  }

  private void runSerially(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() != 0) {
      return;
    }
    if (values.length > CheckEngine.MAX_INLINE_PROBE_COUNT) {
      engine.batchExecutor.execute(this::runTimeSlice);
      return;
    }
    do {
      runNextTask();
    } while (taskCount.decrementAndGet() != 0);
  }

  /** Runs one task, so that other batches and the event loops wait for no more than that. */
  @SuppressWarnings("ThreadPriorityCheck") // Affects latency only, never correctness.
  private void runTimeSlice() {
    runNextTask();
    if (taskCount.decrementAndGet() != 0) {
      Thread.yield();
      engine.batchExecutor.execute(this::runTimeSlice);
    }
  }

  private void runNextTask() {
    try {
      tasks.remove().run();
      if (!result.isDone() && probedRowCount == ids.length) {
        advance();
      }
    } catch (RuntimeException | OutOfMemoryError unexpected) {
      result.completeExceptionally(unexpected);
    }
    if (result.isDone() && requestsInFlight == 0) {
      heap.close();
      if (reads != null) {
        reads.close();
      }
    }
  }

  private void cancelRequests() {
    pendingReplies.forEach(reply -> reply.cancel(false));
  }

  /** Probes the next rows, up to {@link CheckEngine#MAX_INLINE_PROBE_COUNT} cells. */
  private void probeCache() {
    if (result.isDone()) {
      return;
    }
    int endRow =
        Math.min(ids.length, probedRowCount + CheckEngine.MAX_INLINE_PROBE_COUNT / segmentCount);
    byte[] rowValues = new byte[segmentCount];
    boolean[] isRelevant = new boolean[segmentCount];
    for (int row = probedRowCount; row < endRow; row++) {
      int offset = row * segmentCount;
      for (int i = 0; i < segmentCount; i++) {
        if (values[offset + i] == UNKNOWN) {
          values[offset + i] = engine.cache.probe(versions.getVersion(i), ids[row]);
        }
      }
      evaluateRow(row);
      if (!isDecided[row]) {
        System.arraycopy(values, offset, rowValues, 0, segmentCount);
        expression.markRelevantSegments(rowValues, isRelevant);
        for (int i = 0; i < segmentCount; i++) {
          relevantCells.set(offset + i, isRelevant[i]);
          unknownCellCounts[row] += isRelevant[i] ? 1 : 0;
          readCounts[i] += isRelevant[i] && request.isBatch() && addsStoreRead(row, i) ? 1 : 0;
        }
      }
    }
    probedRowCount = endRow;
    if (endRow < ids.length) {
      runSerially(this::probeCache);
    } else if (undecidedCount > 0 && request.isBatch()) {
      requestReadAdmission();
      if (values.length > MAX_ROUTED_ID_COUNT) {
        routeFirstCells();
      }
    }
  }

  /** Estimates whether a missing cell needs a read that the preceding rows do not. */
  private boolean addsStoreRead(int row, int segmentIndex) {
    SegmentVersion version = versions.getVersion(segmentIndex);
    return readCounts[segmentIndex] <= version.object().length() / BATCH_BYTES_PER_REQUEST
        && (readCounts[segmentIndex] == 0 || ids[row] >>> 16 != ids[row - 1] >>> 16)
        && router.findPeer(version, ids[row]) == null;
  }

  /** The wait for admission takes the whole window, so that no request starts before it ends. */
  private void requestReadAdmission() {
    int readCount = Arrays.stream(readCounts).sum();
    if (readCount > 0) {
      registerReplyCallback(
          MAX_REQUESTS_IN_FLIGHT,
          engine.admission.admitBatchReads(
              request.client(),
              readCount,
              estimateBytes(expression, ids.length),
              request.isContinuation()),
          reservation -> reads = reservation,
          error -> failure = error);
    }
  }

  /**
   * Routes one cell of every segment ahead of the rest. A large batch routes few segments at a
   * time, and would otherwise wait for their directories and small objects in sequence.
   */
  private void routeFirstCells() {
    for (int segmentIndex = 0; segmentIndex < segmentCount; segmentIndex++) {
      for (int row = 0; row < ids.length; row++) {
        if (relevantCells.get(row * segmentCount + segmentIndex)) {
          routeCells(segmentIndex, row + 1);
          break;
        }
      }
    }
  }

  /** Fills the window, then completes the result if nothing more can change it. */
  private void advance() {
    while (undecidedCount > 0 && failure == null && requestsInFlight < MAX_REQUESTS_IN_FLIGHT) {
      Lookup lookup = lookups.peek();
      if (lookup == null) {
        if (nextSegmentIndex == segmentCount || routedIdCount >= MAX_ROUTED_ID_COUNT) {
          break;
        }
        routeCells(nextSegmentIndex++, ids.length);
      } else if (lookup.peer != null) {
        askPeer(lookup.peer, lookups.remove());
      } else if (request.isBatch()) {
        loadRows(lookups.remove());
      } else {
        routedIdCount--;
        loadCell(0, lookups.remove().segmentIndex);
      }
    }
    if (undecidedCount == 0) {
      engine.resolver.checkStoreReachable();
      result.complete(new CheckResult(versions, members));
    } else if (requestsInFlight == 0) {
      result.completeExceptionally(
          failure != null
              ? failure
              : new IllegalStateException(undecidedCount + " ids remain undecided"));
    }
  }

  /** Queues one segment's relevant cells below {@code endRow}, grouped by reader. */
  private void routeCells(int segmentIndex, int endRow) {
    Map<@Nullable Peer, Lookup> lookupByPeer = HashMap.newHashMap(1);
    for (int row = 0; row < endRow; row++) {
      if (isDecided[row] || !relevantCells.get(row * segmentCount + segmentIndex)) {
        continue;
      }
      relevantCells.clear(row * segmentCount + segmentIndex);
      Peer peer = router.findPeer(versions.getVersion(segmentIndex), ids[row]);
      Lookup lookup = lookupByPeer.get(peer);
      if (lookup == null) {
        lookup = new Lookup(segmentIndex, peer);
        lookupByPeer.put(peer, lookup);
        lookups.add(lookup);
      }
      lookup.addRow(row);
      routedIdCount++;
    }
  }

  private void askPeer(Peer peer, Lookup lookup) {
    int[] peerIds = new int[lookup.rowCount];
    Arrays.setAll(peerIds, i -> ids[lookup.rows[i]]);
    engine.peerRequestCount.increment();
    if (!isForwarded) {
      isForwarded = true;
      engine.forwardedCheckCount.increment();
      engine.forwardedCounts.recordCheck(expression);
    }
    registerReplyCallback(
        1,
        peer.checkIds(
            versions.getVersion(lookup.segmentIndex),
            peerIds,
            nextRouter ->
                engine.checkSegment(
                    request.client(),
                    nextRouter,
                    versions.selectSegment(lookup.segmentIndex),
                    peerIds)),
        answers -> {
          routedIdCount -= lookup.rowCount;
          for (int i = 0; i < lookup.rowCount; i++) {
            setCell(lookup.rows[i], lookup.segmentIndex, toValue(answers[i]));
          }
        },
        error -> handlePeerFailure(lookup, error));
  }

  private void handlePeerFailure(Lookup lookup, RoostException error) {
    boolean shouldResend =
        error.getCode() == ErrorCode.OVERLOADED
            && !result.isDone()
            && !request.isContinuation()
            && values.length > AdmissionController.MAX_SMALL_BATCH_PROBE_COUNT
            && engine.resolver.getTimeSource().nanoTime() - startNanos < MAX_RESEND_AGE_NANOS;
    if (!shouldResend) {
      failure = error;
      return;
    }
    int delayMillis = Math.max(error.getRetryAfterMillis(), MIN_RESEND_DELAY_MILLIS);
    registerReplyCallback(
        1,
        new CompletableFuture<Lookup>()
            .completeOnTimeout(lookup, delayMillis, TimeUnit.MILLISECONDS),
        lookups::add,
        cancellation -> failure = cancellation);
  }

  private void loadCell(int row, int segmentIndex) {
    if (!needsLoad(row, segmentIndex) || !admitMiss(row, segmentIndex)) {
      return;
    }
    registerReplyCallback(
        1,
        engine.cache.load(versions.getVersion(segmentIndex), ids[row]),
        isMember -> setCell(row, segmentIndex, toValue(isMember)),
        error -> failure = error);
  }

  private void loadRows(Lookup lookup) {
    routedIdCount -= lookup.rowCount;
    SegmentVersion version = versions.getVersion(lookup.segmentIndex);
    long[] idRowPairs = new long[lookup.rowCount];
    int missCount = 0;
    for (int i = 0; i < lookup.rowCount; i++) {
      int row = lookup.rows[i];
      if (needsLoad(row, lookup.segmentIndex)) {
        if (applyRefusal(engine.findOutageRefusal(version, ids[row]))) {
          return;
        }
        idRowPairs[missCount++] = Integer.toUnsignedLong(ids[row]) * ids.length + row;
      }
    }
    if (missCount == 0) {
      return;
    }
    Arrays.sort(idRowPairs, 0, missCount);
    int[] rows = new int[missCount];
    Arrays.setAll(rows, i -> (int) (idRowPairs[i] % ids.length));
    int[] sortedIds = new int[missCount];
    Arrays.setAll(sortedIds, i -> ids[rows[i]]);
    int requestCount =
        Math.clamp(
            version.object().length() / BATCH_BYTES_PER_REQUEST,
            1,
            Math.min(missCount, MAX_REQUESTS_IN_FLIGHT / 2));
    routedIdCount += rows.length;
    registerReplyCallback(
        requestCount,
        engine.cache.loadAll(version, sortedIds, requestCount),
        answers -> {
          routedIdCount -= rows.length;
          for (int i = 0; i < rows.length; i++) {
            setCell(rows[i], lookup.segmentIndex, toValue(answers[i]));
          }
        },
        error -> failure = error);
  }

  /** Probes the cell again, because an earlier load may have cached its page. */
  private boolean needsLoad(int row, int segmentIndex) {
    if (isDecided[row]) {
      return false;
    }
    byte value = engine.cache.probe(versions.getVersion(segmentIndex), ids[row]);
    if (value != UNKNOWN) {
      setCell(row, segmentIndex, value);
    }
    return value == UNKNOWN;
  }

  /** Returns whether a single check's load may start. */
  private boolean admitMiss(int row, int segmentIndex) {
    return !applyRefusal(engine.findOutageRefusal(versions.getVersion(segmentIndex), ids[row]))
        && !applyRefusal(engine.admission.findMissRefusal(estimateBytes(expression, ids.length)));
  }

  /**
   * Returns whether there is a {@code refusal}. It takes effect like a failed request, once the
   * window is filled, so that the other operands can decide the check whatever their order.
   */
  private boolean applyRefusal(@Nullable RoostException refusal) {
    if (refusal != null) {
      registerReplyCallback(
          1, CompletableFuture.failedFuture(refusal), _ -> {}, error -> failure = error);
    }
    return refusal != null;
  }

  @SuppressWarnings("UndefinedEquals") // pendingReplies compares by identity.
  private <T> void registerReplyCallback(
      int requestCount,
      CompletableFuture<T> reply,
      Consumer<T> onSuccess,
      Consumer<RoostException> onFailure) {
    requestsInFlight += requestCount;
    pendingReplies.add(reply);
    var _ =
        reply.handle((value, error) -> {
          runSerially(() -> {
            requestsInFlight -= requestCount;
            pendingReplies.remove(reply);
            if (error == null) {
              onSuccess.accept(value);
            } else {
              onFailure.accept(RoostException.from(error));
            }
          });
          return true;
        });
  }

  private void setCell(int row, int segmentIndex, byte value) {
    values[row * segmentCount + segmentIndex] = value;
    // Evaluating a wide expression after every cell would be quadratic in its operand count.
    int remainingCount = --unknownCellCounts[row];
    if (ids.length == 1
        || remainingCount < EAGER_CELL_COUNT
        || Integer.bitCount(remainingCount) == 1) {
      evaluateRow(row);
    }
  }

  private void evaluateRow(int row) {
    if (isDecided[row]) {
      return;
    }
    byte value = expression.evaluate(values, row * segmentCount);
    if (value != UNKNOWN) {
      members[row] = value == Expression.TRUE;
      isDecided[row] = true;
      undecidedCount--;
    }
  }
}
