package io.roost.reader.fleet;

import static java.util.stream.Collectors.toSet;

import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends reports and probes to other readers. Thread-safe; no method blocks. */
final class PeerMessenger {
  private static final Duration MESSAGE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(1);

  private final ConnectionPool pool;
  private final Supplier<StatusMessage> ownStatus;

  PeerMessenger(ConnectionPool pool, Supplier<StatusMessage> ownStatus) {
    this.pool = pool;
    this.ownStatus = ownStatus;
  }

  CompletableFuture<byte[]> sendMessage(Registration peer, byte[] message) {
    return getEndpoint(peer).send(Requests.createPeerMessage(message), MESSAGE_TIMEOUT);
  }

  CompletableFuture<StatusMessage> exchangeStatus(Registration peer) {
    return sendMessage(peer, ownStatus.get().encode()).thenApply(StatusMessage::decode);
  }

  CompletableFuture<Boolean> sendPing(Member peer) {
    return pool.getEndpoint(peer).send(Requests.PING, PING_TIMEOUT);
  }

  /** Closes the connections to processes that {@code assignment} does not name. */
  void retainConnections(Assignment assignment) {
    pool.retainEndpoints(
        Stream.of(assignment.serving(), assignment.target())
            .flatMap(placement -> placement.topology().getMembers().stream())
            .map(pool::getEndpoint)
            .collect(toSet()));
  }

  private ReaderEndpoint getEndpoint(Registration peer) {
    return pool.getEndpoint(peer.address(), peer.incarnation());
  }
}
