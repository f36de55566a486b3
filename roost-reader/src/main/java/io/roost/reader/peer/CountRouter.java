package io.roost.reader.peer;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import io.roost.query.scan.ScanFleet;
import io.roost.query.scan.plan.ScanQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the parts of counts to peers. */
record CountRouter(Peers peers) implements ScanFleet {
  @Override
  public LocalAssignment getAssignment() {
    return peers.assignment.get();
  }

  @Override
  public boolean isAvailable(Member peer) {
    return peers.pool.getEndpoint(peer).isResponsive();
  }

  @Override
  public Part countRanges(
      Member peer,
      ScanQuery query,
      List<IdRange> ranges,
      Supplier<CompletableFuture<long[]>> retry) {
    // The exact versions replace the constraints, whose syntax an earlier release may lack.
    String text = query.expression().formatWithConstraints(_ -> "");
    var peerQuery = Query.forPeer(text, query.getVersionNumbers());
    var request = Requests.createCount(peerQuery, ranges);
    // Callers with later deadlines may join this count, so only their cancellation ends a part.
    RequestContext context =
        query.context().withDeadline(Deadline.createUnlimited(System.nanoTime()));
    var call =
        new PeerCall<>(peers, context, query.versions(), request, _ -> retry.get()) {
          // The ranges have no common next choice, so {@code retry} partitions them again.
          @Override
          protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            return null;
          }

          // Passing the refusal on would discard the work of all other parts.
          @Override
          protected Scope getOverloadScope() {
            return Scope.ALL;
          }
        };
    call.start(peers.pool.getEndpoint(peer));
    return new Part(call, () -> call.startHedge(Scope.ALL));
  }
}
