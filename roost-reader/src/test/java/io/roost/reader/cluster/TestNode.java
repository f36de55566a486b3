package io.roost.reader.cluster;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.StorePageSource;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import io.roost.query.check.CheckEngine;
import io.roost.query.fetch.FetchScheduler;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** A reader's cluster, engine and cache behind a minimal peer server with injectable faults. */
final class TestNode implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  final Cluster cluster;
  final SegmentCache cache;
  final VersionResolver resolver;
  final CheckEngine engine;
  volatile boolean isStoreDown;

  /** Replies wait for this, so an incomplete future makes the node look paused to its peers. */
  volatile CompletableFuture<Boolean> replyGate = CompletableFuture.completedFuture(true);

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("test-node", 1);
  private final ConnectionPool pool =
      new ConnectionPool(eventLoops, new ConnectionOptions("", null));
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ReplyWriter replies = new ReplyWriter(() -> 0);
  private final FetchScheduler fetcher;

  TestNode(String id, int port, ObjectStore sharedStore) {
    ObjectStore store =
        new InterceptingObjectStore(sharedStore) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (isStoreDown) {
              throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage of " + id);
            }
            return request.get();
          }
        };
    Channel server = bindServer(port);
    HostPort address = new HostPort(HOST, ((InetSocketAddress) server.localAddress()).getPort());
    cluster = new Cluster(new Member(id, address), store, pool);
    fetcher = new FetchScheduler(store, 16 << 20);
    cache =
        new SegmentCache(CacheSettings.of(8 << 20, 8 << 20), new StorePageSource(fetcher), cluster);
    resolver = new VersionResolver(store, store, _ -> {});
    engine = new CheckEngine(resolver, cache, cluster, 8 << 20);
    var _ = timer.scheduleWithFixedDelay(cache::runMaintenance, 0, 100, TimeUnit.MILLISECONDS);
    server.config().setAutoRead(true);
    resolver.start();
    cluster.start(cache, resolver);
  }

  List<String> getMemberIds() {
    return cluster.getPlacement().getMembers().stream().map(Member::id).toList();
  }

  int getPort() {
    return cluster.getSelf().address().port();
  }

  @Override
  public void close() {
    cluster.close();
    resolver.close();
    timer.shutdownNow();
    pool.close();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    fetcher.close();
  }

  /** Stops without telling any peer. */
  void crash() {
    replyGate = new CompletableFuture<>();
    pool.close();
    close();
  }

  private Channel bindServer(int port) {
    return new ServerBootstrap()
        .group(eventLoops)
        .channel(Transports.getServerChannelClass())
        .option(ChannelOption.AUTO_READ, false)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new PeerSession());
              }
            })
        .bind(HOST, port)
        .syncUninterruptibly()
        .channel();
  }

  private final class PeerSession extends ByteToMessageDecoder {
    private final RequestFrame frame = new RequestFrame();

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      while (frame.readFrom(input)) {
        frame.validatePayload();
        int requestId = frame.getRequestId();
        switch (frame.getType()) {
          case CANCEL -> {}
          case HELLO -> {
            frame.checkIncarnation(cluster.getSelf());
            sendReply(context, CompletableFuture.completedFuture(requestId), replies::writeEmpty);
          }
          case PEER_MESSAGE ->
              sendReply(
                  context,
                  cluster.handlePeerMessage(frame.copyPeerMessage()),
                  (output, reply) -> replies.writePeerMessage(output, requestId, reply));
          case CONTAINS -> {
            String text = frame.getExpressionText();
            var versions = RequestedVersions.exactly(frame.getVersion(0));
            sendReply(
                context,
                engine.check(
                    engine.prepare(text), versions, frame.copyIds(), frame.isForwardingAllowed()),
                (output, result) ->
                    replies.writeContains(output, requestId, result.versions(), result.members()));
          }
          default ->
              sendReply(context, CompletableFuture.completedFuture(requestId), replies::writeEmpty);
        }
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      var _ = context.close();
    }

    private <T> void sendReply(
        ChannelHandlerContext context,
        CompletableFuture<T> result,
        BiConsumer<ByteBuf, T> encoder) {
      int requestId = frame.getRequestId();
      var _ =
          replyGate
              .thenCompose(_ -> result)
              .handleAsync(
                  (value, failure) -> {
                    ByteBuf output = context.alloc().buffer();
                    if (failure == null) {
                      encoder.accept(output, value);
                    } else {
                      replies.writeError(output, requestId, RoostException.from(failure));
                    }
                    return context.writeAndFlush(output).isDone();
                  },
                  context.executor());
    }
  }
}
