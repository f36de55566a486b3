package io.roost.reader.peer;

import io.roost.bitmap.PageDirectory;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall.Fallback;
import io.roost.client.rpc.ReplicaSelector;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import io.roost.query.check.PeerRouter;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operands of checks to their replicas.
 *
 * @param failedEndpoints the peers that have already failed these ids
 */
record CheckRouter(Peers peers, List<Endpoint> failedEndpoints) implements PeerRouter {
  /** The duration of a part that may need more store reads is no evidence against its peer. */
  private static final int MAX_TRACKED_READ_COUNT = 64;

  @Override
  public @Nullable Peer findPeer(SegmentVersion version, int id) {
    SegmentPlacement segment = locateSegment(version);
    ReplicaSelector selector = peers.getSelector(segment.getTopology());
    if (selector.isActingReplica(segment, id)) {
      return null;
    }
    Endpoint endpoint = findEndpoint(selector, segment, id, Scope.ALL, failedEndpoints);
    return endpoint == null ? null : new RemoteReader(this, endpoint);
  }

  @Override
  public long getFailureCount() {
    return peers.context.getFailureCount();
  }

  private SegmentPlacement locateSegment(SegmentVersion version) {
    return peers
        .assignment
        .get()
        .getAssignment()
        .serving()
        .locateSegment(version.segment(), version.chooseLayout());
  }

  /** Selects by the partition and not by {@code id}, so that a batch needs few requests. */
  private @Nullable Endpoint findEndpoint(
      ReplicaSelector selector,
      SegmentPlacement segment,
      int id,
      Scope scope,
      List<Endpoint> excluded) {
    SegmentPlacement[] operands = {segment};
    int partitionId = segment.getLastKey(id >>> 16) << 16;
    return selector.selectEndpoint(
        operands, partitionId, scope, excluded, peers.context.getNowNanos());
  }

  private List<Endpoint> addFailedEndpoints(List<Endpoint> endpoints) {
    return Stream.concat(failedEndpoints.stream(), endpoints.stream()).toList();
  }

  /**
   * The ids of several partitions have no common next choice, so the fallback routes them again.
   */
  private CompletableFuture<boolean[]> startCall(
      RequestContext context,
      Endpoint endpoint,
      SegmentVersion version,
      int[] ids,
      Function<PeerRouter, CompletableFuture<boolean[]>> retry) {
    SegmentPlacement segment = locateSegment(version);
    ReplicaSelector selector = peers.getSelector(segment.getTopology());
    int lastKey = segment.getLastKey(ids[0] >>> 16);
    boolean isOnePartition =
        ids.length == 1
            || Arrays.stream(ids).allMatch(id -> segment.getLastKey(id >>> 16) == lastKey);
    Query query = Query.forPeer(version.segment(), version.version()).withAcknowledgement();
    Fallback<boolean[]> fallback =
        failed ->
            retry.apply(
                isOnePartition ? LOCAL : new CheckRouter(peers, addFailedEndpoints(failed)));
    var call =
        new PeerCall<>(
            peers, context, List.of(version), Requests.createContains(query, ids), fallback) {
          @Override
          protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            return isOnePartition
                ? findEndpoint(selector, segment, ids[0], scope, addFailedEndpoints(excluded))
                : null;
          }
        };
    call.start(endpoint);
    if (needsFewReads(version, ids)) {
      hedgeIfPeerIsSlow(call, endpoint, version);
    }
    return call;
  }

  /** Each of the id count, the page count and the chunk count bounds the part's page reads. */
  private static boolean needsFewReads(SegmentVersion version, int[] ids) {
    if (ids.length > 1000) {
      return false;
    }
    return ids.length <= MAX_TRACKED_READ_COUNT
        || version.object().directoryLength() / PageDirectory.ENTRY_LENGTH <= MAX_TRACKED_READ_COUNT
        || Arrays.stream(ids)
            .map(id -> id >>> 16)
            .distinct()
            .skip(MAX_TRACKED_READ_COUNT)
            .findAny()
            .isEmpty();
  }

  /** The first attempt stays in flight, and the retry budget bounds the cost of wrong verdicts. */
  private void hedgeIfPeerIsSlow(PeerCall<?> call, Endpoint endpoint, SegmentVersion version) {
    CompletableFuture<Boolean> reply = call.handle((_, _) -> true);
    var _ = reply.exceptionally(_ -> call.startHedge(Scope.ALL));
    peers.slowPeers.trackCheck(endpoint.getAddress(), version, reply);
  }

  private record RemoteReader(CheckRouter router, Endpoint endpoint) implements Peer {
    @Override
    public CompletableFuture<boolean[]> checkIds(
        RequestContext context,
        SegmentVersion version,
        int[] ids,
        Function<PeerRouter, CompletableFuture<boolean[]>> retry) {
      return router.startCall(context, endpoint, version, ids, retry);
    }
  }
}
