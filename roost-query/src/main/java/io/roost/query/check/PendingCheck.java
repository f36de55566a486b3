package io.roost.query.check;

import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.check.PeerRouter.Peer;
import io.roost.query.plan.PlanNode;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A probed check that waits for peers or the store.
 *
 * <p>Every missing cell that can still affect its row is requested from a replica or loaded, all in
 * parallel. The check is admitted once, before any request, so a refusal wastes none. It completes
 * as soon as every row is decided, even with requests in flight, and fails only if a failed request
 * leaves a row undecided. Its reservation lasts until the last request has ended.
 *
 * <p>All state is confined to tasks that {@link #runSerially} runs one at a time, on whichever
 * thread delivered an event. No thread waits for another, and futures that are already complete do
 * not deepen the stack.
 */
final class PendingCheck {
  /** Bounds the buffers of one wide batch's peer requests: no further one starts beyond this. */
  private static final int MAX_FORWARDED_ID_COUNT = 1 << 18;

  private static final int BASE_BYTES = 700;
  private static final int REQUEST_BYTES = 400;

  /** A row of a lookup, with its id and its answer. */
  private static final int ROUTED_CELL_BYTES = 8;

  private record PeerLookup(Peer peer, Lookup lookup) {}

  private final CheckEngine engine;
  private final CheckRequest request;
  private final OperandCells cells;
  private final PlanNode plan;
  private final long[] members;
  private final CompletableFuture<CheckResult> result = new CompletableFuture<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  private final List<Lookup> localLookups = new ArrayList<>(1);
  private final Queue<PeerLookup> peerLookups = new ArrayDeque<>(2);
  private final Set<CompletableFuture<?>> pendingReplies =
      Collections.newSetFromMap(new IdentityHashMap<>(2));

  private long heapBytes;
  private int pendingCount;
  private int forwardedIdCount;
  private @Nullable Reservation reservation;
  private @Nullable RoostException failure;

  /** Creates a check that owns {@code cells}. */
  PendingCheck(CheckEngine engine, CheckRequest request, OperandCells cells) {
    this.engine = engine;
    this.request = request;
    this.cells = cells;
    this.plan = request.prepared().getPlan();
    this.members = new long[cells.getWordCount()];
    this.heapBytes = estimateBytes(request.versions().getSegmentCount(), request.ids().length);
  }

  /** Returns the heap that a check retains apart from its lookups. */
  static long estimateBytes(int segmentCount, int idCount) {
    return BASE_BYTES
        + (long) Integer.BYTES * idCount
        + (long) Long.BYTES * OperandCells.getLength(segmentCount, idCount);
  }

  CompletableFuture<CheckResult> start() {
    runSerially(this::requestAdmission);
    Cancellation.onCancel(
        result, () -> runSerially(() -> pendingReplies.forEach(reply -> reply.cancel(false))));
    return result;
  }

  private void runSerially(Runnable task) {
    tasks.add(task);
    if (taskCount.getAndIncrement() != 0) {
      return;
    }
    do {
      try {
        tasks.remove().run();
        if (!result.isDone()) {
          completeIfFinished();
        }
      } catch (RuntimeException | OutOfMemoryError unexpected) {
        result.completeExceptionally(unexpected);
      }
      if (result.isDone() && pendingCount == 0 && reservation != null) {
        reservation.close();
      }
    } while (taskCount.decrementAndGet() != 0);
  }

  private void completeIfFinished() {
    if (cells.evaluateRows(plan, members)) {
      engine.resolver.checkStoreReachable();
      result.complete(new CheckResult(request.versions(), request.ids().length, members));
    } else if (pendingCount == 0) {
      result.completeExceptionally(
          failure != null ? failure : new IllegalStateException("ids remain undecided"));
    }
  }

  private void requestAdmission() {
    long[] required = cells.findRequiredCells(plan);
    for (int index = 0; index < request.versions().getSegmentCount(); index++) {
      routeCells(index, required);
    }
    if (!localLookups.isEmpty() || !peerLookups.isEmpty()) {
      admitLookups();
    }
  }

  private void admitLookups() {
    registerReplyCallback(
        engine.misses.admitLoads(request, heapBytes, localLookups),
        this::startRequests,
        refusal -> {
          failure = refusal;
          // A peer's cached operand may still decide a single check whose own loads are refused.
          if (request.ids().length == 1 && !localLookups.isEmpty() && !peerLookups.isEmpty()) {
            localLookups.clear();
            admitLookups();
          }
        });
  }

  /** Groups one segment's required cells by reader. */
  private void routeCells(int segmentIndex, long[] required) {
    SegmentVersion version = request.versions().getVersion(segmentIndex);
    Map<@Nullable Peer, Lookup> lookupByPeer = HashMap.newHashMap(1);
    Lookup lookup = null;
    int previousKey = -1;
    for (int word = 0; word < members.length; word++) {
      for (long rows = required[segmentIndex * members.length + word];
          rows != 0;
          rows &= rows - 1) {
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
        int id = request.ids()[row];
        if (lookup == null || id >>> 16 != previousKey) {
          previousKey = id >>> 16;
          lookup =
              lookupByPeer.computeIfAbsent(
                  request.router().findPeer(version, id), peer -> addLookup(segmentIndex, peer));
        }
        lookup.addRow(row);
        heapBytes += ROUTED_CELL_BYTES;
      }
    }
  }

  private Lookup addLookup(int segmentIndex, @Nullable Peer peer) {
    var lookup = new Lookup(segmentIndex);
    heapBytes += REQUEST_BYTES;
    if (peer == null) {
      localLookups.add(lookup);
    } else {
      peerLookups.add(new PeerLookup(peer, lookup));
    }
    return lookup;
  }

  private void startRequests(Reservation granted) {
    reservation = granted;
    if (result.isDone()) {
      return;
    }
    if (!peerLookups.isEmpty()) {
      engine.forwardedCheckCount.increment();
      engine.forwardedCounts.recordCheck(request.prepared().getExpression());
      startPeerRequests();
    }
    for (Lookup lookup : localLookups) {
      registerReplyCallback(
          engine.misses.loadIds(request, lookup),
          answers -> lookup.setCells(cells, answers),
          error -> failure = error);
    }
  }

  private void startPeerRequests() {
    while (!peerLookups.isEmpty()
        && forwardedIdCount < MAX_FORWARDED_ID_COUNT
        && !result.isDone()) {
      PeerLookup next = peerLookups.remove();
      int segmentIndex = next.lookup.segmentIndex;
      int[] ids = next.lookup.selectIds(request.ids());
      forwardedIdCount += ids.length;
      engine.peerRequestCount.increment();
      registerReplyCallback(
          next.peer.checkIds(
              request.context(),
              request.versions().getVersion(segmentIndex),
              ids,
              router ->
                  engine.checkSegment(
                      request.context(),
                      router,
                      request.versions().selectSegment(segmentIndex),
                      ids)),
          answers -> {
            forwardedIdCount -= ids.length;
            next.lookup.setCells(cells, answers);
            startPeerRequests();
          },
          error -> failure = error);
    }
  }

  @SuppressWarnings("UndefinedEquals") // pendingReplies compares by identity.
  private <T> void registerReplyCallback(
      CompletableFuture<T> reply, Consumer<T> onSuccess, Consumer<RoostException> onFailure) {
    pendingCount++;
    pendingReplies.add(reply);
    var _ =
        reply.handle((value, error) -> {
          runSerially(() -> {
            pendingCount--;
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
}
