package io.roost.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Deadline;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FramesTest {
  private static final Query QUERY = Query.forPeer("vip", 12);
  private static final ReplyVersions VERSIONS = new Reply<>(new long[] {12}, new byte[] {32}, true);
  private static final IdRange HIGH_RANGE = new IdRange(1L << 31, (1L << 32) - 1);

  private final ReplyWriter writer = new ReplyWriter(() -> 9);
  private final ByteBuf buffer = Unpooled.buffer();
  private final RequestFrame frame = new RequestFrame();

  @Test
  void encodesTheDocumentedExample() {
    Frames.writeRequest(buffer, 1, Requests.createContains(Query.withMinimumVersions("vip"), 42));
    writer.writeContains(buffer, 1, VERSIONS, true);
    assertThat(ByteBufUtil.hexDump(buffer))
        .isEqualToIgnoringWhitespace(
            """
            b7 07 0000 01000000 00000000 0b000000  0300 766970 0000 2a000000
            b7 00 0000 01000000 09000000 0c000000  0100 0c00000000000000 20 01
            """);
  }

  @Test
  void carriesTheRemainingTimeToAnotherClock() {
    var sent = new RequestContext(new Deadline(7_000_000_000L), RequestClass.BATCH, 0xFFFF);
    assertThat(transferContext(sent, 6_750_000_001L))
        .isEqualTo(sent.withDeadline(new Deadline(250_000_000)));
    assertThat(transferContext(sent, 8_000_000_000L).deadline().nanos()).isEqualTo(1_000_000);
    assertThat(transferContext(sent, -60_000_000_000L).deadline())
        .isEqualTo(Deadline.createUnlimited(0));
  }

  @Test
  void doesNotSendAReadersLocalClientNumber() {
    var sent = new RequestContext(new Deadline(1), RequestClass.CHECK, -5);
    assertThat(transferContext(sent, 0).client()).isEqualTo(-1);
  }

  @Test
  void derivesTheContextOfAFrameWithoutOne() {
    transferRequest(Requests.createContains(QUERY, 1, 2));
    assertThat(frame.readContext(0, -1))
        .isEqualTo(new RequestContext(Deadline.createUnlimited(0), RequestClass.BATCH, -1));
  }

  private RequestContext transferContext(RequestContext context, long nowNanos) {
    Frames.writeRequest(buffer, 1, Requests.createContains(QUERY, 1), context, nowNanos);
    assertThat(frame.readFrom(buffer)).isTrue();
    frame.validatePayload();
    assertThat(frame.hasExactVersions()).isTrue();
    return frame.readContext(0, -1);
  }

  @Test
  void waitsForTheWholeFrame() {
    Frames.writeRequest(buffer, 1, Requests.createContains(QUERY, 1, -1));
    for (int length = 0; length < buffer.readableBytes(); length++) {
      assertThat(frame.readFrom(buffer.slice(0, length))).isFalse();
    }
  }

  @Test
  void rejectsAnOversizedFrameFromItsHeader() {
    Frames.writeRequest(buffer, 1, Requests.PING);
    buffer.setIntLE(12, -1);
    assertThatThrownBy(() -> frame.readFrom(buffer)).hasMessageContaining("got 4294967295");
  }

  @Test
  void roundTripsCount() {
    List<IdRange> ranges = List.of(new IdRange(0, 5), HIGH_RANGE);
    var request = transferRequest(Requests.createCount(QUERY, ranges));
    assertThat(frame.getRanges()).isEqualTo(ranges);
    writer.writeCount(buffer, 1, VERSIONS, new long[] {0, 1L << 31});
    assertThat(readReply(request).getValue()).containsExactly(0, 1L << 31);
  }

  @Test
  void comparesTags() {
    var request = transferRequest(Requests.createContains(QUERY, 42));
    assertThat(frame.requestsTags()).isTrue();
    var versions = new Reply<>(new long[] {12}, new byte[1], new long[] {-7}, true);
    writer.withTags().writeContains(buffer, 1, versions, true);
    Reply<boolean[]> reply = readReply(request);
    assertThat(reply.getValue()).containsExactly(true);
    reply.checkTag(0, "vip", -7);
    assertThatThrownBy(() -> reply.checkTag(0, "vip", 7))
        .hasMessageContaining("version 12 of segment vip names two objects");

    writer.writeContains(buffer, 1, versions, true);
    assertThatThrownBy(() -> readReply(request).checkTag(0, "vip", -7))
        .hasMessageContaining("a reader has 0000000000000000");
  }

  @Test
  void carriesATagForEachOfTheMostVersions() {
    long[] versionsAndTags = LongStream.rangeClosed(1, 2 * Expression.MAX_OPERANDS).toArray();
    Query query = Query.withTaggedMinimumVersions("vip", versionsAndTags);
    Frames.writeRequest(buffer, 1, Requests.createContains(query, 42));
    assertThat(frame.readFrom(buffer)).isTrue();
    frame.validatePayload();

    assertThat(frame.copyVersions()).isEqualTo(LongStream.rangeClosed(1, 256).toArray());
    assertThat(frame.getTag(0)).isEqualTo(257);
    assertThat(frame.getTag(255)).isEqualTo(512);
    assertThat(frame.copyIds()).containsExactly(42);
  }

  @Test
  void rejectsOverlappingRanges() {
    transferRequest(Requests.createCount(QUERY, List.of(new IdRange(0, 5), new IdRange(5, 6))));
    assertThatThrownBy(frame::getRanges).hasMessageContaining("from must be an integer from 6");
  }

  @Test
  void roundTripsPage() {
    var request = transferRequest(Requests.createPage(QUERY, HIGH_RANGE, 3, 9000));
    assertThat(frame.getRange()).isEqualTo(HIGH_RANGE);
    assertThat(frame.getLimit()).isEqualTo(3);
    assertThat(frame.getMaxBytes()).isEqualTo(9000);
    var chunks = ByteBuffer.wrap(new byte[] {1, 0, 0, 0, 7, 0});
    writer.writePage(buffer, 1, VERSIONS, new ResultPage(chunks, 70_000));
    ResultPage page = readReply(request).getValue();
    assertThat(page.iterator()).toIterable().containsExactly(65_543L);
    assertThat(page.getNextId()).isEqualTo(70_000);
  }

  @Test
  void roundTripsSplit() {
    var request = transferRequest(Requests.createSplit(QUERY, HIGH_RANGE, 1));
    List<ResultPart> parts = List.of(new ResultPart(frame.getRange(), frame.getLimit()));
    writer.writeSplit(buffer, 1, VERSIONS, parts);
    assertThat(readReply(request).getValue()).containsExactly(new ResultPart(HIGH_RANGE, 1));
  }

  @Test
  void roundTripsStatus() {
    var status = new ReaderStatus("serving", 1, 2, 3, 4, 5, 6, 7, 8, 9, "0.6.0");
    writer.writeStatus(buffer, 1, status);
    assertThat(readReply(Requests.STATUS)).isEqualTo(status);
  }

  private <T> Request<T> transferRequest(Request<T> request) {
    Frames.writeRequest(buffer, 1, request);
    assertThat(frame.readFrom(buffer)).isTrue();
    frame.validatePayload();
    assertThat(frame.getExpressionText()).isEqualTo("vip");
    assertThat(frame.copyVersions()).containsExactly(12);
    assertThat(frame.hasExactVersions()).isTrue();
    assertThat(frame.isForwardingAllowed()).isFalse();
    return request;
  }

  private <T> T readReply(Request<T> request) {
    assertThat(Frames.getFrameLength(buffer, 1000)).isEqualTo(buffer.readableBytes());
    return request.readReply(buffer.skipBytes(Frames.HEADER_LENGTH));
  }
}
