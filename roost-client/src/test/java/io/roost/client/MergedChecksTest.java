package io.roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.FakeReader.DeferredCheck;
import io.roost.client.FakeReader.Fault;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MergedChecksTest {
  private static final int CHECK_COUNT = 1000;
  private static final int UNCACHED_ID = 500;
  private static final int TRIGGER_ID = -2;

  @AutoClose private final FakeReader reader = new FakeReader("reader");

  @AutoClose
  private final RoostClient client =
      reader
          .createClientBuilder()
          .setThreadCount(1)
          .setCheckTimeout(Duration.ofMinutes(1))
          .connect();

  @Test
  void sendsQueuedChecksOfEachExpressionTogether() throws InterruptedException {
    reader.version = 3;
    var results = queueChecks(CHECK_COUNT, id -> id % 3 == 0 ? "a@2" : "a");

    for (int id = 0; id < CHECK_COUNT; id++) {
      assertThat(results.get(id).join().getValue()).isEqualTo(id % 2 == 0);
      assertThat(results.get(id).join().getVersion("a")).isEqualTo(id % 3 == 0 ? 2 : 3);
    }
    assertThat(reader.checks).hasSizeLessThan(CHECK_COUNT / 2);
  }

  @Test
  void sendsTheVersionThatWasSeenBeforeTheChecks() throws InterruptedException {
    queueChecks(CHECK_COUNT, id -> "trigger").forEach(CompletableFuture::join);

    assertThat(reader.checks).allMatch(check -> check.versions().equals(List.of(1L)));
  }

  @Test
  void answersCachedChecksWhileAMergedMissWaits() throws InterruptedException {
    var miss = queueChecksWithOneMiss();
    reader.deferredChecks.take().sendAnswer(7);

    assertThat(miss.join()).hasToString("true at {a=7}");
  }

  @Test
  void failsOnlyTheCheckThatAnErrorNames() throws InterruptedException {
    var miss = queueChecksWithOneMiss();
    reader.deferredChecks.take().sendError(new RoostException(ErrorCode.CORRUPT_DATA, "bad page"));

    assertThatThrownBy(miss::join).cause().hasMessage("bad page");
  }

  @Test
  void retriesARefusedMissAlone() throws InterruptedException {
    var miss = queueChecksWithOneMiss();
    reader.uncachedIds.clear();
    reader.checks.clear();
    reader.deferredChecks.take().sendError(createRefusal());

    assertThat(miss.join().getValue()).isTrue();
    assertThat(reader.checks)
        .extracting(FakeReader.ReceivedCheck::firstId)
        .containsExactly(UNCACHED_ID);
  }

  @Test
  void cancelsAMissUnderItsOwnRequestId() throws InterruptedException {
    queueChecksWithOneMiss().cancel(false);

    assertThat(reader.cancelledRequestIds.take())
        .isEqualTo(reader.deferredChecks.take().requestId());
  }

  @Test
  void retriesEveryCheckOfARefusedFrame() throws InterruptedException {
    var results =
        queueChecks(
            CHECK_COUNT,
            id -> {
              if (id == 0) {
                reader.nextErrors.add(createRefusal());
              }
              return "a";
            });

    for (int id = 0; id < CHECK_COUNT; id++) {
      assertThat(results.get(id).join().getValue()).isEqualTo(id % 2 == 0);
    }
  }

  /** A reader of release 0cd6bf2 acknowledges a frame with a miss as a whole. */
  @Test
  void cancelsAnAcknowledgedFrameOnceAllItsChecksAreCancelled() throws InterruptedException {
    var results =
        queueChecks(
            CHECK_COUNT,
            id -> {
              reader.fault = Fault.STALLED;
              return "a";
            });
    results.forEach(result -> result.cancel(false));

    reader.cancelledRequestIds.take();
  }

  @Test
  void opensMoreConnectionsOnlyForABacklog() throws InterruptedException {
    queueChecks(CHECK_COUNT, id -> "a").forEach(CompletableFuture::join);
    assertThat(reader.connectionCount).hasValue(1);

    queueChecks(20 * CHECK_COUNT, id -> "a").forEach(CompletableFuture::join);
    assertThat(reader.connectionCount).hasValueBetween(5, 8);
  }

  private CompletableFuture<QueryResult<Boolean>> queueChecksWithOneMiss()
      throws InterruptedException {
    reader.uncachedIds.add(UNCACHED_ID);
    var results = queueChecks(CHECK_COUNT, id -> "a");
    for (int id = 0; id < CHECK_COUNT; id++) {
      if (id != UNCACHED_ID) {
        assertThat(results.get(id).join().getValue()).isEqualTo(id % 2 == 0);
      }
    }
    assertThat(results.get(UNCACHED_ID)).isNotDone();
    return results.get(UNCACHED_ID);
  }

  /** Starts the checks in a callback on the only I/O thread, so that all of them are queued. */
  private List<CompletableFuture<QueryResult<Boolean>>> queueChecks(
      int count, IntFunction<String> expressionById) throws InterruptedException {
    reader.uncachedIds.add(TRIGGER_ID);
    var results =
        client
            .containsAsync("trigger", Integer.toUnsignedLong(TRIGGER_ID))
            .thenApply(unused ->
                IntStream.range(0, count)
                    .mapToObj(id -> client.containsAsync(expressionById.apply(id), id))
                    .toList());
    DeferredCheck trigger = reader.deferredChecks.take();
    reader.checks.clear();
    trigger.sendAnswer(1);
    return results.join();
  }

  private static RoostException createRefusal() {
    return new RoostException(ErrorCode.OVERLOADED, "full", 1, Map.of(), null);
  }
}
