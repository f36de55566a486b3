package io.roost.reader.fill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.PeerTransport;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.client.connection.Transports;
import io.roost.client.rpc.CallContext;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.FailureDetector;
import io.roost.client.rpc.HedgedCall;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Request;
import io.roost.storage.VirtualThreads;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends FILL frames from an event loop that serves no checks.
 *
 * <p>Fills that a check waits for have their own connections, apart from the bulk transfers.
 */
final class FillTransport implements PeerTransport, AutoCloseable {
  /**
   * A peer that has not answered by then is left, if the retry budget allows it. Leaving a loader
   * earlier would add a read to a store that is slow for all readers.
   */
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);

  /** Above the 5 s after which the peer's own store read fails. */
  private static final Duration TIMEOUT = HEDGE_DELAY.multipliedBy(3);

  /** 2 MiB of replies: 700 MB/s at a round trip of 3 ms, and a queue of 35 ms at 60 MB/s. */
  private static final int MAX_BULK_REQUESTS = 16;

  private final RequestWindow bulkWindow =
      new RequestWindow(MAX_BULK_REQUESTS, VirtualThreads::startThread);
  private final EventLoopGroup eventLoop = Transports.createEventLoopGroup("roost-fill-io", 1);
  private final ConnectionPool checkConnections;
  private final ConnectionPool urgentConnections;
  private final ConnectionPool bulkConnections;
  private final Supplier<LocalAssignment> assignment;
  private final BooleanSupplier isStoreStalled;
  private final CallContext context = new CallContext((_, _) -> {}, 0);

  /** Only the failure detection of {@code checkConnections} is used. */
  FillTransport(
      ConnectionPool checkConnections,
      ConnectionOptions options,
      Supplier<LocalAssignment> assignment,
      BooleanSupplier isStoreStalled) {
    this.isStoreStalled = isStoreStalled;
    this.assignment = assignment;
    this.checkConnections = checkConnections;
    urgentConnections = new ConnectionPool(eventLoop, options);
    bulkConnections = new ConnectionPool(eventLoop, options);
  }

  @Override
  public boolean isResponsive(Member member) {
    return isStartingTogether(member)
        || Stream.of(checkConnections, urgentConnections, bulkConnections)
            .map(pool -> pool.getEndpoint(member).getFailureDetector())
            .allMatch(FailureDetector::isResponsive);
  }

  @Override
  public CompletableFuture<Integer> readPrefix(
      FillSource source, RangeRequest request, boolean mayLoad, MemorySegment destination) {
    var fill = new FillCall(new FillRequest(request, mayLoad), destination);
    // A request that may load spends its time waiting for the store, not on the link.
    return mayLoad || request.priority() == Priority.CHECK
        ? startCall(source.member(), fill)
        : bulkWindow.submitRequest(request.priority(), () -> startCall(source.member(), fill));
  }

  /** The caller knows the next source, so the call's only alternative is an empty prefix. */
  private CompletableFuture<Integer> startCall(Member peer, FillCall fill) {
    RangeRequest range = fill.request.range();
    boolean isCheck = range.priority() == Priority.CHECK;
    ReaderEndpoint endpoint = (isCheck ? urgentConnections : bulkConnections).getEndpoint(peer);
    var requestContext =
        RequestContext.of(
            Deadline.after(TIMEOUT), isCheck ? RequestClass.CHECK : RequestClass.BACKGROUND);
    // A loader that is still compiling has usually read the pages, and answers late.
    long delayNanos = (isCheck || !isStartingTogether(peer) ? 1 : 2) * HEDGE_DELAY.toNanos();
    // The attempt stays in flight while the fallback waits.
    HedgedCall.Fallback<Integer> fallback =
        fill.request.mayLoad() && isStartingTogether(peer)
            ? _ ->
                new CompletableFuture<Integer>()
                    .completeOnTimeout(0, delayNanos, TimeUnit.NANOSECONDS)
            : _ -> completedFuture(0);
    var call =
        new HedgedCall<Integer, Integer>(context, fill, requestContext, fallback) {
          @Override
          protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            return null;
          }

          @Override
          protected boolean shouldLeaveStalledReader() {
            return fill.request.mayLoad()
                && range.priority() != Priority.PREFETCH
                && !isStoreStalled.getAsBoolean();
          }

          @Override
          protected Integer convertReply(Integer length, Endpoint source, int epoch) {
            return length;
          }
        };
    call.start(endpoint);
    // A read with few expected hits may wait in the peer's queue for longer.
    if (!fill.request.mayLoad() || range.expectedHits() >= Priority.BATCH.getDefaultHits()) {
      var _ =
          call.copy()
              .orTimeout(delayNanos, TimeUnit.NANOSECONDS)
              .handle((_, failure) -> failure != null && call.startHedge(Scope.ALL));
    }
    // A peer without the store has read nothing, so leaving it adds no load and needs no token.
    return call.whenComplete((_, _) -> fill.detachDestination())
        .exceptionallyCompose(failure ->
            RoostException.from(failure).getCode() == ErrorCode.STORE_UNAVAILABLE
                ? completedFuture(0)
                : CompletableFuture.failedFuture(failure));
  }

  /** Readers that start together miss pings while they compile, and each would load for itself. */
  private boolean isStartingTogether(Member peer) {
    LocalAssignment current = assignment.get();
    return current.isCold() && current.isCold(peer);
  }

  /** Closes the connections to every other reader. */
  void retainMembers(Collection<Member> members) {
    for (ConnectionPool pool : List.of(urgentConnections, bulkConnections)) {
      pool.retainEndpoints(members.stream().map(pool::getEndpoint).collect(Collectors.toSet()));
    }
  }

  @Override
  public void close() {
    urgentConnections.close();
    bulkConnections.close();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class FillCall implements Request<Integer> {
    private final FillRequest request;
    private MemorySegment destination;

    FillCall(FillRequest request, MemorySegment destination) {
      this.request = request;
      this.destination = destination;
    }

    @Override
    public FrameType getType() {
      return FrameType.FILL;
    }

    @Override
    public void writePayload(ByteBuf output) {
      request.writeTo(output);
    }

    @Override
    public synchronized Integer readReply(ByteBuf payload) {
      int length = payload.readableBytes();
      MemorySegment.copy(
          MemorySegment.ofBuffer(payload.nioBuffer()),
          0,
          destination,
          0,
          Math.min(length, destination.byteSize()));
      payload.skipBytes(length);
      return length;
    }

    synchronized void detachDestination() {
      destination = MemorySegment.NULL;
    }
  }
}
