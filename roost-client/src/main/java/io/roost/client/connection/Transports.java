package io.roost.client.connection;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.roost.client.credentials.PemFiles;
import io.roost.client.credentials.ReloadingSslContext;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects epoll where it is available and NIO elsewhere. */
public final class Transports {
  private Transports() {}

  /** Returns a group of daemon threads whose names start with {@code name}. */
  public static EventLoopGroup createEventLoopGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static Class<? extends SocketChannel> getChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  public static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  /** As {@link #createClientTlsContext}, but follows the changes of the file. */
  public static SslContext watchClientTlsContext(@Nullable Path trustedCertificates) {
    return trustedCertificates == null
        ? createClientTlsContext(null)
        : new ReloadingSslContext(
            List.of(trustedCertificates), () -> createClientTlsContext(trustedCertificates));
  }

  /**
   * Returns a context that verifies the server's certificate chain and host name.
   *
   * @param trustedCertificates a PEM file, or null for the JDK's trust store
   */
  public static SslContext createClientTlsContext(@Nullable Path trustedCertificates) {
    try {
      var builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
      if (trustedCertificates != null) {
        builder.trustManager(new ByteArrayInputStream(PemFiles.readFile(trustedCertificates)));
      }
      return builder.build();
    } catch (IOException | IllegalArgumentException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot load trusted PEM certificates from " + trustedCertificates + ": " + failure,
          failure);
    }
  }
}
