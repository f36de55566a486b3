package io.roost.query.check;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.SegmentCache;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.load.ReadCost;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.admission.Overload;
import io.roost.query.admission.Price;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Admits the checks that must wait, and loads what they miss. Thread-safe; no method blocks. */
final class MissLoader {
  private final VersionResolver resolver;
  private final SegmentCache cache;
  private final AdmissionController admission;
  private final ExpressionCache expressions;

  MissLoader(
      VersionResolver resolver,
      SegmentCache cache,
      AdmissionController admission,
      ExpressionCache expressions) {
    this.expressions = expressions;
    this.resolver = resolver;
    this.cache = cache;
    this.admission = admission;
  }

  /**
   * Returns why an undecided single check must be refused, or null if it needs {@link #admitLoads}.
   * This costs about as much as a hit, so that a flood of misses leaves the CPU to admitted ones.
   */
  @Nullable RoostException findMissRefusal(
      RequestContext context,
      PeerRouter router,
      ResolvedVersions versions,
      int id,
      boolean isForwarded) {
    RoostException heapRefusal = findHeapRefusal(context, versions, 1, isForwarded);
    if (heapRefusal != null) {
      return heapRefusal;
    }
    RoostException refusal = admission.findMissRefusal(context, isForwarded);
    boolean readsStore = false;
    for (int i = 0; refusal != null && i < versions.getSegmentCount(); i++) {
      SegmentVersion version = versions.getVersion(i);
      ReadCost cost = cache.getReadCost(version, id);
      if (cost == ReadCost.DISK
          || (cost == ReadCost.STORE
              && router.routeSegment(version, Set.of()).findPeer(id) != null)) {
        return null;
      }
      readsStore |= cost == ReadCost.STORE;
    }
    return readsStore ? refusal : null;
  }

  /** Returns why an undecided check or batch must be refused before it is routed, or null. */
  @Nullable RoostException findHeapRefusal(
      RequestContext context, ResolvedVersions versions, int idCount, boolean isForwarded) {
    // Routing a check whose price then does not fit is wasted, so each operand counts.
    long heapBytes = PendingCheck.estimateRoutedBytes(versions.getSegmentCount(), idCount);
    return admission.findHeapRefusal(context, isForwarded, heapBytes);
  }

  boolean isOnDisk(SegmentVersion version, int id) {
    return cache.getReadCost(version, id) == ReadCost.DISK;
  }

  /** As {@link SegmentCache#observeIndirectMiss}, unless {@link #findOutageRefusal} may apply. */
  void observeIndirectMiss(SegmentVersion version, int id) {
    if (!resolver.isNearOutage()) {
      cache.observeIndirectMiss(version, id);
    }
  }

  /** Admits a request that waits for its versions or for a thread, and reads no page meanwhile. */
  CompletableFuture<Reservation> admitWait(
      RequestContext context,
      PreparedExpression prepared,
      long heapBytes,
      int probeCount,
      boolean isContinuation) {
    return admitPinned(context, prepared, new Price(heapBytes, probeCount, 0, 0, isContinuation));
  }

  private CompletableFuture<Reservation> admitPinned(
      RequestContext context, PreparedExpression prepared, Price price) {
    try {
      expressions.pinExpression(prepared, context.client());
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    return admission.admit(context, price, () -> expressions.unpinExpression(prepared));
  }

  /** Admits a probed request for the reads of all {@code lookups}, before it starts any. */
  CompletableFuture<Reservation> admitLoads(
      CheckRequest request, long heapBytes, List<Lookup> lookups) {
    int storeReadCount = 0;
    int diskReadCount = 0;
    for (Lookup lookup : lookups) {
      SegmentVersion version = request.versions().getVersion(lookup.segmentIndex);
      int maxStoreReadCount = storeReadCount + getPageCount(version);
      for (int i = 0, row = 0, previousKey = -1; i < lookup.getRowCount(); i++) {
        row = lookup.getRow(i, row);
        int id = request.ids()[row];
        ReadCost cost = id >>> 16 == previousKey ? ReadCost.NONE : cache.getReadCost(version, id);
        storeReadCount += cost == ReadCost.STORE && storeReadCount < maxStoreReadCount ? 1 : 0;
        diskReadCount += cost == ReadCost.DISK ? 1 : 0;
        previousKey = id >>> 16;
      }
    }
    return admitPinned(
        request.context(),
        request.prepared(),
        new Price(heapBytes, 0, storeReadCount, diskReadCount, request.isContinuation()));
  }

  /** Answers the ids of {@code lookup}, whose rows must be sorted, in that order. */
  CompletableFuture<boolean[]> loadIds(CheckRequest request, Lookup lookup) {
    SegmentVersion version = request.versions().getVersion(lookup.segmentIndex);
    int[] ids = lookup.selectIds(request.ids());
    RoostException refusal = findOutageRefusal(version, ids);
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    if (request.ids().length == 1) {
      CompletableFuture<Boolean> load = cache.load(version, ids[0]);
      return Cancellation.linkSource(load.thenApply(isMember -> new boolean[] {isMember}), load);
    }
    // The cache starts no further read for a load that has ended.
    long remainingNanos =
        request.context().deadline().getRemainingNanos(resolver.getTimeSource().nanoTime());
    CompletableFuture<boolean[]> load =
        cache.loadAll(version, ids).orTimeout(remainingNanos, NANOSECONDS);
    return Cancellation.linkSource(
        load.exceptionally(failure -> {
          throw failure instanceof TimeoutException
              ? Overload.createRefusal("the deadline passed before the batch's reads ended")
              : RoostException.from(failure);
        }),
        load);
  }

  static int getPageCount(SegmentVersion version) {
    return CachedVersion.isReadWhole(version)
        ? 1
        : version.object().directoryLength() / PageDirectory.ENTRY_LENGTH;
  }

  /**
   * Readers stop and resume at different instants around a store outage. One that loaded what a
   * replica then refuses would read from the store what that replica has cached.
   */
  private @Nullable RoostException findOutageRefusal(SegmentVersion version, int[] ids) {
    LocalAssignment assignment = cache.getAssignment();
    if (assignment == null || !resolver.isNearOutage()) {
      return null;
    }
    var roles = assignment.getRoles(version.segment(), version.chooseLayout());
    for (int id : ids) {
      if (roles.getRole(id >>> 16, id >>> 16) != LocalAssignment.Role.REPLICA) {
        return new RoostException(
            ErrorCode.STORE_UNAVAILABLE,
            "the readers that cache " + version.segment() + " are affected by a store outage");
      }
    }
    return null;
  }
}
