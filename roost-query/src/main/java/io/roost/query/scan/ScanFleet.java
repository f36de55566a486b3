package io.roost.query.scan;

import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.query.scan.plan.ScanQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The readers that a count may be spread over. No method may block. */
public interface ScanFleet {
  /** A fleet without peers. */
  ScanFleet LOCAL =
      new ScanFleet() {
        private final Placement placement = new Placement(List.of());

        @Override
        public Placement getPlacement() {
          return placement;
        }

        @Override
        public String getSelfId() {
          return "local";
        }

        @Override
        public boolean isAvailable(Member peer) {
          return false;
        }

        @Override
        public CompletableFuture<long[]> countRanges(
            Member peer, ScanQuery query, List<IdRange> ranges) {
          throw new IllegalArgumentException("peer " + peer.id() + " is not a member");
        }
      };

  /** Returns the current members, which exclude this reader while it joins or drains. */
  Placement getPlacement();

  /** Returns this reader's member id. */
  String getSelfId();

  /** Returns false for a peer that is known not to respond. */
  boolean isAvailable(Member peer);

  /** Counts each range on {@code peer} alone. Cancelling the future cancels the request. */
  CompletableFuture<long[]> countRanges(Member peer, ScanQuery query, List<IdRange> ranges);
}
