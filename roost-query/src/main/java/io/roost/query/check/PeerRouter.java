package io.roost.query.check;

import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds the reader that serves a placement slot. No method may block. */
public interface PeerRouter {
  /** Serves every slot locally. */
  PeerRouter LOCAL = _ -> null;

  /** Another reader. The same reader is the same instance. */
  interface Peer {
    /**
     * Checks {@code ids} against exactly {@code version}. The peer does not forward the request.
     */
    CompletableFuture<boolean[]> checkIds(SegmentVersion version, int[] ids);
  }

  /** Returns the first responsive choice for {@code slot}, or null if that is this reader. */
  @Nullable Peer findPeer(int slot);

  /** Returns whether this reader is assigned {@code slot}, as opposed to being a later choice. */
  default boolean ownsSlot(int slot) {
    return findPeer(slot) == null;
  }

  /** Returns the number of readers that own slots. */
  default int getReaderCount() {
    return 1;
  }

  /** As {@link #findPeer}, but skips {@code failedPeer}. */
  default @Nullable Peer findOtherPeer(int slot, Peer failedPeer) {
    return null;
  }
}
