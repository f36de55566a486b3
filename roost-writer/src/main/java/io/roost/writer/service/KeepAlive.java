package io.roost.writer.service;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.roost.client.connection.Transports;

/**
 * TCP keepalive probes, with which the kernel ends a connection whose caller is unreachable for 4
 * s, because a partition hides the caller's close. There are none without epoll.
 */
final class KeepAlive {
  private static final int SOL_SOCKET = 1;
  private static final int SO_KEEPALIVE = 9;
  private static final int SOL_TCP = 6;
  private static final int TCP_KEEPIDLE = 4;
  private static final int TCP_KEEPINTVL = 5;
  private static final int TCP_KEEPCNT = 6;

  private static final int INTERVAL_SECONDS = 1;
  private static final int PROBE_COUNT = 3;

  private KeepAlive() {}

  /** Connections inherit the options at their handshake, even while this process is paused. */
  static ServerBootstrap configureListener(ServerBootstrap bootstrap) {
    if (!Transports.getServerChannelClass().equals(EpollServerSocketChannel.class)) {
      return bootstrap;
    }
    return bootstrap
        .option(
            new IntegerUnixChannelOption("TCP_KEEPIDLE", SOL_TCP, TCP_KEEPIDLE), INTERVAL_SECONDS)
        .option(
            new IntegerUnixChannelOption("TCP_KEEPINTVL", SOL_TCP, TCP_KEEPINTVL), INTERVAL_SECONDS)
        .option(new IntegerUnixChannelOption("TCP_KEEPCNT", SOL_TCP, TCP_KEEPCNT), PROBE_COUNT)
        .option(new IntegerUnixChannelOption("SO_KEEPALIVE", SOL_SOCKET, SO_KEEPALIVE), 1);
  }

  /** Enabling probes that are enabled keeps their timer and count. */
  static void setEnabled(Channel channel, boolean isEnabled) {
    if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
      socket.config().setKeepAlive(isEnabled);
    }
  }
}
