package io.roost.reader.peer;

import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.List;

/** A call that accepts only a reply from the same objects as this reader's query. */
abstract class PeerCall<T> extends HedgedCall<Reply<T>, T> {
  /** Longer than any caller waits. The failure detector ends calls to unresponsive peers. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  private final List<SegmentVersion> versions;

  PeerCall(
      Peers peers, List<SegmentVersion> versions, Request<Reply<T>> request, Fallback<T> fallback) {
    super(
        peers.context,
        request,
        RequestContext.of(
            Deadline.after(TIMEOUT),
            request.getType() == FrameType.COUNT ? RequestClass.SCAN : RequestClass.CHECK),
        fallback);
    this.versions = versions;
  }

  @Override
  protected final T convertReply(Reply<T> reply, Endpoint source, int epoch) {
    for (int i = 0; i < versions.size(); i++) {
      reply.checkTag(i, versions.get(i).segment(), versions.get(i).nonce());
    }
    return reply.getValue();
  }
}
