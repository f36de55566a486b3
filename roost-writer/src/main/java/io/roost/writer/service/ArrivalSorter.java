package io.roost.writer.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;

/**
 * Releases complete requests in the order in which the kernel received their last bytes. Confined
 * to the event loop.
 *
 * <p>After a stall, an event loop reads its sockets in another order. So a request waits for a
 * watermark: a whole iteration of the loop in which every socket that was accepted or read had
 * received newer data. An older request would have been read in that iteration. An idle writer
 * needs one more iteration, and no timer. An upload whose reads are suspended may be complete in
 * its socket, so it is read past its limit for as long as it has received nothing newer.
 */
final class ArrivalSorter {
  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The longest kernel tick, which is the error of a receive time. */
  private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds the memory of all uploads together. */
  private static final long MAX_BUFFERED_BYTES = 256 << 20;

  private record Arrival(long receiveNanos, Runnable release) {}

  private record Upload(Channel channel, RequestBody body) {}

  private final EventLoop eventLoop;
  private final Queue<Arrival> arrivals =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::receiveNanos));

  /** The requests whose last bytes have not been read. */
  private final Map<SocketObserver, Upload> uploads = new HashMap<>();

  private long watermarkNanos;
  private long heartbeatNanos = System.nanoTime();

  /** The sum of the intervals in which the loop missed a heartbeat. */
  private long loopStallNanos;

  ArrivalSorter(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::recordHeartbeat, 0, MAX_TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Observes one connection's reads, as the first handler of its pipeline. */
  final class SocketObserver extends ChannelInboundHandlerAdapter {
    private long connectNanos;
    private long receiveNanos;

    /** How long the connection and its data waited for the loop, before the current read. */
    private long stallNanos;

    private long currentStallNanos;
    private long initialLoopStallNanos;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      recordHeartbeat();
      initialLoopStallNanos = loopStallNanos;
      recordRead(context.channel());
      // Until a socket has sent data, Linux reports the time of its handshake as the last send.
      connectNanos =
          Math.min(receiveNanos, getEventNanos(context.channel(), EpollTcpInfo::lastDataSent));
      currentStallNanos = getStallNanos(connectNanos);
      context.fireChannelActive();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      uploads.remove(this);
      context.fireChannelInactive();
    }

    /**
     * Returns when the request of the current read would have arrived without a stall. A caller
     * cannot send it while its TLS handshake waits for the loop.
     */
    long getRequestNanos() {
      // The socket shows no stall before a reply, nor one in which more bytes arrived.
      recordHeartbeat();
      long requestNanos =
          Math.min(
              receiveNanos - stallNanos, heartbeatNanos - (loopStallNanos - initialLoopStallNanos));
      return Math.min(heartbeatNanos, Math.max(connectNanos, requestNanos) + MAX_TICK_NANOS);
    }

    void watchUpload(Channel channel, RequestBody body) {
      uploads.put(this, new Upload(channel, body));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      recordRead(context.channel());
      context.fireChannelRead(message);
    }

    /** Adds the request that the current read has completed. */
    void addRequest(Runnable release) {
      uploads.remove(this);
      if (arrivals.isEmpty()) {
        scheduleRelease();
      }
      arrivals.add(new Arrival(receiveNanos, release));
    }

    private void recordRead(Channel channel) {
      receiveNanos = getEventNanos(channel, EpollTcpInfo::lastDataRecv);
      stallNanos += currentStallNanos;
      currentStallNanos = getStallNanos(receiveNanos);
      watermarkNanos = Math.min(watermarkNanos, receiveNanos);
    }
  }

  private void recordHeartbeat() {
    long nowNanos = System.nanoTime();
    if (nowNanos - heartbeatNanos > 2 * MAX_TICK_NANOS) {
      loopStallNanos += nowNanos - heartbeatNanos;
    }
    heartbeatNanos = nowNanos;
  }

  private static long getStallNanos(long eventNanos) {
    return Math.max(0, System.nanoTime() - eventNanos - MAX_TICK_NANOS);
  }

  /** Holds the watermark for each suspended upload that may precede a waiting request. */
  private void resumeOlderUploads() {
    long lastArrivalNanos = arrivals.stream().mapToLong(Arrival::receiveNanos).max().orElseThrow();
    long bufferedBytes =
        uploads.values().stream().mapToLong(upload -> upload.body().getBufferedBytes()).sum();
    for (Upload upload : uploads.values()) {
      if (bufferedBytes < MAX_BUFFERED_BYTES
          && upload.channel().isOpen()
          && upload.body().isSuspended()) {
        long receiveNanos = getEventNanos(upload.channel(), EpollTcpInfo::lastDataRecv);
        if (receiveNanos < lastArrivalNanos) {
          watermarkNanos = Math.min(watermarkNanos, receiveNanos);
          upload.body().resumeReading();
          upload.channel().read();
        }
      }
    }
  }

  private void releaseRequests() {
    resumeOlderUploads();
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
   * Returns the time of a socket event, to one kernel tick (1-10 ms). Without epoll it returns the
   * current time.
   */
  private static long getEventNanos(Channel channel, ToLongFunction<EpollTcpInfo> eventAgeMillis) {
    while (true) {
      long nowNanos = System.nanoTime();
      long ageMillis =
          channel instanceof EpollSocketChannel socket
              ? eventAgeMillis.applyAsLong(socket.tcpInfo())
              : 0;
      // A stall between the two samples would shift the result.
      if (System.nanoTime() - nowNanos <= MAX_SAMPLE_NANOS) {
        return nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMillis);
      }
    }
  }
}
