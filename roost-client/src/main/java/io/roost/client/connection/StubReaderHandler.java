package io.roost.client.connection;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.RequestFrame;
import java.util.Arrays;
import java.util.List;

/** The server side of a warm-up connection. It answers each check with false on version 1. */
public final class StubReaderHandler extends ByteToMessageDecoder {
  private final RequestFrame frame = new RequestFrame();
  private final Assignment assignment;
  private final ReplyWriter replies;

  public StubReaderHandler(HostPort address) {
    List<Member> members = List.of(new Member("stub", address));
    assignment = Assignment.createDefault(members, 0);
    replies = new ReplyWriter(assignment::epoch);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
    ByteBuf output = context.alloc().buffer();
    while (frame.readFrom(input)) {
      frame.validatePayload();
      switch (frame.getType()) {
        case MEMBER_LIST -> replies.writeAssignment(output, frame, assignment);
        case CONTAINS -> answerCheck(output);
        case HELLO, PING -> replies.writeEmpty(output, frame.getRequestId());
        default -> {}
      }
    }
    var unused = context.writeAndFlush(output);
  }

  private void answerCheck(ByteBuf output) {
    long[] versions = new long[Expression.parse(frame.getExpressionText()).getSegmentCount()];
    Arrays.fill(versions, 1);
    var reply = new Reply<>(versions, new byte[versions.length], false);
    int idCount = frame.getIdCount();
    replies.writeContains(output, frame.getRequestId(), reply, new byte[idCount], 0, idCount);
  }
}
