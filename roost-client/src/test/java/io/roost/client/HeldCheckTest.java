package io.roost.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoopGroup;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.client.rpc.CallListener;
import io.roost.protocol.Deadline;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class HeldCheckTest {
  private record UnwritableRequest(int flags) implements Request<Reply<boolean[]>> {
    @Override
    public FrameType getType() {
      return FrameType.CONTAINS;
    }

    @Override
    public int getFlags() {
      return flags;
    }

    @Override
    public void writePayload(ByteBuf output) {
      throw new IllegalStateException("no buffer");
    }

    @Override
    public Reply<boolean[]> readReply(ByteBuf payload) {
      throw new UnsupportedOperationException();
    }
  }

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void failedWriteOfAHeldCheckDoesNotFailTheCheckWhoseReplyReleasedIt() throws Exception {
    var windowFiller =
        Requests.createContains(
            Query.withMinimumVersions("a").withAcknowledgement(), new int[10_000]);
    var context = RequestContext.of(Deadline.after(Duration.ofMinutes(1)), RequestClass.BATCH);
    EventLoopGroup eventLoops = Transports.createEventLoopGroup("client", 1);
    try (var reader = new FakeReader("reader");
        var pool = new ConnectionPool(eventLoops, new ConnectionOptions("", null))) {
      var endpoint = pool.getEndpoint(reader.member);
      eventLoops.execute(() -> {
        endpoint.startCall(windowFiller, context, createListener("sent"));
        endpoint.startCall(
            new UnwritableRequest(windowFiller.getFlags()), context, createListener("held"));
      });

      assertThat(events.poll(60, SECONDS)).isEqualTo("sent: reply");
      assertThat(events.poll(60, SECONDS)).isEqualTo("held: failure");
    } finally {
      eventLoops.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }
    assertThat(events).isEmpty();
  }

  private CallListener<Reply<boolean[]>> createListener(String name) {
    return new CallListener<>() {
      @Override
      public void onReply(Reply<boolean[]> reply, int epoch) {
        events.add(name + ": reply");
      }

      @Override
      public void onFailure(RoostException failure) {
        events.add(name + ": failure");
      }
    };
  }
}
