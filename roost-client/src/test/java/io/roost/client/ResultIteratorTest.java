package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.ResultPage;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Reply;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultIteratorTest {
  /** The values 0, 64, 128, ... of a chunk, which are encoded as an array. */
  private static final int IDS_PER_CHUNK = 1024;

  private final List<CompletableFuture<?>> replies = new ArrayList<>();

  /** Single chunks between dense regions, so that the density estimate is often wrong. */
  private final int[] keys =
      IntStream.range(0, 1 << 16)
          .filter(key -> key % 5000 == 0 || key < 100 || key > 62_000)
          .toArray();

  @Test
  void joinsPagesAcrossChangesOfDensity() {
    ResultIterator ids = createIterator(this::completePage);
    long mismatchCount = 0;
    for (int key : keys) {
      for (long i = 0; i < IDS_PER_CHUNK; i++) {
        mismatchCount += ids.nextLong() == ((long) key << 16) + i * 64 ? 0 : 1;
      }
    }
    assertThat(mismatchCount).isZero();
    assertThat(ids.hasNext()).isFalse();
  }

  @Test
  void passesEveryChunkOnceAsPages() {
    ResultIterator ids = createIterator(this::completePage);
    var visitedKeys = IntStream.builder();
    ids.forEachPage(page ->
        page.forEachChunk(
            (values, key) -> visitedKeys.add(key), (words, key) -> visitedKeys.add(-1)));
    assertThat(visitedKeys.build().toArray()).isEqualTo(keys);
    assertThat(ids.hasNext()).isFalse();
  }

  @Test
  void refusesPagesAfterAnIdWasRead() {
    ResultIterator ids = createIterator(this::completePage);
    assertThat(ids.nextLong()).isZero();
    assertThatThrownBy(() -> ids.forEachPage(page -> {})).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void failedPageIsNeverTheEnd() {
    var error = new RoostException(ErrorCode.VERSION_EXPIRED, "version 1 has expired");
    ResultIterator ids =
        createIterator(range ->
            range.to() == Ids.MAX_ID ? CompletableFuture.failedFuture(error) : completePage(range));
    assertThatThrownBy(() -> ids.forEachRemaining((long id) -> {})).hasCause(error);
    assertThatThrownBy(ids::hasNext).hasCause(error);
  }

  @Test
  void requestsAPageAgainThatFailedBeforeItsTurn() {
    var outage = new RoostException(ErrorCode.STORE_UNAVAILABLE, "injected failure");
    ResultIterator ids =
        createIterator(range ->
            replies.size() < 24 ? CompletableFuture.failedFuture(outage) : completePage(range));
    var visitedKeys = IntStream.builder();
    ids.forEachPage(page ->
        page.forEachChunk(
            (values, key) -> visitedKeys.add(key), (words, key) -> visitedKeys.add(-1)));

    assertThat(visitedKeys.build().toArray()).isEqualTo(keys);
  }

  @Test
  void pageThatCannotBeRequestedIsNeverTheEnd() {
    var error = new IllegalStateException("the client is closed");
    ResultIterator ids =
        createIterator(range -> {
          if (replies.size() >= 24) {
            throw error;
          }
          return completePage(range);
        });
    for (int count = 0; count < 30; count++) {
      assertThatThrownBy(() -> ids.forEachRemaining((long id) -> {}))
          .hasMessageContaining("is closed");
    }
  }

  @Test
  void closeCancelsReadAhead() {
    ResultIterator ids = createIterator(range -> new CompletableFuture<>());
    ids.close();
    assertThat(replies).hasSize(24).allMatch(Future::isCancelled);
    assertThatThrownBy(() -> ids.forEachRemaining((long id) -> {}))
        .isInstanceOf(IllegalStateException.class);
  }

  @Test
  void truncatedPageIsRejected() {
    ByteBuffer chunks = createPage(IdRange.ALL, 10_000).getChunks();
    assertThatThrownBy(
            () -> new ResultPage(chunks.limit(chunks.limit() - 2), ResultPage.NO_NEXT_ID))
        .hasMessageContaining("malformed");
  }

  private ResultIterator createIterator(ResultIterator.PageSource source) {
    return new ResultIterator(
        IdRange.ALL,
        createPage(IdRange.ALL, ResultIterator.FIRST_PAGE_BYTES),
        range -> {
          var reply = source.fetchPage(range);
          replies.add(reply);
          return reply;
        },
        CompletableFuture::join);
  }

  private CompletableFuture<QueryResult<ResultPage>> completePage(IdRange range) {
    var reply =
        new Reply<>(new long[] {1}, new byte[1], createPage(range, ResultPage.MAX_REQUEST_BYTES));
    return CompletableFuture.completedFuture(
        new QueryResult<>(Expression.parse("a"), reply, reply.getValue()));
  }

  private ResultPage createPage(IdRange range, int maxBytes) {
    ByteBuffer chunks = ByteBuffer.allocate(maxBytes).order(ByteOrder.LITTLE_ENDIAN);
    for (int key : Arrays.stream(keys).filter(k -> range.coversKeys(k, k)).toArray()) {
      if (chunks.remaining() < ResultPage.getChunkLength(IDS_PER_CHUNK)) {
        return new ResultPage(chunks.flip(), (long) key << 16);
      }
      chunks.putChar((char) key).putChar((char) (IDS_PER_CHUNK - 1));
      IntStream.range(0, IDS_PER_CHUNK).forEach(i -> chunks.putChar((char) (i * 64)));
    }
    return new ResultPage(chunks.flip(), ResultPage.NO_NEXT_ID);
  }
}
