package io.roost.reader.cluster;

import io.roost.cache.SegmentCache;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.version.VersionResolver;
import io.roost.storage.store.ObjectStore;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reader's part in the fleet. Thread-safe; only {@link #drain} blocks.
 *
 * <p>A reader answers any request in any state. While it is joining, and after it has left, it owns
 * no slots and forwards to the owners.
 */
public final class Cluster implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Cluster.class);
  private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(20);

  /** How long clients get to notice that this reader has left before it may stop listening. */
  private static final Duration DEPARTURE_DELAY = Duration.ofSeconds(1);

  /** Bounds the encoded size of the peer messages being handled. Decoding multiplies it by 4. */
  private static final int MAX_PENDING_MESSAGE_BYTES = 1 << 20;

  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Set in the incarnation of a reader that compares object ids. Release f3adcc0 never sets it. */
  private static final long OBJECT_IDS_FEATURE_BIT = 1L << 63;

  private interface InterruptibleTask {
    void run() throws InterruptedException;
  }

  private final Member self;
  private final Membership membership;
  private final MemberRegistry registry;
  private final Discovery discovery;
  private final Semaphore messageBytes = new Semaphore(MAX_PENDING_MESSAGE_BYTES);
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  /** Null until {@link #start}, because the cache is created with this cluster. */
  private volatile @Nullable SegmentCache cache;

  /**
   * Creates a cluster of one. The caller closes {@code store} and {@code pool}.
   *
   * @param self an id that survives restarts, such as the advertised address, and that address
   */
  public Cluster(Member self, ObjectStore store, ConnectionPool pool) {
    this.self =
        new Member(
            self.id(), self.address(), new SecureRandom().nextLong() | OBJECT_IDS_FEATURE_BIT);
    this.membership = new Membership(this.self, pool, this::onViewChange);
    this.registry = new MemberRegistry(store, membership.getRegistration(), System::nanoTime);
    this.discovery = new Discovery(membership, registry);
  }

  /** Starts to join in the background. Call it once, when the reader accepts connections. */
  public void start(SegmentCache cache, VersionResolver resolver) {
    this.cache = cache;
    startThread("roost-member-listing", discovery::runListings);
    startThread("roost-member-probe", discovery::runProbes);
    startThread("roost-join", () -> joinFleet(resolver));
  }

  public Member getSelf() {
    return self;
  }

  /** Returns the current owners. The list is never empty. */
  public Placement getPlacement() {
    return membership.getView().getPlacement();
  }

  public LocalAssignment getAssignment() {
    return membership.getView().assignment;
  }

  /** Returns whether every member compares object ids, which is false during an upgrade. */
  public boolean supportsObjectIds() {
    return getPlacement().getMembers().stream()
        .allMatch(member -> (member.incarnation() & OBJECT_IDS_FEATURE_BIT) != 0);
  }

  /** Returns whether this reader has taken over its slots and has not begun to drain. */
  public boolean isJoined() {
    // The state changes just before the view does.
    return membership.getState() == MemberState.ACTIVE
        && getPlacement().getMembers().contains(self);
  }

  /** Handles the payload of a peer message frame, and returns the payload of its reply. */
  public CompletableFuture<byte[]> handlePeerMessage(byte[] payload) {
    int reservedBytes = payload.length + MESSAGE_OVERHEAD_BYTES;
    if (!messageBytes.tryAcquire(reservedBytes)) {
      return CompletableFuture.failedFuture(
          new RoostException(
              ErrorCode.OVERLOADED,
              "pending peer messages exceed " + MAX_PENDING_MESSAGE_BYTES + " bytes"));
    }
    return CompletableFuture.completedFuture(payload)
        .thenApply(PeerMessage::decode)
        .thenCompose(this::verifySender)
        .thenAccept(membership::recordSender)
        .whenComplete((_, _) -> messageBytes.release(reservedBytes))
        .thenApply(_ -> membership.createMessage(PeerMessage.Type.STATUS).encode());
  }

  /**
   * Leaves the fleet and waits for clients to move. The reader must keep serving until this
   * returns, usually within seconds.
   */
  public void drain() {
    try {
      announceState(MemberState.LEFT);
      if (!getPlacement().getMembers().contains(self)) {
        Thread.sleep(DEPARTURE_DELAY);
      }
      registry.deregister();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Stops the background work. Without {@link #drain}, peers see this as a crash. */
  @Override
  public void close() {
    membership.advanceState(MemberState.LEFT);
    threads.forEach(Thread::interrupt);
  }

  private void joinFleet(VersionResolver resolver) throws InterruptedException {
    // A reader that cannot register still serves, and meets its peers after a later listing.
    awaitAll(List.of(discovery.getFirstListing()));
    while (!resolver.isReady()) {
      Thread.sleep(READINESS_POLL_INTERVAL);
    }
    announceState(MemberState.JOINING);
    announceState(MemberState.ACTIVE);
  }

  /** Tells the reachable peers and waits for them. Probes reach the others later. */
  private void announceState(MemberState state) throws InterruptedException {
    membership.advanceState(state);
    awaitAll(
        membership.listPeers().stream()
            .filter(membership::isReachable)
            .map(peer -> membership.exchangeStatus(peer, Discovery.STATUS_TIMEOUT))
            .toList());
  }

  private CompletableFuture<PeerMessage> verifySender(PeerMessage message) {
    if (membership.isRegistered(message.sender())) {
      return CompletableFuture.completedFuture(message);
    }
    if (cache == null) {
      throw new RoostException(ErrorCode.OVERLOADED, "reader " + self.address() + " is starting");
    }
    return discovery
        .findRegistration(message.sender())
        .thenApply(_ -> {
          if (!membership.isRegistered(message.sender())) {
            throw Arguments.createError(
                "found no registration " + message.sender().getKey() + " in the store");
          }
          return message;
        });
  }

  private void onViewChange() {
    SegmentCache started = cache;
    if (started != null) {
      started.setAssignment(getAssignment());
    }
  }

  private void startThread(String name, InterruptibleTask task) {
    Runnable body =
        () -> {
          try {
            task.run();
          } catch (InterruptedException _) {
            LOGGER.debug("Stopped {}", name);
          }
        };
    threads.add(Thread.ofVirtual().name(name).start(body));
  }

  /** Waits for best-effort requests, each of which has its own timeout. */
  private static void awaitAll(List<? extends CompletableFuture<?>> requests)
      throws InterruptedException {
    for (CompletableFuture<?> request : requests) {
      try {
        request.get();
      } catch (ExecutionException failure) {
        LOGGER.debug("A peer message failed", failure);
      }
    }
  }
}
