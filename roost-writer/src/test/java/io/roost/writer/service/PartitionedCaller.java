package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.roost.client.connection.Transports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A connection whose kernel can drop all incoming packets. It needs epoll. */
final class PartitionedCaller implements AutoCloseable {
  private static final IntegerUnixChannelOption IP_MINTTL =
      new IntegerUnixChannelOption("IP_MINTTL", /* level= */ 0, /* optname= */ 21);

  private final EventLoopGroup loops = Transports.createEventLoopGroup("caller", 1);
  private final CompletableFuture<String> response = new CompletableFuture<>();
  private final EpollSocketChannel channel;
  private final Pattern serverSocketLine;

  PartitionedCaller(int port, String request) throws InterruptedException {
    channel =
        (EpollSocketChannel)
            new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .handler(
                    new SimpleChannelInboundHandler<ByteBuf>() {
                      @Override
                      protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                        response.complete(bytes.toString(UTF_8));
                      }

                      @Override
                      public void channelInactive(ChannelHandlerContext context) {
                        response.complete("closed without a response");
                      }
                    })
                .connect("127.0.0.1", port)
                .sync()
                .channel();
    serverSocketLine =
        Pattern.compile(":%04X \\w+:%04X 01 ".formatted(port, channel.localAddress().getPort()));
    channel.writeAndFlush(Unpooled.copiedBuffer(request, UTF_8)).sync();
  }

  void startPartition() throws InterruptedException {
    // A retransmission would count as an answer to the server's probes.
    while (channel.tcpInfo().unacked() > 0) {
      Thread.sleep(1);
    }
    channel.config().setOption(IP_MINTTL, 255);
  }

  /** Waits until the server's kernel has ended the connection. */
  void waitUntilAborted() throws IOException, InterruptedException {
    // A read of the kernel's table can skip a socket while others are opened or closed.
    for (int missCount = 0; missCount < 10; Thread.sleep(10)) {
      missCount = isListedByServer() ? 0 : missCount + 1;
    }
  }

  /** Ends the partition, sends {@code remainder}, and returns the response's first bytes. */
  String finishRequest(String remainder) throws Exception {
    channel.config().setOption(IP_MINTTL, 0);
    var _ = channel.writeAndFlush(Unpooled.copiedBuffer(remainder, UTF_8));
    return response.get();
  }

  private boolean isListedByServer() throws IOException {
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (Files.exists(table) && serverSocketLine.matcher(Files.readString(table)).find()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
