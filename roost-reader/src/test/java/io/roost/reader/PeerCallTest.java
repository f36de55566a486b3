package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.protocol.Deadline;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.IdRange;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import io.roost.query.check.PeerRouter;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.reader.peer.Peers;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls to three members that accept connections and never answer, like stopped processes. */
@Timeout(60)
class PeerCallTest {
  private static final SegmentVersion VERSION =
      new SegmentVersion("a", 1, 0, 0, new ObjectDescriptor(328_000_000, 0, 0, 0, 1, 0, 39_999));

  private final ServerSocket pausedListener =
      new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final HostPort address = new HostPort("127.0.0.1", pausedListener.getLocalPort());
  private final List<Member> members =
      IntStream.rangeClosed(1, 3).mapToObj(i -> new Member("r" + i, address, i)).toList();
  private final Member self = new Member("joining", address, 4);
  private final LocalAssignment assignment =
      new LocalAssignment(Assignment.createDefault(members, 0), self);
  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("test", 1);
  private final ConnectionPool pool =
      new ConnectionPool(eventLoops, new ConnectionOptions("", null));
  private final Peers peers = new Peers(self, () -> assignment, pool, () -> false);

  private final RequestContext context =
      RequestContext.of(Deadline.createUnlimited(System.nanoTime()), RequestClass.CHECK);

  PeerCallTest() throws IOException {}

  @AfterEach
  void closeConnections() throws IOException {
    pool.close();
    pausedListener.close();
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void checksAnIdLocallyAfterTryingEveryChoice() {
    assertThat(awaitRetryRouter(new int[] {7})).isSameAs(PeerRouter.LOCAL);
    assertThat(members).noneMatch(peers.createScanFleet()::isAvailable);
    assertThat(peers.createCheckRouter().routeSegment(VERSION, Set.of()).findPeer(7)).isNull();
  }

  @Test
  void dividesTheIdsOfAFailedBatchAmongTheirNextChoices() {
    PeerRouter router = peers.createCheckRouter();
    PeerRouter.Peer first = router.routeSegment(VERSION, Set.of()).findPeer(0);
    int[] ids =
        IntStream.range(0, 600)
            .map(index -> index << 22)
            .filter(id -> first.equals(router.routeSegment(VERSION, Set.of()).findPeer(id)))
            .toArray();

    PeerRouter next = awaitRetryRouter(ids);

    assertThat(
            IntStream.of(ids)
                .mapToObj(id -> next.routeSegment(VERSION, Set.of()).findPeer(id))
                .distinct())
        .hasSize(2)
        .doesNotContainNull();
  }

  @Test
  void retriesThePartOfACount() {
    var query =
        new ScanQuery(
            Expression.parse("a"),
            List.of(VERSION),
            RequestContext.of(Deadline.createUnlimited(0), RequestClass.SCAN));
    var retried = CompletableFuture.completedFuture(new long[] {5});
    var part =
        peers
            .createScanFleet()
            .countRanges(members.getFirst(), query, List.of(IdRange.ALL), () -> retried);

    assertThat(part.counts().join()).containsExactly(5);
  }

  @Test
  void readerAcknowledgesOnlyTheWaitingCheckThatAsksForIt() throws IOException {
    var storeAvailability = new CompletableFuture<Boolean>();
    try (var fleet = new ReaderFleet();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), fleet.startReader().getAddress().port())) {
      fleet.storeHook =
          key -> {
            if (key.contains("/even")) {
              storeAvailability.join();
            }
          };
      Query query = Query.withMinimumVersions("even");
      var output = Unpooled.buffer();
      Frames.writeRequest(output, 0, Requests.createHello(""));
      Frames.writeRequest(output, 1, Requests.createContains(query, 2));
      Frames.writeRequest(output, 2, Requests.createContains(query.withAcknowledgement(), 2));
      output.readBytes(socket.getOutputStream(), output.readableBytes());

      InputStream input = socket.getInputStream();
      var helloHeader = Unpooled.wrappedBuffer(input.readNBytes(Frames.HEADER_LENGTH));
      input.skipNBytes(Frames.getPayloadLength(helloHeader, 0));
      var header = Unpooled.wrappedBuffer(input.readNBytes(Frames.HEADER_LENGTH));
      storeAvailability.complete(true);

      assertThat(Frames.getRequestId(header, 0)).isEqualTo(2);
      assertThat(Frames.isAcknowledgement(header, 0)).isTrue();
    }
  }

  private PeerRouter awaitRetryRouter(int[] ids) {
    var retryRouter = new CompletableFuture<PeerRouter>();
    peers
        .createCheckRouter()
        .routeSegment(VERSION, Set.of())
        .findPeer(ids[0])
        .checkIds(
            context,
            VERSION,
            ids,
            router -> {
              retryRouter.complete(router);
              return CompletableFuture.completedFuture(new boolean[ids.length]);
            })
        .join();
    return retryRouter.join();
  }
}
