package io.roost.reader.peer;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall.Fallback;
import io.roost.client.rpc.ReplicaSelector;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import io.roost.query.check.CheckPart;
import io.roost.query.check.PeerRouter;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
  @Override
  public SegmentRoute routeSegment(SegmentVersion version, Set<Peer> chosenPeers) {
    return new Route(this, version, chosenPeers);
  }

  @Override
  public long getFailureCount() {
    return peers.context.getFailureCount();
  }

  private CheckRouter excludeEndpoints(List<Endpoint> endpoints) {
    return new CheckRouter(
        peers, Stream.concat(failedEndpoints.stream(), endpoints.stream()).toList());
  }

  /** Chooses one reader for each partition, so that a batch needs few choices and few requests. */
  private static final class Route implements SegmentRoute {
    private final CheckRouter router;
    private final SegmentPlacement segment;
    private final ReplicaSelector selector;
    private final Set<Peer> chosenPeers;
    private final IntObjectMap<Optional<Peer>> peerByPartition = new IntObjectHashMap<>(2);

    Route(CheckRouter router, SegmentVersion version, Set<Peer> chosenPeers) {
      this.router = router;
      this.chosenPeers = chosenPeers;
      segment =
          router
              .peers
              .assignment
              .get()
              .getAssignment()
              .serving()
              .locateSegment(version.segment(), version.chooseLayout());
      selector = router.peers.getSelector(segment.getTopology());
    }

    @Override
    public @Nullable Peer findPeer(int id) {
      // The low bits of all last keys are ones, so they would collide.
      int hash = Integer.reverse(getPartition(id)) >>> 16;
      Optional<Peer> peer = peerByPartition.get(hash);
      if (peer == null) {
        peer = Optional.ofNullable(choosePeer(getPartition(id) << 16));
        peerByPartition.put(hash, peer);
      }
      return peer.orElse(null);
    }

    int getPartition(int id) {
      return segment.getLastKey(id >>> 16);
    }

    @Nullable Endpoint findEndpoint(int id, Scope scope) {
      return selector.selectEndpoint(
          new SegmentPlacement[] {segment},
          getPartition(id) << 16,
          scope,
          router.failedEndpoints,
          router.peers.context.getNowNanos());
    }

    private @Nullable Peer choosePeer(int id) {
      if (selector.isActingReplica(segment, id)) {
        return null;
      }
      for (int rank = 0; !chosenPeers.isEmpty() && rank < segment.getReplicaCount(); rank++) {
        var replica = new RemoteReader(router, selector.getEndpoint(segment.getChoice(id, rank)));
        if (chosenPeers.contains(replica)
            && replica
                .endpoint
                .getFailureDetector()
                .isHealthy(router.peers.context.getNowNanos())) {
          return replica;
        }
      }
      Endpoint endpoint = findEndpoint(id, Scope.ALL);
      return endpoint == null ? null : new RemoteReader(router, endpoint);
    }
  }

  private record RemoteReader(CheckRouter router, Endpoint endpoint) implements Peer {
    /** Ids of several partitions have no common next choice, so the fallback routes them again. */
    @Override
    public CompletableFuture<boolean[]> checkIds(
        RequestContext context,
        SegmentVersion version,
        int[] ids,
        Function<PeerRouter, CompletableFuture<boolean[]>> retry) {
      Query query = Query.forPeer(version.segment(), version.version()).withAcknowledgement();
      Fallback<boolean[]> fallback =
          failed ->
              retry.apply(isOnePartition(version, ids) ? LOCAL : router.excludeEndpoints(failed));
      var request = Requests.createContains(query, ids);
      var call =
          new PeerCall<>(router.peers, context, List.of(version), request, fallback) {
            @Override
            protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
              return isOnePartition(version, ids)
                  ? createRoute(version, excluded).findEndpoint(ids[0], scope)
                  : null;
            }
          };
      call.start(endpoint);
      return call;
    }

    @Override
    public boolean acceptsParts() {
      return endpoint.acceptsParts();
    }

    /** Its operands have no common next choice either, so every further attempt is a fallback. */
    @Override
    public CompletableFuture<long[]> checkPart(
        RequestContext context,
        CheckPart part,
        Function<PeerRouter, CompletableFuture<long[]>> retry) {
      Query query =
          Query.forPeer(part.getExpression().getText(), part.getVersions().toVersionNumbers())
              .withAcknowledgement();
      var request = Requests.createContainsPart(query, part.getIds(), part.getCells());
      Fallback<long[]> fallback = failed -> retry.apply(router.excludeEndpoints(failed));
      var call =
          new PeerCall<>(router.peers, context, part.getVersions().toList(), request, fallback) {
            @Override
            protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
              return null;
            }

            @Override
            protected boolean isFallbackWithin(Scope scope, List<Endpoint> excluded) {
              return scope == Scope.ALL || hasOtherReaders(part, scope, excluded);
            }
          };
      call.start(endpoint);
      return call;
    }

    /** Returns whether every cell of {@code part} has another reader within {@code scope}. */
    private boolean hasOtherReaders(CheckPart part, Scope scope, List<Endpoint> excluded) {
      Map<Integer, Route> routes = new HashMap<>();
      Set<Integer> visitedPartitions = new HashSet<>();
      return part.allMatch((segmentIndex, id) -> {
        Route route =
            routes.computeIfAbsent(
                segmentIndex, index -> createRoute(part.getVersions().getVersion(index), excluded));
        return !visitedPartitions.add((segmentIndex << 16) | route.getPartition(id))
            || route.findEndpoint(id, scope) != null;
      });
    }

    private boolean isOnePartition(SegmentVersion version, int[] ids) {
      Route route = createRoute(version, List.of());
      return Arrays.stream(ids)
          .allMatch(id -> route.getPartition(id) == route.getPartition(ids[0]));
    }

    private Route createRoute(SegmentVersion version, List<Endpoint> excluded) {
      return new Route(router.excludeEndpoints(excluded), version, Set.of());
    }

    /** The readers of one check share a router, and a record would hash all of it for every id. */
    @Override
    public boolean equals(Object other) {
      return other instanceof RemoteReader reader && endpoint.equals(reader.endpoint);
    }

    @Override
    public int hashCode() {
      return endpoint.hashCode();
    }
  }
}
