package io.roost.writer.service;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.ssl.SslContext;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StoreIdentity;
import io.roost.storage.VirtualThreads;
import io.roost.storage.publish.OutcomeUnknownException;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.io.ByteArrayInputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards the updates of a contended segment to one writer, its leader. Blocking and thread-safe.
 *
 * <p>Writers that take turns make an update wait for a version of each. So a writer that has waited
 * for another reads the segment's leader from the store, and names itself unless that one is ready
 * and renews its name.
 *
 * <p>The leader is only a hint. A forwarder is a proxy that retries on itself, and every copy of a
 * request has the same load id or event times. A forwarded request is never forwarded again. See
 * journal/decisions/hot-list-pipeline.md.
 */
final class UpdateRouter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(UpdateRouter.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(500);

  /** A route ends after this time without contention or a forwarded request. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  /** A leader that has not renewed the hint for this long cannot write to the store. */
  private static final Duration RENEWAL_TIMEOUT = REFRESH_INTERVAL.multipliedBy(4);

  final String writerId = UUID.randomUUID().toString();

  private final ObjectStore store;
  private final StoreIdentity storeIdentity;
  private final Publisher publisher;
  private final WriterMetrics metrics;
  private final @Nullable SslContext tls;
  private final StoreProofs proofs;
  private final Map<String, SegmentRoute> routes = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  UpdateRouter(
      ObjectStore store,
      StoreIdentity storeIdentity,
      Publisher publisher,
      WriterMetrics metrics,
      @Nullable SslContext tls) {
    this.tls = tls;
    this.proofs = new StoreProofs(store);
    this.store = store;
    this.storeIdentity = storeIdentity;
    this.publisher = publisher;
    this.metrics = metrics;
  }

  /** With {@code storeId}, the writers of a copy never read the hints of its original. */
  static String getLeaderKey(String storeId, String segment) {
    return "catalog/leaders/" + storeId + "/" + segment;
  }

  /** Serves {@code request} on its segment's leader, or with {@code localHandler}. */
  FullHttpResponse serveRequest(
      SegmentRequest request, Function<SegmentRequest, FullHttpResponse> localHandler) {
    String receiverId = request.head().headers().get(PeerWriter.WRITER_ID_HEADER);
    if (receiverId != null
        && !(receiverId.startsWith(writerId + " ")
            && proofs.verifyProof(receiverId.substring(writerId.length() + 1)))) {
      throw new RoostException(
          ErrorCode.OVERLOADED,
          PeerWriter.WRITER_ID_HEADER
              + " names another writer, or a nonce that this writer's store lacks");
    }
    if (!request.isForwardable()) {
      return localHandler.apply(request);
    }
    SegmentRoute route = routes.get(request.segment());
    PeerWriter leader = route == null ? null : route.leader;
    if (route != null && leader != null && receiverId == null) {
      route.lastUseNanos = System.nanoTime();
      return forwardRequest(leader, request, localHandler);
    }
    if (receiverId != null) {
      useRoute(request); // The leader renews the hint for its followers.
    }
    FullHttpResponse response = localHandler.apply(request);
    if (publisher.wasContendedWithin(request.segment(), IDLE_TIMEOUT)) {
      useRoute(request);
    }
    return response;
  }

  private void useRoute(SegmentRequest request) {
    SegmentRoute route = routes.get(request.segment());
    if (route != null) {
      route.lastUseNanos = System.nanoTime();
      return;
    }
    var created = new SegmentRoute(request.segment(), request.caller().getLocalAddress());
    if (routes.putIfAbsent(created.segment, created) == null) {
      VirtualThreads.startThread(created::followLeader);
    }
  }

  private FullHttpResponse forwardRequest(
      PeerWriter leader,
      SegmentRequest request,
      Function<SegmentRequest, FullHttpResponse> localHandler) {
    byte[] body = request.readBody(SegmentRequest.MAX_FORWARDED_LENGTH);
    SegmentRequest copy = request.withBody(new ByteArrayInputStream(body));
    metrics.forwardedUpdates.inc();
    try {
      return leader.forwardRequest(request, body).orElseGet(() -> localHandler.apply(copy));
    } catch (PeerWriter.UnknownOutcomeException unknown) {
      try {
        return localHandler.apply(copy);
      } catch (RuntimeException | Error thrown) {
        RoostException failure = RoostException.from(thrown);
        // A conflict is final for every attempt. After other errors the leader may still commit.
        if (failure instanceof OutcomeUnknownException || failure.getCode() == ErrorCode.CONFLICT) {
          throw failure;
        }
        throw new RoostException(
            ErrorCode.OUTCOME_UNKNOWN,
            "The update was forwarded to the writer at %s (%s), which may publish it; repeat the request. This writer's attempt failed: %s"
                .formatted(leader.endpoint.address(), unknown.getMessage(), failure.getMessage()),
            failure);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  /** One thread writes {@code leader}. */
  private final class SegmentRoute {
    private final String segment;
    private final InetSocketAddress localAddress;

    /** Null unless another writer leads, and was ready at the last refresh. */
    private volatile @Nullable PeerWriter leader;

    private volatile long lastUseNanos = System.nanoTime();

    private @Nullable String hintEtag;
    private long hintChangeNanos = System.nanoTime();

    /** Whether the last read saw a write. A disk snapshot has the original's store id and hints. */
    private boolean hasHintChanged;

    SegmentRoute(String segment, InetSocketAddress localAddress) {
      this.segment = segment;
      this.localAddress = localAddress;
    }

    void followLeader() {
      try {
        String storeId;
        while (!isClosed && isInUse() && (storeId = storeIdentity.selectId(null)) != null) {
          refreshLeader(getLeaderKey(storeId, segment));
          Thread.sleep(REFRESH_INTERVAL);
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } finally {
        setLeader(null);
        routes.remove(segment);
      }
    }

    private boolean isInUse() {
      PeerWriter current = leader;
      return (current != null && current.hasActiveRequests())
          || System.nanoTime() - lastUseNanos < IDLE_TIMEOUT.toNanos();
    }

    private void refreshLeader(String key) throws InterruptedException {
      PeerWriter current = leader;
      WriterEndpoint self = WriterEndpoint.describeSelf(writerId, localAddress, tls);
      WriterEndpoint named = current == null ? self : current.endpoint;
      try {
        named = readLeader(key).orElse(self);
      } catch (StoreException failure) {
        LOGGER.debug("Cannot read the leader of {}: {}", segment, failure.getMessage());
        hintChangeNanos = System.nanoTime();
      }
      boolean isRenewed = System.nanoTime() - hintChangeNanos < RENEWAL_TIMEOUT.toNanos();
      if (current != null
          && current.endpoint.equals(named)
          && isRenewed
          && current.checkReadiness()) {
        return;
      }
      setLeader(null);
      // A request that arrived over TLS never leaves without it.
      if (!named.writerId().equals(writerId) && named.usesTls() == self.usesTls()) {
        var peer = new PeerWriter(named, StoreProofs.createNonce());
        boolean isReady = peer.checkReadiness();
        if (isReady && hasHintChanged && proofs.storeProof(peer.storeProof)) {
          setLeader(peer);
          return;
        }
        peer.close();
        if (isReady && isRenewed) {
          return;
        }
      }
      try {
        store.put(key, self.encode(), WriteCondition.NONE);
      } catch (StoreException failure) {
        LOGGER.debug("Cannot write the leader of {}: {}", segment, failure.getMessage());
      }
    }

    /** Returns empty if the hint is missing or malformed. */
    private Optional<WriterEndpoint> readLeader(String key) {
      Optional<StoredObject> hint = store.get(key);
      String etag = hint.map(StoredObject::etag).orElse("");
      hasHintChanged = hintEtag != null && !hintEtag.equals(etag);
      hintChangeNanos = hasHintChanged ? System.nanoTime() : hintChangeNanos;
      hintEtag = etag;
      return hint.flatMap(object -> WriterEndpoint.decode(object.content()));
    }

    private void setLeader(@Nullable PeerWriter next) {
      PeerWriter previous = leader;
      leader = next;
      if (previous != null && !previous.equals(next)) {
        LOGGER.info("Stopped forwarding updates of {} to {}", segment, previous.endpoint.address());
        previous.close();
        VirtualThreads.startThread(() -> proofs.deleteProof(previous.storeProof));
      }
      if (next != null && !next.equals(previous)) {
        LOGGER.info("Forwarding updates of {} to {}", segment, next.endpoint.address());
      }
    }
  }
}
