package io.roost.cache.peer;

import io.roost.cache.load.RangeRequest;
import io.roost.protocol.Member;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;

/** Sends requests to the {@link FillServer} of another reader. No method blocks. */
public interface PeerTransport {
  boolean isResponsive(Member member);

  /**
   * Writes an unverified prefix of the requested bytes to {@code destination} and returns its
   * length, which is 0 if {@code source} lacks the first page, or has failed and may be bypassed.
   * The future fails if the source is overloaded, or if the retry budget allows no bypass. Nothing
   * is written after it has completed, or past the end of {@code destination}.
   *
   * @param mayLoad whether this request may start store reads. Any request waits for one in flight.
   */
  CompletableFuture<Integer> readPrefix(
      FillSource source, RangeRequest request, boolean mayLoad, MemorySegment destination);
}
