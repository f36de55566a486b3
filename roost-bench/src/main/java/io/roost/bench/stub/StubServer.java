package io.roost.bench.stub;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A listening socket with one I/O thread, on the readers' transport. */
public final class StubServer implements AutoCloseable {
  public static final HostPort ANY_LOOPBACK_PORT = new HostPort("127.0.0.1", 0);

  private final EventLoopGroup eventLoop = Transports.createEventLoopGroup("bench-stub", 1);
  private final HostPort address;

  StubServer(HostPort requestedAddress, Consumer<ChannelPipeline> initializer) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(Transports.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    initializer.accept(channel.pipeline());
                  }
                })
            .bind(requestedAddress.toSocketAddress())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw Arguments.createError("cannot listen on " + requestedAddress + ": " + binding.cause());
    }
    address = getLocalAddress(binding.channel());
  }

  static HostPort getLocalAddress(Channel channel) {
    var local = (InetSocketAddress) channel.localAddress();
    return new HostPort(local.getHostString(), local.getPort());
  }

  public HostPort getAddress() {
    return address;
  }

  public void waitUntilClosed() {
    var _ = eventLoop.terminationFuture().awaitUninterruptibly();
  }

  @Override
  public void close() {
    var _ = eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    waitUntilClosed();
  }
}
