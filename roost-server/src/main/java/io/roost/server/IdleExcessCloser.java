package io.roost.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Closes an idle connection over the limit early while others need its slot, so that a liveness
 * probe does not wait for long in the accept queue. Such a connection has no request to refuse.
 */
final class IdleExcessCloser extends IdleStateHandler {
  private static final int IDLE_INTERVAL_MILLIS = 50;

  private final Runnable refuse;
  private final Future<?> handshake;
  private final BooleanSupplier isSlotNeeded;
  private boolean hasInput;

  IdleExcessCloser(Runnable refuse, Future<?> handshake, BooleanSupplier isSlotNeeded) {
    super(IDLE_INTERVAL_MILLIS, 0, 0, TimeUnit.MILLISECONDS);
    this.refuse = refuse;
    this.handshake = handshake;
    this.isSlotNeeded = isSlotNeeded;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    hasInput = true;
    super.channelRead(context, message);
  }

  /** Ignores the first event, which a busy event loop can fire before it has read the socket. */
  @Override
  protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
    boolean isInHandshake = hasInput && !handshake.isDone();
    if (!event.isFirst() && !isInHandshake && isSlotNeeded.getAsBoolean()) {
      refuse.run();
    }
  }
}
