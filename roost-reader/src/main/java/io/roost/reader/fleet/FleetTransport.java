package io.roost.reader.fleet;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import java.util.concurrent.CompletableFuture;

/**
 * Carries the control plane's messages. Thread-safe; no method blocks. A call fails with {@code
 * reader_unavailable} unless exactly the named process answers within the message timeout.
 */
public interface FleetTransport {
  /** Calls the peer's {@link FleetDriver#handleReport}. */
  CompletableFuture<PlanMessage> sendReport(
      Registration peer, ReportMessage report, Assignment known);

  /** Calls the peer's {@link FleetDriver#handleProbe}. */
  CompletableFuture<StatusMessage> sendProbe(Registration peer, StatusMessage ownStatus);

  CompletableFuture<?> sendPing(Member peer);

  /** Returns for how long every message and query to {@code peer} has gone unanswered, or 0. */
  long getUnresponsiveNanos(Member peer);

  /** Closes the connections to processes that {@code assignment} does not name. */
  void retainConnections(Assignment assignment);
}
