package io.roost.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.roost.bench.report.Metric;
import io.roost.bench.stub.EchoHandler;
import io.roost.client.connection.Transports;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/** One connection to each echo server. Nothing is hedged or retried. Thread-safe. */
final class EchoClient implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 5;
  private static final int MAX_FRAMES_PER_FLUSH = 256;

  /** The default of a Java client. */
  private static final int THREADS_PER_CLIENT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  private record Totals(long requestCount, long cpuMicros) {}

  private final EventLoopGroup eventLoops;
  private final List<Channel> channels = new ArrayList<>();
  private final AtomicLong nextRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<Totals>> pendingReplies = new ConcurrentHashMap<>();

  /** Connects with as many I/O threads as {@code checkClientCount} Java clients have. */
  EchoClient(List<HostPort> servers, int checkClientCount) {
    eventLoops =
        Transports.createEventLoopGroup("bench-echo", checkClientCount * THREADS_PER_CLIENT);
    for (HostPort server : servers) {
      ChannelFuture connection =
          new Bootstrap()
              .group(eventLoops)
              .channel(Transports.getChannelClass())
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      // The Java client also sends the requests that have queued in one write.
                      channel
                          .pipeline()
                          .addLast(
                              new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true),
                              new ReplyDecoder());
                    }
                  })
              .connect(server.toSocketAddress())
              .awaitUninterruptibly();
      if (!connection.isSuccess()) {
        close();
        throw Arguments.createError(
            "cannot connect to the echo server " + server + ": " + connection.cause());
      }
      channels.add(connection.channel());
    }
    expireRequests(0);
  }

  int getServerCount() {
    return channels.size();
  }

  CompletableFuture<?> sendEcho(int serverIndex) {
    return sendFrame(serverIndex, false);
  }

  Map<Metric, Long> readTotals(int serverIndex) {
    Totals totals = sendFrame(serverIndex, true).join();
    return Map.of(
        Metric.ECHO_REQUESTS, totals.requestCount(), Metric.ECHO_CPU_MICROS, totals.cpuMicros());
  }

  private CompletableFuture<Totals> sendFrame(int serverIndex, boolean requestsTotals) {
    long requestId = nextRequestId.getAndIncrement();
    var reply = new CompletableFuture<Totals>();
    pendingReplies.put(requestId, reply);
    Channel channel = channels.get(serverIndex);
    ByteBuf frame = channel.alloc().buffer(EchoHandler.FRAME_BYTES);
    frame.writeZero(EchoHandler.FRAME_BYTES).setLong(0, requestId);
    frame.setLong(EchoHandler.TOTALS_FLAG_OFFSET, requestsTotals ? 1 : 0);
    var _ = channel.writeAndFlush(frame);
    return reply;
  }

  /** Fails the requests below {@code endRequestId}. A timer per request would raise the floor. */
  private void expireRequests(long endRequestId) {
    pendingReplies.forEach((requestId, reply) -> {
      if (requestId < endRequestId && pendingReplies.remove(requestId, reply)) {
        reply.completeExceptionally(new TimeoutException("no echo in " + TIMEOUT_SECONDS + " s"));
      }
    });
    long nextEndRequestId = nextRequestId.get();
    var _ =
        eventLoops.schedule(
            () -> expireRequests(nextEndRequestId), TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private final class ReplyDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      while (input.isReadable(EchoHandler.FRAME_BYTES)) {
        ByteBuf frame = input.readSlice(EchoHandler.FRAME_BYTES);
        CompletableFuture<Totals> reply = pendingReplies.remove(frame.getLong(0));
        if (reply != null) {
          reply.complete(
              new Totals(
                  frame.getLong(EchoHandler.REQUEST_COUNT_OFFSET),
                  frame.getLong(EchoHandler.CPU_MICROS_OFFSET)));
        }
      }
    }
  }
}
