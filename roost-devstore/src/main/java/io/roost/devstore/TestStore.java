package io.roost.devstore;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.server.AccessToken;
import io.roost.server.ServerTls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A file-backed subset of S3 with atomic conditional writes, request counters and fault injection.
 * It syncs each write before acknowledging it. Every bucket exists implicitly.
 */
public final class TestStore implements AutoCloseable {
  static final String OBJECT_DIRECTORY_NAME = "objects";

  /** More than a small machine's cores, because a read that misses the page cache blocks one. */
  private static final int EVENT_LOOP_COUNT = 16;

  private static final HostPort ANY_LOOPBACK_PORT =
      new HostPort(InetAddress.getLoopbackAddress().getHostAddress(), 0);

  private final DirectoryLock directoryLock;
  private final BlobStore blobs;
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("test-store-worker-", 0).factory());
  private final EventLoopGroup eventLoops;
  private final URI endpoint;
  private final @Nullable String token;
  private @Nullable Path trustedCertificates;
  private @Nullable StoreControlClient control;

  /** Starts a store without added latency on a free loopback port. */
  public static TestStore start(Path dataDirectory) {
    return start(dataDirectory, StoreSettings.UNLIMITED);
  }

  /** Starts a store on a free loopback port. */
  public static TestStore start(Path dataDirectory, StoreSettings settings) {
    return start(dataDirectory, settings, ANY_LOOPBACK_PORT, null);
  }

  /** Starts a store that serves only HTTPS on a free loopback port. Both files are PEM. */
  public static TestStore startHttps(
      Path dataDirectory,
      StoreSettings settings,
      @Nullable String token,
      Path certificateChain,
      Path privateKey) {
    SslContext tls = ServerTls.loadContext(certificateChain, privateKey);
    TestStore store = start(dataDirectory, settings, ANY_LOOPBACK_PORT, token, tls);
    store.trustedCertificates = certificateChain;
    return store;
  }

  /** Starts a store. An {@code address} beyond loopback requires a {@code token}. */
  public static TestStore start(
      Path dataDirectory, StoreSettings settings, HostPort address, @Nullable String token) {
    return start(dataDirectory, settings, address, token, null);
  }

  /** Starts a store that serves HTTPS with {@code tls}, or HTTP if it is null. */
  public static TestStore start(
      Path dataDirectory,
      StoreSettings settings,
      HostPort address,
      @Nullable String token,
      @Nullable SslContext tls) {
    new AccessToken(token).validateListenAddress(address.toSocketAddress());
    try {
      return new TestStore(dataDirectory, settings, address, token, tls);
    } catch (IOException failure) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "cannot start the store on " + address + " in " + dataDirectory + ": " + failure,
          failure);
    }
  }

  private TestStore(
      Path dataDirectory,
      StoreSettings settings,
      HostPort address,
      @Nullable String token,
      @Nullable SslContext tls)
      throws IOException {
    this.token = token;
    FaultInjector injector = new FaultInjector(settings);
    Path objectDirectory =
        BlobStore.createSyncedDirectories(dataDirectory.resolve(OBJECT_DIRECTORY_NAME));
    directoryLock = new DirectoryLock(dataDirectory);
    ObjectRepository repository;
    try {
      blobs =
          new BlobStore(
              objectDirectory,
              () -> Instant.ofEpochMilli(injector.getStoreTimeMillis()),
              () -> injector.getSettings().syncsWrites());
      repository = new ObjectRepository(blobs);
    } catch (IOException failure) {
      directoryLock.close();
      throw failure;
    }
    RequestCounters counters = new RequestCounters();
    StoreServices services =
        new StoreServices(
            new RequestAuthenticator(token),
            injector,
            counters,
            new ControlApi(injector, counters),
            new ReadHandler(blobs, repository, injector),
            new WriteHandler(blobs, repository),
            workers);
    eventLoops = Transports.createEventLoopGroup("test-store", EVENT_LOOP_COUNT);
    ChannelFuture binding =
        createBootstrap(services, tls)
            .group(eventLoops)
            .bind(address.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    endpoint =
        URI.create((tls == null ? "http://" : "https://") + new HostPort(address.host(), port));
  }

  private static ServerBootstrap createBootstrap(StoreServices services, @Nullable SslContext tls) {
    return new ServerBootstrap()
        .channel(Transports.getServerChannelClass())
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                HttpDecoderConfig limits =
                    new HttpDecoderConfig()
                        .setMaxInitialLineLength(16 << 10)
                        .setMaxChunkSize(64 << 10);
                channel
                    .pipeline()
                    .addLast(
                        new HttpServerCodec(limits),
                        new HttpServerKeepAliveHandler(),
                        new HttpServerExpectContinueHandler(),
                        new StoreConnectionHandler(services));
              }
            });
  }

  public URI getEndpoint() {
    return endpoint;
  }

  /** Returns a control client that is closed with this store. */
  public synchronized StoreControlClient getControl() {
    if (control == null) {
      control = new StoreControlClient(List.of(endpoint), token, trustedCertificates);
    }
    return control;
  }

  @Override
  public synchronized void close() {
    if (control != null) {
      control.close();
    }
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    workers.close();
    try (directoryLock) {
      blobs.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
