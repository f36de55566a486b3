package io.roost.query.check;

import static io.roost.protocol.Expression.UNKNOWN;

import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.check.PeerRouter.Peer;
import io.roost.query.version.ResolvedVersions;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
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
 * until the last request has ended, because requests retain it.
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

  /** A local look-up of more rows than this is one batch load, not one load per row. */
  private static final int MAX_SINGLE_LOAD_COUNT = 16;

  /** A batch load takes one request of the window per this many stored bytes, up to half of it. */
  private static final int BATCH_BYTES_PER_REQUEST = 32 << 10;

  /** A row of a batch with fewer unknown cells than this is evaluated after every reply. */
  private static final int EAGER_CELL_COUNT = 8;

  private static final int BASE_BYTES = 700;
  private static final int REQUEST_BYTES = 400;
  private static final int ROUTED_ID_BYTES = 16;

  /** The rows of one segment that go to the same peer, or to the local cache if that is null. */
  private static final class Lookup {
    final int segmentIndex;
    final @Nullable Peer peer;
    int[] rows = new int[1];
    int rowCount;
    int nextRowIndex;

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
  private final PeerRouter router;
  private final Expression expression;
  private final ResolvedVersions versions;
  private final int[] ids;
  private final byte[] values;
  private final int segmentCount;
  private final CompletableFuture<CheckResult> result = new CompletableFuture<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  private final boolean[] members;
  private final boolean[] isDecided;
  private final BitSet relevantCells;
  private final int[] unknownCellCounts;
  private final Queue<Lookup> lookups = new ArrayDeque<>(2);
  private int undecidedCount;
  private int nextSegmentIndex;
  private int routedIdCount;
  private int requestsInFlight;
  private long reservedBytes;
  private boolean isForwarded;
  private @Nullable RoostException failure;

  /** Creates a check that owns {@code ids} and {@code values}, the cells known so far. */
  PendingCheck(
      CheckEngine engine,
      PeerRouter router,
      Expression expression,
      ResolvedVersions versions,
      int[] ids,
      byte[] values) {
    this.engine = engine;
    this.router = router;
    this.expression = expression;
    this.versions = versions;
    this.ids = ids;
    this.values = values;
    this.segmentCount = versions.getSegmentCount();
    this.members = new boolean[ids.length];
    this.isDecided = new boolean[ids.length];
    this.relevantCells = new BitSet(values.length);
    this.unknownCellCounts = new int[ids.length];
    this.undecidedCount = ids.length;
    this.reservedBytes = estimateBytes(expression, ids.length);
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
    return result;
  }

  private void runSerially(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() != 0) {
      return;
    }
    if (values.length > CheckEngine.MAX_INLINE_PROBE_COUNT) {
      engine.batchExecutor.execute(this::runTasks);
    } else {
      runTasks();
    }
  }

  private void runTasks() {
    do {
      Runnable task = tasks.remove();
      try {
        task.run();
        if (!result.isDone()) {
          advance();
        }
      } catch (RuntimeException | OutOfMemoryError unexpected) {
        result.completeExceptionally(unexpected);
      }
      if (requestsInFlight == 0) {
        engine.releaseBytes(reservedBytes);
        reservedBytes = 0;
      }
    } while (taskCount.decrementAndGet() != 0);
  }

  private void probeCache() {
    byte[] rowValues = new byte[segmentCount];
    boolean[] isRelevant = new boolean[segmentCount];
    for (int row = 0; row < ids.length; row++) {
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
        }
      }
    }
    if (values.length > MAX_ROUTED_ID_COUNT) {
      routeFirstCells();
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
      } else if (lookup.rowCount > MAX_SINGLE_LOAD_COUNT) {
        loadRows(lookups.remove());
      } else if (lookup.nextRowIndex < lookup.rowCount) {
        loadCell(lookup.rows[lookup.nextRowIndex++], lookup.segmentIndex);
      } else {
        routedIdCount -= lookups.remove().rowCount;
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
                    nextRouter, versions.selectSegment(lookup.segmentIndex), peerIds)),
        answers -> {
          routedIdCount -= lookup.rowCount;
          for (int i = 0; i < lookup.rowCount; i++) {
            setCell(lookup.rows[i], lookup.segmentIndex, toValue(answers[i]));
          }
        },
        error -> failure = error);
  }

  private void loadCell(int row, int segmentIndex) {
    if (!needsLoad(row, segmentIndex) || !admitMiss()) {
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
        if (!admitMiss()) {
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

  /**
   * Returns whether a load may start. A refusal takes effect like a failed request, once the window
   * is filled, so that the other operands can decide the check whatever their order.
   */
  private boolean admitMiss() {
    RoostException refusal = engine.findMissRefusal(reservedBytes);
    if (refusal != null) {
      registerReplyCallback(
          1, CompletableFuture.failedFuture(refusal), _ -> {}, error -> failure = error);
    }
    return refusal == null;
  }

  private <T> void registerReplyCallback(
      int requestCount,
      CompletableFuture<T> reply,
      Consumer<T> onSuccess,
      Consumer<RoostException> onFailure) {
    requestsInFlight += requestCount;
    var _ =
        reply.handle((value, error) -> {
          runSerially(() -> {
            requestsInFlight -= requestCount;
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
