package io.roost.bench.stub;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.roost.protocol.HostPort;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/**
 * Returns each frame to its sender. A frame is four 64-bit fields: the sender's request id, a flag
 * that requests the server's totals, and those totals.
 */
@ChannelHandler.Sharable
public final class EchoHandler extends ChannelInboundHandlerAdapter {
  public static final int FRAME_BYTES = 32;
  public static final int TOTALS_FLAG_OFFSET = 8;
  public static final int REQUEST_COUNT_OFFSET = 16;
  public static final int CPU_MICROS_OFFSET = 24;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Confined to the server's one thread. */
  private long requestCount;

  private EchoHandler() {}

  public static StubServer startServer(HostPort address) {
    var handler = new EchoHandler();
    return new StubServer(
        address, pipeline -> pipeline.addLast(new FixedLengthFrameDecoder(FRAME_BYTES), handler));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    var frame = (ByteBuf) message;
    requestCount++;
    if (frame.getLong(TOTALS_FLAG_OFFSET) != 0) {
      frame.setLong(REQUEST_COUNT_OFFSET, requestCount);
      frame.setLong(CPU_MICROS_OFFSET, THREADS.getCurrentThreadCpuTime() / 1_000);
    }
    var _ = context.write(frame, context.voidPromise());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    var _ = context.close();
  }
}
