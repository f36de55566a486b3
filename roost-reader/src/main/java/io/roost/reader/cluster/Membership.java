package io.roost.reader.cluster;

import static java.util.stream.Collectors.toSet;

import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This reader's own opinion of who is in the fleet. Thread-safe; no method blocks on I/O.
 *
 * <p>A peer is a member if it registered in the store, has said that it owns slots, and has not
 * been unresponsive for {@link #REMOVAL_TICK_COUNT} ticks. No reader judges for another, so one
 * that is cut off cannot evict healthy readers. Opinions may differ: that costs cache hits, never
 * correctness. Only registered incarnations count, and every connection names one, so a reader of
 * another bucket that reuses a member's address answers nothing.
 */
final class Membership {
  private static final Logger LOGGER = LoggerFactory.getLogger(Membership.class);

  /** Counted in ticks, so that a pause of this process does not count against its peers. */
  private static final int REMOVAL_TICK_COUNT = 10;

  private static final class PeerStatus {
    final Registration registration;
    String id = "";
    MemberState state = MemberState.JOINING;
    int unresponsiveTickCount;

    PeerStatus(Registration registration) {
      this.registration = registration;
    }

    boolean isLost() {
      return unresponsiveTickCount >= REMOVAL_TICK_COUNT;
    }
  }

  private final Member self;
  private final Registration registration;
  private final ConnectionPool pool;
  private final Runnable viewListener;

  // Written under the monitor.
  private final Map<Registration, PeerStatus> peers = new LinkedHashMap<>();
  private boolean isViewStale;
  private volatile MemberState state = MemberState.JOINING;
  private volatile FleetView view;

  Membership(Member self, ConnectionPool pool, Runnable viewListener) {
    this.self = self;
    this.registration = Registration.of(self);
    this.pool = pool;
    this.viewListener = viewListener;
    this.view = new FleetView(self, List.of(self), List.of(self), pool);
  }

  Registration getRegistration() {
    return registration;
  }

  MemberState getState() {
    return state;
  }

  FleetView getView() {
    return view;
  }

  synchronized void advanceState(MemberState newState) {
    state = state.selectLater(newState);
    isViewStale = true;
    refreshView();
  }

  synchronized boolean isRegistered(Registration peer) {
    return peers.containsKey(peer);
  }

  synchronized boolean isReachable(Registration registered) {
    PeerStatus peer = peers.get(registered);
    return peer != null && !peer.isLost();
  }

  /** Returns the registered peers that have not left. */
  synchronized List<Registration> listPeers() {
    return peers.values().stream()
        .filter(peer -> peer.state != MemberState.LEFT)
        .map(peer -> peer.registration)
        .toList();
  }

  synchronized void addRegistration(Registration registered) {
    peers.computeIfAbsent(registered, PeerStatus::new);
  }

  /** Applies a listing of the store. A peer that still answers outlives its registration. */
  synchronized void updateRegistrations(Set<Registration> registered) {
    registered.forEach(this::addRegistration);
    isViewStale |=
        peers
            .values()
            .removeIf(peer ->
                !registered.contains(peer.registration)
                    && (peer.state == MemberState.LEFT || peer.isLost()));
    refreshView();
    pool.retainEndpoints(listPeers().stream().map(this::getEndpoint).collect(toSet()));
  }

  /** Records the state of a message's sender, unless it is not registered. */
  synchronized void recordSender(PeerMessage message) {
    PeerStatus peer = peers.get(message.sender());
    if (peer != null) {
      peer.id = message.senderId();
      advancePeer(peer, message.senderState());
    }
  }

  /** Ages unresponsive peers and publishes the changes since the last tick as one view. */
  synchronized void runTick() {
    for (PeerStatus peer : peers.values()) {
      if (peer.state != MemberState.LEFT && !peer.isLost()) {
        boolean isResponsive = getEndpoint(peer.registration).isResponsive();
        peer.unresponsiveTickCount = isResponsive ? 0 : peer.unresponsiveTickCount + 1;
        isViewStale |= peer.isLost();
      }
    }
    refreshView();
  }

  /** Returns the view, after rebuilding it if the members have changed. */
  synchronized FleetView refreshView() {
    if (!isViewStale) {
      return view;
    }
    isViewStale = false;
    List<PeerStatus> owners = selectOwners();
    List<Member> members = toMembers(owners.stream(), state.ownsSlots() || owners.isEmpty());
    List<Member> nextMembers =
        toMembers(
            owners.stream().filter(peer -> peer.state == MemberState.ACTIVE),
            state == MemberState.JOINING || state == MemberState.ACTIVE);
    boolean hasSameMembers = members.equals(view.getPlacement().getMembers());
    if (!hasSameMembers) {
      LOGGER.info("The member list changed; reader count: {}", members.size());
    }
    if (!hasSameMembers || !nextMembers.equals(view.getNextPlacement().getMembers())) {
      view = new FleetView(self, members, nextMembers, pool);
      viewListener.run();
    }
    return view;
  }

  PeerMessage createMessage(PeerMessage.Type type) {
    return new PeerMessage(type, registration, self.id(), state);
  }

  /** Sends a message, and records the state that the reply carries. */
  CompletableFuture<PeerMessage> sendMessage(
      ReaderEndpoint peer, PeerMessage.Type type, Duration timeout) {
    return sendPayload(peer, createMessage(type).encode(), timeout);
  }

  CompletableFuture<PeerMessage> sendPayload(
      ReaderEndpoint peer, byte[] payload, Duration timeout) {
    return peer.send(Requests.createPeerMessage(payload), timeout)
        .thenApply(bytes -> {
          PeerMessage reply = PeerMessage.decode(bytes);
          recordSender(reply);
          return reply;
        });
  }

  /** Exchanges states with {@code peer}. A reply makes a lost peer a member again. */
  CompletableFuture<Void> exchangeStatus(Registration peer, Duration timeout) {
    return sendMessage(getEndpoint(peer), PeerMessage.Type.STATUS, timeout)
        .thenRun(() -> recordReply(peer));
  }

  ReaderEndpoint getEndpoint(Member peer) {
    return pool.getEndpoint(peer);
  }

  private ReaderEndpoint getEndpoint(Registration peer) {
    return pool.getEndpoint(peer.address(), peer.incarnation());
  }

  private synchronized void recordReply(Registration responder) {
    PeerStatus peer = peers.get(responder);
    if (peer != null) {
      isViewStale |= peer.isLost();
      peer.unresponsiveTickCount = 0;
    }
  }

  private void advancePeer(PeerStatus peer, MemberState reportedState) {
    MemberState newState = peer.state.selectLater(reportedState);
    isViewStale |= newState != peer.state;
    peer.state = newState;
  }

  /**
   * A reader that has lost most of the fleet is probably the one that is cut off. It keeps the lost
   * members, which routing skips anyway, lest its list draw every client to itself.
   */
  private List<PeerStatus> selectOwners() {
    // A restarted reader replaces its predecessor, which may not have been found lost yet.
    Map<HostPort, PeerStatus> ownerByAddress = new LinkedHashMap<>();
    for (PeerStatus peer : peers.values()) {
      if (peer.state.ownsSlots()) {
        ownerByAddress.merge(
            peer.registration.address(),
            peer,
            (earlier, later) -> later.isLost() ? earlier : later);
      }
    }
    List<PeerStatus> owners = List.copyOf(ownerByAddress.values());
    List<PeerStatus> reachable = owners.stream().filter(peer -> !peer.isLost()).toList();
    return 2 * (reachable.size() + 1) < owners.size() + 1 ? owners : reachable;
  }

  private List<Member> toMembers(Stream<PeerStatus> selectedPeers, boolean includesSelf) {
    return Stream.concat(
            selectedPeers.map(peer ->
                new Member(peer.id, peer.registration.address(), peer.registration.incarnation())),
            includesSelf ? Stream.of(self) : Stream.<Member>empty())
        .distinct()
        .sorted(
            Comparator.comparing(Member::id).thenComparing(member -> member.address().toString()))
        .toList();
  }
}
