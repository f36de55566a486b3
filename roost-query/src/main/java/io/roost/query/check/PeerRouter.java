package io.roost.query.check;

import io.roost.protocol.RequestContext;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the reader to ask for an id that this reader has not cached. No method may block. */
public interface PeerRouter {
  /** Loads everything on this reader. */
  PeerRouter LOCAL = (_, _) -> null;

  /** Another reader. Instances for the same reader are equal. */
  interface Peer {
    /**
     * Checks {@code ids} against exactly {@code version}, with hedges and failovers. The peer does
     * not forward the request. Cancelling the future cancels it.
     *
     * @param retry checks the same ids on this reader through another router, if the peers fail
     */
    CompletableFuture<boolean[]> checkIds(
        RequestContext context,
        SegmentVersion version,
        int[] ids,
        Function<PeerRouter, CompletableFuture<boolean[]>> retry);
  }

  /**
   * Returns the best replica for the unsigned {@code id}, or null if this reader should load it.
   */
  @Nullable Peer findPeer(SegmentVersion version, int id);

  /** Returns the number of requests to peers that have failed. */
  default long getFailureCount() {
    return 0;
  }
}
