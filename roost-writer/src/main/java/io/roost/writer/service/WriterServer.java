package io.roost.writer.service;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslHandler;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.server.ConnectionLimiter;
import io.roost.server.DescriptorLimit;
import io.roost.storage.StoreIdentity;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The writer service: publishes request bodies and collects garbage. The caller owns the store. */
public final class WriterServer implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 2048 + LoadAdmission.MAX_SMALL_ADDITION_COUNT;

  /** For jars, the files of loads, connections to the store and refused connections. */
  private static final int RESERVED_DESCRIPTOR_COUNT =
      640 + ConnectionLimiter.MAX_REFUSED_CONNECTIONS;

  private static final int EVENT_LOOP_COUNT = 1;
  private static final int MAX_HEADER_LENGTH = 16 << 10;
  private static final int MAX_CHUNK_LENGTH = 64 << 10;

  private final WriterSettings settings;
  private final Publisher publisher;
  private final LoadAdmission admission;
  private final WriterMetrics metrics;
  private final Maintenance maintenance;
  private final UpdateRouter router;
  private final StoreIdentity storeIdentity;
  private final WriterApi api;
  private final EventLoopGroup eventLoops;
  private final ConnectionLimiter limiter;
  private final HostPort address;

  /** Binds the listen address and starts serving. */
  public WriterServer(WriterSettings settings, ObjectStore store) {
    this(
        settings,
        store,
        new ConnectionLimiter(
            "writer",
            DescriptorLimit.readProcessLimit()
                .limitConnectionCount(MAX_CONNECTION_COUNT, RESERVED_DESCRIPTOR_COUNT)));
  }

  WriterServer(WriterSettings settings, ObjectStore store, ConnectionLimiter limiter) {
    HostPort requested = settings.listenAddress();
    var socketAddress = new InetSocketAddress(requested.host(), requested.port());
    settings.token().validateListenAddress(socketAddress);
    this.settings = settings;
    this.limiter = limiter;
    storeIdentity = new StoreIdentity(store);
    var loadStore =
        new IdentityCheckingStore(
            new HedgedStore(store, new RequestHedger()), storeIdentity, System::nanoTime);
    publisher = new Publisher(loadStore);
    admission = new LoadAdmission(settings.maxLoadCount());
    metrics = new WriterMetrics(admission);
    maintenance = new Maintenance(store, publisher, metrics);
    storeIdentity.startRefreshing();
    router = new UpdateRouter(loadStore, storeIdentity, publisher, metrics, settings.tls());
    api =
        new WriterApi(
            settings.token(),
            storeIdentity,
            loadStore,
            new SegmentEndpoints(store, publisher, metrics, settings.readTimeout()),
            router,
            admission,
            maintenance,
            metrics);
    eventLoops = Transports.createEventLoopGroup("roost-writer", EVENT_LOOP_COUNT);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Transports.getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel server) {
                    server.pipeline().addLast(limiter, new ConnectionScheduler());
                  }
                })
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(socketAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new RoostException(
          ErrorCode.INTERNAL,
          "Cannot listen on " + requested + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    address =
        new HostPort(
            requested.host(), ((InetSocketAddress) binding.channel().localAddress()).getPort());
    maintenance.startTasks(settings.collector(), settings.collectionInterval());
  }

  public HostPort getAddress() {
    return address;
  }

  /**
   * Refuses new loads and waits for the others. Returns whether all ended within {@code timeout}.
   */
  public boolean drainLoads(Duration timeout) throws InterruptedException {
    return admission.drainLoads(timeout);
  }

  private void acceptConnection(Channel channel) {
    RoostException refusal = limiter.findRefusal(channel);
    if (refusal != null) {
      refuseConnection(channel, refusal);
      return;
    }
    if (settings.tls() != null) {
      channel.pipeline().addLast(settings.tls().newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(MAX_HEADER_LENGTH, MAX_HEADER_LENGTH, MAX_CHUNK_LENGTH),
            new WriterConnection(channel, api, settings.readTimeout()));
  }

  private void refuseConnection(Channel channel, RoostException refusal) {
    SslHandler tls = settings.tls() == null ? null : settings.tls().newHandler(channel.alloc());
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    var connection =
        new ExcessConnection(channel, metrics, limiter, refusal, settings.readTimeout());
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(MAX_HEADER_LENGTH, MAX_HEADER_LENGTH, MAX_CHUNK_LENGTH),
            connection);
    limiter.startRefusalTimeout(
        channel, tls == null ? null : tls.handshakeFuture(), connection::refuseAfter);
  }

  /** Sends the queued responses and closes all connections. */
  @Override
  public void close() {
    maintenance.close();
    router.close();
    storeIdentity.close();
    eventLoops.forEach(loop -> loop.submit(() -> {}).awaitUninterruptibly());
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    publisher.close();
  }
}
