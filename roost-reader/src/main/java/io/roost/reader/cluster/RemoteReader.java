package io.roost.reader.cluster;

import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import io.roost.query.check.PeerRouter;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;

/** Sends the operands of checks to one other reader. */
record RemoteReader(ReaderEndpoint endpoint) implements PeerRouter.Peer {
  @Override
  public CompletableFuture<boolean[]> checkIds(SegmentVersion version, int[] ids) {
    return endpoint
        .send(Requests.createContains(Query.forPeer(version.segment(), version.version()), ids))
        .thenApply(reply -> {
          reply.checkObjectId(0, version.segment(), version.nonce());
          return reply.getValue();
        });
  }
}
