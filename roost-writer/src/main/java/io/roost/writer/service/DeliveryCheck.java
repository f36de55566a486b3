package io.roost.writer.service;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a caller that closes its connection had received the response. A completed write
 * shows only that this machine's kernel has the bytes. Confined to the event loop.
 */
final class DeliveryCheck {
  /** Linux's {@code struct tcp_info}. Netty's {@code EpollTcpInfo} lacks its byte counts. */
  private static final RawUnixChannelOption TCP_INFO =
      new RawUnixChannelOption("roost.TCP_INFO", /* level= */ 6, /* optname= */ 11, 216);

  private static final int STATE_OFFSET = 0;
  private static final int PROBES_OFFSET = 3;
  private static final int BYTES_ACKED_OFFSET = 120;
  private static final int NOTSENT_BYTES_OFFSET = 144;
  private static final int BYTES_SENT_OFFSET = 200;
  private static final int BYTES_RETRANS_OFFSET = 208;
  private static final int TCP_CLOSE = 7;

  /**
   * A reset acknowledges nothing, and may replace an acknowledgement that was delayed so long. A
   * closed socket sends one too, so the caller must have answered its keepalive probes.
   */
  private static final long MAX_ACK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Channel channel;
  private final long writeNanos = System.nanoTime();

  /** The connection's bytes up to the end of the response, or 0 if they are unknown. */
  private final long writtenByteCount;

  private final boolean hasUnansweredProbe;

  /** Call this when the write of the response has completed. */
  DeliveryCheck(Channel channel) {
    this.channel = channel;
    Optional<ByteBuffer> tcpInfo = readTcpInfo();
    this.hasUnansweredProbe = tcpInfo.filter(info -> info.get(PROBES_OFFSET) != 0).isPresent();
    this.writtenByteCount =
        tcpInfo
            .map(info ->
                info.getLong(BYTES_SENT_OFFSET)
                    - info.getLong(BYTES_RETRANS_OFFSET)
                    + Integer.toUnsignedLong(info.getInt(NOTSENT_BYTES_OFFSET)))
            .orElse(0L);
  }

  /** Call this when the caller's input ends. It returns true without epoll. */
  boolean isDelivered() {
    boolean acceptsReset =
        !hasUnansweredProbe && System.nanoTime() - writeNanos < MAX_ACK_DELAY_NANOS;
    return readTcpInfo()
        .map(info ->
            info.getLong(BYTES_ACKED_OFFSET) >= writtenByteCount
                || (acceptsReset && info.get(STATE_OFFSET) == TCP_CLOSE))
        .orElse(acceptsReset || writtenByteCount == 0);
  }

  /** Returns whether {@code failure} is a socket error that no reset of the caller caused. */
  static boolean showsUnreachableCaller(Throwable failure) {
    return failure instanceof Errors.NativeIoException error
        && error.expectedErr() != Errors.ERRNO_ECONNRESET_NEGATIVE
        && error.expectedErr() != Errors.ERRNO_EPIPE_NEGATIVE;
  }

  private Optional<ByteBuffer> readTcpInfo() {
    try {
      return channel instanceof EpollSocketChannel && channel.isOpen()
          ? Optional.of(channel.config().getOption(TCP_INFO).clear().order(ByteOrder.nativeOrder()))
          : Optional.empty();
    } catch (ChannelException _) {
      return Optional.empty();
    }
  }
}
