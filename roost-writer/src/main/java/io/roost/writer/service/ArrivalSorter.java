package io.roost.writer.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Releases complete requests in the order in which the kernel received their last bytes. Confined
 * to the event loop.
 *
 * <p>After a stall, an event loop reads its sockets in another order. So a request waits for a
 * watermark: a whole iteration of the loop in which every socket that was accepted or read had
 * received newer data. An older request would have been read in that iteration. An idle writer
 * needs one more iteration, and no timer.
 */
final class ArrivalSorter {
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record Arrival(long receiveNanos, Runnable release) {}

  private final EventLoop eventLoop;
  private final Queue<Arrival> arrivals =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::receiveNanos));
  private long watermarkNanos;

  ArrivalSorter(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Observes one connection's reads, as the first handler of its pipeline. */
  final class SocketObserver extends ChannelInboundHandlerAdapter {
    private long receiveNanos;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      recordRead(context.channel());
      context.fireChannelActive();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      recordRead(context.channel());
      context.fireChannelRead(message);
    }

    /** Adds the request that the current read has completed. */
    void addRequest(Runnable release) {
      if (arrivals.isEmpty()) {
        scheduleRelease();
      }
      arrivals.add(new Arrival(receiveNanos, release));
    }

    private void recordRead(Channel channel) {
      receiveNanos = getLastReceiveNanos(channel);
      watermarkNanos = Math.min(watermarkNanos, receiveNanos);
    }
  }

  private void releaseRequests() {
    while (!arrivals.isEmpty() && arrivals.element().receiveNanos() < watermarkNanos) {
      arrivals.remove().release().run();
    }
    watermarkNanos = Long.MAX_VALUE;
    if (!arrivals.isEmpty()) {
      scheduleRelease();
    }
  }

  /** Unlike {@code execute}, {@code schedule} lets the loop read its sockets between two runs. */
  private void scheduleRelease() {
    var _ = eventLoop.schedule(this::releaseRequests, 0, TimeUnit.NANOSECONDS);
  }

  /**
   * Returns when {@code channel} last received data, to one kernel tick (1-10 ms). Without epoll it
   * returns the current time.
   */
  private static long getLastReceiveNanos(Channel channel) {
    while (true) {
      long nowNanos = System.nanoTime();
      long ageMillis =
          channel instanceof EpollSocketChannel socket ? socket.tcpInfo().lastDataRecv() : 0;
      // A stall between the two samples would shift the result.
      if (System.nanoTime() - nowNanos <= MAX_SAMPLE_NANOS) {
        return nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis);
      }
    }
  }
}
