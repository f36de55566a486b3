package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.Transports;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ResetOnCloseTest {
  private final CompletableFuture<Integer> lingerAtWrite = new CompletableFuture<>();

  @Test
  void aKillDuringAWriteIsAResetButACloseAfterItIsOrderly() throws IOException {
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("reset-test", 1);
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    try (var listener = new Listener(address, eventLoops, new Listener.Settings(8, 1 << 20, null));
        var socket = new Socket(address.getAddress(), listener.getPort())) {
      listener.startAccepting(() -> (connection, _) -> new EchoSession(connection), () -> {});
      socket.getOutputStream().write(7);

      assertThat(socket.getInputStream().read()).isEqualTo(7);
      assertThat(lingerAtWrite.join()).isZero();
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    } finally {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private final class EchoSession extends ChannelOutboundHandlerAdapter implements Session {
    private final Connection connection;

    EchoSession(Connection connection) {
      this.connection = connection;
      connection.getChannel().pipeline().addFirst(this);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      lingerAtWrite.complete(context.channel().config().getOption(ChannelOption.SO_LINGER));
      context.flush();
    }

    @Override
    public void decode(ByteBuf input) {
      connection.getOutput().writeBytes(input);
    }

    @Override
    public boolean hasClientsThatKeepPartialReplies() {
      return true;
    }

    @Override
    public boolean isBlocked() {
      return false;
    }

    @Override
    public int getRetainedBytes() {
      return 0;
    }

    @Override
    public void writeFatalError(RoostException error) {
      throw error;
    }

    @Override
    public void close() {}
  }
}
