package io.roost.client.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.roost.client.rpc.FleetLatency;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.ReplyWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each test is one task of the event loop, so only the test delivers frames and timeouts. */
class ResponsivenessTest {
  @AutoClose
  private final ServerSocket silentReader =
      new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("client", 1);
  private final ConnectionPool pool =
      new ConnectionPool(eventLoops, new ConnectionOptions("", null));
  private final ReaderEndpoint endpoint =
      pool.getEndpoint(
          new HostPort(
              silentReader.getInetAddress().getHostAddress(), silentReader.getLocalPort()));
  private final ReaderConnection connection =
      new ReaderConnection(
          endpoint, new ConnectionScheduler(eventLoops.next(), new FleetLatency()));
  private long startNanos;
  private long helloNanos;
  private int reportCount;

  ResponsivenessTest() throws IOException {}

  @AfterEach
  void closeConnections() {
    eventLoops.execute(connection::close);
    pool.close();
    eventLoops.shutdownGracefully(0, 0, MILLISECONDS).syncUninterruptibly();
  }

  @Test
  void anyResponseEndsTheBypassOfAReaderWhoseProbeIsStillQueued() {
    runWithPendingCheck(check -> {
      connection.checkTimeouts(getInstant(1000));
      assertThat(endpoint.isResponsive()).isFalse();

      ByteBuf refusal = Unpooled.buffer();
      new ReplyWriter(() -> 0, () -> false)
          .writeError(refusal, check.requestId, new RoostException(ErrorCode.OVERLOADED, "full"));
      connection.handleFrame(refusal.skipBytes(Frames.HEADER_LENGTH), 0);

      assertThat(endpoint.isResponsive()).isTrue();
    });
  }

  @Test
  void silentConnectionMovesOnlyItsOwnCallsAndLateWhileAnotherGetsResponses() {
    runWithPendingCheck(check -> {
      endpoint.recordResponse(getInstant(990));
      connection.checkTimeouts(getInstant(1000));
      assertThat(reportCount).isZero();

      endpoint.recordResponse(getInstant(1990));
      connection.checkTimeouts(getInstant(2000));
      assertThat(reportCount).isOne();
      assertThat(endpoint.isResponsive()).isTrue();

      connection.checkTimeouts(getInstant(3000));
      assertThat(endpoint.isResponsive()).isFalse();
    });
  }

  @Test
  void silentConnectionMovesACallBeforeAShortTimeoutWhileAnotherGetsResponses() {
    runWithPendingCheck(
        1400,
        check -> {
          for (long elapsedMillis = 50; elapsedMillis <= 1100; elapsedMillis += 50) {
            endpoint.recordResponse(getInstant(elapsedMillis - 1));
            connection.checkTimeouts(getInstant(elapsedMillis));
          }

          assertThat(reportCount).isOne();
          assertThat(endpoint.isResponsive()).isTrue();
        });
  }

  @Test
  void oneFrameHoldsBackNewChecksOnlyAfterTwoRoundTrips() {
    runWithPendingCheck(check -> {
      Query query = Query.withMinimumVersions("a").withAcknowledgement();
      connection.send(
          TestCalls.createCheck(query, 0, 1, check.deadlineNanos, () -> true), helloNanos);
      ByteBuf helloReply = Unpooled.buffer();
      new ReplyWriter(() -> 0, () -> false).writeEmpty(helloReply, 0);
      connection.recordInput();
      long roundTripNanos = System.nanoTime() - helloNanos;
      connection.handleFrame(helloReply.skipBytes(Frames.HEADER_LENGTH), 0);

      assertThat(connection.hasQueuedFrames(helloNanos)).isFalse();
      assertThat(connection.hasQueuedFrames(helloNanos + 2 * roundTripNanos + 1)).isTrue();
    });
  }

  private long getInstant(long elapsedMillis) {
    return startNanos + MILLISECONDS.toNanos(elapsedMillis);
  }

  private void runWithPendingCheck(Consumer<Call<?>> test) {
    runWithPendingCheck(600_000, test);
  }

  private void runWithPendingCheck(long timeoutMillis, Consumer<Call<?>> test) {
    eventLoops
        .submit(() -> {
          long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMillis);
          Call<?> check = TestCalls.createCheck(0, 1, deadlineNanos, () -> ++reportCount > 0);
          helloNanos = System.nanoTime();
          connection.send(check, helloNanos);
          startNanos = System.nanoTime();
          test.accept(check);
        })
        .syncUninterruptibly();
  }
}
