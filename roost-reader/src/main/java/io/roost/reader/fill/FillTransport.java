package io.roost.reader.fill;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.PeerTransport;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.protocol.Deadline;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends FILL frames from an event loop that serves no checks.
 *
 * <p>Fills that a check waits for have their own connections, apart from the bulk transfers.
 */
final class FillTransport implements PeerTransport, AutoCloseable {
  /**
   * Above the 5 s after which the peer's own store read fails. Leaving earlier would add a read by
   * every caller to a store that is already slow. Pings detect a dead or paused peer.
   */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration CACHE_TIMEOUT = Duration.ofMillis(250);

  private static final Duration BULK_CACHE_TIMEOUT = Duration.ofMillis(600);

  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(2);

  /** 2 MiB of replies: 700 MB/s at a round trip of 3 ms, and a queue of 35 ms at 60 MB/s. */
  private static final int MAX_BULK_REQUESTS = 16;

  private final RequestWindow bulkWindow =
      new RequestWindow(MAX_BULK_REQUESTS, VirtualThreads::startThread);
  private final EventLoopGroup eventLoop = Transports.createEventLoopGroup("roost-fill-io", 1);
  private final ConnectionPool checkConnections;
  private final ConnectionPool urgentConnections;
  private final ConnectionPool bulkConnections;
  private final SlowPeerDetector slowPeers;

  /** Only the failure detection of {@code checkConnections} is used. */
  FillTransport(
      ConnectionPool checkConnections, ConnectionOptions options, SlowPeerDetector slowPeers) {
    this.slowPeers = slowPeers;
    this.checkConnections = checkConnections;
    urgentConnections = new ConnectionPool(eventLoop, options);
    bulkConnections = new ConnectionPool(eventLoop, options);
  }

  @Override
  public boolean isResponsive(Member member) {
    return !slowPeers.isBypassed(member)
        && Stream.of(checkConnections, urgentConnections, bulkConnections)
            .allMatch(pool -> pool.getEndpoint(member).isResponsive());
  }

  @Override
  public CompletableFuture<Integer> readPrefix(
      FillSource source, RangeRequest request, boolean mayLoad, MemorySegment destination) {
    var call = new FillCall(new FillRequest(request, mayLoad), destination);
    Priority priority = request.priority();
    Duration timeout =
        priority == Priority.SCAN
            ? SCAN_TIMEOUT
            : source.mayLoad()
                ? LOAD_TIMEOUT
                : priority == Priority.CHECK ? CACHE_TIMEOUT : BULK_CACHE_TIMEOUT;
    Supplier<CompletableFuture<Integer>> send =
        () -> {
          CompletableFuture<Integer> reply =
              (priority == Priority.CHECK ? urgentConnections : bulkConnections)
                  .getEndpoint(source.member())
                  .sendWhileResponsive(
                      call, RequestContext.of(Deadline.after(timeout), RequestClass.BACKGROUND));
          if (source.mayLoad() && priority != Priority.SCAN) {
            slowPeers.trackFill(source.member(), request.version(), priority, reply);
          }
          return reply.whenComplete((_, _) -> call.detachDestination());
        };
    // A request that may load spends its time waiting for the store, not on the link.
    return mayLoad || priority == Priority.CHECK
        ? send.get()
        : bulkWindow.submitRequest(priority, send);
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
