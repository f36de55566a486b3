package io.roost.writer.service;

import static io.roost.writer.service.ArrivalOrderTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.roost.bitmap.IdSet;
import io.roost.client.connection.Transports;
import io.roost.protocol.HostPort;
import io.roost.server.AccessToken;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIf;

/** Partitions of 4 s between a writer and its callers. A missing abort fails by the timeout. */
@Timeout(60)
@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class KeepAliveTest {
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  /** The writer's requests for pointers wait for this. */
  private final CompletableFuture<Boolean> storeRecovery = new CompletableFuture<>();

  private final ObjectStore backend = new InMemoryObjectStore();
  private final List<PartitionedCaller> callers = new ArrayList<>();
  private WriterServer server;

  @BeforeEach
  void startServer() {
    try (var publisher = new Publisher(backend)) {
      publisher.publishSegment("a", IdSet.of(1));
      publisher.publishSegment("a", IdSet.of(1, 7));
    }
    server =
        new WriterServer(
            new WriterSettings(
                new HostPort("127.0.0.1", 0),
                new AccessToken("secret"),
                null,
                8,
                READ_TIMEOUT,
                CollectorOptions.DEFAULT,
                Duration.ofHours(1)),
            new InterceptingObjectStore(backend) {
              @Override
              protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
                if (key.equals("pointers/a")) {
                  storeRecovery.join();
                }
                return request.get();
              }
            });
  }

  @AfterEach
  void closeServer() {
    storeRecovery.complete(true);
    callers.forEach(PartitionedCaller::close);
    server.close();
  }

  @Test
  void partitionDropsTheRequestsThatACloseDrops() throws Exception {
    Pointer expected = readPointer();
    sendRequest(formatRequest("PUT", "?mode=remove", "7\n"));
    sendRequest(formatRequest("PUT", "?mode=remove&load_id=x", "7\n"));
    sendRequest(formatRequest("POST", "/rollback?version=1&load_id=y", ""));
    sendRequest(formatRequest("DELETE", "?load_id=z", ""));
    sendRequest(formatRequest("PATCH", "/policy?max_removed_share=0", ""));
    for (PartitionedCaller caller : callers) {
      caller.waitUntilAborted();
    }
    waitForEventLoop();
    storeRecovery.complete(true);

    assertThat(server.drainLoads(READ_TIMEOUT)).isTrue();
    assertThat(readPointer()).isEqualTo(expected);
  }

  @Test
  void uploadAndAdditionWithALoadIdOutlastAPartitionThatEndsAnUnreadRequest() throws Exception {
    var upload = sendRequest(formatRequest("PUT", "?mode=add", "8\n").stripTrailing());
    var addition = sendRequest(formatRequest("PUT", "?mode=add&load_id=x", "9\n"));
    // A replacement reads the pointer before the rest of its body.
    sendRequest(formatRequest("PUT", "", "8\n").stripTrailing()).waitUntilAborted();
    storeRecovery.complete(true);

    assertThat(upload.finishRequest("\n")).contains("200 OK");
    assertThat(addition.finishRequest("")).contains("200 OK");
  }

  /** The kernel reports its abort once, here to a write that a stall of the event loop delayed. */
  @Test
  void failedWriteOfTheResponseShowsAnUnreachableCaller() throws Exception {
    var caller = new CompletableFuture<PartitionedCaller>();
    var isUnreachable = new CompletableFuture<Boolean>();
    // It only refuses a request without a token.
    var api =
        new WriterApi(
            new AccessToken("secret"),
            null,
            null,
            null,
            null,
            new WriterMetrics(new LoadAdmission(1)));
    var stall =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
              throws Exception {
            caller.get().waitUntilAborted();
            super.write(context, message, promise);
          }
        };
    EventLoopGroup loops = Transports.createEventLoopGroup("writer", 1);
    try {
      Channel listener =
          KeepAlive.configureListener(new ServerBootstrap())
              .group(loops)
              .channel(Transports.getServerChannelClass())
              .childHandler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      var observer = new ArrivalSorter(channel.eventLoop()).new SocketObserver();
                      var connection = new WriterConnection(channel, observer, api, READ_TIMEOUT);
                      connection.enableKeepAlive();
                      var _ =
                          connection
                              .watchDelivery()
                              .thenRun(() -> isUnreachable.complete(connection.isUnreachable()));
                      channel.pipeline().addLast(new HttpServerCodec(), stall, connection);
                    }
                  })
              .bind(InetAddress.ofLiteral("127.0.0.1"), 0)
              .sync()
              .channel();
      int port = ((InetSocketAddress) listener.localAddress()).getPort();
      callers.add(new PartitionedCaller(port, "GET /metrics HTTP/1.1\r\n\r\n"));
      callers.getLast().startPartition();
      caller.complete(callers.getLast());

      assertThat(isUnreachable.get()).isTrue();
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  /** The caller is partitioned once the writer has read the headers. */
  private PartitionedCaller sendRequest(String request) throws Exception {
    callers.add(new PartitionedCaller(server.getAddress().port(), request));
    waitForEventLoop();
    callers.getLast().startPartition();
    return callers.getLast();
  }

  /** The event loop handles the earlier events of all sockets before it answers a request. */
  private void waitForEventLoop() throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port())) {
      socket.getOutputStream().write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("200 OK");
    }
  }

  private Pointer readPointer() {
    return new MetadataReader(backend).readPointer("a").pointer();
  }
}
