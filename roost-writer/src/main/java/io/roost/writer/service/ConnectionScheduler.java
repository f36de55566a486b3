package io.roost.writer.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Orders the accepted connections of the server channel whose handler it is. Event loop only.
 *
 * <p>A handshake and a request cost far more than an accept, and the event loop shares its cores
 * with the loads. In the kernel's FIFO queue, a health probe would wait for a whole earlier burst.
 * So all connections are accepted at once, and each iteration of the loop starts the newest, which
 * bounds a probe's wait, and the oldest, so that none starves.
 */
final class ConnectionScheduler extends ChannelInboundHandlerAdapter {
  private final Deque<Channel> waitingChannels = new ArrayDeque<>();
  private boolean isScheduled;

  /** By default, epoll accepts one connection in an iteration, whatever the message limit is. */
  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ChannelConfig config = context.channel().config();
    config.setRecvByteBufAllocator(
        new DefaultMaxMessagesRecvByteBufAllocator() {
          @Override
          public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
              @Override
              public int guess() {
                return 0; // An accept needs no buffer.
              }

              // Accepts until the kernel's queue is empty, or the limiter pauses.
              @Override
              public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
                return config.isAutoRead();
              }
            };
          }
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    waitingChannels.addLast((Channel) accepted);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (!isScheduled) {
      startConnections(context);
    }
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    // They have no event loop yet, which an ordinary close needs.
    waitingChannels.forEach(channel -> channel.unsafe().closeForcibly());
    waitingChannels.clear();
    context.fireChannelInactive();
  }

  private void startConnections(ChannelHandlerContext context) {
    if (!waitingChannels.isEmpty()) {
      context.fireChannelRead(waitingChannels.removeFirst());
    }
    if (!waitingChannels.isEmpty()) {
      context.fireChannelRead(waitingChannels.removeLast());
    }
    isScheduled = !waitingChannels.isEmpty();
    if (isScheduled) {
      // Unlike execute, schedule lets the loop serve its sockets first.
      var _ = context.executor().schedule(() -> startConnections(context), 0, TimeUnit.NANOSECONDS);
    }
  }
}
