package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.client.BatchSplitter.Part;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Reply;
import io.roost.protocol.wire.RequestFrame;
import io.roost.protocol.wire.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A batch of the ids 0, 1 and 2 in three parts, whose replies the test delivers. */
class SplitBatchTest {
  private record SentPart(
      int id, String versions, CompletableFuture<QueryResult<boolean[]>> call) {}

  private final TrackedExpression tracked = new SegmentTracker(true).prepareExpression("a OR b");
  private final List<SentPart> sent = new ArrayList<>();
  private final CompletableFuture<QueryResult<boolean[]>> whole = new CompletableFuture<>();
  private int wholeCount;
  private final SplitBatch batch =
      new SplitBatch(
          tracked,
          IntStream.range(0, 3)
              .mapToObj(id -> new Part(null, new int[] {id}, new char[] {(char) id}))
              .toList(),
          (part, query) -> {
            sent.add(new SentPart(part.ids()[0], formatVersions(query), new CompletableFuture<>()));
            return sent.get(sent.size() - 1).call;
          },
          () -> {
            wholeCount++;
            return whole;
          });

  @BeforeEach
  void startBatch() {
    batch.start();
  }

  @Test
  void assemblesPartsThatAgree() {
    sendReply(2, true, 1, 1);
    sendReply(0, false, 1, 1);
    sendReply(1, true, 1, 1);

    assertThat(batch.getNow(null)).hasToString("[false, true, true] at {a=1, b=1}");
    assertThat(sent).hasSize(3);
  }

  @Test
  void sendsEveryPartAgainThatLacksTheNewestVersionOfAnySegment() {
    sendReply(0, false, 2, 1);
    sendReply(1, true, 2, 5);
    sendReply(2, false, 1, 5);
    assertThat(sent.subList(3, sent.size()))
        .extracting(part -> part.id + " " + part.versions)
        .containsExactly("0 exact 2~102 5~105", "2 exact 2~102 5~105");

    sendReply(3, true, 2, 5);
    sendReply(4, true, 2, 5);
    assertThat(batch.getNow(null)).hasToString("[true, true, true] at {a=2, b=5}");
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSION_EXPIRED", "VERSION_NOT_FOUND", "SEGMENT_NOT_FOUND"})
  void sendsTheWholeBatchToOneReaderWhenTheNewestVersionIsGone(ErrorCode code) {
    sendReply(0, false, 1, 1);
    sendReply(1, false, 2, 1);
    sendReply(2, false, 2, 1);
    sent.get(3).call.completeExceptionally(new RoostException(code, "gone"));
    assertThat(wholeCount).isOne();

    whole.completeExceptionally(new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "deleted"));
    assertThatThrownBy(() -> batch.getNow(null)).cause().hasMessage("deleted");
  }

  @Test
  void neverCombinesTwoObjectsWithOneNumber() {
    sendReply(0, false, 1, 1);
    sendReply(1, false, 1, 1);
    var otherObject = createResult(new long[] {1, 1}, new long[] {101, 999}, true);
    sent.get(2).call.complete(otherObject);
    sent.get(3).call.complete(otherObject);
    assertThat(batch).isNotDone();

    whole.complete(createResult(new long[] {1, 1}, new long[] {101, 101}, true, true, false));
    assertThat(batch.getNow(null).getValue()).containsExactly(true, true, false);
  }

  @Test
  void failsWithOnePartAndCancelsTheOthers() {
    sent.get(1).call.completeExceptionally(new RoostException(ErrorCode.SEGMENT_NOT_FOUND, "none"));

    assertThatThrownBy(() -> batch.getNow(null)).cause().hasMessage("none");
    assertThat(List.of(sent.get(0).call, sent.get(2).call))
        .allMatch(CompletableFuture::isCancelled);
  }

  @Test
  void cancelsAPartThatWasSentAgain() {
    sendReply(0, false, 1, 1);
    sendReply(1, false, 2, 1);
    sendReply(2, false, 2, 1);
    batch.cancel(false);

    assertThat(sent.get(3).call).isCancelled();
    assertThat(wholeCount).isZero();
  }

  private void sendReply(int sentIndex, boolean isMember, long... versions) {
    long[] tags = {100 + versions[0], 100 + versions[1]};
    sent.get(sentIndex).call.complete(createResult(versions, tags, isMember));
  }

  private QueryResult<boolean[]> createResult(long[] versions, long[] tags, boolean... members) {
    return new QueryResult<>(
        tracked.expression, new Reply<>(versions, new byte[2], tags, members), members);
  }

  private static String formatVersions(Query query) {
    ByteBuf buffer = Unpooled.buffer();
    Frames.writeRequest(buffer, 1, Requests.createContains(query, 0));
    var frame = new RequestFrame();
    frame.readFrom(buffer);
    frame.validatePayload();
    return "%s %d~%d %d~%d"
        .formatted(
            frame.hasExactVersions() ? "exact" : "minimum",
            frame.getVersion(0),
            frame.getTag(0),
            frame.getVersion(1),
            frame.getTag(1));
  }
}
