package io.roost.bench.overload;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Requests;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sends {@link RequestBlocks} over many native connections and verifies every reply. */
final class CheckFlood implements AutoCloseable {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_BLOCKS_PER_TICK = 512;
  private static final int SEND_BUFFER_BYTES = 32 << 10;
  private static final int CLOSED_LOOP_BLOCK_COUNT = 8;

  final LongAdder offeredCount = new LongAdder();
  final LongAdder sentCount = new LongAdder();
  final LongAdder answerCount = new LongAdder();
  final LongAdder refusalCount = new LongAdder();
  final LongAdder refusedConnectionCount = new LongAdder();

  /** Wrong answers, errors without a retry hint, and connections closed without a refusal. */
  final LongAdder violationCount = new LongAdder();

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("flood", THREAD_COUNT);
  private final List<FloodConnection> connections = new ArrayList<>();
  private final InetSocketAddress address;
  private final RequestBlocks blocks;
  private volatile boolean isClosedLoop;

  CheckFlood(HostPort reader, RequestBlocks blocks, int connectionCount) {
    this.address = reader.toSocketAddress();
    this.blocks = blocks;
    while (connections.size() < connectionCount) {
      connections.add(new FloodConnection(eventLoops.next()));
      connections.getLast().connect().syncUninterruptibly();
    }
  }

  /** Sends a new block whenever the reader has decoded one, without waiting for its misses. */
  void startClosedLoop() {
    isClosedLoop = true;
    for (FloodConnection connection : connections) {
      for (int block = 0; block < CLOSED_LOOP_BLOCK_COUNT; block++) {
        connection.eventLoop.execute(connection::offerBlock);
      }
    }
  }

  /** Offers checks at a fixed rate. Those whose connection is full or refused are not sent. */
  void startOpenLoop(double checksPerSecond, Duration duration) {
    double blocksPerNano = checksPerSecond / 1e9 / RequestBlocks.CHECKS_PER_BLOCK / THREAD_COUNT;
    long startNanos = System.nanoTime();
    connections.stream()
        .collect(Collectors.groupingBy(connection -> connection.eventLoop))
        .forEach((eventLoop, ownConnections) -> {
          var blockCount = new AtomicLong();
          Runnable offerDueBlocks =
              () -> {
                long elapsedNanos = System.nanoTime() - startNanos;
                // A thread that has fallen behind must still read replies, and stop on time.
                double dueCount =
                    Math.min(
                        elapsedNanos * blocksPerNano,
                        blockCount.doubleValue() + MAX_BLOCKS_PER_TICK);
                while (elapsedNanos < duration.toNanos() && blockCount.get() < dueCount) {
                  ownConnections
                      .get((int) (blockCount.getAndIncrement() % ownConnections.size()))
                      .offerBlock();
                }
              };
          var _ = eventLoop.scheduleWithFixedDelay(offerDueBlocks, 0, 1, TimeUnit.MILLISECONDS);
        });
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** A connection that is opened again after a refusal's retry hint. */
  private final class FloodConnection {
    private final EventLoop eventLoop;
    private @Nullable Channel channel;

    FloodConnection(EventLoop eventLoop) {
      this.eventLoop = eventLoop;
    }

    ChannelFuture connect() {
      return new Bootstrap()
          .group(eventLoop)
          .channel(Transports.getChannelClass())
          .option(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
          .handler(new ReplyDecoder())
          .connect(address);
    }

    void offerBlock() {
      offeredCount.add(RequestBlocks.CHECKS_PER_BLOCK);
      if (channel != null && channel.isWritable()) {
        sentCount.add(RequestBlocks.CHECKS_PER_BLOCK);
        var _ = channel.writeAndFlush(blocks.selectBlock());
      }
    }

    private final class ReplyDecoder extends ByteToMessageDecoder {
      private boolean wasRefused;

      @Override
      public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        // A failed write must not close the socket before the refusal in it has been read.
        channel.config().setAutoClose(false);
        ByteBuf hello = context.alloc().buffer();
        Frames.writeRequest(hello, 0, Requests.createHello(""));
        var _ = context.writeAndFlush(hello);
      }

      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        for (int length;
            (length = Frames.getFrameLength(input, Frames.MAX_REPLY_PAYLOAD_LENGTH)) > 0;
            input.skipBytes(length)) {
          int offset = input.readerIndex();
          int requestId = Frames.getRequestId(input, offset);
          if (Frames.getType(input, offset) == FrameType.ERROR) {
            handleError(
                requestId,
                Requests.readError(input.slice(offset, length).skipBytes(Frames.HEADER_LENGTH)));
          } else if (requestId != 0) {
            boolean isCorrect =
                input.getBoolean(offset + length - 1) == blocks.getExpectedAnswer(requestId);
            (isCorrect ? answerCount : violationCount).increment();
          }
          if (isClosedLoop && requestId == 0) {
            offerBlock();
          }
        }
      }

      private void handleError(int requestId, RoostException error) {
        if (error.getRetryAfterMillis() <= 0) {
          violationCount.increment();
        } else if (requestId != 0) {
          refusalCount.increment();
        } else {
          refusedConnectionCount.increment();
          wasRefused = true;
          channel = null;
          var _ =
              eventLoop.schedule(
                  () -> connect().isDone(), error.getRetryAfterMillis(), TimeUnit.MILLISECONDS);
        }
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        if (!wasRefused && !eventLoop.isShuttingDown()) {
          violationCount.increment();
        }
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        var _ = context.close();
      }
    }
  }
}
