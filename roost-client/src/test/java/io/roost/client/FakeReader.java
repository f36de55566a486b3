package io.roost.client;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback server in which every segment holds the even ids, with injectable faults. */
final class FakeReader implements AutoCloseable {
  enum Fault {
    NONE,
    /** Answers nothing, like a stopped process. */
    PAUSED,
    /** Only acknowledges checks, like a reader that waits for the store. */
    STALLED,
    DISCONNECTS,
    TRUNCATES_REPLIES
  }

  record ReceivedCheck(int firstId, List<Long> versions) {}

  /** A check whose reply the test sends. */
  record DeferredCheck(int id, int requestId, Channel channel, ReplyWriter replies) {
    void sendAnswer(long version) {
      ByteBuf output = channel.alloc().buffer();
      var versions = new Reply<>(new long[] {version}, new byte[1], true);
      replies.writeContains(output, requestId, versions, id % 2 == 0);
      var unused = channel.writeAndFlush(output);
    }

    void sendError(RoostException error) {
      ByteBuf output = channel.alloc().buffer();
      replies.writeError(output, requestId, error);
      var unused = channel.writeAndFlush(output);
    }
  }

  final Member member;
  final BlockingQueue<ReceivedCheck> checks = new LinkedBlockingQueue<>();

  /** A merged check of one of these ids waits for {@link #deferredChecks}'s consumer. */
  final Set<Integer> uncachedIds = ConcurrentHashMap.newKeySet();

  final BlockingQueue<DeferredCheck> deferredChecks = new LinkedBlockingQueue<>();
  final BlockingQueue<Integer> cancelledRequestIds = new LinkedBlockingQueue<>();
  final Queue<RoostException> nextErrors = new ConcurrentLinkedQueue<>();
  final AtomicInteger connectionCount = new AtomicInteger();

  /** The bytes that have arrived while this reader was paused. */
  final AtomicInteger ignoredByteCount = new AtomicInteger();

  volatile Fault fault = Fault.NONE;
  volatile Assignment assignment = Assignment.EMPTY;
  volatile boolean ignoresNextConnection;
  volatile boolean isStoreStalled;
  volatile long version = 1;
  volatile String token = "";
  volatile List<String> listedSegments = List.of();

  /** An explanation finds these only with {@code @latest}. */
  volatile List<String> unpolledSegments = List.of();

  /** Null makes the reply to HELLO empty, as that of release b4ced8b is. */
  volatile List<String> storeIds = List.of("store");

  private final EventLoopGroup eventLoops = Transports.createEventLoopGroup("fake-reader", 1);
  private final ReplyWriter replies =
      new ReplyWriter(() -> assignment.epoch(), () -> isStoreStalled);

  FakeReader(String id) {
    Channel listener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Transports.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connectionCount.incrementAndGet();
                    if (!ignoresNextConnection) {
                      channel.pipeline().addLast(new RequestHandler());
                    }
                    ignoresNextConnection = false;
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    int port = ((InetSocketAddress) listener.localAddress()).getPort();
    member = new Member(id, new HostPort("127.0.0.1", port));
  }

  RoostClientBuilder createClientBuilder() {
    return RoostClient.builder(member.address().toString());
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class RequestHandler extends ByteToMessageDecoder {
    private final RequestFrame frame = new RequestFrame();

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
      ignoredByteCount.addAndGet(fault == Fault.PAUSED ? ((ByteBuf) input).readableBytes() : 0);
      super.channelRead(context, input);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
      if (fault == Fault.DISCONNECTS) {
        var unused = context.close();
        return;
      }
      ByteBuf output = context.alloc().buffer();
      while (fault != Fault.PAUSED && frame.readFrom(input)) {
        frame.validatePayload();
        try {
          answerRequest(output, context.channel());
        } catch (RoostException error) {
          replies.writeError(output, frame.getRequestId(), error);
        }
      }
      var unused = context.writeAndFlush(output);
    }

    private void answerRequest(ByteBuf output, Channel channel) {
      switch (frame.getType()) {
        case HELLO -> {
          if (!frame.getToken().equals(token)) {
            throw new RoostException(ErrorCode.UNAUTHENTICATED, "wrong token");
          }
          if (storeIds == null) {
            replies.writeEmpty(output, frame.getRequestId());
          } else {
            replies.writeHello(output, frame.getRequestId(), storeIds);
          }
        }
        case CANCEL -> cancelledRequestIds.add(frame.getRequestId());
        case MEMBER_LIST -> replies.writeAssignment(output, frame, assignment);
        case CONTAINS -> answerCheck(output, channel);
        case LIST -> replies.writeNames(output, frame.getRequestId(), listedSegments);
        case EXPLAIN -> answerExplanation(output);
        default -> replies.writeEmpty(output, frame.getRequestId());
      }
    }

    private void answerExplanation(ByteBuf output) {
      String text = frame.getExpressionText();
      for (String segment : unpolledSegments) {
        if (text.contains(segment) && !text.contains(segment + Expression.LATEST)) {
          throw new RoostException(ErrorCode.SEGMENT_NOT_FOUND, segment + " does not exist");
        }
      }
      int count = Expression.parse(text).getSegmentCount();
      long[] versions = new long[count];
      Arrays.fill(versions, version);
      replies.writeExplain(
          output,
          frame.getRequestId(),
          new Reply<>(versions, new byte[count], true),
          false,
          Collections.nCopies(count, frame.getId(0) % 2 == 0));
    }

    private void answerCheck(ByteBuf output, Channel channel) {
      boolean isStalled = fault == Fault.STALLED;
      checks.add(
          new ReceivedCheck(frame.getId(0), Arrays.stream(frame.copyVersions()).boxed().toList()));
      if (!nextErrors.isEmpty()) {
        throw nextErrors.remove();
      }
      Expression expression = Expression.parse(frame.getExpressionText());
      long[] versions = new long[expression.getSegmentCount()];
      byte[] layouts = new byte[versions.length];
      for (int i = 0; i < versions.length; i++) {
        versions[i] =
            expression.getPinnedVersion(i) != 0 ? expression.getPinnedVersion(i) : version;
      }
      byte[] answers = new byte[fault == Fault.TRUNCATES_REPLIES ? 0 : frame.getIdCount()];
      for (int i = 0; i < answers.length; i++) {
        int id = frame.getId(i);
        answers[i] = id % 2 == 0 ? Expression.TRUE : Expression.FALSE;
        if (uncachedIds.contains(id)) {
          answers[i] = Expression.UNKNOWN;
          isStalled |= !frame.hasMergedChecks();
          int requestId = frame.getRequestId() + (frame.hasMergedChecks() ? 1 + i : 0);
          deferredChecks.add(new DeferredCheck(id, requestId, channel, replies));
        }
      }
      if (isStalled) {
        replies.writeAcknowledgement(output, frame);
      } else {
        replies.writeContains(
            output,
            frame.getRequestId(),
            new Reply<>(versions, layouts, true),
            answers,
            0,
            answers.length);
      }
    }
  }
}
