package io.roost.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.concurrent.Future;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of the server channel whose handler it is. The service answers one over
 * the limit with a refusal. Only the server channel's event loop changes the state.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  /**
   * This many connections over the limit are refused at a time. Others wait in the accept queue.
   */
  public static final int MAX_REFUSED_CONNECTIONS = 256;

  private static final int REFUSED_CONNECTION_MILLIS = 1000;

  private final String serviceName;
  private final int maxConnections;
  private final Duration requestTimeout;
  private final AtomicInteger admittedCount = new AtomicInteger();
  private final Set<Channel> refusedChannels = ConcurrentHashMap.newKeySet();

  /** Creates the handler for one server channel. */
  public ConnectionLimiter(String serviceName, int maxConnections) {
    this(serviceName, maxConnections, Duration.ofMillis(REFUSED_CONNECTION_MILLIS));
  }

  /** A connection over the limit is closed if it sends no request within {@code requestTimeout}. */
  public ConnectionLimiter(String serviceName, int maxConnections, Duration requestTimeout) {
    this.serviceName = serviceName;
    this.maxConnections = maxConnections;
    this.requestTimeout = requestTimeout;
  }

  public int getConnectionCount() {
    return admittedCount.get() + refusedChannels.size();
  }

  /** Returns whether so many connections are being refused that accepting may soon pause. */
  public boolean isSlotNeeded() {
    return refusedChannels.size() > MAX_REFUSED_CONNECTIONS * 3 / 4;
  }

  /** Returns the error for {@code channel}'s requests, or null if it is within the limit. */
  public @Nullable RoostException findRefusal(Channel channel) {
    if (!refusedChannels.contains(channel)) {
      return null;
    }
    return new RoostException(
        ErrorCode.OVERLOADED,
        "The " + serviceName + " has reached its limit of " + maxConnections + " connections",
        REFUSED_CONNECTION_MILLIS,
        Map.of(),
        null);
  }

  /**
   * Bounds the time for which a refused {@code channel} holds its slot.
   *
   * @param handshake the TLS handshake, or null without TLS
   * @param refuseAfter sends the refusal and closes, after the given number of milliseconds
   */
  public void startRefusalTimeout(
      Channel channel, @Nullable Future<?> handshake, LongConsumer refuseAfter) {
    Future<?> established = handshake == null ? channel.newSucceededFuture() : handshake;
    channel
        .pipeline()
        .addFirst(
            new IdleExcessCloser(() -> refuseAfter.accept(0), established, this::isSlotNeeded));
    // The handshake has its own timeout, and no refusal can be sent before it ends.
    var _ = established.addListener(_ -> refuseAfter.accept(requestTimeout.toMillis()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel server = context.channel();
    var accepted = (Channel) message;
    if (admittedCount.get() < maxConnections) {
      admittedCount.incrementAndGet();
    } else {
      refusedChannels.add(accepted);
      updateAccepting(server);
    }
    var _ =
        accepted
            .closeFuture()
            .addListener(_ -> {
              if (server.isOpen()) {
                server.eventLoop().execute(() -> releaseConnection(server, accepted));
              }
            });
    context.fireChannelRead(accepted);
  }

  private void releaseConnection(Channel server, Channel closed) {
    if (refusedChannels.remove(closed)) {
      updateAccepting(server);
    } else {
      admittedCount.decrementAndGet();
    }
  }

  private void updateAccepting(Channel server) {
    server.config().setAutoRead(refusedChannels.size() < MAX_REFUSED_CONNECTIONS);
  }
}
