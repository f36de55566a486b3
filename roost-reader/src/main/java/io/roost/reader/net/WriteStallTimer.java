package io.roost.reader.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Reports each second for how long a client has accepted none of its unsent replies. It counts its
 * own ticks, so that a pause of this process is not taken for a stall of the client.
 */
final class WriteStallTimer {
  private final Channel channel;
  private final LongConsumer stallSecondsListener;
  private final Future<?> ticks;
  private long stallSeconds;

  WriteStallTimer(Channel channel, LongConsumer stallSecondsListener) {
    this.channel = channel;
    this.stallSecondsListener = stallSecondsListener;
    ticks = channel.eventLoop().scheduleWithFixedDelay(this::runTick, 1, 1, TimeUnit.SECONDS);
  }

  void recordProgress() {
    stallSeconds = 0;
  }

  void cancelTicks() {
    ticks.cancel(false);
  }

  void runTick() {
    stallSeconds++;
    if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
      // A write completes only after a third of the kernel's send buffer, up to 1.4 MB, has
      // drained.
      EpollTcpInfo tcp = socket.tcpInfo();
      long idleMillis = Math.max(tcp.lastDataSent(), tcp.lastAckRecv());
      stallSeconds = Math.min(stallSeconds, TimeUnit.MILLISECONDS.toSeconds(idleMillis));
    }
    stallSecondsListener.accept(stallSeconds);
  }
}
