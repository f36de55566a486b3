package io.roost.query.check;

import io.roost.protocol.RequestContext;
import io.roost.storage.SegmentVersion;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the reader to ask for an id that this reader has not cached. No method may block. */
public interface PeerRouter {
  /** Loads everything on this reader. */
  PeerRouter LOCAL = (_, _) -> _ -> null;

  /** Routes the ids of one segment for one check. Not thread-safe. */
  interface SegmentRoute {
    /** Returns the best replica for the unsigned id, or null if this reader should load it. */
    @Nullable Peer findPeer(int id);
  }

  /**
   * Another reader. Instances for the same reader are equal. Its requests name exact versions, have
   * hedges and failovers, and are never forwarded again. Cancelling a future cancels its request.
   * If the peers fail, {@code retry} does the same work on this reader through another router.
   */
  interface Peer {
    /** Checks {@code ids} against one segment. */
    CompletableFuture<boolean[]> checkIds(
        RequestContext context,
        SegmentVersion version,
        int[] ids,
        Function<PeerRouter, CompletableFuture<boolean[]>> retry);

    /** Returns whether the reader is known to support {@link #checkPart}. */
    default boolean acceptsParts() {
      return false;
    }

    /** Returns the part's cells once no missing one can affect its row. */
    default CompletableFuture<long[]> checkPart(
        RequestContext context,
        CheckPart part,
        Function<PeerRouter, CompletableFuture<long[]>> retry) {
      throw new UnsupportedOperationException("acceptsParts is false");
    }
  }

  /**
   * Returns the route of one of a check's segments.
   *
   * @param chosenPeers a view of the peers that the check needs anyway, which are preferred
   */
  SegmentRoute routeSegment(SegmentVersion version, Set<Peer> chosenPeers);

  /** Returns the number of requests to peers that have failed. */
  default long getFailureCount() {
    return 0;
  }
}
