package io.roost.client.connection;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.roost.protocol.HostPort;
import io.roost.protocol.RequestContext;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Request;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection that carries frames for a {@link ReaderConnection}. It buffers requests until
 * it is connected, and reports nothing after {@link #close}. Confined to its event loop.
 */
final class FrameSocket extends ByteToMessageDecoder {
  /** Name resolution blocks, so it stays off the event loops. */
  private static final Executor RESOLVER =
      Executors.newCachedThreadPool(new DefaultThreadFactory("roost-resolver", true));

  /** Applies to every address of a host but the last, so that a silent one delays only briefly. */
  private static final int CONNECT_TIMEOUT_MILLIS = 1250;

  @Nullable InetAddress connectedAddress;

  private final ReaderConnection connection;
  private final HostPort address;
  private @Nullable Channel channel;
  private @Nullable ByteBuf output;
  private boolean isConnected;
  private boolean hasInput;
  private boolean isClosed;

  FrameSocket(ReaderConnection connection) {
    this.connection = connection;
    this.address = connection.endpoint.getAddress();
  }

  /** Starts to connect. A failure is reported by a later task, never during this call. */
  void open() {
    if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
      resolveHost();
    } else {
      RESOLVER.execute(this::resolveHost);
    }
  }

  private void resolveHost() {
    try {
      List<InetAddress> candidates = Arrays.asList(InetAddress.getAllByName(address.host()));
      // The connection may time out before the last address, so its successor needs another order.
      Collections.shuffle(candidates.subList(1, candidates.size()));
      connection.scheduler.execute(() -> {
        connection.addressOrder.sortAddresses(candidates);
        connect(candidates.iterator());
      });
    } catch (UnknownHostException failure) {
      connection.scheduler.execute(() -> reportFailure(new UnknownHostException("unknown host")));
    }
  }

  boolean hasUnflushedRequests() {
    return output != null;
  }

  long getUnsentByteCount() {
    return (output == null ? 0 : output.readableBytes())
        + (channel != null && channel.isActive() ? channel.bytesBeforeWritable() : 0);
  }

  void write(int requestId, Request<?> request, @Nullable RequestContext context, long nowNanos) {
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.ioBuffer();
    }
    if (context == null) {
      Frames.writeRequest(output, requestId, request);
    } else {
      Frames.writeRequest(output, requestId, request, context, nowNanos);
    }
  }

  void flush() {
    if (isConnected && channel != null && output != null) {
      ByteBuf requests = output;
      output = null;
      var unused = channel.writeAndFlush(requests, channel.voidPromise());
    }
  }

  void close() {
    isClosed = true;
    if (output != null) {
      output.release();
      output = null;
    }
    if (channel != null && channel.isRegistered()) {
      var unused = channel.close();
    }
  }

  private void connect(Iterator<InetAddress> candidates) {
    if (isClosed) {
      return;
    }
    InetAddress candidate = candidates.next();
    ChannelFuture connected =
        new Bootstrap()
            .group(connection.scheduler.eventLoop)
            .channel(Transports.getChannelClass())
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                candidates.hasNext() ? CONNECT_TIMEOUT_MILLIS : 0)
            .disableResolver()
            .handler(new ChannelInboundHandlerAdapter())
            .connect(candidate, address.port());
    channel = connected.channel();
    connected.addListener(result -> {
      if (result.cause() instanceof ConnectTimeoutException) {
        connection.addressOrder.recordConnectTimeout(candidate, System.nanoTime());
      }
      if (result.isSuccess()) {
        connectedAddress = candidate;
        addHandlers(connected.channel());
        isConnected = true;
        flush();
      } else if (candidates.hasNext()) {
        connect(candidates);
      } else {
        reportFailure(result.cause());
      }
    });
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
    hasInput = true;
    if (!isClosed) {
      connection.recordInput();
    }
    while (!isClosed) {
      int frameLength = Frames.getFrameLength(input, Frames.MAX_REPLY_PAYLOAD_LENGTH);
      if (frameLength == 0) {
        return;
      }
      int frameOffset = input.readerIndex();
      int inputEndOffset = input.writerIndex();
      input.setIndex(frameOffset + Frames.HEADER_LENGTH, frameOffset + frameLength);
      connection.handleFrame(input, frameOffset);
      input.setIndex(frameOffset + frameLength, inputEndOffset);
    }
    input.skipBytes(input.readableBytes());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    if (!isClosed) {
      boolean mayRequireTls = !hasInput && connection.endpoint.options.tlsContext() == null;
      String hint = mayRequireTls ? " before its first reply; it may require TLS" : "";
      connection.fail(new UnreachableException(address, "closed the connection" + hint, null));
    }
    super.channelInactive(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = failure.getCause();
    reportFailure(failure instanceof DecoderException && cause != null ? cause : failure);
  }

  void reportFailure(Throwable failure) {
    if (!isClosed) {
      String problem =
          failure instanceof NotSslRecordException
              ? "does not use TLS"
              : "is unreachable: " + failure.getMessage();
      connection.fail(new UnreachableException(address, problem, failure));
    }
  }

  /** Runs after the connection is made, because a handler can join only one pipeline. */
  private void addHandlers(Channel newChannel) {
    SslContext tlsContext = connection.endpoint.options.tlsContext();
    if (tlsContext != null) {
      newChannel
          .pipeline()
          .addLast(tlsContext.newHandler(newChannel.alloc(), address.host(), address.port()));
    }
    newChannel.pipeline().addLast(this);
  }
}
