package io.roost.query.scan;

import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.scan.plan.ScanQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The readers that a count may be spread over. No method may block. */
public interface ScanFleet {
  /**
   * The count of some ranges.
   *
   * @param counts cancelling it cancels every attempt
   * @param hedge starts another attempt, unless there is one or the retry budget is exhausted
   */
  record Part(CompletableFuture<long[]> counts, Runnable hedge) {}

  LocalAssignment getAssignment();

  /** Returns false for a peer that is known not to respond. */
  boolean isAvailable(Member peer);

  /**
   * Counts each range on {@code peer} alone.
   *
   * @param retry counts the same ranges without {@code peer}, if that fails or is hedged
   */
  Part countRanges(
      Member peer,
      ScanQuery query,
      List<IdRange> ranges,
      Supplier<CompletableFuture<long[]>> retry);
}
