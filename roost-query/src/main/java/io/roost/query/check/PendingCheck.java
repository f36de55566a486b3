package io.roost.query.check;

import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.check.PeerRouter.Peer;
import io.roost.query.check.PeerRouter.SegmentRoute;
import io.roost.query.plan.PlanNode;
import io.roost.query.version.ResolvedVersions;
import io.roost.storage.SegmentVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A probed check that waits for peers or the store.
 *
 * <p>Every missing cell that can still affect its row is required: it is loaded or requested from a
 * replica, in parallel and with one request to each peer, unless the batch is very wide. The check
 * is admitted once, before any request, so a refusal wastes none. It completes as soon as no cell
 * is required, even with requests in flight, and its cells then stop changing. It fails only if a
 * failed request leaves a required cell. Its reservation lasts until the last request has ended.
 *
 * <p>All state is confined to tasks that {@link #runSerially} runs one at a time, on whichever
 * thread delivered an event. No thread waits for another, and futures that are already complete do
 * not deepen the stack.
 */
final class PendingCheck<T> {
  /** Bounds the buffers of one wide batch's peer requests: no further one starts beyond this. */
  private static final int MAX_FORWARDED_ID_COUNT = 1 << 18;

  /** Bounds the heap of its loads, 7 bytes an id, likewise. */
  private static final int MAX_LOADING_ID_COUNT = 1 << 17;

  /** A larger part would approach the limit of a frame, and is sent one segment at a time. */
  private static final int MAX_PART_CELL_COUNT = 1 << 19;

  /**
   * No further request of such a part starts while those in flight may cause this many store reads.
   * The peer admits each separately, and would refuse those that queue behind the others.
   */
  private static final int MAX_PEER_READ_COUNT = 2048;

  private static final int BASE_BYTES = 700;
  private static final int REQUEST_BYTES = 1000;

  /** A resolved version that no other check shares. */
  private static final int VERSION_BYTES = 160;

  /** A row of a lookup, with its id and its answer. */
  private static final int ROUTED_CELL_BYTES = 8;

  private record PeerRequest(Peer peer, List<Lookup> lookups, Runnable onReply) {}

  /** A part that is sent one segment at a time. */
  private final class SplitPart {
    private final Peer peer;
    private final Iterator<Lookup> remainingLookups;
    private int pendingReadCount;

    SplitPart(Peer peer, List<Lookup> lookups) {
      this.peer = peer;
      this.remainingLookups = lookups.iterator();
    }

    void addNextRequests() {
      while (remainingLookups.hasNext() && pendingReadCount < MAX_PEER_READ_COUNT) {
        Lookup lookup = remainingLookups.next();
        SegmentVersion version = request.versions().getVersion(lookup.segmentIndex);
        int readCount = Math.min(lookup.getRowCount(), MissLoader.getPageCount(version));
        pendingReadCount += readCount;
        Runnable onReply =
            () -> {
              pendingReadCount -= readCount;
              addNextRequests();
            };
        peerRequests.add(new PeerRequest(peer, List.of(lookup), onReply));
      }
    }
  }

  private final CheckEngine engine;
  private final CheckRequest request;
  private final OperandCells cells;
  private final PlanNode plan;
  private final Function<CheckRequest, T> finisher;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger taskCount = new AtomicInteger();

  private final List<Lookup> localLookups = new ArrayList<>(1);
  private final Map<Peer, List<Lookup>> lookupsByPeer = HashMap.newHashMap(1);
  private final Queue<PeerRequest> peerRequests = new ArrayDeque<>(1);
  private final Set<CompletableFuture<?>> pendingReplies =
      Collections.newSetFromMap(new IdentityHashMap<>(2));

  private long heapBytes;
  private int pendingCount;
  private int forwardedIdCount;
  private int loadingIdCount;
  private int nextLoadIndex;
  private @Nullable Reservation reservation;
  private @Nullable RoostException failure;

  /** Creates a check whose result {@code finisher} derives from the request's final cells. */
  PendingCheck(CheckEngine engine, CheckRequest request, Function<CheckRequest, T> finisher) {
    this.engine = engine;
    this.request = request;
    this.cells = request.cells();
    this.plan = request.prepared().getPlan();
    this.finisher = finisher;
    this.heapBytes = estimateBytes(request);
  }

  /** Returns the heap that {@code request} retains apart from its lookups and its expression. */
  static long estimateBytes(CheckRequest request) {
    ResolvedVersions versions = request.versions();
    int ownVersionCount =
        request.prepared().isLastResolution(versions) ? 0 : versions.getSegmentCount();
    return estimateBytes(request.getOperandCount(), request.ids().length)
        + (long) VERSION_BYTES * ownVersionCount;
  }

  /** Returns the heap that a check retains for its ids and cells. */
  static long estimateBytes(int operandCount, int idCount) {
    return BASE_BYTES
        + (long) Integer.BYTES * idCount
        + (long) Long.BYTES * OperandCells.getLength(operandCount, idCount);
  }

  /** Returns the heap of a check with one lookup for each segment. */
  static long estimateRoutedBytes(int segmentCount, int idCount) {
    return estimateBytes(segmentCount, idCount) + (long) REQUEST_BYTES * segmentCount;
  }

  CompletableFuture<T> start() {
    runSerially(this::requestAdmission);
    Cancellation.onCancel(
        result, () -> runSerially(() -> pendingReplies.forEach(Cancellation::cancel)));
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
    if (!cells.hasRequiredCells(plan)) {
      engine.resolver.checkStoreReachable();
      result.complete(finisher.apply(request));
    } else if (pendingCount == 0) {
      result.completeExceptionally(
          failure != null ? failure : new IllegalStateException("a reply lacks required cells"));
    }
  }

  private void requestAdmission() {
    long[] required = cells.findRequiredCells(plan);
    for (int index = 0; index < request.versions().getSegmentCount(); index++) {
      routeCells(index, required);
    }
    if (!localLookups.isEmpty() || !lookupsByPeer.isEmpty()) {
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
          if (request.ids().length == 1 && !localLookups.isEmpty() && !lookupsByPeer.isEmpty()) {
            localLookups.clear();
            admitLookups();
          }
        });
  }

  /** Groups one segment's required cells by reader. */
  private void routeCells(int segmentIndex, long[] required) {
    SegmentRoute route = null;
    Map<@Nullable Peer, Lookup> lookupByPeer = HashMap.newHashMap(1);
    for (int word = 0; word < cells.getWordCount(); word++) {
      long rows = required[segmentIndex * cells.getWordCount() + word];
      heapBytes += (long) ROUTED_CELL_BYTES * Long.bitCount(rows);
      for (; rows != 0; rows &= rows - 1) {
        SegmentVersion version = request.versions().getVersion(segmentIndex);
        if (route == null) {
          route = request.router().routeSegment(version, lookupsByPeer.keySet());
        }
        int row = word * Long.SIZE + Long.numberOfTrailingZeros(rows);
        int id = request.ids()[row];
        // A standby copy on disk costs no more than the replica, which may just have died.
        boolean isOnDisk = request.ids().length == 1 && engine.misses.isOnDisk(version, id);
        Peer peer = isOnDisk ? null : route.findPeer(id);
        if (isOnDisk || (peer != null && request.ids().length == 1)) {
          engine.misses.observeIndirectMiss(version, id);
        }
        Lookup lookup = lookupByPeer.get(peer);
        if (lookup == null) {
          lookup = addLookup(segmentIndex, peer);
          lookupByPeer.put(peer, lookup);
        }
        lookup.addRow(row);
      }
    }
  }

  private Lookup addLookup(int segmentIndex, @Nullable Peer peer) {
    var lookup = new Lookup(segmentIndex);
    heapBytes += REQUEST_BYTES;
    (peer == null ? localLookups : lookupsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>(2)))
        .add(lookup);
    return lookup;
  }

  private void startRequests(Reservation granted) {
    reservation = granted;
    if (result.isDone()) {
      return;
    }
    if (!lookupsByPeer.isEmpty()) {
      engine.forwardedCheckCount.increment();
      engine.forwardedCounts.recordCheck(request.prepared().getExpression());
      lookupsByPeer.forEach(this::addPeerRequests);
      startPeerRequests();
    }
    startLoads();
  }

  private void startLoads() {
    while (nextLoadIndex < localLookups.size() && loadingIdCount < MAX_LOADING_ID_COUNT) {
      Lookup lookup = localLookups.get(nextLoadIndex++).sortRows(request.ids());
      loadingIdCount += lookup.getRowCount();
      registerAnswerCallback(
          engine.misses.loadIds(request, lookup),
          answers -> {
            lookup.setCells(cells, answers);
            loadingIdCount -= lookup.getRowCount();
            startLoads();
          });
    }
  }

  private void addPeerRequests(Peer peer, List<Lookup> lookups) {
    int maxIdCount = Math.min(request.ids().length, countRows(lookups));
    if (peer.acceptsParts() && maxIdCount * request.getOperandCount() <= MAX_PART_CELL_COUNT) {
      peerRequests.add(new PeerRequest(peer, lookups, () -> {}));
    } else {
      new SplitPart(peer, lookups).addNextRequests();
    }
  }

  private void startPeerRequests() {
    while (!peerRequests.isEmpty() && forwardedIdCount < MAX_FORWARDED_ID_COUNT) {
      PeerRequest next = peerRequests.remove();
      int idCount = Math.min(request.ids().length, countRows(next.lookups));
      forwardedIdCount += idCount;
      engine.peerRequestCount.increment();
      Runnable onReply =
          () -> {
            forwardedIdCount -= idCount;
            next.onReply.run();
            startPeerRequests();
          };
      // One segment needs neither the expression nor the versions of the others.
      if (next.lookups.size() == 1) {
        sendLookup(next.peer, next.lookups.getFirst(), onReply);
      } else {
        sendPart(next.peer, new CheckPart(request, next.lookups), onReply);
      }
    }
  }

  private void sendLookup(Peer peer, Lookup lookup, Runnable onReply) {
    int[] ids = lookup.selectIds(request.ids());
    RequestContext context = request.context();
    ResolvedVersions versions = request.versions();
    registerAnswerCallback(
        peer.checkIds(
            context,
            versions.getVersion(lookup.segmentIndex),
            ids,
            router ->
                engine.checkSegment(
                    context, router, versions.selectSegment(lookup.segmentIndex), ids)),
        answers -> {
          lookup.setCells(cells, answers);
          onReply.run();
        });
  }

  private void sendPart(Peer peer, CheckPart part, Runnable onReply) {
    registerAnswerCallback(
        peer.checkPart(
            request.context(),
            part,
            router ->
                engine.startCheck(part.createRetry(router), retry -> retry.cells().getWords())),
        replyCells -> {
          part.applyReply(replyCells);
          onReply.run();
        });
  }

  private static int countRows(List<Lookup> lookups) {
    int rowCount = 0;
    for (Lookup lookup : lookups) {
      rowCount += lookup.getRowCount();
    }
    return rowCount;
  }

  private <A> void registerAnswerCallback(CompletableFuture<A> reply, Consumer<A> onAnswer) {
    registerReplyCallback(
        reply,
        answer -> {
          if (!result.isDone()) {
            onAnswer.accept(answer);
          }
        },
        error -> failure = error);
  }

  @SuppressWarnings("UndefinedEquals") // pendingReplies compares by identity.
  private <A> void registerReplyCallback(
      CompletableFuture<A> reply, Consumer<A> onSuccess, Consumer<RoostException> onFailure) {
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
