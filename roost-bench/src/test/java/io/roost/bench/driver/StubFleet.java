package io.roost.bench.driver;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Readers on one thread that place segments by range, and answer false on version 1. */
final class StubFleet implements AutoCloseable {
  enum Fault {
    NONE,
    /** Refuses four of five requests. */
    REFUSE,
    /** Reads about a fifth of the offered requests. */
    SLOW,
    /** Reads nothing. */
    PAUSE,
    /** Acknowledges every second request, and never answers it. */
    STALL
  }

  private static final int KEY_COUNT = 5000;
  private static final int SLOW_FRAMES_PER_TICK = 20;
  private static final int TICK_MILLIS = 10;

  private final RoostException refusal =
      new RoostException(ErrorCode.OVERLOADED, "budget checks_store_reads is full");
  private final EventLoopGroup eventLoop = Transports.createEventLoopGroup("stub-fleet", 1);
  private final List<Member> members = new ArrayList<>();
  private final ReplyWriter replies = new ReplyWriter(() -> 0);
  private final ReplyWriter taggedReplies = replies.withTags();
  private final Assignment assignment;
  private final long threadId;
  private volatile Fault fault = Fault.NONE;

  StubFleet(int readerCount, int zoneCount) {
    var zones = new Zones(zoneCount);
    for (int index = 0; index < readerCount; index++) {
      members.add(new Member("r" + index, startReader(), 1, zones.getName(index % zoneCount)));
    }
    var scheme = PartitionScheme.create(256 << 20, KEY_COUNT).withLocalSpan(1 << 14);
    assignment =
        Assignment.of(
            0,
            new Placement(
                Topology.EMPTY.withMembers(members, scheme),
                Map.of("opted-out", SegmentRule.BY_RANGE)));
    threadId =
        eventLoop.submit(() -> Thread.currentThread().threadId()).syncUninterruptibly().getNow();
  }

  private HostPort startReader() {
    var reader = new Reader();
    var _ =
        eventLoop.scheduleAtFixedRate(
            reader::runTick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
    Channel listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(Transports.getServerChannelClass())
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    reader.channels.add(channel);
                    channel.pipeline().addLast(new RequestHandler(reader));
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    return new HostPort("127.0.0.1", ((InetSocketAddress) listener.localAddress()).getPort());
  }

  List<HostPort> listAddresses() {
    return members.stream().map(Member::address).toList();
  }

  long getThreadId() {
    return threadId;
  }

  void setFault(Fault fault) {
    this.fault = fault;
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class Reader {
    final List<Channel> channels = new ArrayList<>();
    long remainingFrameCount = Long.MAX_VALUE;
    long checkCount;
    private int channelIndex;

    /** Resumes the channels in turn, while frames remain of this tick. */
    void runTick() {
      remainingFrameCount =
          switch (fault) {
            case PAUSE -> 0;
            case SLOW -> SLOW_FRAMES_PER_TICK;
            default -> Long.MAX_VALUE;
          };
      channels.removeIf(channel -> !channel.isOpen());
      for (int i = 0; i < channels.size() && remainingFrameCount > 0; i++) {
        channelIndex = (channelIndex + 1) % channels.size();
        Channel channel = channels.get(channelIndex);
        if (!channel.config().isAutoRead()) {
          channel.config().setAutoRead(true);
          channel.pipeline().fireChannelRead(channel.alloc().buffer(0));
        }
      }
    }
  }

  private final class RequestHandler extends ByteToMessageDecoder {
    private final RequestFrame frame = new RequestFrame();
    private final Reader reader;

    RequestHandler(Reader reader) {
      this.reader = reader;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      ByteBuf output = context.alloc().buffer();
      while (reader.remainingFrameCount > 0 && frame.readFrom(input)) {
        reader.remainingFrameCount--;
        frame.validatePayload();
        switch (frame.getType()) {
          case MEMBER_LIST -> replies.writeAssignment(output, frame, assignment);
          case CONTAINS -> answerCheck(output);
          case HELLO, PING -> replies.writeEmpty(output, frame.getRequestId());
          default -> {}
        }
      }
      context.channel().config().setAutoRead(reader.remainingFrameCount > 0);
      var _ = context.writeAndFlush(output);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      discardSomeReadBytes();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      var _ = context.close();
    }

    private void answerCheck(ByteBuf output) {
      reader.checkCount++;
      if (fault == Fault.REFUSE && reader.checkCount % 5 != 0) {
        replies.writeError(output, frame.getRequestId(), refusal);
      } else if (fault == Fault.STALL && reader.checkCount % 2 != 0) {
        replies.writeAcknowledgement(output, frame);
      } else {
        long[] versions = new long[frame.copyVersions().length];
        byte[] layouts = new byte[versions.length];
        Arrays.fill(versions, 1);
        Arrays.fill(layouts, (byte) PartitionScheme.chooseLayout(1, 0, 0));
        byte[] answers = new byte[frame.getIdCount()];
        Arrays.fill(answers, Expression.FALSE);
        var reply = new Reply<>(versions, layouts, false);
        taggedReplies.writeContains(
            output, frame.getRequestId(), reply, answers, 0, answers.length);
      }
    }
  }
}
