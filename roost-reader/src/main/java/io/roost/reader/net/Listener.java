package io.roost.reader.net;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.server.ConnectionLimiter;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts connections on one port and bounds their number. */
public final class Listener implements AutoCloseable {
  /** Half of the slots for connections over the limit, which the descriptor budget covers. */
  private static final int MAX_EXCESS_PEER_CONNECTIONS = 128;

  /** Connections in the accept queue hold requests that {@link BacklogShedder} cannot see. */
  private static final int MAX_ACCEPTS_PER_ROUND = 1024;

  /** Autotuning would let each connection queue up to 32 MiB of requests in the kernel. */
  private static final int SOCKET_RECEIVE_BUFFER_BYTES = 96 << 10;

  /** A predecessor on the same port keeps it while it drains, for about 3 s in an idle fleet. */
  private static final Duration BIND_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration BIND_RETRY_INTERVAL = Duration.ofMillis(50);

  /**
   * The limits and the TLS identity of all connections.
   *
   * @param bufferBytesPerEventLoop see {@link BufferBudget}
   */
  public record Settings(
      int maxConnections, long bufferBytesPerEventLoop, @Nullable SslContext tlsContext) {}

  private final Settings settings;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, EventLoopState> eventLoopStates = new ConcurrentHashMap<>();
  private final ConnectionLimiter limiter;
  private final Semaphore excessPeerPermits = new Semaphore(MAX_EXCESS_PEER_CONNECTIONS);
  private final InetSocketAddress address;
  private final ServerBootstrap bootstrap;
  private volatile @Nullable Channel serverChannel;

  /**
   * The port stays closed until {@link #startAccepting}. Port 0 is bound now, for {@link #getPort}.
   */
  public Listener(InetSocketAddress address, EventLoopGroup eventLoops, Settings settings) {
    this.address = address;
    this.settings = settings;
    this.eventLoops = eventLoops;
    limiter = new ConnectionLimiter("reader", settings.maxConnections());
    bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Transports.getServerChannelClass())
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                // By default the epoll transport accepts only one connection per round.
                new ServerChannelRecvByteBufAllocator()
                    .respectMaybeMoreData(false)
                    .maxMessagesPerRead(MAX_ACCEPTS_PER_ROUND))
            .option(ChannelOption.SO_RCVBUF, SOCKET_RECEIVE_BUFFER_BYTES)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK,
                new WriteBufferWaterMark(
                    Connection.MAX_UNSENT_BYTES / 2, Connection.MAX_UNSENT_BYTES))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    initializeConnection(channel);
                  }
                });
    serverChannel = address.getPort() == 0 ? bindChannel() : null;
  }

  private Channel bindChannel() {
    long deadlineNanos = System.nanoTime() + BIND_TIMEOUT.toNanos();
    ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
    while (!binding.isSuccess() && System.nanoTime() - deadlineNanos < 0) {
      LockSupport.parkNanos(BIND_RETRY_INTERVAL.toNanos());
      binding = bootstrap.bind(address).awaitUninterruptibly();
    }
    if (!binding.isSuccess()) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "Cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), binding.cause().getMessage()),
          binding.cause());
    }
    // Each attempt has a channel of its own, and the limiter can join only one pipeline.
    return binding.channel().pipeline().addFirst(limiter).channel();
  }

  /**
   * Starts serving, with one result of {@code sessionFactories} for each event loop.
   *
   * @param onSaturation runs on an event loop whenever it falls behind its connections
   */
  public void startAccepting(Supplier<Session.Factory> sessionFactories, Runnable onSaturation) {
    for (EventExecutor eventLoop : eventLoops) {
      var budget = new BufferBudget(settings.bufferBytesPerEventLoop(), System::nanoTime);
      eventLoopStates.put(
          eventLoop,
          new EventLoopState(
              budget,
              // A scheduled task that a task submits runs only after the next round.
              new BacklogShedder(
                  task -> {
                    var _ = eventLoop.schedule(task, 0, TimeUnit.NANOSECONDS);
                  },
                  System::nanoTime,
                  onSaturation),
              new FlushBatch(eventLoop),
              new DeadlineMonitor(
                  task -> {
                    var _ =
                        eventLoop.schedule(
                            task, DeadlineMonitor.SWEEP_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
                  },
                  System::nanoTime),
              new FailureLog(),
              sessionFactories.get(),
              new AtomicInteger()));
    }
    Channel channel = requireNonNullElseGet(serverChannel, this::bindChannel);
    serverChannel = channel;
    channel.config().setAutoRead(true);
  }

  public int getPort() {
    Channel channel = serverChannel;
    return (channel == null ? address : (InetSocketAddress) channel.localAddress()).getPort();
  }

  public int getConnectionCount() {
    return limiter.getConnectionCount();
  }

  /** Returns the bytes of all partial requests and unsent replies. */
  public long getRetainedBytes() {
    return eventLoopStates.values().stream()
        .mapToLong(state -> state.budget().getUsedBytes())
        .sum();
  }

  /** Returns whether a connection has a partial or unanswered request, or an unsent reply. */
  public boolean hasBusyConnections() {
    return eventLoopStates.values().stream()
        .anyMatch(state -> state.busyConnectionCount().get() > 0);
  }

  /** Stops accepting. Open connections close with their event loops. */
  @Override
  public void close() {
    Channel channel = serverChannel;
    if (channel != null) {
      channel.close().awaitUninterruptibly();
    }
  }

  private void initializeConnection(SocketChannel channel) {
    TlsHandler tls = null;
    if (settings.tlsContext() != null) {
      tls = new TlsHandler(settings.tlsContext().newEngine(channel.alloc()));
      channel.pipeline().addLast(tls);
    }
    RoostException refusal = limiter.findRefusal(channel);
    EventLoopState state = requireNonNull(eventLoopStates.get(channel.eventLoop()));
    var connection = new Connection(channel, tls, state, refusal, excessPeerPermits);
    channel.config().setRecvByteBufAllocator(new ReadAllocator(connection));
    channel.pipeline().addLast(connection);
    if (refusal != null) {
      limiter.startRefusalTimeout(
          channel, tls == null ? null : tls.handshakeFuture(), connection::refuseAfter);
    }
  }
}
