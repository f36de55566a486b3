package io.roost.reader.scan;

import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Requests;
import io.roost.query.scan.ScanFleet;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.reader.cluster.Cluster;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The cluster's members as a {@link ScanFleet}, reached over the native protocol. */
public record ClusterScanFleet(Cluster cluster, ConnectionPool pool) implements ScanFleet {
  @Override
  public Placement getPlacement() {
    return cluster.getPlacement();
  }

  @Override
  public String getSelfId() {
    return cluster.getSelf().id();
  }

  @Override
  public boolean isAvailable(Member peer) {
    return pool.getEndpoint(peer).isResponsive();
  }

  @Override
  public CompletableFuture<long[]> countRanges(Member peer, ScanQuery query, List<IdRange> ranges) {
    var peerQuery = Query.forPeer(query.expression().getText(), query.getVersionNumbers());
    var reply = pool.getEndpoint(peer).send(Requests.createCount(peerQuery, ranges));
    CompletableFuture<long[]> counts =
        reply.thenApply(received -> getVerifiedCounts(received, query));
    var _ = counts.whenComplete((_, _) -> reply.cancel(false));
    return counts;
  }

  private static long[] getVerifiedCounts(Reply<long[]> reply, ScanQuery query) {
    for (int index = 0; index < query.versions().size(); index++) {
      SegmentVersion version = query.versions().get(index);
      reply.checkObjectId(index, version.segment(), version.nonce());
    }
    return reply.getValue();
  }
}
