package io.roost.reader.peer;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import io.roost.storage.SegmentVersion;
import java.util.List;

/** A call that accepts only a reply from the same objects as this reader's query. */
abstract class PeerCall<T> extends HedgedCall<Reply<T>, T> {
  private final Peers peers;
  private final List<SegmentVersion> versions;

  PeerCall(
      Peers peers,
      RequestContext context,
      List<SegmentVersion> versions,
      Request<Reply<T>> request,
      Fallback<T> fallback) {
    super(peers.context, request, context, fallback);
    this.peers = peers;
    this.versions = versions;
  }

  /**
   * If this reader is stalled too, the store is slow for all, and a hedge would only add a read.
   */
  @Override
  protected final boolean shouldLeaveStalledReader() {
    return super.shouldLeaveStalledReader() && !peers.isStoreStalled.getAsBoolean();
  }

  @Override
  protected final T convertReply(Reply<T> reply, Endpoint source, int epoch) {
    for (int i = 0; i < versions.size(); i++) {
      reply.checkTag(i, versions.get(i).segment(), versions.get(i).nonce());
    }
    return reply.getValue();
  }
}
