package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;
import static java.util.stream.Collectors.toSet;

import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.Requests;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends the control plane's messages over the native protocol. */
public record PeerMessenger(ConnectionPool pool) implements FleetTransport {
  @Override
  public CompletableFuture<PlanMessage> sendReport(
      Registration peer, ReportMessage report, Assignment known) {
    return sendMessage(peer, report.encode())
        .thenApplyAsync(reply -> PlanMessage.decode(reply, known), PeerMessageHandler.EXECUTOR);
  }

  @Override
  public CompletableFuture<StatusMessage> sendProbe(Registration peer, StatusMessage ownStatus) {
    return sendMessage(peer, ownStatus.encode()).thenApply(StatusMessage::decode);
  }

  @Override
  public CompletableFuture<?> sendPing(Member peer) {
    return pool.getEndpoint(peer).send(Requests.PING, MESSAGE_TIMEOUT.dividedBy(2));
  }

  @Override
  public long getUnresponsiveNanos(Member peer) {
    return pool.getEndpoint(peer).getUnresponsiveNanos();
  }

  @Override
  public void retainConnections(Assignment assignment) {
    pool.retainEndpoints(
        Stream.of(assignment.serving(), assignment.target())
            .flatMap(placement -> placement.topology().getMembers().stream())
            .map(pool::getEndpoint)
            .collect(toSet()));
  }

  private CompletableFuture<byte[]> sendMessage(Registration peer, byte[] message) {
    return pool.getEndpoint(peer.address(), peer.incarnation())
        .send(Requests.createPeerMessage(message), MESSAGE_TIMEOUT);
  }
}
